"""The node service of `steadydisk csi`. The tests share one guest, and make kubelet's calls."""

import contextlib
import tempfile
from pathlib import Path
from typing import Any, Iterator

import pytest

from conftest import manage_cluster
from e2e.test_csi_kubelet import NodeVolume
from known_issues.expectations import poll_until
from support.cluster import BINARY, MIB, Cluster, run_program, wait_until
from support.csi import BLOCK, FILE_SYSTEM, make_capability, run_controller
from support.kubernetes import Kubernetes
from support.s3 import enter_network_namespace

pytestmark = pytest.mark.xdist_group("csi_node")

PLUGIN_SOCKET = "/var/lib/kubelet/steadydisk.sock"
SIZE_BYTES = 32 * MIB
# Fails some consecutive reads of directory blocks. After a failed pread64, libext2fs tries read.
READ_FAULT_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
static int read_count = 0;
static bool is_failing() { return read_count >= 30 && read_count < 40 && (errno = EIO); }
extern "C" ssize_t pread64(int descriptor, void* data, size_t size, off_t offset) {
  ++read_count;
  return is_failing() ? -1 : syscall(SYS_pread64, descriptor, data, size, offset);
}
extern "C" ssize_t read(int descriptor, void* data, size_t size) {
  return is_failing() ? -1 : syscall(SYS_read, descriptor, data, size);
}
"""


class NodeHost(Kubernetes):
    """The guest of Kubernetes with only a gateway and the node service, and a controller."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, cluster: Cluster) -> None:
        self.stack, self.directory, self.cluster = stack, directory, cluster
        run_program("strip", "-o", directory / "steadydisk", BINARY)
        self.start_guest()
        self.guest.run_command("mkdir /run/steadydisk && dmesg --console-off")
        self.start_gateway()
        self.start_in_guest("plugin", "/mnt/steadydisk", "csi",
                            f"--endpoint=unix://{PLUGIN_SOCKET}",
                            "--nbd-socket=/run/steadydisk/nbd.sock")
        wait_until(lambda: len(cluster.get_status()["gateways"]) == 2, "the gateway has joined")
        self.controller = stack.enter_context(run_controller(cluster.config_path))
        self.node = self.connect_plugin(socket_path=PLUGIN_SOCKET)

    def mount_volume(self, volume_id: str, capability: Any) -> NodeVolume:
        """Publishes it at the target "first"."""
        volume = NodeVolume(self, self.controller, self.node, volume_id, capability)
        volume.stage_and_publish("first")
        return volume

    def mount_new_volume(self, name: str, capability: Any = FILE_SYSTEM) -> NodeVolume:
        return self.mount_volume(self.controller.create_volume(name, SIZE_BYTES, capability),
                                 capability)


@pytest.fixture(scope="module")
def host(tmp_path_factory: pytest.TempPathFactory) -> Iterator[NodeHost]:
    with enter_network_namespace(), contextlib.ExitStack() as stack:
        cluster = stack.enter_context(manage_cluster(tmp_path_factory.mktemp("cluster")))
        cluster.start_cluster(nodes=3)
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        yield NodeHost(stack, Path(directory), cluster)


def abort_journal(volume: NodeVolume) -> None:
    """Has the effect of a journal write that fails, as in a full cluster."""
    volume.run_command("mount -o remount,abort staging; ! touch first/file")


def test_aborted_file_system_is_not_published_to_a_new_pod(host: NodeHost) -> None:
    volume = host.mount_new_volume("aborted", make_capability("SINGLE_NODE_MULTI_WRITER", mount={}))
    abort_journal(volume)
    volume.unpublish_target("first")

    if volume.get_stage_code() == "OK" and volume.get_publish_code("second") == "OK":
        error = volume.run_command("touch second/file || true")
        assert not error, f"both calls have succeeded, and the pod gets {error=}"
    assert volume.get_stage_code() == volume.get_publish_code("second") == "FAILED_PRECONDITION"
    assert volume.get_publish_code("reader", readonly=True) == "OK"
    volume.unpublish_target("reader")
    volume.unstage_volume()
    volume.stage_and_publish("second")
    volume.run_command("touch second/file")


def test_unrelated_mount_namespace_does_not_block_unstaging(host: NodeHost) -> None:
    volume = host.mount_new_volume("unstaged")
    host.start_in_guest("agent", "unshare", "--mount", "--propagation", "private", "sleep", "600")
    wait_until(lambda: host.guest.run_command("cat /proc/$agent/comm") == "sleep",
               "the agent has its namespace")
    volume.unpublish_target("first")
    is_unstaged = poll_until(
        lambda: host.node.get_code("NodeUnstageVolume", **volume.staging) == "OK", 5)
    host.kill_in_guest("agent")

    assert is_unstaged, "NodeUnstageVolume fails while the agent runs"
    volume.stage_and_publish("first")


def create_small_volume(host: NodeHost, name: str, capability: Any) -> NodeVolume:
    return NodeVolume(host, host.controller, host.node,
                      host.controller.create_volume(name, 4 * MIB), capability)


def expand_volume(host: NodeHost, volume: NodeVolume) -> None:
    host.controller.call_method("ControllerExpandVolume", volume_id=volume.id,
                                capacity_range={"required_bytes": SIZE_BYTES})


def assert_journal_is_used(volume: NodeVolume) -> None:
    volume.run_command("ls /proc/fs/jbd2/$(basename $(findmnt -n -o SOURCE staging))-8")


def test_small_volume_is_not_formatted(host: NodeHost) -> None:
    volume = create_small_volume(host, "blank", FILE_SYSTEM)
    assert volume.get_stage_code() == "FAILED_PRECONDITION"
    expand_volume(host, volume)
    volume.stage_and_publish("first")
    assert_journal_is_used(volume)


def test_small_file_system_is_read_only_until_it_gets_a_journal(host: NodeHost) -> None:
    volume = create_small_volume(host, "small", BLOCK)
    with volume.mount_without_journal("first"):
        volume.run_command("echo saved >first/file")
    volume.fields["volume_capability"] = FILE_SYSTEM
    assert volume.get_stage_code() == "FAILED_PRECONDITION"
    assert volume.get_stage_code(
        volume_capability=make_capability("SINGLE_NODE_READER_ONLY", mount={})) == "OK"
    assert volume.run_command("cat staging/file") == "saved"
    volume.unstage_volume()
    expand_volume(host, volume)
    volume.stage_and_publish("first")

    assert_journal_is_used(volume)
    assert volume.run_command("cat first/file") == "saved"


def test_repair_ends_at_a_read_error(host: NodeHost) -> None:
    file_count = 40
    source = create_small_volume(host, "source", BLOCK)
    with source.mount_without_journal("first"):
        source.run_command(f"cd first && mkdir $(seq -f d%g {file_count}) && "
                           "for name in d*; do echo saved >$name/file; done && sync -f .")
        # A snapshot has what a crash of the node would leave.
        clone = NodeVolume(host, host.controller, host.node, host.controller.create_volume(
            "crashed", SIZE_BYTES, volume_content_source={"volume": {"volume_id": source.id}}),
            FILE_SYSTEM)
    (host.directory / "faults.cc").write_text(READ_FAULT_SOURCE)
    run_program("g++", "-shared", "-fPIC", "-o", host.directory / "faults.so",
                host.directory / "faults.cc")
    (host.directory / "e2fsck").write_text(
        '#!/bin/sh\nLD_PRELOAD=/mnt/faults.so exec /run/e2fsck "$@"\n')
    host.guest.run_command("cp /usr/sbin/e2fsck /run && cat /mnt/e2fsck >/usr/sbin/e2fsck")
    call = host.node.start_call("NodeStageVolume", **clone.fields)
    code = call.code().name
    host.guest.run_command("cp /run/e2fsck /usr/sbin")
    clone.stage_and_publish("first")

    assert clone.run_command("cat first/d*/file 2>/dev/null | wc -l") == str(file_count)
    assert code == "INTERNAL" and "Error reading block" in call.details()
