"""P1 and P4 for writes whose second durable copy is on the spare member."""

import itertools
import os
import shutil
import signal
import time

import pytest

from faults.connection import Connection
from faults.history import BLOCK_SIZE, encode_block
from support.cluster import MIB, TIMEOUT_SECONDS, assert_failure, wait_until
from support.spares import wait_for_spares

BLOCK_COUNT = 24
REPLY_TIMEOUT_MILLISECONDS = 2000
WRITE_IDS = itertools.count(1)


@pytest.fixture
def cluster(make_cluster):
    """Four nodes, and the volume `disk` with one group."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=4, capacity="64MiB", profile="nvme")
    cluster.create_attached_volume("disk", MIB)
    return cluster


def open_connection(cluster):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    return Connection(cluster.get_nbd_socket(), "disk", lambda: time.monotonic() > deadline)


def send_signal(pids, names, signal_number):
    for name in names:
        os.kill(pids[name], signal_number)


def get_roles(cluster):
    """Returns the nodes of the primary, the backups and the spare."""
    cluster.wait_until_healthy()
    group = wait_for_spares(cluster, "disk")[0]
    primary, *backups = sorted(group["nodes"], key=lambda name: name != group["primary"])
    return primary, backups, group["spare"]


def list_holders(cluster, block):
    """The nodes whose store file has `block`. Sector headers split a copy in the journal."""
    return {path.parent.name for path in cluster.directory.glob("node-*/store.data")
            if block[:128] in path.read_bytes()}


def try_secured_writes(cluster, blocks):
    """Writes `blocks` while the backups' devices hang.

    Returns the roles, with the backups paused, if only the primary and the spare store the last
    block. Otherwise returns None: a hung device still receives a few batches, and an election
    blocks writes until it resumes.
    """
    primary, backups, spare = roles = get_roles(cluster)
    pids = cluster.get_pids()
    connection = open_connection(cluster)
    send_signal(pids, backups, signal.SIGUSR1)
    for index, block in enumerate(blocks):
        wait_for_reply = connection.submit_request("write", index * BLOCK_SIZE, block)
        if not connection.handle.poll(REPLY_TIMEOUT_MILLISECONDS):
            send_signal(pids, backups, signal.SIGUSR2)
        wait_for_reply()
    send_signal(pids, backups, signal.SIGSTOP)
    if list_holders(cluster, blocks[-1]) == {primary, spare}:
        return roles
    send_signal(pids, backups, signal.SIGCONT)
    send_signal(pids, backups, signal.SIGUSR2)
    for _ in range(8 * len(blocks)):  # Refills the hedge budget.
        connection.write_bytes(0, blocks[0])
    return None


def kill_members_after_secured_writes(cluster):
    """Returns the roles and the acknowledged data. Also kills the gateway, which could resend."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    roles = None
    while not roles:
        assert time.monotonic() < deadline, "no write was acknowledged without a backup's copy"
        blocks = [encode_block(0, index, next(WRITE_IDS)) for index in range(BLOCK_COUNT)]
        roles = try_secured_writes(cluster, blocks)
    primary, backups, spare = roles
    cluster.kill_processes(primary, *backups, spare, "gateway-0")
    return roles, b"".join(blocks)


def test_write_that_is_acknowledged_while_two_devices_hang_is_on_two_hosts(cluster):
    pids = cluster.get_pids()
    connection = open_connection(cluster)

    def is_any_second_copy_only_on_the_spare():
        for _ in range(8 * BLOCK_COUNT):  # Refills the hedge budget.
            connection.write_bytes(0, bytes(BLOCK_SIZE))
        primary, backups, spare = get_roles(cluster)
        send_signal(pids, backups, signal.SIGUSR1)
        for index in range(BLOCK_COUNT):
            block = encode_block(0, index, next(WRITE_IDS))
            wait_for_reply = connection.submit_request("write", index * BLOCK_SIZE, block)
            if not connection.handle.poll(REPLY_TIMEOUT_MILLISECONDS):
                send_signal(pids, backups, signal.SIGUSR2)
            wait_for_reply()
            holders = list_holders(cluster, block)
            assert len(holders) >= 2
            if holders == {primary, spare}:
                break
        send_signal(pids, backups, signal.SIGUSR2)
        return holders == {primary, spare}
    wait_until(is_any_second_copy_only_on_the_spare, "the spare secures a write")


@pytest.mark.parametrize("lost_role", ["primary", "spare"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_write_on_only_the_primary_and_the_spare_survives(cluster, lost_role, is_emptied):
    (primary, backups, spare), data = kill_members_after_secured_writes(cluster)
    names = [primary, *backups, spare, "gateway-0"]
    lost_node = primary if lost_role == "primary" else spare
    if is_emptied:
        shutil.rmtree(cluster.directory / lost_node)
    else:
        names.remove(lost_node)
    for name in names:
        cluster.start_process(name)
    assert open_connection(cluster).read_bytes(0, len(data)) == data


def test_forced_removal_refuses_both_holders_of_a_secured_write(cluster):
    (primary, backups, spare), data = kill_members_after_secured_writes(cluster)
    for name in [*backups, "gateway-0"]:
        cluster.start_process(name)
    wait_until(lambda: all(cluster.get_node_state(name) == "up" for name in backups), "they are up")

    def remove_node(name):
        return cluster.run_command("node", "remove", "--force", name, check=False)
    for name in (primary, spare):
        wait_until(lambda: "still holds" not in remove_node(name).stderr, "node_timeout has passed")
        assert_failure(remove_node(name), name, "salvage")
    cluster.start_process(spare)
    assert open_connection(cluster).read_bytes(0, len(data)) == data


@pytest.mark.parametrize("survivor_role", ["primary", "backup"])
def test_spare_does_not_replace_an_unreachable_voter(cluster, survivor_role):
    pids = cluster.get_pids()
    connection = open_connection(cluster)
    connection.write_bytes(0, bytes(BLOCK_SIZE))
    primary, backups, _ = get_roles(cluster)
    paused_nodes = backups if survivor_role == "primary" else [primary, backups[0]]
    send_signal(pids, paused_nodes, signal.SIGSTOP)
    block = encode_block(0, 0, next(WRITE_IDS))
    wait_for_reply = connection.submit_request("write", 0, block)
    is_answered = connection.handle.poll(REPLY_TIMEOUT_MILLISECONDS)
    send_signal(pids, paused_nodes, signal.SIGCONT)
    assert not is_answered, f"the write was answered while {paused_nodes} were paused"
    wait_for_reply()
    assert connection.read_bytes(0, BLOCK_SIZE) == block
