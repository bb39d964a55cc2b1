"""Copies of an acknowledged, unapplied write are corrupt after all nodes have stopped."""

import os

import nbd
import pytest

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, corrupt_data, create_disk, find_primary, wait_until_stored)
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

WRITE_BYTES = 8 * BLOCK_BYTES
OLD_DATA = os.urandom(2 * WRITE_BYTES)


def write_and_kill_nodes(cluster: ProcessCluster, *writes: bytes) -> tuple[str, str, str]:
    """Returns the primary, the other holder of `writes` at offset 0, and the lagging node."""
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, EXTENT_BYTES, OLD_DATA)
    wait_until_stored(cluster, len(OLD_DATA))
    primary, (holder, lagging_node) = find_primary(cluster)
    cluster.kill_processes(lagging_node)
    for data in writes:
        client.write_range(data)
    cluster.kill_processes(primary, holder, "gateway-0")
    return primary, holder, lagging_node


def start_and_read_other_blocks(cluster: ProcessCluster, *node_names: str) -> NbdClient:
    for name in (*node_names, "gateway-0"):
        cluster.start_process(name)
    client = NbdClient(cluster, "disk")
    assert client.read_range(WRITE_BYTES, WRITE_BYTES, 120) == OLD_DATA[WRITE_BYTES:]
    return client


@pytest.mark.parametrize("is_primary_late", [False, True])
def test_write_with_an_intact_copy_of_each_block_survives(
        process_cluster: ProcessCluster, is_primary_late: bool) -> None:
    cluster = process_cluster
    new_data = os.urandom(WRITE_BYTES)
    primary, holder, lagging_node = write_and_kill_nodes(cluster, new_data)
    assert corrupt_data(cluster, primary, new_data[:64]) > 0
    assert corrupt_data(cluster, holder, new_data[BLOCK_BYTES:][:64]) > 0
    if is_primary_late:
        start_and_read_other_blocks(cluster, holder, lagging_node)
        cluster.kill_processes(holder, lagging_node, "gateway-0")

    client = start_and_read_other_blocks(cluster, holder, lagging_node, primary)
    assert client.read_range(WRITE_BYTES, 0, 120) == new_data


def test_two_corrupt_writes_to_one_block_delay_no_other_block(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    writes = [os.urandom(WRITE_BYTES) for _ in range(2)]
    primary, holder, lagging_node = write_and_kill_nodes(cluster, *writes)
    for data in writes:
        assert corrupt_data(cluster, holder, data[:64]) > 0

    client = start_and_read_other_blocks(cluster, holder, lagging_node)
    cluster.start_process(primary)
    assert client.read_range(WRITE_BYTES, 0, 120) == writes[-1]


def test_corrupt_write_beside_a_lost_disk_is_not_dropped(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    new_data = os.urandom(WRITE_BYTES)
    primary, holder, lagging_node = write_and_kill_nodes(cluster, new_data)
    assert corrupt_data(cluster, holder, new_data[:64]) > 0
    cluster.erase_disk(primary)

    client = start_and_read_other_blocks(cluster, holder, lagging_node, primary)
    with pytest.raises(nbd.Error):
        client.read_range(BLOCK_BYTES, 0, 120)
