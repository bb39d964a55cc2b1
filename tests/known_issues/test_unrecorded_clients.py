"""A client of an ended attachment that release 0.2.0 has not recorded."""

import nbd

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import NEW_BLOCK, OLD_BLOCK, create_disk, restart_daemon
from support.cluster import MIB, RELEASE_0_2_0_BINARY, assert_failure
from support.nbd_client import NbdClient
from support.process_cluster import UNWRITABLE_FILES_PREFIX, ProcessCluster


def expect_refusal_by_next_attachment(cluster: ProcessCluster) -> None:
    result = cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", check=False)
    if result.returncode != 0:
        assert_failure(result, "--forget-clients")
        return
    try:
        cluster.write_export("disk", NEW_BLOCK)
    except nbd.Error:
        return
    expect_true(False, "the former client has written to the new attachment")


@fails_always
def test_client_that_was_fenced_before_the_gateways_upgrade_is_refused(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries = dict.fromkeys(["manager-0", "gateway-0"], RELEASE_0_2_0_BINARY)
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, MIB)
    client.write_range(OLD_BLOCK)
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.create_attached_volume("other", MIB)  # The state file then lacks the first volume.
    for name in ("manager-0", "gateway-0"):
        restart_daemon(cluster, name)
    expect_refusal_by_next_attachment(cluster)


@fails_always
def test_client_that_connected_with_unwritable_files_and_an_old_leader_is_refused(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = RELEASE_0_2_0_BINARY
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("gateway-0")
    cluster.command_prefixes["gateway-0"] = UNWRITABLE_FILES_PREFIX
    cluster.start_process("gateway-0")
    client = NbdClient(cluster, "disk")
    client.write_range(OLD_BLOCK)
    cluster.kill_processes("gateway-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    del cluster.command_prefixes["gateway-0"]
    cluster.start_process("gateway-0")
    cluster.wait_until_joined()
    expect_refusal_by_next_attachment(cluster)
