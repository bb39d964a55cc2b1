"""Attachments whose clients or identity are misjudged."""

import signal
import time

from known_issues.background_commands import QemuClient, start_command
from known_issues.expectations import STALL_SECONDS, expect_true, fails_always, fails_usually
from support.api_cluster import ApiCluster
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB, Cluster, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

DEVICE_DELAY_SECONDS = 0.3


def signal_nodes(cluster: ProcessCluster, names: list[str], signal_number: int) -> None:
    for name in names:
        cluster.signal_process(name, signal_number)


def restart_gateway(cluster: ProcessCluster) -> None:
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")


def expect_write(guest: QemuClient) -> None:
    output = guest.run_command("write -P 0x42 0 4k", STALL_SECONDS)
    expect_true(output.startswith("wrote"), output)


def run_forced_abort(cluster: ProcessCluster, volume: str, kill_delay_seconds: float) -> float:
    """The source is killed while it opens the volume. Returns the duration until that kill."""
    node_names = cluster.list_names("node")
    cluster.create_attached_volume(volume, 4 * MIB)
    guest = QemuClient(cluster, volume)
    assert guest.run_command("write -P 0x41 0 4k").startswith("wrote")
    cluster.run_command("volume", "migrate", volume, "--to", "gateway-1")
    cluster.kill_processes("manager-0")
    cluster.write_export(volume, b"N" * 4096, gateway="gateway-1")
    cluster.kill_processes("gateway-1")
    cluster.start_process("manager-0")
    wait_until(lambda: [gateway["state"] for gateway in cluster.get_status()["gateways"]]
               == ["up", "down"], "only gateway-0 is up")
    signal_nodes(cluster, node_names, signal.SIGSTOP)
    abort = start_command(cluster, "volume", "migrate", volume, "--abort", "--force")
    wait_until(lambda: cluster.query_json("volume", "show", volume)["state"] == "attached",
               "the manager has recorded the abort")
    time.sleep(0.3)
    cluster.kill_processes("gateway-0")
    signal_nodes(cluster, node_names, signal.SIGCONT)
    time.sleep(2)
    for device in cluster.devices.values():
        device.set_delay(DEVICE_DELAY_SECONDS)
    cluster.start_process("gateway-0")
    start_time = time.monotonic()
    while (f"export {volume} has ended" not in cluster.read_log("gateway-0")
           and time.monotonic() - start_time < kill_delay_seconds):
        time.sleep(0.005)
    duration_seconds = time.monotonic() - start_time
    cluster.kill_processes("gateway-0")
    for device in cluster.devices.values():
        device.set_delay(0)
    time.sleep(1.5)
    cluster.start_process("gateway-0")
    abort.wait()
    guest.run_command("write -P 0x42 0 4k", 4)
    guest.kill_process()
    client = NbdClient(cluster, volume)
    expect_true(client.read_range(4096)[:1] == b"N", "the source has replaced a newer write")
    client.close_connection()
    cluster.start_process("gateway-1")
    cluster.wait_until_joined()
    return duration_seconds


@fails_usually
def test_source_that_dies_twice_after_a_forced_abort_refuses_its_guest(
        process_cluster: ProcessCluster) -> None:
    process_cluster.start_cluster(nodes=3, gateways=2, has_fault_device=True)
    opening_seconds = run_forced_abort(process_cluster, "first", 30)
    run_forced_abort(process_cluster, "second", opening_seconds - DEVICE_DELAY_SECONDS / 2)


@fails_usually
def test_guest_reconnects_after_a_restart_during_two_renewals(
        process_cluster: ProcessCluster) -> None:
    cluster, paused_names = process_cluster, ["node-0", "node-1"]
    cluster.start_cluster(nodes=4)
    cluster.create_attached_volume("db", 64 * MIB)
    guest = QemuClient(cluster, "db")
    assert guest.run_command("write -P 0x41 0 4k").startswith("wrote")
    signal_nodes(cluster, paused_names, signal.SIGSTOP)
    for size in ("96M", "128M"):
        start_command(cluster, "volume", "resize", "db", "--size", size)
        time.sleep(2)
    restart_gateway(cluster)
    signal_nodes(cluster, paused_names, signal.SIGCONT)
    expect_write(guest)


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


@fails_always
def test_attachment_id_changes_in_a_migration_away_and_back(
        process_cluster: ProcessCluster) -> None:
    cluster = Cluster(process_cluster.directory / "tls-cluster")
    process_cluster.stack.callback(cluster.stop_cluster)
    api = ApiCluster(process_cluster.stack, cluster, "--gateways", 2)
    client = api.connect_client("admin", "orchestrator")
    cluster.create_attached_volume("db", 8 * MIB)
    old_id = client.call_method("GetVolume", name="db").attachment_id
    for gateway in ("gateway-1", "gateway-0"):
        cluster.run_command("volume", "migrate", "db", "--to", gateway)
        cluster.run_command("volume", "migrate", "db", "--finish")
    expect_true(client.call_method("GetVolume", name="db").attachment_id != old_id,
                f"attachment_id={old_id} has repeated")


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
