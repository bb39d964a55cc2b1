"""The shortest runs of faults.overlaps."""

import contextlib
import shutil
from pathlib import Path
from typing import Callable

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.overlaps import OverlapInjector
from support.cluster import Cluster
from support.fault_device_cluster import manage_fault_device_cluster


def test_backups_during_reloads_and_key_rotations_keep_the_promises(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=5, managers=2, capacity="384MiB", is_encrypted=True)
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path)
    recorder.vhost_user_directories["gateway-0"] = (
        cluster.get_processes()["gateway-0"]["vhost_user_directory"])
    injector = OverlapInjector(cluster, recorder, seed=1)
    with recorder.record_load():
        injector.add_key_rotations(injector.add_reloads(injector.back_up_and_restore))()
    assert report_violations(history_path)


def test_power_loss_quorum_loss_and_promotion_keep_the_promises(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)
        cluster = stack.enter_context(manage_fault_device_cluster(tmp_path))
        cluster.start_cluster(nodes=4, capacity="384MiB", is_encrypted=True)
        history_path = tmp_path / "history.jsonl"
        recorder = make_recorder(cluster, history_path)
        injector = OverlapInjector(cluster, recorder, seed=1)
        with recorder.record_load():
            injector.lose_site_power()
            injector.lose_quorum()
            injector.follow_and_promote_standby()
        assert report_violations(history_path)
