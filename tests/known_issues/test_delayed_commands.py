"""Commands that the network delays."""

import subprocess

from known_issues.expectations import expect_true, fails_usually, poll_until
from support.cluster import BINARY, MIB, OLD_BINARY, wait_until
from support.process_cluster import ProcessCluster
from support.relay import Relay


@fails_usually
def test_delayed_command_under_a_leader_of_the_old_release_deletes_no_newer_snapshot(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    relay.pause_pattern = b"first"
    config_path = cluster.directory / "relay.toml"
    config_path.write_text(f'managers = ["{relay.address}"]\n')
    with subprocess.Popen([BINARY, "--config", config_path, "snapshot", "delete",
                           "disk@first"]) as command:
        wait_until(lambda: relay.is_paused() or command.poll() is not None, "the request is sent")
        cluster.run_command("snapshot", "delete", "disk@first")
        cluster.run_command("snapshot", "create", "disk@first")
        relay.resume_forwarding()

    expect_true(not poll_until(lambda: not cluster.query_json("snapshot", "list", "disk"), 2),
                "the newer snapshot is deleted")
