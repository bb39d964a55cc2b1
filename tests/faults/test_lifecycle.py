"""Planned changes of a running cluster, under recorded load."""

import contextlib
import shutil
import signal
from typing import Callable

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.history import DISCONNECTED, OK, Request, load_history
from support.cluster import Cluster, assert_failure, run_steadydisk, wait_until


@contextlib.contextmanager
def check_load(cluster, allowed_outcomes=(OK,)):
    """Records load during the body, which must keep the promises and fail no request."""
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed=1)
    with recorder.record_load():
        yield recorder
    assert report_violations(history_path)
    outcomes = {event.outcome for event in load_history(history_path) if isinstance(event, Request)}
    assert outcomes <= set(allowed_outcomes)


def get_nodes(cluster):
    return {node["name"]: node for node in cluster.query_json("node", "list")}


def is_ok_to_stop(cluster, name):
    return cluster.run_command("node", "ok-to-stop", name, check=False).returncode == 0


def stop_process(cluster, name):
    cluster.signal_process(name, signal.SIGTERM)
    wait_until(lambda: cluster.get_pids()[name] is None, f"{name} has exited")


def test_rack_restarts_and_host_drains_without_a_failed_request(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    run_steadydisk("cluster", "up", cluster.directory, "--nodes", 8, "--nodes-per-host", 2,
                   "--racks", 4, "--capacity", "384MiB")
    with check_load(cluster) as recorder:
        assert_failure(cluster.run_command("node", "drain", "--rack", "none", check=False),
                       "no node has the rack label 'none'")
        for selection in ([], ["node-0", "--host", "host-1"], ["--host", ""]):
            assert cluster.run_command("node", "drain", *selection, check=False).returncode != 0
        cluster.run_command("node", "maintenance", "--rack", "rack-1")
        names = [name for name, node in get_nodes(cluster).items() if node["mode"] != "active"]
        assert names == ["node-2", "node-3"]
        recorder.retry_command("node", "ok-to-stop", "--rack", "rack-1")
        for name in names:
            stop_process(cluster, name)
        recorder.wait_for_writes()
        assert_failure(cluster.run_command("node", "ok-to-stop", "--host", "host-0", check=False),
                       "without node-0, node-1")
        for name in names:
            cluster.start_process(name)
        cluster.run_command("node", "resume", "--rack", "rack-1")
        recorder.wait_until_healthy()
        cluster.run_command("node", "drain", "--host", "host-3", "--no-wait")
        assert [name for name, node in get_nodes(cluster).items()
                if node["mode"] != "active"] == ["node-6", "node-7"]


def test_rolling_restart_of_every_process_fails_no_request(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=4, managers=3, capacity="384MiB")
    # A client of a restarting gateway loses its connection, and sends the request again.
    with check_load(cluster, allowed_outcomes=(OK, DISCONNECTED)) as recorder:
        for name, process in cluster.get_processes().items():
            is_node = process["role"] == "node"
            if is_node:
                cluster.run_command("node", "maintenance", name)
                wait_until(lambda: is_ok_to_stop(cluster, name), f"{name} may stop")
            stop_process(cluster, name)
            if process["role"] in ("node", "manager"):
                recorder.wait_for_writes()
            cluster.start_process(name)
            recorder.wait_for_writes()
            recorder.wait_until_healthy()
            if is_node:
                cluster.run_command("node", "resume", name)


def test_maintenance_starts_no_rebuild_and_blocks_a_second_stop(cluster):
    with check_load(cluster) as recorder:
        cluster.run_command("node", "maintenance", "node-0", "--duration", "10m")
        wait_until(lambda: is_ok_to_stop(cluster, "node-0"), "node-0 may stop")
        replica_count = get_nodes(cluster)["node-0"]["replica_count"]
        stop_process(cluster, "node-0")
        wait_until(lambda: get_nodes(cluster)["node-0"]["replica_count"] == 0,
                   "every member of node-0 has a replacement")
        for _ in range(20):
            recorder.wait_for_writes()
            assert_failure(cluster.run_command("node", "ok-to-stop", "node-1", check=False),
                           "fewer than two complete")
        assert cluster.get_status()["degraded_group_count"] == replica_count
        cluster.start_process("node-0")
        wait_until(lambda: get_nodes(cluster)["node-0"]["replica_count"] == replica_count,
                   "node-0 has its members again")
        wait_until(lambda: is_ok_to_stop(cluster, "node-1"), "node-1 may stop")


def test_drained_node_is_removed_and_refilled_with_a_new_store(cluster):
    with check_load(cluster):
        assert_failure(cluster.run_command("node", "remove", "node-0", check=False),
                       "drain it first")
        cluster.run_command("node", "drain", "node-0")
        assert get_nodes(cluster)["node-0"]["replica_count"] == 0
        assert_failure(cluster.run_command("node", "drain", "node-1", check=False),
                       "would leave 2 hosts")
        cluster.run_command("node", "remove", "node-0")
        assert "node-0" not in get_nodes(cluster)
        wait_until(lambda: cluster.get_pids()["node-0"] is None, "the removed node has exited")
        assert_failure(run_steadydisk("node", "--config", cluster.directory / "config/node-0.toml",
                                      check=False), "was removed from the cluster")

        shutil.rmtree(cluster.get_processes()["node-0"]["data_directory"])
        cluster.start_process("node-0")
        wait_until(lambda: get_nodes(cluster)["node-0"]["replica_count"] >= 6, "node-0 fills")
