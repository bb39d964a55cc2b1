"""Partitions between network namespaces, under recorded load."""

import contextlib
import os
import tempfile
import time
from pathlib import Path

import pytest

from faults.checker import report_violations
from faults.history import QuorumLoss, Request, load_history
from faults.namespaces import CONTROL, NamespaceCluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
PARTITION_SECONDS = 2  # Above the manager's node_timeout.


@contextlib.contextmanager
def record_and_check(tmp_path, node_count, capacity="384MiB"):
    """Yields a cluster under load and its recorder. The history must then pass the checker."""
    history_path = tmp_path / "history.jsonl"
    with contextlib.ExitStack() as stack:
        # Not under tmp_path, which can exceed the length limit of a socket path.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.callback(lambda: [(tmp_path / path.name).write_bytes(path.read_bytes())
                                for path in directory.glob("*.log")])
        cluster = NamespaceCluster(stack, directory, node_count)
        recorder = cluster.start_cluster(history_path, capacity)
        with recorder.record_load():
            yield cluster, recorder
        assert [process.args for process in cluster.processes if process.poll() is not None] == []
    assert report_violations(history_path)


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_writes_continue_while_one_node_is_partitioned(tmp_path, direction):
    with record_and_check(tmp_path, node_count=4) as (cluster, recorder):
        for node in cluster.nodes[:3]:
            others = cluster.get_other_hosts(node)
            with {"both": cluster.partition_hosts([node], others),
                  "inbound": cluster.drop_packets(others, [node]),
                  "outbound": cluster.drop_packets([node], others)}[direction]:
                time.sleep(PARTITION_SECONDS)
                recorder.wait_for_writes()
            recorder.wait_until_healthy()


def test_writes_continue_while_one_node_lacks_some_links(tmp_path):
    with record_and_check(tmp_path, node_count=4) as (cluster, recorder):
        for peers in (cluster.nodes[1:], cluster.nodes[1:2], [recorder.gateway], [CONTROL]):
            with cluster.partition_hosts(cluster.nodes[:1], peers):
                time.sleep(PARTITION_SECONDS)
                recorder.wait_for_writes()
            recorder.wait_until_healthy()


def test_writes_continue_in_a_partitioned_cluster_without_a_ping_mesh(tmp_path: Path) -> None:
    with record_and_check(tmp_path, node_count=20, capacity="96MiB") as (cluster, recorder):
        for node_count in (10, 1):
            with cluster.partition_hosts(cluster.nodes[:node_count], cluster.nodes[node_count:]):
                time.sleep(PARTITION_SECONDS)
                recorder.wait_for_writes()
            recorder.wait_until_healthy()


def test_no_write_is_acknowledged_with_two_of_three_copies_unreachable(tmp_path):
    with record_and_check(tmp_path, node_count=3) as (cluster, recorder):
        for survivor in cluster.nodes:
            unreachable = [node for node in cluster.nodes if node != survivor]
            with cluster.partition_hosts(unreachable, cluster.get_other_hosts(*unreachable)):
                start = time.monotonic_ns()
                recorder.start_clients()  # The existing clients stalled before `start`.
                time.sleep(PARTITION_SECONDS)
                recorder.history.append_event(QuorumLoss(start, time.monotonic_ns()))
            recorder.wait_for_writes()
            recorder.wait_until_healthy()
    events = load_history(tmp_path / "history.jsonl")
    write_starts = [event.start for event in events
                    if isinstance(event, Request) and event.kind == "write"]
    for loss in (event for event in events if isinstance(event, QuorumLoss)):
        assert any(loss.start < start < loss.end for start in write_starts)


@pytest.mark.parametrize("reachable_node_count", [0, 1, 3])
def test_gateway_that_misses_its_forced_detach_is_fenced(tmp_path, reachable_node_count):
    with record_and_check(tmp_path, node_count=3) as (cluster, recorder):
        with cluster.partition_hosts(["gateway-0"], [CONTROL]):
            with cluster.partition_hosts(
                    ["gateway-0"], [CONTROL, *cluster.nodes[reachable_node_count:]]):
                recorder.force_reattachment("gateway-1")
                time.sleep(PARTITION_SECONDS)
                recorder.wait_for_writes()
            time.sleep(PARTITION_SECONDS)
        recorder.force_reattachment("gateway-0")
