"""QEMU's vhost-user-blk device, with a guest that verifies every request."""

import contextlib
import signal
import socket
from pathlib import Path
from typing import Callable, Iterator
from xml.etree import ElementTree

import nbd
import pytest

from known_issues.expectations import expect_true, fails_always
from support.cluster import (MIB, REPOSITORY, Cluster, assert_failure, run_program, run_steadydisk,
                             wait_until)
from support.guest import Guest
from support.guest_image import GuestImage, build_initramfs, find_kernel
from support.nbd_client import NbdClient

INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mkdir /sys
mount -t sysfs none /sys
for module in /modules/*; do insmod $module; done
stty -echo
export PS1=
echo guest-is-ready
# As process 1, the shell would get the SIGCHLD of background jobs, which can end its input.
sh
exit
"""
MEMORY_OPTIONS = ["-object", "memory-backend-memfd,id=ram,size=256M,share=on",
                  "-machine", "memory-backend=ram"]
BUFFERS_PER_THREAD = 256  # As in disk_verifier.cc.
StartGuest = Callable[..., Guest]
# An emulated guest is too slow to make its gateway use the request loops.
with_and_without_loops = pytest.mark.parametrize(
    "cluster", [False, True], ids=["one_loop", "four_loops"], indirect=True)


@pytest.fixture(scope="module")
def image(tmp_path_factory: pytest.TempPathFactory) -> GuestImage:
    staging = tmp_path_factory.mktemp("staging")
    initramfs = tmp_path_factory.mktemp("guest") / "initramfs"
    run_program("g++", "-std=c++20", "-O1", "-static", "-o", staging / "verifier",
                REPOSITORY / "tests/support/disk_verifier.cc")
    build_initramfs(staging, initramfs, ["virtio_pci", "virtio_blk"], INIT_SCRIPT)
    return GuestImage(find_kernel(), initramfs, None, None)


@pytest.fixture
def cluster(make_cluster: Callable[[], Cluster], request: pytest.FixtureRequest) -> Cluster:
    cluster = make_cluster()
    cluster.start_cluster(nodes=4, gateways=2, capacity="64MiB")
    if getattr(request, "param", False):
        cluster.restart_with_settings("gateway", threads=4, alternate_loops="true")
    cluster.create_attached_volume("disk", 32 * MIB)
    return cluster


@pytest.fixture
def start_guest(image: GuestImage, cluster: Cluster) -> Iterator[StartGuest]:
    with contextlib.ExitStack() as stack:
        def start(path: str = "", is_incoming: bool = False) -> Guest:
            path = path or cluster.query_json("volume", "show", "disk")["vhost_user_socket"]
            guest = Guest(image, "", [], is_incoming, [
                "-smp", "2", *MEMORY_OPTIONS,
                "-chardev", f"socket,id=disk0,path={path},reconnect=1",
                "-device", "vhost-user-blk-pci,chardev=disk0"])
            stack.callback(guest.close)
            return guest
        yield start


def wait_for_rounds(guest: Guest, round_count: int = 20) -> None:
    def count_rounds() -> int:
        return int(guest.run_command("! grep . /errors && cat /progress"))
    target = count_rounds() + round_count
    wait_until(lambda: count_rounds() > target, f"each thread has reached round_count={target}")


def start_load(guest: Guest) -> Guest:
    guest.run_command("echo 0 >/progress; touch /errors; (/verifier 2>/errors &)")
    wait_for_rounds(guest)
    return guest


def has_alarm(cluster: Cluster, text: str = "") -> bool:
    return any("a client of volume disk is stalled" in cause and text in cause
               for cause in cluster.get_status()["causes"])


def get_chardev_name(guest: Guest) -> str:
    return next(str(device["filename"]) for device in guest.execute_monitor_command("query-chardev")
                if device["label"] == "disk0")


@contextlib.contextmanager
def suspend_migration(cluster: Cluster, source: Guest, start_guest: StartGuest) -> Iterator[Guest]:
    """Relays a migration, which waits near the end of its first pass. Yields the destination."""
    def is_first_pass_ending() -> bool:
        progress = source.execute_monitor_command("query-migrate")
        return progress["status"] == "active" and progress["ram"]["remaining"] < 16 * MIB

    (volume,) = cluster.query_json("volume", "migrate", "disk", "--to", "gateway-1")
    destination = start_guest(volume["standby_vhost_user_socket"], is_incoming=True)
    with socket.socket(socket.AF_UNIX) as relay, socket.socket(socket.AF_UNIX) as output:
        relay.bind(source.migration_uri.removeprefix("unix:"))
        relay.listen()
        output.connect(destination.migration_uri.removeprefix("unix:"))
        source.execute_monitor_command("migrate-set-parameters", {"downtime-limit": 1})
        source.execute_monitor_command("migrate", {"uri": source.migration_uri})
        stream = relay.accept()[0]
        while not is_first_pass_ending():
            output.sendall(stream.recv(1 << 17))
        wait_for_rounds(source, 100)
        yield destination
        # A later read would replace the data that a wrong dirty log leaves stale.
        source.execute_monitor_command("stop")
        while data := stream.recv(1 << 17):
            output.sendall(data)
    wait_until(lambda: destination.execute_monitor_command("query-status")["status"] == "paused",
               "the destination has loaded the guest")
    destination.execute_monitor_command("cont")


def test_guest_survives_kills_with_requests_in_flight(
        cluster: Cluster, start_guest: StartGuest) -> None:
    guest = start_load(start_guest())
    assert guest.run_command("ls /sys/block/vda/mq | wc -l") == "2"
    for paused_nodes in [[], ["node-0", "node-1"]] * 3:
        for name in paused_nodes:
            cluster.signal_process(name, signal.SIGSTOP)
        if paused_nodes:
            guest.run_command("until awk '{exit $1 + $2 < 8}' /sys/block/vda/inflight; do :; done")
        cluster.kill_processes("gateway-0")
        for name in paused_nodes:
            cluster.signal_process(name, signal.SIGCONT)
        cluster.start_process("gateway-0")
        wait_for_rounds(guest, 100)

    def are_requests_counted() -> bool:
        (row,) = cluster.query_json("top", "--frames", 1, "--volume", "disk")["volumes"]
        return all(row[f"{operation}_{figure}"] > 0 for operation in ("read", "write")
                   for figure in ("iops", "kib_per_second", "mean_us"))
    wait_until(are_requests_counted, "top shows the guest's reads and writes")
    with pytest.raises((AssertionError, ConnectionError)):
        start_guest()
    assert "serves one process" in (cluster.directory / "logs/gateway-0.log").read_text()
    guest.run_command("! dmesg | grep -E 'I/O error|not a head'")


def test_guest_survives_a_kill_while_it_is_paused(
        cluster: Cluster, start_guest: StartGuest) -> None:
    """QEMU 7.2 then misses every later disconnection, until the alarm's remedy is applied."""
    guest = start_load(start_guest())
    guest.execute_monitor_command("stop")
    for _ in range(2):
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")
        wait_until(lambda: has_alarm(cluster, "pause and resume"), "the status has the alarm")
        guest.execute_monitor_command("stop")
        guest.execute_monitor_command("cont")
        wait_for_rounds(guest)
        wait_until(lambda: not has_alarm(cluster), "the alarm has ended")
    guest.process.send_signal(signal.SIGSTOP)
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up", "it has registered")
    assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "is in use")


@with_and_without_loops
@pytest.mark.parametrize("front_end", ["vhost-user", "nbd"])
def test_guest_that_cannot_reconnect_survives_reloads(
        cluster: Cluster, image: GuestImage, front_end: str) -> None:
    path = cluster.query_json("volume", "show", "disk")["plain_vhost_user_socket"]
    options = {
        "vhost-user": ["-chardev", f"socket,id=disk0,path={path}",
                       "-device", "vhost-user-blk-pci,chardev=disk0"],
        "nbd": ["-blockdev", "driver=nbd,node-name=disk0,export=disk,server.type=unix,"
                f"server.path={cluster.get_nbd_socket()}",
                "-device", "virtio-blk-pci,drive=disk0,werror=report,rerror=report"]}[front_end]
    with contextlib.closing(
            Guest(image, "", [], False, ["-smp", "2", *MEMORY_OPTIONS, *options])) as guest:
        start_load(guest)
        for command in ["cont", "cont", "stop"] * 3:
            guest.execute_monitor_command(command)
            cluster.reload_gateway()
            guest.execute_monitor_command("cont")
            wait_for_rounds(guest)
        if front_end == "vhost-user":
            cluster.run_command("volume", "resize", "disk", "--size", 40 * MIB)
            guest.run_command(f"until grep -x {40 * MIB // 512} /sys/block/vda/size; do :; done")
        guest.run_command("! dmesg | grep -E 'I/O error|not a head'")
        guest.process.terminate()
        guest.process.wait()
    cluster.run_command("volume", "detach", "disk")
    assert cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0").stderr == ""


def test_resize_discard_and_flush(cluster: Cluster, start_guest: StartGuest) -> None:
    cluster.write_export("disk", b"x" * (32 * MIB))
    guest = start_guest()
    assert guest.run_command("cat /sys/block/vda/serial") == "disk"
    for size_bytes, is_paused in [(40 * MIB, False), (48 * MIB, True)]:
        if is_paused:
            guest.execute_monitor_command("stop")
        cluster.run_command("volume", "resize", "disk", "--size", size_bytes)
        guest.execute_monitor_command("cont")
        guest.run_command(f"until grep -x {size_bytes // 512} /sys/block/vda/size; do :; done")
    guest.run_command("echo write back >/sys/block/vda/cache_type")
    guest.run_command(f"blkdiscard -o {MIB} -l {30 * MIB} /dev/vda")
    guest.run_command("yes | dd of=/dev/vda bs=1M seek=46 count=2 iflag=fullblock conv=fsync")
    cluster.assert_contents(
        "disk", b"x" * MIB + bytes(30 * MIB) + b"x" * MIB + bytes(14 * MIB) + b"y\n" * MIB)


@with_and_without_loops
@pytest.mark.parametrize("event", ["none", "restart", "reload"])
def test_migration_carries_all_read_data(
        cluster: Cluster, start_guest: StartGuest, event: str) -> None:
    source = start_load(start_guest())
    with suspend_migration(cluster, source, start_guest) as destination:
        if event == "reload":
            cluster.reload_gateway("gateway-0")
            cluster.reload_gateway("gateway-1")
            wait_for_rounds(source, 100)
        if event == "restart":
            cluster.kill_processes("gateway-0")
            cluster.start_process("gateway-0")
            wait_for_rounds(source)
    wait_for_rounds(destination, BUFFERS_PER_THREAD)


def test_guest_that_migrates_without_its_gateway_cannot_write(
        cluster: Cluster, start_guest: StartGuest) -> None:
    source = start_load(start_guest())
    with suspend_migration(cluster, source, start_guest):
        cluster.kill_processes("gateway-0")
    wait_until(lambda: has_alarm(cluster, "restart the guest"), "the status has the alarm")
    assert cluster.query_json("volume", "show", "disk")["standby_gateway"] == "gateway-1"


def start_guest_with_disks(stack: contextlib.ExitStack, image: GuestImage, paths: list[str],
                           is_incoming: bool = False) -> Guest:
    options = [option for index, path in enumerate(paths) for option in (
        "-chardev", f"socket,id=disk{index},path={path},reconnect=1",
        "-device", f"vhost-user-blk-pci,chardev=disk{index}")]
    return stack.enter_context(contextlib.closing(
        Guest(image, "", [], is_incoming, ["-smp", "2", *MEMORY_OPTIONS, *options])))


@pytest.mark.parametrize("is_source_killed", [False, True])
def test_migrated_guest_waits_for_its_last_disk_on_another_gateway(
        make_cluster: Callable[[], Cluster], image: GuestImage, is_source_killed: bool) -> None:
    """QEMU stops its last device first, so `early` stops before `late`."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=4, capacity="64MiB")
    volumes = []
    for name, gateway, standby in [("late", "gateway-0", "gateway-1"),
                                   ("early", "gateway-2", "gateway-3")]:
        cluster.run_command("volume", "create", name, "--size", MIB)
        cluster.run_command("volume", "attach", name, "--gateway", gateway)
        volumes += cluster.query_json("volume", "migrate", name, "--to", standby)
    with contextlib.ExitStack() as stack:
        source = start_guest_with_disks(
            stack, image, [volume["vhost_user_socket"] for volume in volumes])
        destination = start_guest_with_disks(
            stack, image, [volume["standby_vhost_user_socket"] for volume in volumes], True)
        cluster.kill_processes("gateway-1")
        source.execute_monitor_command("migrate-set-parameters", {"max-bandwidth": 1 << 16})
        source.execute_monitor_command("migrate", {"uri": destination.migration_uri})
        wait_until(lambda: source.get_migration_status() == "active", "the logging has begun")
        if is_source_killed:
            source.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
            cluster.kill_processes("gateway-0")
        source.execute_monitor_command("migrate-set-parameters", {"max-bandwidth": 1 << 32})
        wait_until(lambda: destination.execute_monitor_command("query-status")["running"],
                   "the destination has resumed the guest")

        def is_written() -> bool:
            return "done" in destination.run_command("ls /")

        def is_stalled(text: str) -> bool:
            return any("volume early is stalled" in cause and text in cause
                       for cause in cluster.get_status()["causes"])

        destination.run_command("(yes | dd of=/dev/vdb count=1 oflag=direct && touch /done &)")
        wait_until(lambda: is_written() or is_stalled("another disk"), "the write ends or waits")
        assert not is_written()
        cluster.start_process("gateway-1")
        wait_until(lambda: not get_chardev_name(destination).startswith("disconnected"),
                   "QEMU reconnects")
        destination.execute_monitor_command("stop")
        destination.execute_monitor_command("cont")
        wait_until(lambda: is_written() or is_stalled("restart the guest"), "the wait ends")
        assert is_written() != is_source_killed


def migrate_guest(cluster: Cluster, source: Guest, start_guest: StartGuest) -> Guest:
    """Returns the destination on gateway-1, which is running."""
    (volume,) = cluster.query_json("volume", "migrate", "disk", "--to", "gateway-1")
    destination = start_guest(volume["standby_vhost_user_socket"], is_incoming=True)
    source.execute_monitor_command("migrate", {"uri": destination.migration_uri})
    wait_until(lambda: destination.execute_monitor_command("query-status")["status"] != "inmigrate",
               "the destination has loaded the guest")
    destination.execute_monitor_command("cont")
    return destination


@fails_always
def test_guest_migrates_after_a_restart_that_found_it_paused(
        cluster: Cluster, start_guest: StartGuest) -> None:
    source = start_guest()
    cluster.kill_processes("gateway-0")
    wait_until(lambda: get_chardev_name(source).startswith("disconnected"), "QEMU disconnects")
    source.execute_monitor_command("stop")
    cluster.start_process("gateway-0")
    wait_until(lambda: not get_chardev_name(source).startswith("disconnected"), "QEMU reconnects")

    destination = migrate_guest(cluster, source, start_guest)
    destination.run_command("(dd if=/dev/vda of=/dev/null count=1 iflag=direct && touch /done &)")
    wait_until(lambda: has_alarm(cluster, "restart the guest")
               or "done" in destination.run_command("ls /"), "the read is refused or served")
    expect_true(not has_alarm(cluster, "restart the guest"), "the destination refuses the disk")


def test_plain_path_admits_a_guest_that_migrates_back_to_a_restarted_gateway(
        cluster: Cluster, start_guest: StartGuest) -> None:
    source = start_guest(cluster.query_json("volume", "show", "disk")["plain_vhost_user_socket"])
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    source.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    migrate_guest(cluster, source, start_guest)
    source.close()
    cluster.run_command("volume", "migrate", "disk", "--finish")

    warning = cluster.run_command("volume", "migrate", "disk", "--to", "gateway-0").stderr
    assert "--forget-clients" not in warning


@pytest.mark.parametrize(
    "event", ["reload", "failed_reload", "earlier_client", "client_between_restarts"])
def test_guest_keeps_its_plain_name_clean_across_restarts_only_as_the_sole_client(
        cluster: Cluster, start_guest: StartGuest, event: str) -> None:
    def restart_gateway() -> None:
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")

    guest = start_guest(cluster.query_json("volume", "show", "disk")["plain_vhost_user_socket"])
    if event == "reload":
        cluster.reload_gateway()
    elif event == "failed_reload":
        assert_failure(run_steadydisk(
            "gateway", "--config", cluster.directory / "config/gateway-0.toml", "--take-over",
            "--vhost-user-directory", cluster.directory / "other", check=False), "restart")
        log_path = cluster.directory / "logs/gateway-0.log"
        wait_until(lambda: "reload: failed" in log_path.read_text(), "the gateway has resumed")
    elif event == "client_between_restarts":
        guest.process.send_signal(signal.SIGSTOP)
        restart_gateway()
    other_client = NbdClient(cluster, "disk") if "client" in event else None
    restart_gateway()
    guest.process.send_signal(signal.SIGCONT)
    guest.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    guest.close()
    cluster.run_command("volume", "detach", "disk", "--force")

    warning = cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0").stderr
    assert ("--forget-clients" in warning) == (other_client is not None)


@with_and_without_loops
def test_fenced_guest_never_writes_to_a_later_attachment(
        cluster: Cluster, start_guest: StartGuest) -> None:
    plain_path = cluster.query_json("volume", "show", "disk")["plain_vhost_user_socket"]
    guest = start_load(start_guest(plain_path))
    assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "--force")
    cluster.run_command("volume", "detach", "disk", "--force")
    assert "--forget-clients" in cluster.run_command(
        "volume", "attach", "disk", "--gateway", "gateway-0").stderr
    export = cluster.query_json("volume", "show", "disk")["nbd_export"]
    cluster.write_export(export, b"n" * (32 * MIB))

    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    log_path = cluster.directory / "logs/gateway-0.log"
    wait_until(lambda: "refusing the client" in log_path.read_text(), "QEMU has reconnected")
    cluster.reload_gateway()
    guest.execute_monitor_command("set-action", {"reboot": "reset"})
    guest.execute_monitor_command("system_reset")
    with pytest.raises((AssertionError, ConnectionError)):
        start_guest(plain_path)
    successor = start_guest()
    assert successor.run_command("head -c 4 /dev/vda") == "nnnn"
    assert guest.execute_monitor_command("query-status")["running"]
    cluster.assert_contents(export, b"n" * (32 * MIB))


def test_write_waits_on_a_full_cluster(cluster: Cluster, start_guest: StartGuest) -> None:
    guest = start_guest()
    cluster.create_attached_volume("filler", 256 * MIB)
    with cluster.open_export("filler") as handle, pytest.raises(nbd.Error, match="No space"):
        for offset in range(0, 256 * MIB, MIB):
            handle.pwrite(b"f" * MIB, offset)
    guest.run_command(
        f"yes | head -c {MIB} >/data; (for index in $(seq 32); do cat /data; done | "
        "dd of=/dev/vda bs=1M iflag=fullblock oflag=direct && touch /done &)")
    wait_until(lambda: has_alarm(cluster, "free space"), "the status has the alarm")
    cluster.run_command("volume", "detach", "filler")
    cluster.run_command("volume", "delete", "filler")
    guest.run_command("until [ -e /done ]; do sleep 0.1; done")
    cluster.assert_contents("disk", b"y\n" * (16 * MIB))
    wait_until(lambda: not has_alarm(cluster), "the alarm has ended")


def test_sockets_follow_the_attachment(cluster: Cluster) -> None:
    volume = cluster.query_json("volume", "show", "disk")
    paths = [Path(volume[field]) for field in ("plain_vhost_user_socket", "vhost_user_socket")]
    assert [path.name for path in paths] == ["disk.sock", volume["nbd_export"] + ".sock"]
    assert all(path.is_socket() for path in paths)
    cluster.run_command("volume", "detach", "disk")
    wait_until(lambda: not any(path.exists() for path in paths), "the sockets are removed")
    assert_failure(cluster.run_command("volume", "show", "disk", "--libvirt-xml", check=False),
                   "volume attach")

    name = "n" * 128
    cluster.create_attached_volume(name, MIB)
    result = cluster.run_command("volume", "show", name, "--libvirt-xml")
    assert "only for the present attachment" in result.stderr
    assert Path(ElementTree.fromstring(result.stdout).find("source").get("path")).is_socket()


def test_benchmark_verifies_its_load(cluster: Cluster) -> None:
    path = cluster.query_json("volume", "show", "disk")["vhost_user_socket"]
    report = cluster.query_json(
        "bench", "load", "--overwrite", "--uri", f"vhost-user://{path}", "--duration", "1s")
    assert report["correctness"]["verified_bytes"] > 32 * MIB
