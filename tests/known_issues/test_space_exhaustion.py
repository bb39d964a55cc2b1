"""Guests that get ENOSPC although the cluster has space for their data."""

import contextlib
import os
import random

import nbd

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_usually, poll_until)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, create_disk, create_filled_volumes, list_statistics,
    wait_until_down, wait_until_stored)
from support.cluster import MIB, run_steadydisk, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def get_highest_usage(cluster: ProcessCluster, used_key: str, limit_key: str) -> float:
    return float(max(node["statistics"][used_key] / max(node["statistics"][limit_key], 1)
                     for node in cluster.get_status()["nodes"]))


def start_cluster_with_little_memory(cluster: ProcessCluster) -> None:
    """The block maps of its three nodes have memory for about 39,000 extents."""
    cluster.start_cluster(nodes=0)
    for index in range(3):
        path = cluster.directory / f"sparse-{index}.image"
        with path.open("wb") as file:
            file.truncate(2048 * MIB)
        run_steadydisk("format", path)
        cluster.add_node(device=path, memory_budget="283MiB")
    cluster.wait_until_joined()


def write_extents(clients: list[NbdClient], extent_count: int) -> None:
    """Writes one block of each extent, alternating between the clients."""
    for first_index in range(0, extent_count, 8):
        for client, cookie in [(client, client.start_write(NEW_BLOCK, index * EXTENT_BYTES))
                               for client in clients
                               for index in range(first_index, first_index + 8)]:
            client.wait_for_reply(cookie)


@fails_usually
def test_accepted_drain_fills_no_node_over_90_percent(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, manager_settings={"rebalance_delay": "2s"})
    for index in range(6):
        cluster.add_node(128 * MIB, host=f"host-{index // 2}")
    cluster.wait_until_joined()
    create_filled_volumes(cluster, 42)
    cluster.wait_until_healthy()
    if cluster.run_command("node", "drain", "node-0", "--no-wait", check=False).returncode != 0:
        return

    expect_true(not poll_until(
        lambda: get_highest_usage(cluster, "used_bytes", "capacity_bytes") > 0.9, 30),
        "the other node of the host is over 90% full")


@fails_usually
def test_clone_copies_leave_memory_for_other_volumes(process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 4096
    start_cluster_with_little_memory(cluster)
    client = create_disk(cluster, EXTENT_BYTES)
    write_extents([create_disk(cluster, extent_count * EXTENT_BYTES, name="image")], extent_count)
    cluster.run_command("snapshot", "create", "image@first")
    cluster.run_command("volume", "create", *(f"clone-{index}" for index in range(20)),
                        "--from", "image@first", check=False)
    poll_until(lambda: any(list_statistics(cluster, "is_full")), 40)

    result = cluster.run_command("snapshot", "create", "disk@first", check=False)
    expect_true(result.returncode == 0, result.stderr)
    with expect_replies():
        client.write_range(NEW_BLOCK)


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


@fails_usually
def test_snapshots_block_no_rebuild_without_a_warning(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(capacity_bytes=256 * MIB)
    cluster.run_command("volume", "create", "disk", "--size", "3200GiB")  # 400 groups.
    cluster.run_command("snapshot", "create", *(f"disk@snapshot-{index}" for index in range(320)),
                        check=False)
    cluster.wait_until_joined()
    if poll_until(lambda: cluster.get_status()["used_fraction_after_failure"] > 0.9, 3):
        return
    cluster.kill_processes("node-0")
    wait_until_down(cluster, "node-0")

    expect_true(poll_until(lambda: cluster.get_status()["degraded_group_count"] == 0,
                           2 * STALL_SECONDS), "the rebuild does not end")
