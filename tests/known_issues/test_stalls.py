"""Volumes that do not serve, or are not rebuilt, although enough copies are intact."""

import os
import random
import signal
import time

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_usually)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, STRIPE_BYTES, create_disk,
    create_disk_with_spare, find_busiest_primary, find_primary)
from support.cluster import MIB, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_usually
def test_stuck_checkpoint_write_stalls_no_group(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(8 * BLOCK_BYTES)
    cluster.start_cluster(capacity_bytes=256 * MIB, has_fault_device=True)
    client = create_disk(cluster, STRIPE_BYTES)
    for _ in range(4):  # An unrelated takeover can move the primaries away first.
        device = cluster.devices[find_busiest_primary(cluster)]
        device.add_rule("hang", "write", device.checkpoint_log, count=1)
        end_time = time.monotonic() + 8
        while time.monotonic() < end_time:
            with expect_replies():
                for cookie in [client.start_write(data, random.randrange(1024) * len(data))
                               for _ in range(8)]:
                    client.wait_for_reply(cookie, STALL_SECONDS)
        device.clear_rules()
        cluster.wait_until_healthy()


@fails_usually
def test_voter_restarts_without_a_manager_and_another_voter(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster()
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    primary, backups = find_primary(cluster)
    cluster.kill_processes("manager-0", primary, backups[0])
    cluster.start_process(backups[0])

    with expect_replies():
        assert client.read_range(BLOCK_BYTES, 0, STALL_SECONDS) == OLD_BLOCK


@fails_usually
def test_gateway_restarts_without_a_manager_after_a_group_peer_was_deleted(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "data", "log", "--size", EXTENT_BYTES,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", "data", "log", "--gateway", "gateway-0")
    cluster.kill_processes("gateway-0")
    cluster.run_command("volume", "detach", "log", "--force")
    cluster.run_command("volume", "delete", "log")
    time.sleep(2)  # The nodes delete its copies.
    cluster.kill_processes("manager-0")
    cluster.start_process("gateway-0")
    client = NbdClient(cluster, "data")

    with expect_replies():
        client.write_range(NEW_BLOCK, 0, STALL_SECONDS)


@fails_usually
def test_two_restarted_voters_serve_without_the_spare(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = create_disk_with_spare(cluster)
    backups = find_primary(cluster)[1]
    cluster.kill_processes(*cluster.list_names("node"))
    for name in backups:
        cluster.start_process(name)

    with expect_replies():
        assert client.read_range(BLOCK_BYTES, 0, 15 + STALL_SECONDS) == OLD_BLOCK


@fails_always
def test_node_starts_with_unreadable_blocks_beside_its_superblocks(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=1, gateways=0, has_fault_device=True)
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    for block in (5, 21):  # A superblock uses the first of its area's 16 blocks.
        cluster.devices["node-0"].add_rule("error", "read", range(block, block + 1))
    cluster.start_process("node-0")
    wait_until(lambda: not cluster.is_running("node-0") or cluster.is_listening("node-0"),
               "node-0 listens or exits")

    expect_true(cluster.is_running("node-0"), "node-0 does not start")
