"""Requests that wait for a quorum, outlive their caller, and take effect after later ones."""

import contextlib
import signal
import subprocess
import time
from typing import Iterable, Iterator

from known_issues.expectations import expect_true, fails_sometimes
from known_issues.steps import (
    NEW_BLOCK, OLD_BLOCK, attach_volume, create_volumes, start_program)
from support.api import ApiClient
from support.cluster import BINARY, MIB, TIMEOUT_SECONDS
from support.process_cluster import ProcessCluster
from support.spares import list_groups

GROUP = ("--consistency-group", "db")


@contextlib.contextmanager
def pause_nodes(cluster: ProcessCluster,
                names: Iterable[str] = ("node-1", "node-2")) -> Iterator[None]:
    for name in names:
        cluster.signal_process(name, signal.SIGSTOP)
    yield
    for name in names:
        cluster.signal_process(name, signal.SIGCONT)
    time.sleep(4)  # The waiting requests continue.


def start_command(cluster: ProcessCluster, *arguments: str) -> subprocess.Popen[str]:
    process = start_program(cluster, BINARY, "--config", cluster.config_path, *arguments)
    time.sleep(1)
    return process


def interrupt_command(cluster: ProcessCluster, *arguments: str) -> None:
    process = start_command(cluster, *arguments)
    process.terminate()
    process.wait()


def write_detached_volume(cluster: ProcessCluster, name: str, block: bytes) -> None:
    cluster.write_export(attach_volume(cluster, name), block)
    cluster.run_command("volume", "detach", name, "--force")


def has_first_block(cluster: ProcessCluster, name: str, block: bytes) -> bool:
    cluster.run_command("volume", "wait", name, check=False)
    return bool(cluster.read_export(attach_volume(cluster, name)).startswith(block))


@fails_sometimes
def test_interrupted_group_revert_keeps_the_writes_of_a_later_attachment(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=6)
    voters = {name: set(list_groups(cluster, name)[0]["nodes"])
              for name in create_volumes(cluster, 10)}
    first, *other_names = voters
    second = min(other_names, key=lambda name: len(voters[name] & voters[first]))
    cluster.run_command("volume", "join", first, second, *GROUP)
    cluster.run_command("snapshot", "create", *GROUP, "old")
    with pause_nodes(cluster, sorted(voters[first] - voters[second])[:2]):
        start_command(cluster, "snapshot", "create", f"{first}@nightly")
        interrupt_command(cluster, "snapshot", "revert", *GROUP, "old")
        if cluster.run_command("volume", "attach", second, "--gateway", "gateway-0",
                               check=False).returncode != 0:
            return  # A refusal is right too.
        write_detached_volume(cluster, second, NEW_BLOCK)

    expect_true(has_first_block(cluster, second, NEW_BLOCK), "an acknowledged write is lost")


@fails_sometimes
def test_waiting_group_revert_can_be_aborted(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    name = create_volumes(cluster, 2, MIB, *GROUP)[0]
    cluster.run_command("snapshot", "create", *GROUP, "old")
    write_detached_volume(cluster, name, NEW_BLOCK)
    with pause_nodes(cluster):
        time.sleep(1)
        interrupt_command(cluster, "snapshot", "revert", *GROUP, "old")
        abort = start_command(cluster, "snapshot", "revert", "--abort", *GROUP, "old")
        has_abort_ended = abort.poll() is not None
    error = abort.communicate(timeout=TIMEOUT_SECONDS)[1]

    expect_true(not has_abort_ended or has_first_block(cluster, name, NEW_BLOCK),
                f"the revert has run after its abort: {error}")


@fails_sometimes
def test_expired_group_revert_does_not_replace_a_later_revert(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    api = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(api.channel.close)
    names = create_volumes(cluster, 2, MIB, *GROUP)
    for snapshot, block in (("monday", OLD_BLOCK), ("tuesday", NEW_BLOCK)):
        write_detached_volume(cluster, names[0], block)
        cluster.run_command("snapshot", "create", *GROUP, snapshot)

    def call_revert(request_id: str, **fields: str) -> str:
        return api.get_code("RevertSnapshot", timeout=2, request_id=request_id,
                            expected_revision=api.read_revision(names[0]), **fields)
    with pause_nodes(cluster):
        call_revert("first", consistency_group="db", name="monday")
        codes = {call_revert(name, volume=name, name="tuesday") for name in names}

    expect_true(codes != {"OK"} or has_first_block(cluster, names[0], NEW_BLOCK),
                "the volume has the snapshot of the expired call")


@fails_sometimes
def test_interrupted_leave_does_not_undo_a_later_join(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    names = create_volumes(cluster, 3, MIB, *GROUP)
    for _ in range(4):
        cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
        with pause_nodes(cluster):
            detach = start_command(cluster, "volume", "detach", names[2], "--force")
            interrupt_command(cluster, "volume", "leave", names[1])
            join = start_command(cluster, "volume", "join", names[1], *GROUP)
        if detach.wait(TIMEOUT_SECONDS) != 0 or join.wait(TIMEOUT_SECONDS) != 0:
            return

        expect_true(cluster.query_json("volume", "show", names[1])["consistency_group"] == "db",
                    "the volume has left its group after the join")
