"""Debian's nbd-client and Linux's NBD driver, in a guest."""

import contextlib
import random
import shutil

import nbd

from support.cluster import MIB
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


def test_nbd_client_writes_over_tls(make_cluster, tmp_path):
    data = random.Random(1).randbytes(MIB)
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, make_cluster())
        secure.start_tcp_gateway("tcp")
        secure.cluster.create_attached_volume("db", len(data), "tcp")
        staging, initramfs = tmp_path / "staging", tmp_path / "initramfs"
        copy_with_libraries(staging, "/sbin/nbd-client")
        shutil.copytree(secure.issue_credential("nbd-client", "db"), staging / "db")
        (staging / "data").write_bytes(data)
        build_initramfs(staging, initramfs, ["virtio_pci", "virtio_net", "nbd"], INIT_SCRIPT)
        host, port = secure.addresses["nbd"]
        guest = Guest(GuestImage(find_kernel(), initramfs, None, None), "", [], qemu_options=[
            "-nic", "user,model=virtio-net-pci,restrict=on,net=192.0.2.0/24,"
            f"guestfwd=tcp:{FORWARDED_HOST}:10809-cmd:busybox nc {host} {port}"])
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
