"""Commands and requests that report something untrue."""

import contextlib
import os
import signal
import struct
import time

from known_issues.expectations import expect_true, fails_always, fails_usually, poll_until
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, STRIPE_BYTES, create_disk, fill_first_group,
    get_first_group, try_read, wait_until_down)
from support.cluster import MIB
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_usually
def test_idle_volume_without_a_complete_copy_is_unavailable(
        process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 16
    cluster.start_cluster(nodes=6, capacity_bytes=128 * MIB, network_fault="rate=10Mbit")
    client = create_disk(cluster, extent_count * STRIPE_BYTES)
    fill_first_group(client, extent_count)
    cluster.wait_until_healthy()
    *replaced_voters, last_voter = get_first_group(cluster)["nodes"]
    for name in (*replaced_voters, last_voter):
        cluster.signal_process(name, signal.SIGUSR1)  # A fill from it takes 50 s.
    for name in replaced_voters:
        cluster.kill_processes(name)
        poll_until(lambda: name not in get_first_group(cluster)["nodes"])
        wait_until_down(cluster, name)
        time.sleep(3)  # The new membership commits, which `volume show` does not reveal.
    cluster.kill_processes(last_voter)
    wait_until_down(cluster, last_voter)

    is_unavailable = poll_until(lambda: cluster.get_status()["health"] == "unavailable", 10)
    expect_true(is_unavailable or try_read(client, BLOCK_BYTES, (extent_count - 1) * STRIPE_BYTES),
                "health is not unavailable, although a read gets no reply")


@fails_always
def test_write_of_an_open_old_connection_does_not_follow_its_resend(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    old_client = create_disk(cluster, EXTENT_BYTES)
    descriptor = old_client.handle.aio_get_fd()
    os.set_blocking(descriptor, True)
    request = struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, BLOCK_BYTES) + OLD_BLOCK
    os.write(descriptor, request[:-1])  # The last byte is delayed.
    new_client = NbdClient(cluster, "disk")
    new_client.write_range(OLD_BLOCK)
    new_client.write_range(NEW_BLOCK)
    with contextlib.suppress(ConnectionError):
        os.write(descriptor, request[-1:])
        os.read(descriptor, 1)

    expect_true(new_client.read_range(BLOCK_BYTES) == NEW_BLOCK, "the old write has landed last")


@fails_always
def test_repeated_snapshot_command_includes_earlier_writes(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@first")
    client.write_range(NEW_BLOCK)
    result = cluster.run_command("snapshot", "create", "disk@first", "--if-not-exists", check=False)

    expect_true(result.returncode != 0
                or NbdClient(cluster, "disk@first").read_range(BLOCK_BYTES) == NEW_BLOCK,
                "the command succeeds, and the snapshot lacks a write that preceded it")
