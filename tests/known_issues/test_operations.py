"""Administrative operations that stall, or that disturb a client."""

import json
import os
import signal

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_usually, poll_until)
from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, create_disk
from support.cluster import wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_usually
def test_salvage_of_a_copying_clone_reads_its_origin(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(4 * EXTENT_BYTES)
    cluster.start_cluster(nodes=3, pacing_mode="fixed", pacing_rate=1_000_000)
    create_disk(cluster, len(data), data)
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "create", "clone", "--from", "disk@first")

    image_path = cluster.directory / "salvaged.raw"
    result = cluster.run_command("volume", "salvage", "clone", "--output", image_path, "--json",
                                 check=False)
    expect_true(not json.loads(result.stdout).get("damaged_ranges"),
                "blocks of an intact origin are reported as damaged")


@fails_usually
def test_duplicate_does_not_replace_a_paused_gateway(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, EXTENT_BYTES, NEW_BLOCK)
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "down", "it is down")
    duplicate = cluster.add_gateway(name="gateway-0")
    if poll_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up"):
        NbdClient(cluster, "disk", duplicate).read_range(BLOCK_BYTES)
    cluster.signal_process("gateway-0", signal.SIGCONT)

    with expect_replies():
        client.write_range(NEW_BLOCK, 0, STALL_SECONDS)
