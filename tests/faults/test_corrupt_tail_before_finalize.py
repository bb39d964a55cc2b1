"""A corrupt log tail and a lost disk at cluster version 1."""

import os

import nbd
import pytest

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, corrupt_data, create_disk, find_primary, restart_daemon, try_read,
    wait_until_stored)
from support.cluster import OLD_BINARY
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_acknowledged_write_is_not_dropped(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY  # It creates the cluster at version 1.
    cluster.start_cluster(nodes=3)
    restart_daemon(cluster, "manager-0")
    old_data, new_data = os.urandom(8 * BLOCK_BYTES), os.urandom(8 * BLOCK_BYTES)
    client = create_disk(cluster, EXTENT_BYTES, old_data)
    client.write_range(old_data, len(old_data))
    wait_until_stored(cluster, 2 * len(old_data))
    primary, (holder, lagging_node) = find_primary(cluster)
    cluster.kill_processes(lagging_node)
    client.write_range(new_data)
    cluster.kill_processes(primary, holder, "gateway-0")
    assert corrupt_data(cluster, holder, new_data[:64]) > 0
    cluster.erase_disk(primary)
    for name in (holder, lagging_node, primary, "gateway-0"):
        cluster.start_process(name)
    assert try_read(NbdClient(cluster, "disk"), len(new_data), timeout_seconds=5) is None

    cluster.finalize_upgrade()
    client = NbdClient(cluster, "disk")
    assert client.read_range(len(old_data), len(old_data), 120) == old_data
    with pytest.raises(nbd.Error):
        client.read_range(BLOCK_BYTES, 0, 120)
