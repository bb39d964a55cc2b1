"""Both copies of an unapplied write are corrupt, in different blocks."""

import os

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, corrupt_data, create_disk, find_primary, wait_until_stored)
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_unapplied_write_with_an_intact_copy_of_each_block_survives(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    old_data, new_data = os.urandom(8 * BLOCK_BYTES), os.urandom(8 * BLOCK_BYTES)
    client = create_disk(cluster, EXTENT_BYTES, old_data)
    wait_until_stored(cluster, len(old_data))
    primary, (holder, lagging_node) = find_primary(cluster)
    cluster.kill_processes(lagging_node)
    client.write_range(new_data)
    cluster.kill_processes(primary, holder, "gateway-0")
    assert corrupt_data(cluster, primary, new_data[:64]) > 0
    assert corrupt_data(cluster, holder, new_data[BLOCK_BYTES:][:64]) > 0
    for name in (holder, lagging_node, primary, "gateway-0"):
        cluster.start_process(name)

    assert NbdClient(cluster, "disk").read_range(len(new_data), 0, 120) == new_data
