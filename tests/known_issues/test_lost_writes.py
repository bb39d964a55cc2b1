"""Acknowledged writes that are lost."""

import time

from faults.store_copies import LAGGING_NODE, PausedOriginal
from known_issues.expectations import expect_true, fails_always
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, find_primary, get_store_path,
    try_read, wait_until_stored)
from support.cluster import OLD_BINARY, wait_until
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


@fails_always
def test_original_of_a_copy_without_a_manager_serves_no_old_data(
        process_cluster: ProcessCluster) -> None:
    scenario = PausedOriginal(process_cluster, first_binary=OLD_BINARY, has_same_address=True,
                              has_copy_a_manager=False)
    relay, client = process_cluster.relays[LAGGING_NODE], scenario.client

    def does_copy_vote() -> bool:
        relay.resume_forwarding()
        time.sleep(2)  # The copy needs an answer of every voter.
        relay.start_partition()
        return client.poll_reply(client.start_write(OLD_BLOCK, 0), 2)
    wait_until(does_copy_vote, "the copy acknowledges a write")
    client.write_range(NEW_BLOCK)

    expect_true(scenario.read_after_resumption() != OLD_BLOCK, "the read returns older data")
