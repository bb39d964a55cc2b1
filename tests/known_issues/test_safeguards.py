"""Protections that do not hold."""

import os

from known_issues.expectations import expect_true, fails_usually, poll_until
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, STRIPE_BYTES, corrupt_data, create_disk, list_statistics,
    wait_until_stored)
from support.cluster import MIB
from support.process_cluster import ProcessCluster


@fails_usually
def test_scrub_pass_repairs_a_large_corrupt_region(process_cluster: ProcessCluster) -> None:
    cluster, extent_count, prefix = process_cluster, 24, os.urandom(16)
    size_bytes = extent_count * EXTENT_BYTES
    cluster.start_cluster(nodes=3, capacity_bytes=192 * MIB, scrub_interval="10s")
    client = create_disk(cluster, extent_count * STRIPE_BYTES)
    for index in range(extent_count):
        client.write_range(prefix.ljust(BLOCK_BYTES) * 1024, index * STRIPE_BYTES)
    wait_until_stored(cluster, size_bytes)
    assert corrupt_data(cluster, "node-0", prefix) > 0
    initial_bytes = list_statistics(cluster, "scrubbed_bytes")[0]
    poll_until(lambda: list_statistics(cluster, "scrubbed_bytes")[0]
               > initial_bytes + 1.25 * size_bytes, 60)

    expect_true(poll_until(lambda: cluster.get_status()["health"] != "ok"
                           or list_statistics(cluster, "repaired_block_count")[0]
                           >= size_bytes // BLOCK_BYTES, 5),
                "health=ok, and a scrub pass has left corrupt blocks")
