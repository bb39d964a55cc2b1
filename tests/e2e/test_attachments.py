"""Restarts and clones of daemons, and delayed requests, leave a running attachment undisturbed."""

import contextlib
import os
import select
import shutil
import socket
import subprocess
import tomllib
from pathlib import Path

from support.cluster import (
    BINARY, MIB, TIMEOUT_SECONDS, assert_failure, run_program, run_steadydisk, wait_until)


def get_data_directory(cluster, name):
    return Path(cluster.get_processes()[name]["data_directory"])


def get_listen_address(cluster, name):
    config = tomllib.loads((cluster.directory / f"config/{name}.toml").read_text())
    host, port = config["listen"].split(":")
    return host, int(port)


def run_clone(cluster, name, clone_directory):
    """Runs a copy of the daemon `name`, with a copy of its state, until it exits."""
    role = name.split("-")[0]
    arguments = (["--nbd-socket", clone_directory / "clone.sock"] if role == "gateway"
                 else ["--listen", f"{get_listen_address(cluster, name)[0]}:0"])
    if role != "manager":
        run_program("cp", "-a", "--sparse=always", get_data_directory(cluster, name),
                    clone_directory)
        arguments += ["--data-directory", clone_directory]
    return run_steadydisk(role, "--config", cluster.directory / f"config/{name}.toml", *arguments,
                          check=False)


def test_cloned_daemons_are_refused_and_named(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, tls=True)
    cluster.create_attached_volume("disk", MIB)
    names = ["gateway-0", "manager-0", "node-0"]
    with cluster.open_export("disk") as handle:
        pids = cluster.get_pids()
        for name in names:
            assert_failure(run_clone(cluster, name, tmp_path / name), "another running process")
            handle.pwrite(b"a" * 4096, 0)
        wait_until(lambda: names == sorted(
            process["name"] for process in cluster.get_status()["duplicate_processes"]),
            "the status names every clone")
        assert cluster.get_pids() == pids

        cluster.kill_processes("manager-0")
        for name in ("gateway-0", "node-1"):
            assert_failure(run_clone(cluster, name, tmp_path / f"{name}b"),
                           "another running process")
            handle.pwrite(b"b" * 4096, 0)
        assert handle.pread(4096, 0) == b"b" * 4096


def test_gateway_is_reported_while_down_and_serves_with_an_unwritable_state_file(cluster):
    cluster.create_attached_volume("disk", MIB)
    directory = get_data_directory(cluster, "gateway-0")
    cluster.kill_processes("gateway-0")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the volume is unavailable")
    [volume] = cluster.get_status()["unavailable_volumes"]
    assert (volume["name"], volume["reason"]) == ("disk", "gateway_down")

    # With a file size limit of zero, every write to a file fails.
    saved_state = (directory / "gateway.state").read_bytes()
    for data in (b"a" * MIB, b"b" * MIB):
        with subprocess.Popen(
                ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh", BINARY, "gateway",
                 "--config", cluster.directory / "config/gateway-0.toml"],
                stderr=subprocess.DEVNULL) as gateway:
            try:
                wait_until(lambda: run_program(
                    "nbdinfo", "--size", cluster.get_nbd_uri("disk"), check=False).returncode == 0,
                    "the gateway listens")
                cluster.write_export("disk", data)
                cluster.assert_contents("disk", data)
                wait_until(lambda: "cannot save" in str(cluster.get_status()["causes"]),
                           "the status has the alarm")
            finally:
                gateway.kill()
    assert (directory / "gateway.state").read_bytes() == saved_state


def test_gateway_finds_moved_groups_without_a_manager(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=6, tls=True)
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * MIB)
    cluster.kill_processes("gateway-0")
    former_nodes = cluster.query_json("volume", "show", "disk")["groups"][0]["nodes"]
    for name in former_nodes:
        cluster.kill_processes(name)
        wait_until(lambda: cluster.get_node_state(name) == "down"
                   and cluster.get_status()["degraded_group_count"] == 0, "the copy is rebuilt")
    cluster.kill_processes("manager-0")
    cluster.start_process("gateway-0")
    cluster.assert_contents("disk", b"a" * MIB)


def test_delayed_forced_detach_spares_a_newer_attachment(cluster, tmp_path):
    cluster.create_attached_volume("disk", MIB)
    manager_address = get_listen_address(cluster, "manager-0")
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        config_path = tmp_path / "proxy.toml"
        config_path.write_text(f'managers = ["127.0.0.1:{proxy.getsockname()[1]}"]')
        command = stack.enter_context(subprocess.Popen(
            [BINARY, "--config", config_path, "volume", "detach", "disk", "--force"]))
        stack.callback(command.kill)
        peers, request = {}, b""
        while b"disk" not in request:
            source = select.select([proxy, *peers], [], [], TIMEOUT_SECONDS)[0][0]
            if source is proxy:
                client = stack.enter_context(proxy.accept()[0])
                manager = stack.enter_context(socket.create_connection(manager_address))
                peers = {client: manager, manager: client}
            elif b"disk" not in (request := source.recv(65536)):
                peers[source].sendall(request)
        command.kill()

        cluster.run_command("volume", "detach", "disk", "--force")
        cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
        with cluster.open_export("disk") as handle:
            manager.sendall(request)
            reply = bytearray()

            def has_outcome():
                reply.extend(manager.recv(65536))
                return (b"was issued" in reply or b"expired" in reply
                        or cluster.query_json("volume", "show", "disk")["gateway"] is None)
            wait_until(has_outcome, "the manager has handled the request")
            assert cluster.query_json("volume", "show", "disk")["gateway"] == "gateway-0"
            handle.pwrite(b"a" * 4096, 0)


def test_gateway_closes_its_connection_to_a_replaced_disk(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    remote_suffix = f":{get_listen_address(cluster, 'node-0')[1]:04X}"
    descriptors = Path(f"/proc/{cluster.get_pids()['gateway-0']}/fd")

    def count_connections():
        links = set()
        for path in descriptors.iterdir():
            with contextlib.suppress(FileNotFoundError):
                links.add(os.readlink(path))
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        return len({row[9] for row in rows
                    if row[2].endswith(remote_suffix) and f"socket:[{row[9]}]" in links})

    for _ in range(4):
        cluster.kill_processes("node-0")
        shutil.rmtree(get_data_directory(cluster, "node-0"))
        cluster.start_process("node-0")
        cluster.wait_until_healthy()
        cluster.write_export("disk", b"a" * 4096)
    # The gateway dials the nodes that it suspects with each report of its statistics.
    wait_until(lambda: cluster.get_status()["gateways"][0]["statistics"]["write_count"] == 4,
               "the gateway has reported")
    # One connection carries requests, and one announces the gateway's identity.
    assert 1 <= count_connections() <= 2
