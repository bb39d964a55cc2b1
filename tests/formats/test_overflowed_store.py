"""Stores of version 3 open whole, and older releases leave them alone."""

import tarfile
from pathlib import Path
from typing import Callable

from formats.overflow_archive import (
    DISK_DATA, NODE_NAMES, SNAPSHOT_NAMES, get_store_path, read_superblock_version)
from support.cluster import OLD_BINARY, RELEASE_0_2_0_BINARY, Cluster, run_program, wait_until


def test_overflowed_stores_open_whole(make_cluster: Callable[[str], Cluster],
                                      tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).parent / "store-version-3.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = make_cluster("cluster")
    path = get_store_path(cluster, "node-0")
    contents = path.read_bytes()
    for binary in (OLD_BINARY, RELEASE_0_2_0_BINARY):
        result = run_program(binary, "node", "--name", "node-0", "--data-directory", path.parent,
                             "--config", cluster.config_path, "--listen", "127.0.0.1:0",
                             check=False)
        assert result.returncode == 1 and "the store has format_version=3" in result.stderr
        assert path.read_bytes() == contents

    cluster.resume_cluster()
    cluster.assert_contents("disk", DISK_DATA)
    assert len(cluster.query_json("snapshot", "list")) == len(SNAPSHOT_NAMES) // 2
    cluster.run_command("snapshot", "delete", *SNAPSHOT_NAMES[1::2])
    wait_until(lambda: all(read_superblock_version(cluster, node) == 2 for node in NODE_NAMES),
               "no checkpoint log overflows")
    cluster.wait_until_healthy()
    cluster.assert_contents("disk", DISK_DATA)
    for node in cluster.query_json("node", "list"):
        assert node["statistics"]["rebuild_received_bytes"] == 0
        assert node["statistics"]["corrupt_block_count"] == 0
