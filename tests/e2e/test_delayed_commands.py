"""Commands that the network delays, or that find their snapshot taken."""

import signal
import subprocess

from support.cluster import MIB, OLD_BINARY, wait_until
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


def test_existing_snapshot_is_not_reported_as_created(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    command = ["snapshot", "create", "disk@first", "--if-not-exists"]
    assert cluster.query_json(*command) == {"created": ["disk@first"]}
    assert cluster.query_json(*command) == {"created": []}
    for arguments in (command, ["snapshot", "create", "--all", "first", "--resume"]):
        result = cluster.run_command(*arguments)
        assert result.stdout == "created 0 snapshots\n"
        assert "kept the existing snapshot disk@first" in result.stderr
