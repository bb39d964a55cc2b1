"""Guests that get ENOSPC although the cluster has space for their data."""

import contextlib
import os
import random

import nbd

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_usually, poll_until)
from known_issues.steps import (
    BLOCK_BYTES, create_disk, get_highest_usage, start_cluster_with_little_memory,
    wait_until_stored, write_extents)
from support.cluster import MIB, wait_until
from support.process_cluster import ProcessCluster


@fails_usually
def test_stuck_scrub_read_does_not_fill_the_store(process_cluster: ProcessCluster) -> None:
    cluster, size_bytes, data = process_cluster, 16 * MIB, os.urandom(16 * BLOCK_BYTES)
    cluster.start_cluster(nodes=3, has_fault_device=True, scrub_interval="3s")
    client = create_disk(cluster, size_bytes, os.urandom(size_bytes))
    wait_until_stored(cluster, size_bytes)
    device = cluster.devices["node-0"]
    device.add_rule("hang", "read", device.slots, count=1)
    wait_until(device.get_match_count, "the scrub reads a slot")

    with expect_replies():
        for _ in range(128 * MIB // len(data)):
            client.write_range(data, random.randrange(0, size_bytes, len(data)), STALL_SECONDS)


@fails_usually
def test_deleting_snapshots_frees_their_memory(process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 8000
    start_cluster_with_little_memory(cluster)
    names = [f"disk-{index}" for index in range(4)]
    clients = [create_disk(cluster, 64 << 30, name=name) for name in names]
    with contextlib.suppress(nbd.Error):  # The first pass takes 82% of the limit.
        write_extents(clients, extent_count)
        cluster.run_command("snapshot", "create", *(f"{name}@first" for name in names), check=False)
        write_extents(clients, extent_count)
    poll_until(lambda: get_highest_usage(cluster, "memory_bytes", "memory_limit_bytes") > 0.95)
    cluster.run_command("snapshot", "delete", *(f"{name}@first" for name in names[1:]), check=False)

    expect_true(poll_until(lambda: cluster.run_command(
        "snapshot", "create", "disk-0@second", check=False).returncode == 0),
        "a snapshot is refused after three quarters of the snapshot data were deleted")
