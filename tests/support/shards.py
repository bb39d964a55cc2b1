"""Sets up nodes whose device has several shards."""

import json
import os
from pathlib import Path

from support.cluster import MIB, Cluster, run_steadydisk

SHARD_BYTES = 32 * MIB


def start_extended_cluster(cluster: Cluster) -> Path:
    """Starts three nodes with shards of SHARD_BYTES and 23 MiB. Returns the file of node-0.

    No equal division of that file has a shard at the offset of the second one.
    """
    size_bytes = SHARD_BYTES + 23 * MIB
    cluster.start_cluster(nodes=3, capacity=SHARD_BYTES)
    cluster.create_attached_volume("v", MIB)  # The stores now have the cluster's version.
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    for index in range(3):
        path = cluster.get_store_path(f"node-{index}")
        os.truncate(path, size_bytes)
        run_steadydisk("format", path, "--extend")
    manifest_path = cluster.directory / "cluster.json"
    manifest_path.write_text(
        json.dumps(json.loads(manifest_path.read_text()) | {"capacity_bytes": size_bytes}))
    cluster.resume_cluster()
    return cluster.get_store_path("node-0")
