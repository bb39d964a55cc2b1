"""A rebuild over links that it can fill, between network namespaces."""

import contextlib
import json
import os
import tempfile
from pathlib import Path

import nbd
import pytest

from faults.namespaces import NamespaceCluster
from support.cluster import MIB, run_program, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
VOLUMES = [f"disk-{index}" for index in range(64)]


def test_rebuild_on_slow_links_declares_no_healthy_node_dead(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        # Not under tmp_path, which can exceed the length limit of a socket path.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = NamespaceCluster(stack, directory, node_count=4)
        recorder = cluster.start_cluster(tmp_path / "history.jsonl")
        recorder.retry_command("volume", "create", *VOLUMES, "--size", MIB // 2)
        recorder.retry_command("volume", "attach", *VOLUMES, "--gateway", recorder.gateway)
        for name in VOLUMES:
            handle = nbd.NBD()
            handle.set_export_name(name)
            handle.connect_unix(recorder.sockets[recorder.gateway])
            handle.pwrite(os.urandom(MIB // 2), 0)
            handle.shutdown()
        recorder.wait_until_healthy()

        # Each switch port has a FIFO queue that holds 10 s of traffic.
        *survivors, victim = cluster.nodes
        for node in survivors:
            # BBR, and CUBIC in so short a run, would keep the queue short by themselves.
            cluster.configure_network(node, "route replace 192.0.2.0/24 dev eth0 congctl reno")
            run_program(*cluster.wrap_command(
                "switch", "tc", "qdisc", "add", "dev", node,
                *"root tbf rate 12mbit burst 16kb latency 10s".split()))
        cluster.processes[-1].kill()
        limits = set()
        queued_bytes = []

        def is_rebuilt() -> bool:
            for node in survivors:
                output = run_program(*cluster.wrap_command(
                    "switch", *"tc -json -statistics qdisc show dev".split(), node)).stdout
                queued_bytes.append(json.loads(output)[0]["backlog"])
            status = recorder.retry_command("status")
            limits.add(status["rebuild_limit"])
            down_nodes = [node["name"] for node in status["nodes"] if node["state"] != "up"]
            assert down_nodes in ([], [victim])
            return bool(down_nodes) and status["degraded_group_count"] == 0
        wait_until(is_rebuilt, "the rebuild has finished")

        down_lines = [line for line in (directory / "manager.log").read_text().splitlines()
                      if " is down" in line]
        assert down_lines and all(victim in line for line in down_lines)
        # The upper bound is 600 ms of traffic, the manager's node_timeout.
        assert 0 < max(queued_bytes) < 900_000
        assert "network delay" in limits
