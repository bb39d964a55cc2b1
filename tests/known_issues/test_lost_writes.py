"""Acknowledged writes that are lost."""

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, find_primary, get_store_path,
    try_read, wait_until_stored)
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_always
def test_rollback_that_the_manager_has_missed_yields_no_old_data(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    wait_until_stored(cluster, BLOCK_BYTES)
    primary, (holder, lagging_node) = find_primary(cluster)
    cluster.kill_processes("manager-0", lagging_node)
    old_image = get_store_path(cluster, holder).read_bytes()
    client.write_range(NEW_BLOCK)
    cluster.kill_processes(primary, holder, "gateway-0")
    get_store_path(cluster, holder).write_bytes(old_image)
    for name in ("manager-0", holder, lagging_node, "gateway-0"):
        cluster.start_process(name)

    data = try_read(NbdClient(cluster, "disk"), BLOCK_BYTES)
    expect_true(data in (None, NEW_BLOCK), "the read returns older data")
