"""Nodes that reach the manager but not their peers, in network namespaces."""

import contextlib
import os
import tempfile
from pathlib import Path
from typing import Any, Iterator

import nbd
import pytest

from faults.namespaces import NamespaceCluster
from faults.recorder import Recorder
from known_issues.expectations import STALL_SECONDS, poll_until
from known_issues.steps import STRIPE_BYTES
from support.cluster import MIB, run_program, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@pytest.fixture
def namespace_cluster() -> Iterator[NamespaceCluster]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        yield NamespaceCluster(stack, directory, node_count=5)


def start_with_disk(cluster: NamespaceCluster) -> Recorder:
    recorder = cluster.start_cluster(cluster.directory / "history.jsonl", "128MiB")
    recorder.retry_command("volume", "create", "disk", "--size", STRIPE_BYTES)
    recorder.retry_command("volume", "attach", "disk", "--gateway", recorder.gateway)
    overwrite_disk(recorder)
    return recorder


def overwrite_disk(recorder: Recorder) -> None:
    handle = nbd.NBD()
    handle.set_export_name("disk")
    handle.connect_unix(recorder.sockets[recorder.gateway])
    for offset in range(0, STRIPE_BYTES, MIB):
        handle.pwrite(os.urandom(MIB), offset)
    handle.shutdown()
    recorder.wait_until_healthy()


def test_rebuild_leaves_a_target_that_cannot_connect_to_its_peers(
        namespace_cluster: NamespaceCluster) -> None:
    cluster = namespace_cluster
    recorder = start_with_disk(cluster)
    *other_nodes, victim = cluster.nodes

    def list_groups() -> Any:
        return recorder.retry_command("volume", "show", "disk")["groups"]
    voter_lists = {index: group["nodes"] for index, group in enumerate(list_groups())
                   if victim in group["nodes"]}
    target = min(other_nodes, key=lambda name: sum(name in nodes for nodes in voter_lists.values()))
    run_program(*cluster.wrap_command(
        target, "nft", "add table ip firewall;"
        "add chain ip firewall output { type filter hook output priority 0; };"
        "add rule ip firewall output tcp dport 7101 drop"))
    cluster.processes[-1].kill()
    wait_until(lambda: recorder.retry_command("status")["nodes"][-1]["state"] == "down",
               f"{victim} is down")

    def is_rebuilt() -> bool:
        groups = list_groups()
        return all(groups[index]["complete_copy_count"] == 3
                   for index, nodes in voter_lists.items() if target not in nodes)
    # The default member_timeout is 30 s.
    assert poll_until(is_rebuilt, 30 + STALL_SECONDS), "the rebuild does not end"


def test_blocked_port_is_detected_without_a_link_to_every_peer() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = NamespaceCluster(stack, directory, node_count=24)
        recorder = cluster.start_cluster(cluster.directory / "history.jsonl", "16MiB")
        victim = cluster.nodes[0]

        def get_faults() -> dict[str, str]:
            nodes = recorder.retry_command("status")["nodes"]
            return {node["name"]: node["fault"] for node in nodes if node["fault"]}
        run_program(*cluster.wrap_command(
            victim, "nft", "add table ip firewall;"
            "add chain ip firewall input { type filter hook input priority 0; };"
            "add rule ip firewall input tcp dport 7101 drop"))
        wait_until(lambda: get_faults() == {victim: "unreachable"}, f"{victim} is unreachable")
        run_program(*cluster.wrap_command(victim, "nft", "delete table ip firewall"))
        wait_until(lambda: not get_faults(), f"{victim} is reachable")

        def count_links(node: str) -> int:
            command = cluster.wrap_command(node, "ss", "-Htn", "state", "established", "dport 7101")
            return len(run_program(*command).stdout.splitlines())
        # Five links each for pings, probes and relays.
        wait_until(lambda: sum(map(count_links, cluster.nodes)) <= 15 * len(cluster.nodes),
                   "the nodes have at most 15 outgoing links on average")
