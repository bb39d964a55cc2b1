"""A client that only the catalog has recorded."""

import subprocess
from pathlib import Path

from known_issues.expectations import expect_true, fails_always, poll_until
from known_issues.steps import EXTENT_BYTES
from support.cluster import run_program
from support.nbd_client import NbdClient
from support.process_cluster import UNWRITABLE_FILES_PREFIX, ProcessCluster


@fails_always
def test_guest_reconnects_without_a_manager_and_a_writable_file(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", EXTENT_BYTES)
    cluster.kill_processes("gateway-0")
    cluster.command_prefixes["gateway-0"] = UNWRITABLE_FILES_PREFIX
    cluster.start_process("gateway-0")
    NbdClient(cluster, "disk").close_connection()
    options = (f"driver=nbd,server.type=unix,server.path={cluster.get_nbd_socket()},export=disk,"
               "reconnect-delay=60")
    guest = cluster.stack.enter_context(subprocess.Popen(
        ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cluster.stack.callback(guest.kill)
    assert guest.stdin and guest.stdout and guest.stdout.read(9) == b"qemu-io> "
    cluster.kill_processes("manager-0", "gateway-0")
    cluster.start_process("gateway-0")
    guest.stdin.write(b"write 0 4k\n")
    guest.stdin.close()

    expect_true(poll_until(lambda: guest.poll() == 0, 5), "the guest's write has no reply")


@fails_always
def test_client_connects_without_a_manager_and_a_writable_client_file(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", EXTENT_BYTES)
    cluster.read_export("disk")
    cluster.kill_processes("manager-0", "gateway-0")
    spare_path = Path(cluster.get_nbd_socket() + ".clients.spare")
    spare_path.unlink(missing_ok=True)
    spare_path.mkdir()
    cluster.start_process("gateway-0")
    reader = ["timeout", "5", "qemu-io", "-f", "raw", "-c", "read 0 4k",
              cluster.get_nbd_uri("disk")]

    expect_true(poll_until(lambda: run_program(*reader, check=False).returncode == 0),
                "a new client gets no answer")
