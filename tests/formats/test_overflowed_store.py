"""Stores with an exhausted checkpoint log open whole. Release 0.2.0 exhausted the logs of both
archives with 600 snapshots in each of 128 groups. Release 0.2.1 then opened those of one, which
gave them version 3."""

import ctypes
import json
import struct
import tarfile
from pathlib import Path
from typing import Callable

import pytest

from support.cluster import (MIB, MIN_SERVING_VERSION, NEWEST_VERSION, OLD_BINARY, Cluster,
                             assert_failure, run_program, run_steadydisk, wait_until)
from support.journal import BLOCK_BYTES

NODE_NAMES = ("node-0", "node-1", "node-2")
DISK_DATA = b"".join(str(sector).encode().ljust(512, b".") for sector in range(MIB // 512))
SNAPSHOT_NAMES = [f"large@snapshot-{index}" for index in range(1200)]
XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.restype = ctypes.c_uint64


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


def move_overflow_index_to_the_end(store: bytearray) -> None:
    """Appends the index block of a version 3 store, as if the data area had no free slot."""
    index_field_offset, hashed_bytes = 99, 504
    new_block = len(store) // BLOCK_BYTES
    [old_block] = struct.unpack_from("<I", store, index_field_offset)
    store += store[old_block * BLOCK_BYTES:(old_block + 1) * BLOCK_BYTES]
    for offset in (0, 16 * BLOCK_BYTES):
        assert struct.unpack_from("<I", store, offset + index_field_offset) == (old_block,)
        struct.pack_into("<I", store, offset + index_field_offset, new_block)
        struct.pack_into("<Q", store, offset + hashed_bytes, XXHASH.XXH3_64bits(
            bytes(store[offset:offset + hashed_bytes]), ctypes.c_size_t(hashed_bytes)))


@pytest.mark.xdist_group("store-version-3")
def test_overflow_beyond_the_formatted_size_opens_and_prevents_an_extension(
        make_cluster: Callable[[str], Cluster], tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).parent / "store-version-3.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = make_cluster("cluster")
    for node in NODE_NAMES:
        store = bytearray(cluster.get_store_path(node).read_bytes())
        move_overflow_index_to_the_end(store)
        cluster.get_store_path(node).write_bytes(store.ljust(32 * MIB, b"\0"))
    manifest_path = cluster.directory / "cluster.json"
    manifest_path.write_text(
        json.dumps(json.loads(manifest_path.read_text()) | {"capacity_bytes": 32 * MIB}))
    cluster.resume_cluster()
    cluster.finalize_upgrade()
    cluster.assert_contents("disk", DISK_DATA)
    cluster.finalize_upgrade()
    wait_until(lambda: read_superblock_version(cluster, "node-0") == NEWEST_VERSION,
               "the store has the cluster's version")
    cluster.stop_cluster()

    path = cluster.get_store_path("node-0")
    contents = path.read_bytes()
    assert_failure(run_steadydisk("format", path, "--extend", check=False), "has overflowed")
    assert path.read_bytes() == contents
