"""Volumes that do not serve, or are not rebuilt, although enough copies are intact."""

import time

from known_issues.expectations import STALL_SECONDS, expect_replies, fails_always
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, create_disk_with_spare,
    find_primary)
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_always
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


@fails_always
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


@fails_always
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
def test_voter_restarts_beside_its_primary_while_another_voter_and_the_spare_are_down(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = create_disk_with_spare(cluster)
    primary, backups = find_primary(cluster)
    cluster.kill_processes(*set(cluster.list_names("node")) - {primary})
    cluster.start_process(backups[0])

    with expect_replies():
        client.write_range(NEW_BLOCK, 0, 5 + STALL_SECONDS)
