"""A slow host delays no client for long, and every late write has a cause."""

import signal
import threading
from collections.abc import Callable
from typing import Any

import pytest

from support.cluster import MIB, Cluster, wait_until

BLOCK = b"x" * 4096


@pytest.fixture
def cluster(make_cluster: Callable[[], Cluster]) -> Cluster:
    """SIGUSR1 hangs a node's device, and SIGUSR2 resumes it, only under a device profile."""
    cluster = make_cluster()
    cluster.start_cluster(profile="nvme")
    cluster.create_attached_volume("disk", 4 * MIB)
    return cluster


def get_gateway_statistics(cluster: Cluster) -> Any:
    return cluster.get_status()["gateways"][0]["statistics"]


def get_primary(cluster: Cluster) -> str:
    return str(cluster.query_json("volume", "show", "disk")["groups"][0]["primary"])


def test_gateway_moves_the_primary_off_a_hung_device(cluster: Cluster) -> None:
    with cluster.open_export("disk") as handle:
        handle.pwrite(BLOCK, 0)
        hung_node = get_primary(cluster)
        cluster.signal_process(hung_node, signal.SIGUSR1)

        def has_primary_moved() -> bool:
            for _ in range(20):
                handle.pwrite(BLOCK, 0)
            return get_primary(cluster) not in (hung_node, "None")

        wait_until(has_primary_moved, f"{hung_node} is no longer the primary")
        cluster.signal_process(hung_node, signal.SIGUSR2)
    cluster.wait_until_healthy()
    assert cluster.read_export("disk")[:len(BLOCK)] == BLOCK


def test_status_has_stage_histograms_and_the_cause_of_a_late_write(cluster: Cluster) -> None:
    nodes = [node["name"] for node in cluster.get_status()["nodes"]]

    def signal_nodes(signal_number: int) -> None:
        for node in nodes:
            cluster.signal_process(node, signal_number)

    with cluster.open_export("disk") as handle:
        signal_nodes(signal.SIGUSR1)
        timer = threading.Timer(1, signal_nodes, [signal.SIGUSR2])
        timer.start()
        handle.pwrite(BLOCK, 0)
        timer.join()
    wait_until(lambda: get_gateway_statistics(cluster)["write_count"] == 1, "the write is reported")
    wait_until(lambda: get_gateway_statistics(cluster)["late_write_counts"], "it has a cause")
    statistics = get_gateway_statistics(cluster)
    assert [late["count"] for late in statistics["late_write_counts"]] == [1]
    latencies = {latency["stage"]: latency for latency in statistics["latencies"]}
    for stage in ("write_queue", "write_network", "write_replication", "write_device"):
        assert latencies[stage]["bucket_counts"] == [1]
    assert latencies["write"]["max_us"] > 10_000
    assert latencies["event_loop"]["count"] > 0
