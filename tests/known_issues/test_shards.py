"""Nodes whose device has several shards."""

import contextlib
import ctypes
import os
import time
from typing import Any, Callable, Iterator

import pytest

from known_issues.expectations import expect_true, fails_always, poll_until
from support.cluster import MIB, Cluster, run_program, run_steadydisk, wait_until
from support.shards import SHARD_BYTES, start_extended_cluster

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


@pytest.fixture
def threaded_cluster(make_cluster: Callable[[], Cluster]) -> Cluster:
    cluster = make_cluster()
    run_steadydisk("cluster", "up", cluster.directory, "--nodes", 3, "--shards", 2,
                   "--capacity", 2 * SHARD_BYTES)
    cluster.restart_with_settings("node", threads=2)
    return cluster


def list_shards(cluster: Cluster) -> Any:
    return cluster.query_json("node", "show", "node-0")["shards"]


@contextlib.contextmanager
def pause_thread(thread_id: int) -> Iterator[None]:
    """SIGSTOP would pause every thread of the process."""
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, thread_id, None, None) == 0
    assert ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
    os.waitpid(thread_id, 0)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread_id, None, None)


@fails_always
def test_format_refuses_a_blank_first_shard_of_an_extended_device(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    path = start_extended_cluster(cluster)
    cluster.stop_cluster()
    with path.open("r+b") as file:
        file.write(bytes(SHARD_BYTES))

    expect_true(run_steadydisk("format", path, check=False).returncode != 0,
                "the device was formatted without --erase")


@fails_always
@pytest.mark.skipif(os.geteuid() != 0, reason="a loop device needs root")
def test_extension_through_a_second_path_leaves_the_running_node_alone(
        threaded_cluster: Cluster) -> None:
    cluster = threaded_cluster
    path = cluster.get_store_path("node-0")
    os.truncate(path, 3 * SHARD_BYTES)
    second_path = run_program("losetup", "--find", "--show", path).stdout.strip()
    try:
        run_steadydisk("format", second_path, "--extend", check=False)
    finally:
        run_program("losetup", "--detach", second_path)

    expect_true(not poll_until(lambda: cluster.get_pids()["node-0"] is None, timeout_seconds=3),
                "the node has exited")


@fails_always
def test_other_shard_stays_up_while_the_first_thread_stalls(threaded_cluster: Cluster) -> None:
    cluster = threaded_cluster
    with pause_thread(cluster.get_pids()["node-0"]):
        wait_until(lambda: list_shards(cluster)[0]["state"] == "down", "shard 0 is down")
        time.sleep(1)

        expect_true(list_shards(cluster)[1]["state"] == "up", "shard 1 is down too")


@fails_always
def test_idle_thread_paces_for_the_requests_of_another(threaded_cluster: Cluster) -> None:
    cluster = threaded_cluster
    cluster.create_attached_volume("v", MIB)  # It has one group, and so uses one shard.
    with cluster.open_export("v") as handle:
        def count_paced_shards() -> int:
            for _ in range(200):
                handle.pwrite(b"x" * 4096, 0)
            return sum(shard["statistics"]["background_limit"] != "device speed"
                       for shard in list_shards(cluster))

        wait_until(lambda: count_paced_shards() > 0, "the busy shard paces")

        expect_true(poll_until(lambda: count_paced_shards() == 2, timeout_seconds=3),
                    "the idle shard is limited only by the device's speed")
