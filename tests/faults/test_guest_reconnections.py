"""vhost-user guests across restarts and reloads of their gateway."""

import time

from e2e.test_vhost_user import get_chardev_name, image  # noqa: F401
from known_issues.expectations import expect_true, poll_until
from known_issues.test_guests import (  # noqa: F401
    StartGuest, cluster, finish_migration, has_cause, start_guest, try_write)
from support.cluster import MIB, Cluster, wait_until


def test_alarm_of_a_stalled_guest_survives_a_memory_hot_plug(
        cluster: Cluster, start_guest: StartGuest) -> None:  # noqa: F811
    guest = start_guest()

    def is_connected() -> bool:
        return not get_chardev_name(guest).startswith("disconnected")

    def restart_gateway() -> None:
        cluster.kill_processes("gateway-0")
        poll_until(lambda: not is_connected(), 3)
        cluster.start_process("gateway-0")
        wait_until(is_connected, "QEMU has reconnected")
        time.sleep(0.5)
    guest.execute_monitor_command("stop")
    restart_gateway()
    guest.execute_monitor_command("cont")
    try_write(guest)
    restart_gateway()  # QEMU 7.2 now reconnects without a handshake.
    if try_write(guest, 3) or not poll_until(lambda: has_cause(cluster, "handshake")):
        return
    guest.execute_monitor_command("object-add", {
        "qom-type": "memory-backend-memfd", "id": "extra", "size": 128 * MIB, "share": True})
    guest.execute_monitor_command("device_add", {"driver": "pc-dimm", "memdev": "extra"})

    expect_true(try_write(guest, 8) or has_cause(cluster, "handshake"),
                "the disk is stalled, and the alarm has ended")


def test_migrated_guest_is_served_after_an_early_finish_and_a_reload(
        cluster: Cluster, start_guest: StartGuest) -> None:  # noqa: F811
    source = start_guest()
    try_write(source)
    destination = start_guest(is_incoming=True)
    source.execute_monitor_command("migrate-set-parameters", {"max-bandwidth": 1 << 18})
    source.execute_monitor_command("migrate", {"uri": destination.migration_uri})
    wait_until(lambda: source.get_migration_status() == "active", "QEMU copies the memory")
    cluster.run_command("volume", "migrate", "disk", "--finish")
    time.sleep(1)
    cluster.reload_gateway()
    finish_migration(source, destination)

    expect_true(try_write(destination), f"causes={cluster.get_status()['causes']}")


def test_guest_sees_a_resize_from_before_its_paused_migration(
        cluster: Cluster, start_guest: StartGuest) -> None:  # noqa: F811
    source = start_guest()
    source.execute_monitor_command("stop")
    cluster.run_command("volume", "resize", "disk", "--size", 16 * MIB)
    destination = start_guest(is_incoming=True)
    source.execute_monitor_command("migrate", {"uri": destination.migration_uri})
    finish_migration(source, destination)
    cluster.run_command("volume", "migrate", "disk", "--finish")

    def get_size() -> int:
        return int(destination.run_command("cat /sys/block/vda/size").split()[-1]) * 512
    expect_true(poll_until(lambda: get_size() == 16 * MIB, 10), f"size_bytes={get_size()}")
