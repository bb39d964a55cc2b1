"""The spare members of a cluster, as `volume show` lists them."""

import signal
import time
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


def wait_for_heartbeats(cluster: Cluster) -> None:
    """Waits for new statistics of each node that is up. Its event loop always changes them."""
    def list_statistics() -> list[Any]:
        return [node["statistics"] for node in cluster.get_status()["nodes"]
                if node["state"] == "up"]
    initial_statistics = list_statistics()
    wait_until(lambda: not any(entry in initial_statistics for entry in list_statistics()),
               "each node has sent a heartbeat")


def count_secured_writes(cluster: Cluster) -> int:
    """Includes the writes that were secured just before the call."""
    wait_for_heartbeats(cluster)  # These can have been sent before the call.
    wait_for_heartbeats(cluster)
    return sum(node["statistics"]["secured_write_count"] for node in cluster.get_status()["nodes"])


def write_while_devices_hang(cluster: Cluster, handle: Any, names: list[str], block: bytes) -> bool:
    """Returns whether the write completed before the devices resumed."""
    for name in names:
        cluster.signal_process(name, signal.SIGUSR1)
    try:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
        deadline = time.monotonic() + 1
        while handle.aio_in_flight() > 0 and time.monotonic() < deadline:
            handle.poll(100)
        has_completed: bool = handle.aio_in_flight() == 0
    finally:
        for name in names:
            cluster.signal_process(name, signal.SIGUSR2)

    def poll_write() -> bool:
        handle.poll(0)
        return bool(handle.aio_command_completed(cookie))
    wait_until(poll_write, "the write completes")
    return has_completed


def assert_write_is_secured(cluster: Cluster, volume: str) -> None:
    """A write to block 0 completes while the devices of two voters hang. Needs a device profile."""
    block = b"s" * 4096
    with cluster.open_export(volume) as handle:
        def is_write_secured() -> bool:
            wait_for_spares(cluster, volume)
            for _ in range(200):  # The hedge delay and the hedge budget follow earlier commits.
                handle.pwrite(bytes(4096), 0)
            initial_count = count_secured_writes(cluster)
            group = list_groups(cluster, volume)[0]
            backups = [name for name in group["nodes"] if name != group["primary"]]
            return (write_while_devices_hang(cluster, handle, backups, block)
                    and count_secured_writes(cluster) > initial_count
                    and list_groups(cluster, volume)[0]["primary"] == group["primary"])

        # A loaded machine can make the gateway start an election, which needs two devices. If the
        # hang itself did so in every other attempt, five in a row would rarely succeed.
        if not is_write_secured():
            assert any(all(is_write_secured() for _ in range(5)) for _ in range(4)), (
                "writes repeatedly wait for two hung devices, or change the primary")
        assert handle.pread(4096, 0) == block
