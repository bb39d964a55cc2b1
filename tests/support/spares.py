"""The spare members of a cluster, as `volume show` lists them."""

import signal
from typing import Any

import nbd

from support.cluster import Cluster, wait_until


def list_groups(cluster: Cluster, volume: str) -> Any:
    return cluster.query_json("volume", "show", volume)["groups"]


def wait_for_spares(cluster: Cluster, volume: str, excluded_node: str = "") -> Any:
    """Returns the groups once each has a ready spare on a fourth node."""
    groups: list[Any] = []

    def have_spares() -> bool:
        groups[:] = list_groups(cluster, volume)
        return all(group["is_spare_ready"] and group["spare"] != excluded_node for group in groups)
    wait_until(have_spares, f"every group of {volume} has a spare")
    assert not any(group["spare"] in group["nodes"] for group in groups)
    return groups


def count_secured_writes(cluster: Cluster) -> int:
    return sum(node["statistics"]["secured_write_count"] for node in cluster.get_status()["nodes"])


def assert_write_is_secured(cluster: Cluster, volume: str) -> None:
    """A write to block 0 completes while the devices of two voters hang. Needs a device profile."""
    group = wait_for_spares(cluster, volume)[0]
    block = b"s" * 4096
    with cluster.open_export(volume) as handle:
        for _ in range(200):  # The hedge delay and the hedge budget follow earlier commits.
            handle.pwrite(bytes(4096), 0)
        for name in group["nodes"][1:]:
            cluster.signal_process(name, signal.SIGUSR1)

        def is_write_secured() -> bool:
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
            wait_until(lambda: handle.poll(100) and handle.aio_command_completed(cookie),
                       "the write completes")
            return count_secured_writes(cluster) > initial_count
        initial_count = count_secured_writes(cluster)
        wait_until(is_write_secured, "a node counts a secured write")
        for name in group["nodes"][1:]:
            cluster.signal_process(name, signal.SIGUSR2)
        assert handle.pread(4096, 0) == block
