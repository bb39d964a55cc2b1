"""Commands that the network delays, with release 0.1.0 as the leader or as the command line."""

import subprocess
from typing import NamedTuple

import pytest

from known_issues.expectations import expect_true, fails_usually, poll_until
from support.cluster import BINARY, MIB, OLD_BINARY, wait_until
from support.process_cluster import ProcessCluster
from support.relay import Relay


class ReusedName(NamedTuple):
    creation: str
    deletion: str


def count_objects(cluster: ProcessCluster) -> int:
    """Counts the attachment and the snapshots of the volume."""
    return (bool(cluster.query_json("volume", "list")[0]["gateway"])
            + len(cluster.query_json("snapshot", "list", "disk")))


@fails_usually
@pytest.mark.parametrize("old_role", ["leader", "command"])
@pytest.mark.parametrize("case", [
    ReusedName("snapshot create disk@first", "snapshot delete disk@first"),
    ReusedName("volume attach disk --gateway gateway-0", "volume detach disk --force"),
], ids=["snapshot", "attachment"])
def test_delayed_command_spares_a_newer_object(
        process_cluster: ProcessCluster, case: ReusedName, old_role: str) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3)
    if old_role == "command":
        cluster.kill_processes("manager-0")
        cluster.binaries["manager-0"] = BINARY
        cluster.start_process("manager-0")
        cluster.wait_until_joined()
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    cluster.run_command(*case.creation.split())
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    relay.pause_pattern = b"disk"
    config_path = cluster.directory / "relay.toml"
    config_path.write_text(f'managers = ["{relay.address}"]\n')
    with subprocess.Popen([OLD_BINARY if old_role == "command" else BINARY, "--config", config_path,
                           *case.deletion.split()]) as command:
        wait_until(lambda: relay.is_paused() or command.poll() is not None, "the request is sent")
        cluster.run_command(*case.deletion.split())
        cluster.run_command(*case.creation.split())
        assert count_objects(cluster) == 1
        if old_role == "command":
            relay.start_partition()  # The command repeats its request on a new connection.
        relay.resume_forwarding()

    expect_true(not poll_until(lambda: count_objects(cluster) == 0, 2),
                f"the delayed `{case.deletion}` has taken effect")
