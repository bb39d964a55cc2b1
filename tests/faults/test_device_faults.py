"""One device that hangs or cannot be read stalls nothing, and counts as no copy."""

import os
import random
import time

from known_issues.expectations import STALL_SECONDS
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, STRIPE_BYTES, create_disk, find_busiest_primary, wait_until_stored)
from support.cluster import MIB, wait_until
from support.process_cluster import ProcessCluster


def test_stuck_checkpoint_write_stalls_no_group(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(8 * BLOCK_BYTES)
    cluster.start_cluster(capacity_bytes=256 * MIB, has_fault_device=True)
    client = create_disk(cluster, STRIPE_BYTES)
    for _ in range(4):  # An unrelated takeover can move the primaries away first.
        device = cluster.devices[find_busiest_primary(cluster)]
        device.add_rule("hang", "write", device.checkpoint_log, count=1)
        end_time = time.monotonic() + 8
        while time.monotonic() < end_time:
            for cookie in [client.start_write(data, random.randrange(1024) * len(data))
                           for _ in range(8)]:
                client.wait_for_reply(cookie, STALL_SECONDS)
        device.clear_rules()
        cluster.wait_until_healthy()


def test_revert_ends_although_a_primary_cannot_read(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=5, has_fault_device=True)
    client = create_disk(cluster, STRIPE_BYTES)
    for command in (["snapshot", "create", "disk@first"], ["volume", "detach", "disk", "--force"]):
        for offset in range(0, STRIPE_BYTES, EXTENT_BYTES):
            client.write_range(os.urandom(32 * BLOCK_BYTES), offset)
        cluster.run_command(*command)
    cluster.wait_until_healthy()
    device = cluster.devices[find_busiest_primary(cluster)]
    device.add_rule("error", "read", device.all_blocks)
    cluster.run_command("snapshot", "revert", "disk@first", "--no-wait")

    wait_until(lambda: cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0",
                                           check=False).returncode == 0, "the revert has ended")


def test_ok_to_stop_relies_on_no_unreadable_device(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(MIB)
    cluster.start_cluster(nodes=3, has_fault_device=True, scrub_interval="2s")
    create_disk(cluster, EXTENT_BYTES, data)
    wait_until_stored(cluster, len(data))
    device = cluster.devices["node-0"]
    device.add_rule("error", "read", device.all_blocks)
    wait_until(lambda: cluster.get_node_state("node-0") == "failed", "the store has failed")

    result = cluster.run_command("node", "ok-to-stop", "node-1", check=False)
    assert result.returncode == 1 and "fewer than two" in result.stderr
