"""QEMU guests with a vhost-user disk."""

import signal
import time
from pathlib import Path
from typing import Callable

import pytest

from e2e.test_vhost_user import MEMORY_OPTIONS, get_chardev_name, image  # noqa: F401
from known_issues.expectations import (
    STALL_SECONDS, expect_true, fails_always, fails_sometimes, poll_until)
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, wait_until
from support.guest import Guest
from support.guest_image import GuestImage

StartGuest = Callable[..., Guest]


@pytest.fixture
def cluster(make_cluster: Callable[[], Cluster]) -> Cluster:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=2, capacity="64MiB")
    cluster.create_attached_volume("disk", 8 * MIB)
    return cluster


@pytest.fixture
def start_guest(request: pytest.FixtureRequest, cluster: Cluster,
                image: GuestImage) -> StartGuest:  # noqa: F811
    """With `is_incoming`, it starts a migration to gateway-1, and the guest is its destination."""
    def start(is_incoming: bool = False) -> Guest:
        path = get_socket_path(cluster) if not is_incoming else cluster.query_json(
            "volume", "migrate", "disk", "--to", "gateway-1")[0]["standby_vhost_user_socket"]
        guest = Guest(image, "", [], is_incoming, [
            "-m", "256,slots=1,maxmem=1G", *MEMORY_OPTIONS,
            "-chardev", f"socket,id=disk0,path={path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=disk0"])
        request.addfinalizer(guest.close)
        return guest
    return start


def get_socket_path(cluster: Cluster) -> Path:
    return Path(cluster.query_json("volume", "show", "disk")["vhost_user_socket"])


def try_write(guest: Guest, timeout_seconds: float = STALL_SECONDS) -> bool:
    guest.run_command("rm -f /done; (dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct "
                      "2>/dev/null && touch /done &)")
    return poll_until(lambda: guest.run_command("ls /done 2>/dev/null || true"), timeout_seconds)


def has_cause(cluster: Cluster, text: str) -> bool:
    return any(text in cause for cause in cluster.get_status()["causes"])


def finish_migration(source: Guest, destination: Guest) -> None:
    source.execute_monitor_command("migrate-set-parameters",
                                   {"downtime-limit": 2000, "max-bandwidth": 1 << 32})
    wait_until(lambda: source.get_migration_status() == "completed", "the guest has migrated")
    source.close()
    wait_until(lambda: destination.execute_monitor_command("query-status")["status"] != "inmigrate",
               "the destination has loaded the guest")
    destination.execute_monitor_command("cont")


@fails_always
def test_guest_survives_a_restart_after_one_that_found_it_paused(
        cluster: Cluster, start_guest: StartGuest) -> None:
    guest = start_guest()
    guest.execute_monitor_command("stop")
    cluster.kill_processes("gateway-0")
    wait_until(lambda: get_chardev_name(guest).startswith("disconnected"), "QEMU disconnects")
    cluster.start_process("gateway-0")
    wait_until(lambda: has_cause(cluster, "handshake"), "QEMU has reconnected")
    guest.execute_monitor_command("cont")
    assert try_write(guest, TIMEOUT_SECONDS)
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")

    expect_true(try_write(guest, 5), "the disk is stalled")


@fails_sometimes
def test_guest_survives_the_death_of_its_gateway_during_a_reconnection(
        cluster: Cluster, start_guest: StartGuest) -> None:
    guest = start_guest()
    try_write(guest)
    path = get_socket_path(cluster)
    cluster.kill_processes("gateway-0")
    poll_until(lambda: get_chardev_name(guest).startswith("disconnected"))
    guest.process.send_signal(signal.SIGSTOP)  # It must reconnect only once the gateway hangs.
    path.unlink()
    cluster.start_process("gateway-0")
    wait_until(path.exists, "the gateway listens")
    time.sleep(0.3)
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    guest.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    if try_write(guest, 5):
        return
    wait_until(lambda: has_cause(cluster, "handshake"), "the status has the alarm")
    assert not has_cause(cluster, "pause and resume"), "that remedy crashes QEMU"

    expect_true(try_write(guest, 1), "the disk is stalled")
