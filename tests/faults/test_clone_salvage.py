"""`volume salvage` of a clone whose copy has not ended."""

import os

import pytest

from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, create_disk, wait_until_stored
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@pytest.mark.parametrize("killed_nodes", [[], ["node-0"]])
def test_salvage_of_a_copying_clone_reads_its_origin(
        process_cluster: ProcessCluster, killed_nodes: list[str]) -> None:
    cluster, data = process_cluster, os.urandom(8 * EXTENT_BYTES)
    image = bytearray(data + bytes(EXTENT_BYTES))
    cluster.start_cluster(nodes=3, capacity_bytes=4 * len(data), pacing_mode="fixed",
                          pacing_rate=1_000_000)
    origin = create_disk(cluster, len(image), data)
    wait_until_stored(cluster, len(data))
    cluster.run_command("snapshot", "create", "disk@first")
    origin.write_range(os.urandom(EXTENT_BYTES), EXTENT_BYTES)
    cluster.run_command("volume", "create", "clone", "--from", "disk@first")
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    clone = NbdClient(cluster, "clone", "gateway-0")
    offset, block = EXTENT_BYTES - 4 * BLOCK_BYTES, os.urandom(BLOCK_BYTES)
    clone.write_range(block, offset)
    clone.handle.zero(BLOCK_BYTES, offset + BLOCK_BYTES)
    image[offset:offset + 2 * BLOCK_BYTES] = block + bytes(BLOCK_BYTES)
    cluster.kill_processes(*killed_nodes)

    image_path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "clone", "--output", image_path,
                                "--allow-inexact")
    assert report["damaged_ranges"] == [] and report["is_exact"]
    assert image_path.read_bytes() == image
    assert cluster.query_json("volume", "show", "clone")["copy"]
