"""Groups that must wait after a restart, and the commands that end the wait."""

import os
from typing import Callable

from faults.test_damaged_journals import destroy_unused_journal_blocks
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, OLD_BLOCK, create_disk, find_primary, try_read)
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, assert_failure, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_start_of_a_manager_ends_the_wait_beside_a_silent_voter(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster()
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    primary, backups = find_primary(cluster)
    cluster.kill_processes("manager-0", primary, backups[0])
    cluster.start_process(backups[0])
    assert try_read(client, BLOCK_BYTES) is None
    assert_failure(cluster.run_command("status", check=False), "manager")

    cluster.start_process("manager-0")
    assert NbdClient(cluster, "disk").read_range(BLOCK_BYTES, 0, TIMEOUT_SECONDS) == OLD_BLOCK


def test_status_names_the_salvage_after_a_damaged_journal_and_a_lost_disk(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="256MiB")
    cluster.create_attached_volume("disk", MIB)
    data = os.urandom(MIB)
    cluster.write_export("disk", data)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-0", "node-1")
    (cluster.directory / "node-0" / "store.data").unlink()
    destroy_unused_journal_blocks(cluster.directory / "node-1" / "store.data")
    for name in ("node-0", "node-1"):
        cluster.start_process(name)

    wait_until(lambda: any("if that lasts for minutes, run `volume salvage`" in cause
                           for cause in cluster.get_status()["causes"]), "status names the remedy")
    image_path = cluster.directory / "salvaged.raw"
    cluster.run_command("volume", "salvage", "disk", "--output", image_path, "--allow-inexact")
    assert image_path.read_bytes() == data
