"""Stores with an exhausted checkpoint log open whole. Release 0.2.0 exhausted the logs of both
archives with 600 snapshots in each of 128 groups. Release 0.2.1 then opened those of one, which
gave them version 3."""

import tarfile
from pathlib import Path
from typing import Callable

import pytest

from support.cluster import (MIB, MIN_SERVING_VERSION, NEWEST_VERSION, OLD_BINARY, Cluster,
                             run_program, wait_until)

NODE_NAMES = ("node-0", "node-1", "node-2")
DISK_DATA = b"".join(str(sector).encode().ljust(512, b".") for sector in range(MIB // 512))
SNAPSHOT_NAMES = [f"large@snapshot-{index}" for index in range(1200)]


def read_superblock_version(cluster: Cluster, node: str) -> int:
    with (cluster.directory / node / "store.data").open("rb") as file:
        return int.from_bytes(file.read(12)[8:], "little")


@pytest.mark.parametrize("archive_name", [
    # Every copy of an archive listens on the same address.
    pytest.param(name, marks=pytest.mark.xdist_group(name))
    for name in ("exhausted-version-2", "store-version-3")])
@pytest.mark.parametrize("cluster_version", [MIN_SERVING_VERSION, NEWEST_VERSION])
def test_overflowed_stores_open_whole(make_cluster: Callable[[str], Cluster], tmp_path: Path,
                                      archive_name: str, cluster_version: int) -> None:
    with tarfile.open(Path(__file__).parent / f"{archive_name}.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = make_cluster("cluster")
    cluster.resume_cluster()
    cluster.finalize_upgrade()
    if cluster_version == NEWEST_VERSION:
        cluster.finalize_upgrade()
    wait_until(lambda: all(read_superblock_version(cluster, node) == cluster_version
                           for node in NODE_NAMES), "every store has the cluster's version")
    cluster.kill_processes(*cluster.get_pids())
    cluster.resume_cluster()
    cluster.assert_contents("disk", DISK_DATA)
    cluster.run_command("volume", "salvage", "disk", "--output", tmp_path / "salvaged.raw",
                        "--allow-inexact")
    assert (tmp_path / "salvaged.raw").read_bytes() == DISK_DATA
    assert len(cluster.query_json("snapshot", "list")) == len(SNAPSHOT_NAMES) // 2
    cluster.run_command("snapshot", "delete", *SNAPSHOT_NAMES[1::2])
    log_directory = cluster.directory / "logs"
    wait_until(lambda: all("fits its ring again" in (log_directory / f"{node}.log").read_text()
                           and read_superblock_version(cluster, node) == cluster_version
                           for node in NODE_NAMES), "no checkpoint log overflows")
    cluster.wait_until_healthy()
    cluster.assert_contents("disk", DISK_DATA)
    for node in cluster.query_json("node", "list"):
        assert node["statistics"]["rebuild_received_bytes"] == 0
        assert node["statistics"]["corrupt_block_count"] == 0
    if cluster_version == MIN_SERVING_VERSION:
        cluster.stop_cluster()
        run_program(OLD_BINARY, "cluster", "up", cluster.directory)
        cluster.assert_contents("disk", DISK_DATA)
