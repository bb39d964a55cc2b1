"""Commands that the network delays, or that find their snapshot taken."""

import signal
import subprocess

import pytest

from support.cluster import BINARY, MIB, OLD_BINARY, wait_until
from support.process_cluster import ProcessCluster
from support.relay import Relay


def test_delayed_command_of_the_old_release_deletes_no_newer_snapshot(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    relay.pause_pattern = b"first"
    config_path = cluster.directory / "relay.toml"
    config_path.write_text(f'managers = ["{relay.address}"]\n')
    command = subprocess.Popen(
        [OLD_BINARY, "--config", config_path, "snapshot", "delete", "disk@first"])
    cluster.stack.enter_context(command)
    cluster.stack.callback(command.kill)
    wait_until(relay.is_paused, "the request is sent")
    command.send_signal(signal.SIGSTOP)  # Otherwise it could repeat it on a new connection.
    cluster.run_command("snapshot", "delete", "disk@first")
    cluster.run_command("snapshot", "create", "disk@first")
    relay.resume_forwarding()
    cluster.run_command("snapshot", "create", "disk@second")
    assert [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list")] == [
        "first", "second"]


@pytest.mark.parametrize("manager_binary", [BINARY, OLD_BINARY], ids=["new", "old"])
def test_existing_snapshot_is_not_reported_as_created(process_cluster: ProcessCluster,
                                                      manager_binary: str) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = manager_binary
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    command = ["snapshot", "create", "disk@first", "--if-not-exists"]
    assert cluster.query_json(*command) == {"created": ["disk@first"]}
    assert cluster.query_json(*command) == {"created": []}
    resumption = ["snapshot", "create", "--all", "first", "--resume"]
    for arguments in (command, resumption):
        result = cluster.run_command(*arguments)
        assert result.stdout == "created 0 snapshots\n"
        assert "kept the existing snapshot disk@first" in result.stderr
