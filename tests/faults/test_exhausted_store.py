"""The repair of stores whose checkpoint log release 0.2.0 has exhausted."""

import contextlib

import nbd

from support.cluster import MIB, RELEASE_0_2_0_BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

NODES = ["node-0", "node-1", "node-2"]
OLD_DATA, NEW_DATA = b"o" * MIB, b"n" * MIB


def restart_daemons(cluster: ProcessCluster, names: list[str]) -> None:
    cluster.kill_processes(*names)
    for name in names:
        cluster.start_process(name)


def test_exhausted_stores_open_and_can_roll_back_after_deletions(
        process_cluster: ProcessCluster) -> None:
    cluster, daemons = process_cluster, ["manager-0", "gateway-0", *NODES]
    cluster.binaries = dict.fromkeys(daemons, RELEASE_0_2_0_BINARY)
    cluster.start_cluster(nodes=3, capacity_bytes=64 * MIB)
    cluster.create_attached_volume("disk", 4 * MIB)
    client = NbdClient(cluster, "disk")
    client.write_range(OLD_DATA)
    cluster.run_command("volume", "create", "large", "--size", "4TiB")
    # Each of 512 groups gets 800 cuts of 32 bytes. That is 13 MB, and the log has 8 MiB.
    names = [f"large@snapshot-{index}" for index in range(1600)]
    cluster.run_command("snapshot", "create", *names)
    cluster.run_command("snapshot", "delete", "--if-exists", *names[::2], check=False)

    def have_stores_failed() -> bool:
        with contextlib.suppress(nbd.Error, TimeoutError):  # Writes advance the checkpoint log.
            for _ in range(100):
                client.write_range(OLD_DATA[:4096], timeout_seconds=1)
        return any("log is exhausted" in cluster.read_log(name) for name in NODES)
    wait_until(have_stores_failed, "a store has failed")

    cluster.binaries.clear()
    restart_daemons(cluster, daemons)
    wait_until(lambda: all("overflowed" in cluster.read_log(name) for name in NODES),
               "every store is open")
    client = NbdClient(cluster, "disk")
    assert client.read_range(MIB) == OLD_DATA
    path = cluster.directory / "salvaged.raw"
    cluster.run_command("volume", "salvage", "disk", "--output", path, "--allow-inexact")
    assert path.read_bytes()[:MIB] == OLD_DATA

    cluster.run_command("snapshot", "delete", "--if-exists", *names)
    wait_until(lambda: all("fits its ring again" in cluster.read_log(name) for name in NODES),
               "no checkpoint log overflows")
    cluster.wait_until_healthy()
    client.write_range(NEW_DATA)
    cluster.binaries = dict.fromkeys(NODES, RELEASE_0_2_0_BINARY)
    restart_daemons(cluster, NODES)
    assert client.read_range(MIB) == NEW_DATA
    cluster.wait_until_healthy()
