"""The node service of `steadydisk csi`. The tests share one guest, and make kubelet's calls."""

import contextlib
import tempfile
from pathlib import Path
from typing import Any, Iterator

import pytest

from conftest import manage_cluster
from e2e.test_csi_kubelet import NodeVolume
from known_issues.expectations import expect_true, fails_always, poll_until
from support.cluster import BINARY, MIB, Cluster, run_program, wait_until
from support.csi import FILE_SYSTEM, make_capability, run_controller
from support.kubernetes import Kubernetes
from support.s3 import enter_network_namespace

pytestmark = pytest.mark.xdist_group("known_csi_node")

PLUGIN_SOCKET = "/var/lib/kubelet/steadydisk.sock"
SIZE_BYTES = 32 * MIB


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


@fails_always
def test_aborted_file_system_is_not_published_to_a_new_pod(host: NodeHost) -> None:
    volume = host.mount_new_volume("aborted", make_capability("SINGLE_NODE_MULTI_WRITER", mount={}))
    abort_journal(volume)
    volume.unpublish_target("first")

    if volume.get_stage_code() == "OK" and volume.get_publish_code("second") == "OK":
        error = volume.run_command("touch second/file || true")
        expect_true(not error, f"both calls have succeeded, and the pod gets {error=}")


@fails_always
def test_unrelated_mount_namespace_does_not_block_unstaging(host: NodeHost) -> None:
    volume = host.mount_new_volume("unstaged")
    host.start_in_guest("agent", "unshare", "--mount", "--propagation", "private", "sleep", "600")
    wait_until(lambda: host.guest.run_command("cat /proc/$agent/comm") == "sleep",
               "the agent has its namespace")
    volume.unpublish_target("first")
    is_unstaged = poll_until(
        lambda: host.node.get_code("NodeUnstageVolume", **volume.staging) == "OK", 5)
    host.kill_in_guest("agent")

    expect_true(is_unstaged, "NodeUnstageVolume fails while the agent runs")
