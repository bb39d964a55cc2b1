"""Duplicates that take a paused gateway for a crashed one."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from known_issues.expectations import expect_replies, fails_always
from known_issues.steps import EXTENT_BYTES, NEW_BLOCK, create_disk
from support.cluster import run_program, wait_until
from support.process_cluster import ProcessCluster


def make_mount_prefix(source: Path, target: Path) -> list[str]:
    return ["unshare", "--mount", "sh", "-ec", 'mount --bind "$1" "$2"; shift 2; exec "$@"', "sh",
            str(source), str(target)]


@fails_always
@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
@pytest.mark.parametrize("setting", ["other_machine", "same_socket_path", "no_manager"])
def test_duplicate_does_not_replace_a_paused_gateway(process_cluster: ProcessCluster,
                                                     setting: str) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    socket_directory = cluster.directory / "sockets"
    socket_directory.mkdir()
    cluster.add_gateway(nbd_socket=socket_directory / "nbd.sock")
    cluster.wait_until_joined()
    client = create_disk(cluster, EXTENT_BYTES, NEW_BLOCK)
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    shutil.copytree(cluster.directory / "gateway-0", cluster.directory / "gateway-1",
                    ignore=shutil.ignore_patterns("*.sock"))
    settings = {}
    if setting == "no_manager":
        cluster.kill_processes("manager-0")
    elif setting == "other_machine":
        boot_id_path = cluster.directory / "boot_id"
        boot_id_path.write_text("another boot\n")
        cluster.command_prefixes["gateway-1"] = make_mount_prefix(
            boot_id_path, Path("/proc/sys/kernel/random/boot_id"))
    else:
        (cluster.directory / "container").mkdir()
        cluster.command_prefixes["gateway-1"] = make_mount_prefix(
            cluster.directory / "container", socket_directory)
        settings["nbd_socket"] = socket_directory / "nbd.sock"
    duplicate = cluster.add_gateway(name="gateway-0", **settings)
    if setting == "same_socket_path":
        cluster.settings[duplicate]["nbd_socket"] = cluster.directory / "container/nbd.sock"
    writer = ["qemu-io", "--format", "raw", "-c", "write 0 4k",
              cluster.get_nbd_uri("disk", duplicate)]
    wait_until(lambda: not cluster.is_running(duplicate)
               or run_program(*writer, check=False).returncode == 0, "it exits or writes")
    cluster.signal_process("gateway-0", signal.SIGCONT)

    with expect_replies():
        client.write_range(NEW_BLOCK)
