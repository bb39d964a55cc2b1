"""The `cluster` commands."""

import concurrent.futures
import os
import signal
import socket
import subprocess
import tomllib
from pathlib import Path

import pytest

from support.cluster import BINARY, MIB, TIMEOUT_SECONDS, assert_failure, run_steadydisk, wait_until


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def load_config(cluster, name):
    return tomllib.loads((cluster.directory / f"config/{name}.toml").read_text())


def test_list_describes_every_process(cluster):
    processes = cluster.get_processes()
    assert list(processes) == [
        "etcd-0", "manager-0", "node-0", "node-1", "node-2", "node-3", "gateway-0", "worker-0"]
    for name, process in processes.items():
        assert process["role"] == name.partition("-")[0]
        assert is_running(process["pid"])
        assert (process["nbd_socket"] is None) == (name != "gateway-0")
        assert (process["data_directory"] is None) == (name in ("manager-0", "worker-0"))
    assert Path(processes["gateway-0"]["nbd_socket"]).is_socket()
    assert len({node["host"] for node in cluster.get_status()["nodes"]}) == 4


def test_down_ends_paused_processes_and_up_resumes(cluster):
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"\x07" * MIB)
    pids = cluster.get_pids()
    client_config = cluster.config_path.read_text()
    for name in ("node-1", "etcd-0"):
        cluster.signal_process(name, signal.SIGSTOP)
    cluster.stop_cluster()
    assert not any(is_running(pid) for pid in pids.values())
    assert set(cluster.get_pids().values()) == {None}
    assert_failure(cluster.run_command("status", check=False), "no leading manager is reachable")

    cluster.stop_cluster()
    cluster.resume_cluster()
    assert cluster.config_path.read_text() == client_config
    cluster.assert_contents("disk", b"\x07" * MIB)


def test_up_and_start_leave_running_processes_alone(cluster):
    pids = cluster.get_pids()
    cluster.start_cluster()
    cluster.start_process("node-0")
    assert_failure(run_steadydisk("cluster", "up", cluster.directory, "--nodes", 5, check=False),
                   "--nodes 4", "5")
    assert_failure(run_steadydisk("cluster", "start", cluster.directory, "node-4", check=False),
                   "node-4")
    assert cluster.get_pids() == pids


def test_down_does_not_signal_a_reused_pid(cluster):
    cluster.kill_processes("node-0")
    pid_path = cluster.directory / "run/node-0.pid"
    with subprocess.Popen(["sleep", "600"]) as unrelated_process:
        try:
            identity = pid_path.read_text().partition("\n")[2]
            pid_path.write_text(f"{unrelated_process.pid}\n{identity}")
            assert cluster.get_pids()["node-0"] is None
            cluster.stop_cluster()
            assert unrelated_process.poll() is None
        finally:
            unrelated_process.kill()


def test_concurrent_clusters_with_unusual_directories_are_independent(make_cluster):
    clusters = [make_cluster(name) for name in ("x" * 150, "with space, \"quote\" and é")]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda cluster: cluster.start_cluster(nodes=3), clusters))
    for index, cluster in enumerate(clusters):
        cluster.create_attached_volume("disk", MIB)
        cluster.write_export("disk", bytes([index + 1]) * MIB)
    for index, cluster in enumerate(clusters):
        cluster.assert_contents("disk", bytes([index + 1]) * MIB)
    socket_directory = Path(clusters[0].get_nbd_socket()).parent
    clusters[0].stop_cluster()
    assert not socket_directory.exists()


def test_fiora_profile_slows_only_node_1(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, profile="fiora")
    assert [load_config(cluster, f"node-{index}")["slow_device"] for index in range(3)] == [
        False, True, False]


def test_failed_creation_shows_the_log_and_can_be_repeated(make_cluster):
    cluster = make_cluster()
    result = run_steadydisk("cluster", "up", cluster.directory, "--capacity", "8K", check=False)
    assert_failure(result, "exited during start-up", ".log ends:", "error:")
    assert not list(cluster.directory.glob("run/*"))
    cluster.start_cluster(nodes=3)


def test_failed_resume_keeps_the_data_and_leaves_nothing_running(cluster):
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"\x07" * MIB)
    cluster.stop_cluster()
    address = load_config(cluster, "node-2")["listen"]
    host, _, port = address.partition(":")
    with socket.create_server((host, int(port)), backlog=4096):
        assert_failure(run_steadydisk("cluster", "up", cluster.directory, check=False),
                       "node-2", address, "in use")
    assert set(cluster.get_pids().values()) == {None}
    cluster.resume_cluster()
    cluster.assert_contents("disk", b"\x07" * MIB)


@pytest.mark.parametrize("flag, value, cause", [
    ("--nodes", "2", "--nodes is 2"), ("--nodes", "-1", "--nodes"), ("--nodes", "many", "--nodes"),
    ("--gateways", "0", "--gateways is 0"), ("--capacity", "big", "invalid size"),
    ("--capacity", "1PiB", "free space"), ("--device-profile", "tape", "tape")])
def test_up_refuses_a_bad_option(make_cluster, flag, value, cause):
    directory = make_cluster().directory
    assert_failure(run_steadydisk("cluster", "up", directory, flag, value, check=False), cause)
    assert not (directory / "cluster.json").exists()


def test_up_does_not_adopt_foreign_data(make_cluster):
    directory = make_cluster().directory
    (directory / "node-0").mkdir(parents=True)
    (directory / "node-0/file").write_text("data")
    assert_failure(run_steadydisk("cluster", "up", directory, check=False), "node-0 exists")
    assert (directory / "node-0/file").read_text() == "data"


@pytest.mark.parametrize("command", ["list", "down"])
def test_directory_without_a_cluster_is_an_error(tmp_path, command):
    assert_failure(run_steadydisk("cluster", command, tmp_path, check=False), "no cluster in")


@pytest.mark.parametrize("name", ["node-0", "gateway-0", "manager-0"])
def test_daemon_exits_cleanly_on_sigterm(cluster, name):
    cluster.kill_processes(name)
    role = name.partition("-")[0]
    command = [BINARY, role, "--config", cluster.directory / f"config/{name}.toml"]
    if vhost_user_directory := cluster.get_processes()[name]["vhost_user_directory"]:
        command += ["--vhost-user-directory", vhost_user_directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as daemon:
        try:
            assert f"starting {role} {name}" in daemon.stderr.readline()
            cluster.create_attached_volume("disk", MIB)
            daemon.terminate()
            assert daemon.wait(TIMEOUT_SECONDS) == 0
        finally:
            daemon.kill()


def test_node_started_with_flags_joins_under_the_hostname(cluster):
    config = load_config(cluster, "node-0")
    command = [BINARY, "node", "--name", "extra", "--listen", "127.0.0.1:0", "--capacity", "256M",
               "--managers", config["managers"][0], "--data-directory", cluster.directory / "extra"]
    with subprocess.Popen(command) as daemon:
        try:
            wait_until(lambda: cluster.get_node_state("extra") == "up", "the node is up")
        finally:
            daemon.kill()
    hosts = {node["name"]: node["host"] for node in cluster.get_status()["nodes"]}
    assert hosts["extra"] == os.uname().nodename


def test_nodes_get_host_and_rack_labels(make_cluster):
    cluster = make_cluster()
    command = ["cluster", "up", cluster.directory, "--capacity", "32MiB", "--nodes-per-host", 2]
    assert_failure(run_steadydisk(*command, "--nodes", 4, check=False), "gives 2 hosts")
    run_steadydisk(*command, "--nodes", 7, "--racks", 3)
    nodes = sorted(cluster.query_json("node", "list"), key=lambda node: node["name"])
    assert [(node["host"], node["rack"]) for node in nodes] == [
        (f"host-{index}", f"rack-{index % 3}") for index in (0, 0, 1, 1, 2, 2, 3)]
