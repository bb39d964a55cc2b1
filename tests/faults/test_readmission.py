"""The recorded volumes return to a gateway that died under their clients."""

import pytest

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.history import Note, load_history
from faults.operations import OperationInjector
from support.cluster import wait_until


@pytest.mark.parametrize("is_migration", [False, True])
def test_only_the_former_client_is_refused_until_it_is_forgotten(make_cluster, is_migration):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=2, capacity="256MiB")
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed=1)
    with recorder.record_load():
        recorder.wait_for_writes()
        # By then, the gateway has stored the records of its clients.
        wait_until(lambda: recorder.snapshots, "a snapshot exists")
        cluster.kill_processes("gateway-0")
        recorder.force_reattachment("gateway-1")
        cluster.start_process("gateway-0")
        recorder.wait_until_healthy()
        if is_migration:
            OperationInjector(cluster, recorder, seed=1).finish_migration()
        else:
            recorder.force_reattachment("gateway-0")
        recorder.wait_for_writes()
    assert report_violations(history_path)
    assert any(isinstance(event, Note) and "gateway-0 refuses the recorder" in event.text
               for event in load_history(history_path))
