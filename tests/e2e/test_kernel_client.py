"""Debian's nbd-client and Linux's NBD driver, in a guest."""

import contextlib
import random
import shutil
import signal
import sys
from pathlib import Path

import nbd

from support import unix_relay
from support.cluster import MIB, Cluster
from support.guest import Guest
from support.guest_image import GuestImage, build_initramfs, copy_with_libraries, find_kernel
from support.tls import TlsCluster

# QEMU's emulated network forwards this address to the gateway, and nothing else.
FORWARDED_HOST = "192.0.2.100"
INIT_SCRIPT = """#!/bin/busybox sh
set -e
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mkdir /sys
mount -t sysfs none /sys
for module in /modules/*; do insmod $module; done
ifconfig eth0 192.0.2.15
stty -echo
export PS1=
echo guest-is-ready
exec sh
"""


def start_guest(staging: Path, relay_command: str) -> Guest:
    """The guest has the files of `staging`. Each of its NBD connections runs `relay_command`."""
    initramfs = staging.with_name("initramfs")
    copy_with_libraries(staging, "/sbin/nbd-client")
    build_initramfs(staging, initramfs, ["virtio_pci", "virtio_net", "nbd"], INIT_SCRIPT)
    return Guest(GuestImage(find_kernel(), initramfs, None, None), "", [], qemu_options=[
        "-nic", "user,model=virtio-net-pci,restrict=on,net=192.0.2.0/24,"
        f"guestfwd=tcp:{FORWARDED_HOST}:10809-cmd:{relay_command}"])


def test_timed_out_write_never_replaces_a_later_one(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create_attached_volume("db", MIB)
    staging = tmp_path / "staging"
    staging.mkdir()
    (staging / "old").write_bytes(b"o" * MIB)
    (staging / "new").write_bytes(b"n" * MIB)
    node_names = [name for name in cluster.get_processes() if name.startswith("node-")]
    client_command = f"/sbin/nbd-client {FORWARDED_HOST} -name db"
    relay_command = f"{sys.executable} {unix_relay.__file__} {cluster.get_nbd_socket()}"
    with contextlib.closing(start_guest(staging, relay_command)) as guest:
        # With two connections, the driver would resend on one that is already open.
        guest.run_command(f"! {client_command} /dev/nbd0 -connections 2 -timeout 2")
        assert "does not support multiple connections" in guest.run_command("dmesg | grep nbd0")

        guest.run_command(f"{client_command} /dev/nbd1 -timeout 5 -persist")
        guest.run_command("dd if=/dev/nbd1 of=/dev/null count=1")  # Scans for partitions.
        guest.run_command(f"{client_command} /dev/nbd2 && dd if=/dev/nbd2 of=/dev/null count=1")
        with contextlib.ExitStack() as pause_stack:
            for name in node_names:
                cluster.signal_process(name, signal.SIGSTOP)
                pause_stack.callback(cluster.signal_process, name, signal.SIGCONT)
            guest.run_command("! dd if=/old of=/dev/nbd1 bs=64k conv=fsync")
            assert "Connection timed out" in guest.run_command("dmesg | grep nbd1")
            # One line, because BusyBox's shell can exit if a job ends while it reads a command.
            guest.console.sendall(b"dd if=/new of=/dev/nbd2 bs=64k conv=fsync &"
                                  b" echo writer-has-started; wait $!; echo exit_code=$?\n")
            guest.read_console_until("writer-has-started")
        assert guest.read_console_until(r"exit_code=(\d+)\n")[1] == "0"
    cluster.assert_contents("db", b"n" * MIB)


def test_nbd_client_writes_over_tls(make_cluster, tmp_path):
    data = random.Random(1).randbytes(MIB)
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, make_cluster())
        secure.start_tcp_gateway("tcp")
        secure.cluster.create_attached_volume("db", len(data), "tcp")
        staging = tmp_path / "staging"
        shutil.copytree(secure.issue_credential("nbd-client", "db"), staging / "db")
        (staging / "data").write_bytes(data)
        host, port = secure.addresses["nbd"]
        guest = start_guest(staging, f"busybox nc {host} {port}")
        stack.callback(guest.close)
        guest.run_command(
            f"/sbin/nbd-client {FORWARDED_HOST} -name db /dev/nbd0 -tlshostname {host} "
            "-cacertfile /db/ca-cert.pem -certfile /db/client-cert.pem -keyfile /db/client-key.pem")
        guest.run_command("dd if=/data of=/dev/nbd0 bs=64k conv=fsync")
        secure.cluster.run_command("snapshot", "create", "db@written")
        secure.cluster.run_command("volume", "attach", "db@written", "--gateway", "gateway-0")
        secure.cluster.assert_contents("db@written", data)


def test_client_without_structured_replies_gets_no_multi_conn(cluster):
    cluster.create_attached_volume("disk", MIB)
    for has_structured_replies in (False, True):
        handle = nbd.NBD()
        handle.set_request_structured_replies(has_structured_replies)
        handle.connect_uri(cluster.get_nbd_uri("disk"))
        assert handle.can_multi_conn() == has_structured_replies
