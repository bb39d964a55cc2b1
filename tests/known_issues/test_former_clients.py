"""Attachments whose clients or identity are misjudged."""

import time

from known_issues.background_commands import QemuClient, start_command
from known_issues.expectations import STALL_SECONDS, expect_true, fails_usually
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB
from support.process_cluster import ProcessCluster


def restart_gateway(cluster: ProcessCluster) -> None:
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")


def expect_write(guest: QemuClient) -> None:
    output = guest.run_command("write -P 0x42 0 4k", STALL_SECONDS)
    expect_true(output.startswith("wrote"), output)


@fails_usually
def test_deleted_volume_of_a_restored_catalog_stops_no_peer(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=4)
    cluster.run_command("volume", "create", "db", "log", "--size", "8M", "--consistency-group", "g")
    cluster.run_command("volume", "attach", "db", "log", "--gateway", "gateway-0")
    guest = QemuClient(cluster, "db")
    assert guest.run_command("write -P 0x41 0 4k").startswith("wrote")
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "detach", "log")
    cluster.run_command("volume", "delete", "log")
    cluster.run_command("snapshot", "create", "db@newer")
    time.sleep(2)
    cluster.kill_processes("node-3")
    restore_catalog(cluster, backup_path)
    time.sleep(9)  # The merge ends without node-3.
    cluster.start_process("node-3")
    time.sleep(5)
    restart_gateway(cluster)
    expect_write(guest)


@fails_usually
def test_restore_keeps_a_limit_after_one_that_the_gateway_missed(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", 8 * MIB)
    cluster.kill_processes("gateway-0", "manager-0")
    cluster.start_process("manager-0")
    cluster.wait_until_joined()
    limit_command = start_command(cluster, "volume", "limit", "db", "--iops", 100)
    time.sleep(1)
    cluster.start_process("gateway-0")
    limit_command.wait()
    cluster.wait_until_joined()
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "limit", "db", "--iops", 9000)
    restore_catalog(cluster, backup_path)
    time.sleep(8)
    cluster.wait_until_joined()
    volume = cluster.query_json("volume", "show", "db")
    limits = {key: value for key, value in volume.items() if "limit" in key}
    expect_true("9000" in str(limits), f"limits={limits}")
