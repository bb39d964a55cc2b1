"""A copy of a node's data directory starts at another address."""

import pytest

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, try_read,
    wait_until_stored)
from known_issues.store_copies import (
    COPY, LAGGING_NODE, ORIGINAL, THIRD_NODE, PausedOriginal, start_copy)
from support.cluster import BINARY, OLD_BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@pytest.mark.parametrize("has_voter_answered_copy, first_binary",
                         [(False, BINARY), (True, BINARY), (True, OLD_BINARY)],
                         ids=["unanswered", "answered", "answered-at-version-2"])
def test_original_of_a_cloned_node_serves_no_old_data(
        process_cluster: ProcessCluster, has_voter_answered_copy: bool, first_binary: str) -> None:
    scenario = PausedOriginal(process_cluster, has_voter_answered_copy, first_binary)
    is_acknowledged = scenario.try_write()
    assert is_acknowledged == has_voter_answered_copy
    data = scenario.read_after_resumption()
    # An unacknowledged write may commit when the original resumes.
    assert data in ((None, NEW_BLOCK) if is_acknowledged else (None, OLD_BLOCK, NEW_BLOCK))


@pytest.mark.parametrize("original_binary", [BINARY, OLD_BINARY],
                         ids=["current", "previous"])
def test_fenced_gateway_reads_no_old_data_from_the_original(
        process_cluster: ProcessCluster, original_binary: str) -> None:
    cluster = process_cluster
    scenario = PausedOriginal(cluster, original_binary=original_binary)
    gateway = cluster.add_gateway()
    wait_until(lambda: len(cluster.get_status()["gateways"]) == 2, f"{gateway} registers")
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("volume", "attach", "disk", "--gateway", gateway)
    NbdClient(cluster, "disk", gateway).write_range(NEW_BLOCK)
    cluster.kill_processes(gateway)
    scenario.resume_original()
    assert try_read(scenario.client, BLOCK_BYTES) is None


def start_waiting_copy(cluster: ProcessCluster) -> NbdClient:
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    wait_until_stored(cluster, BLOCK_BYTES)
    cluster.kill_processes(ORIGINAL, LAGGING_NODE)
    start_copy(cluster)
    wait_until(lambda: any(f"the copied store of {ORIGINAL} waits for {LAGGING_NODE}" in cause
                           and f"`node confirm-move {ORIGINAL}`" in cause
                           for cause in cluster.get_status()["causes"]), "status names the wait")
    return client


def test_confirmed_move_serves_without_a_voter(process_cluster: ProcessCluster) -> None:
    client = start_waiting_copy(process_cluster)
    process_cluster.run_command("node", "confirm-move", ORIGINAL)
    assert client.read_range(BLOCK_BYTES) == OLD_BLOCK
    client.write_range(NEW_BLOCK)


def test_rollback_of_a_waiting_copy_leaves_no_later_wait(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_waiting_copy(cluster)
    cluster.kill_processes(COPY)
    cluster.binaries[COPY] = OLD_BINARY
    cluster.start_process(COPY)
    cluster.start_process(LAGGING_NODE)
    cluster.wait_until_healthy()

    cluster.kill_processes(COPY, THIRD_NODE)
    cluster.binaries[COPY] = BINARY
    cluster.start_process(COPY)
    assert try_read(NbdClient(cluster, "disk"), BLOCK_BYTES) == OLD_BLOCK
