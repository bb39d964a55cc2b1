"""A copy of a node's data directory starts."""

import pytest

from faults.store_copies import COPY, LAGGING_NODE, ORIGINAL, PausedOriginal, start_copy
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, restart_daemon, try_read,
    wait_until_stored)
from support.cluster import BINARY, OLD_BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@pytest.mark.parametrize("first_binary", [BINARY, OLD_BINARY], ids=["version-6", "version-5"])
@pytest.mark.parametrize("has_voter_answered_copy, has_same_address",
                         [(False, False), (True, False), (True, True)],
                         ids=["silent-voter", "new-address", "same-address"])
def test_unconfirmed_copy_acknowledges_no_write(
        process_cluster: ProcessCluster, has_voter_answered_copy: bool, has_same_address: bool,
        first_binary: str) -> None:
    scenario = PausedOriginal(process_cluster, has_voter_answered_copy, first_binary,
                              has_same_address=has_same_address)
    assert not scenario.try_write()
    # An unacknowledged write may commit when the original resumes.
    assert scenario.read_after_resumption() in (None, OLD_BLOCK, NEW_BLOCK)


@pytest.mark.parametrize("first_binary", [BINARY, OLD_BINARY], ids=["version-6", "version-5"])
def test_original_of_a_falsely_confirmed_copy_serves_no_old_data(
        process_cluster: ProcessCluster, first_binary: str) -> None:
    scenario = PausedOriginal(process_cluster, first_binary=first_binary, is_confirmed=True)
    assert scenario.try_write()
    assert scenario.read_after_resumption() in (None, NEW_BLOCK)


@pytest.mark.parametrize("original_binary", [BINARY, OLD_BINARY],
                         ids=["current", "previous"])
def test_fenced_gateway_reads_no_old_data_from_the_original(
        process_cluster: ProcessCluster, original_binary: str) -> None:
    cluster = process_cluster
    scenario = PausedOriginal(cluster, original_binary=original_binary, is_confirmed=True,
                              first_binary=original_binary)
    gateway = cluster.add_gateway()
    wait_until(lambda: len(cluster.get_status()["gateways"]) == 2, f"{gateway} registers")
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("volume", "attach", "disk", "--gateway", gateway)
    NbdClient(cluster, "disk", gateway).write_range(NEW_BLOCK)
    cluster.kill_processes(gateway)
    scenario.resume_original()
    assert try_read(scenario.client, BLOCK_BYTES) is None


@pytest.mark.parametrize("first_binary, manager_binary",
                         [(BINARY, BINARY), (OLD_BINARY, BINARY), (OLD_BINARY, OLD_BINARY)],
                         ids=["version-6", "version-5", "previous-manager"])
def test_confirmed_move_serves_without_a_voter(
        process_cluster: ProcessCluster, first_binary: str, manager_binary: str) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = first_binary
    cluster.start_cluster(nodes=3)
    if manager_binary != first_binary:
        restart_daemon(cluster, "manager-0", manager_binary)
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    wait_until_stored(cluster, BLOCK_BYTES)
    cluster.kill_processes(ORIGINAL, LAGGING_NODE)
    start_copy(cluster)
    if manager_binary == BINARY:
        wait_until(lambda: any(f"`node confirm-move {ORIGINAL}`" in cause
                               for cause in cluster.get_status()["causes"]),
                   "status names the command")
    assert "joined the cluster" not in cluster.read_log(COPY)
    cluster.run_command("node", "confirm-move", "--all" if first_binary == BINARY else ORIGINAL)
    assert client.read_range(BLOCK_BYTES) == OLD_BLOCK
    client.write_range(NEW_BLOCK)
