"""The steps of docs/operations/install.md, with loopback addresses for hosts and no systemd."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import tomllib
import urllib.request
from pathlib import Path
from typing import Callable

import nbd
import pytest

from support.api import ApiClient
from support.catalog_backup import back_up_catalog
from support.cluster import (
    BINARY, MIB, REPOSITORY, TIMEOUT_SECONDS, Cluster, assert_failure, run_program, run_steadydisk,
    wait_until)
from support.tls import can_connect

ACTIVATION = 'exec 3<&0; LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"'  # Passes the socket as systemd does.
Starter = Callable[..., subprocess.Popen[bytes]]


@pytest.fixture
def start_process(tmp_path):
    with contextlib.ExitStack() as stack:
        def start_process(name, *command, **options):
            with (tmp_path / f"{name}.log").open("a") as log:
                process = subprocess.Popen(list(map(str, command)), stderr=log, **options)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process
        yield start_process


def check_frontends(address: str, credential: Path) -> None:
    wait_until(lambda: can_connect((address, 7301)) and can_connect((address, 7201)),
               "the API and the exporter listen")
    client = ApiClient((address, 7301), credential)
    with client.channel:
        assert [volume.name for volume in client.list_items("volumes")] == ["disk"]
    context = ssl.create_default_context(cafile=credential / "ca-cert.pem")
    context.load_cert_chain(credential / "cert.pem", credential / "key.pem")
    with urllib.request.urlopen(f"https://{address}:7201/metrics", context=context) as response:
        assert f"steadydisk_provisioned_bytes {MIB}\n" in response.read().decode()


def create_deployment(deployment: Path) -> dict[str, str]:
    """Returns the address of each of its three control hosts."""
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    hosts = {f"host-{index}": f"{subnet}.{index}" for index in (1, 2, 3)}
    run_steadydisk("init", deployment, "--control",
                   ",".join(f"{host}={address}" for host, address in hosts.items()))
    return hosts


@pytest.fixture
def start_etcd(tmp_path: Path, start_process: Starter) -> Starter:
    def start_etcd(host: str, **overrides: str) -> subprocess.Popen[bytes]:
        etc = tmp_path / "deployment/hosts" / host
        settings = dict(line.split("=", 1) for line in (etc / "etcd.env").read_text().split())
        return start_process(f"etcd-{host}", "etcd", cwd=etc,
                             env={**os.environ, **settings, **overrides})
    return start_etcd


def move_etcd_directory(etc: Path, data_directory: Path) -> None:
    (etc / "etcd.env").write_text((etc / "etcd.env").read_text().replace(
        "/var/lib/steadydisk/etcd", str(data_directory)))


def kill_processes(running: list[subprocess.Popen[bytes]]) -> None:
    for process in running:
        process.kill()
        process.wait()


def test_catalog_is_restored_on_three_control_hosts(tmp_path: Path, start_process: Starter,
                                                    start_etcd: Starter) -> None:
    cluster = Cluster(tmp_path / "deployment")
    hosts = create_deployment(cluster.directory)
    directories = {host: cluster.directory / "hosts" / host for host in hosts}
    for host, etc in directories.items():
        move_etcd_directory(etc, tmp_path / f"etcd-{host}")
        run_steadydisk("format", tmp_path / f"{host}.data", "--size", "64MiB")
        run_steadydisk("join", "node", cluster.directory, host, "--address", hosts[host],
                       "--device", tmp_path / f"{host}.data")
        start_process(f"node-{host}", BINARY, "node", "--config", etc / f"node-{host}.toml")

    def start_control_hosts() -> list[subprocess.Popen[bytes]]:
        return [*map(start_etcd, hosts), *(
            start_process(host, BINARY, "manager", "--config", etc / "manager.toml",
                          "--audit-log", tmp_path / "audit.log")
            for host, etc in directories.items())]

    def create_volume(name: str) -> None:
        wait_until(lambda: cluster.run_command("volume", "create", name, "--size", MIB,
                                               "--if-not-exists", check=False).returncode == 0,
                   "the volume exists")

    def save_backup(name: str) -> None:
        run_program(REPOSITORY / "packaging/steadydisk-etcdctl", "snapshot", "save",
                    tmp_path / name,
                    environment={"STEADYDISK_HOST_DIRECTORY": str(directories["host-1"])})

    def restore_host(host: str, name: str = "catalog.db",
                     check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_steadydisk("catalog", "restore", tmp_path / name, "--restore-number", "1",
                              "--host-directory", directories[host], check=check)

    processes = start_control_hosts()
    create_volume("earlier")
    save_backup("catalog.db")
    create_volume("later")
    save_backup("other.db")
    for cause, running in (("etcd still", processes[:3]), ("the manager still", processes[3:])):
        assert_failure(restore_host("host-1", check=False), cause, "systemctl stop")
        kill_processes(running)
    restore_host("host-1")
    restore_host("host-2", "other.db")
    processes = [start_etcd("host-1"), start_etcd("host-2")]
    wait_until(lambda: "cluster ID mismatch" in (tmp_path / "etcd-host-1.log").read_text(),
               "members with different backups refuse each other")
    kill_processes(processes)
    shutil.rmtree(tmp_path / "etcd-host-3")
    for host in hosts:
        restore_host(host)
    start_control_hosts()

    create_volume("restored")
    assert [volume["name"].split("-")[0] for volume in cluster.query_json("volume", "list")] == [
        "earlier", "recovered", "restored"]
    wait_until(lambda: cluster.get_status()["health"] == "ok", "all etcd members are up")
    assert (tmp_path / "etcd-host-1.old-1/member").is_dir()


@pytest.mark.parametrize("is_data_lost, restore_number", [(False, 1), (True, 2)])
def test_etcd_member_that_missed_a_second_restore_is_refused(
        tmp_path: Path, start_etcd: Starter, cluster: Cluster, is_data_lost: bool,
        restore_number: int) -> None:
    backup_path = back_up_catalog(cluster)
    create_deployment(tmp_path / "deployment")
    directories = {host: tmp_path / "deployment/hosts" / host for host in ("host-1", "host-2")}

    def is_refused() -> bool:
        return "cluster ID mismatch" in (tmp_path / "etcd-host-1.log").read_text()

    def run_etcdctl(*arguments: str) -> subprocess.CompletedProcess[str]:
        return run_program(REPOSITORY / "packaging/steadydisk-etcdctl", *arguments, check=False,
                           environment={"STEADYDISK_HOST_DIRECTORY": str(directories["host-1"])})

    for host, etc in directories.items():
        move_etcd_directory(etc, tmp_path / f"etcd-{host}")
        run_steadydisk("catalog", "restore", backup_path, "--host-directory", etc,
                       "--restore-number", 1)
    processes = list(map(start_etcd, directories))
    wait_until(lambda: run_etcdctl("put", "key", "outdated").returncode == 0, "etcd has a quorum")
    kill_processes(processes)

    if is_data_lost:
        shutil.rmtree(tmp_path / "etcd-host-1")
    command = ("catalog", "restore", backup_path, "--host-directory", directories["host-1"])
    assert_failure(run_steadydisk(*command, check=False), "--restore-number is required")
    assert [path.name for path in tmp_path.glob("etcd-host-1*") if path.is_dir()] == (
        [] if is_data_lost else ["etcd-host-1"])
    run_steadydisk(*command, "--restore-number", restore_number)
    for host in directories:
        start_etcd(host)
    wait_until(lambda: is_refused() or "outdated" in run_etcdctl("get", "key").stdout,
               "the members refuse or accept each other")
    assert is_refused(), "the outdated member has replaced the restored data"


def test_deployment_survives_a_control_host_and_a_gateway_restart(
        tmp_path: Path, start_process: Starter, start_etcd: Starter) -> None:
    deployment = tmp_path / "deployment"
    hosts = create_deployment(deployment)
    run_steadydisk("join", "gateway", deployment, "compute")

    control_processes = {}
    for host, address in hosts.items():
        etc, device = deployment / "hosts" / host, tmp_path / f"{host}.data"
        run_steadydisk("format", device, "--size", "256MiB")
        run_steadydisk("join", "node", deployment, f"{host}-a", "--host", host, "--address",
                       address, "--rack", f"rack-{host}", "--device", device)
        control_processes[host] = [
            start_etcd(host, ETCD_DATA_DIR=str(tmp_path / f"etcd-{host}")),
            start_process(host, BINARY, "manager", "--config", etc / "manager.toml",
                          "--audit-log", tmp_path / "audit.log")]
        start_process(f"{host}-a", BINARY, "node", "--config", etc / f"node-{host}-a.toml")
    for kind in ("api", "exporter"):
        run_steadydisk("join", kind, deployment, "host-1", "--address", hosts["host-1"])
        start_process(kind, BINARY, kind, "--config", deployment / f"hosts/host-1/{kind}.toml")
    run_steadydisk("join", "worker", deployment, "host-1")
    start_process("worker", BINARY, "worker", "--config", deployment / "hosts/host-1/worker.toml")
    cluster = Cluster(deployment)

    def have_all_joined():
        result = cluster.run_command("status", "--json", check=False)
        status = json.loads(result.stdout or '{"nodes": [], "gateways": []}')
        return [entry["state"] for entry in status["nodes"] + status["gateways"]] == ["up"] * 4

    with socket.socket(socket.AF_UNIX) as listener:
        socket_path = str(tmp_path / "s")
        listener.bind(socket_path)
        listener.listen()

        def start_gateway():
            return start_process(
                "gateway", "sh", "-c", ACTIVATION, "sh", BINARY, "gateway", "--config",
                deployment / "hosts/compute/gateway.toml", "--data-directory", tmp_path / "gateway",
                stdin=listener)

        def connect_client():
            client = socket.socket(socket.AF_UNIX)
            client.connect(socket_path)
            return client

        def open_export(client):
            handle = nbd.NBD()
            handle.set_export_name("disk")
            handle.connect_socket(client.detach())
            return handle

        gateway = start_gateway()
        wait_until(have_all_joined, "every node and the gateway have joined")
        assert {node["rack"] for node in cluster.get_status()["nodes"]} == {
            f"rack-{host}" for host in hosts}
        for node in cluster.get_status()["nodes"]:
            log_path = tmp_path / f"{node['name']}.log"
            wait_until(lambda: f"(node_id={node['id']} " in log_path.read_text(),
                       "the node logs the ID that status shows")
        cluster.create_attached_volume("disk", MIB, "compute")
        open_export(connect_client()).pwrite(b"x" * 4096, 0)
        check_frontends(hosts["host-1"], deployment / "admin")
        cluster.run_command("repository", "add", "needs-a-worker", f"file://{tmp_path}")

        leader = next(host for host in hosts
                      if "is the leader" in (tmp_path / f"{host}.log").read_text())
        for process in control_processes[leader]:
            process.kill()
        wait_until(lambda: cluster.run_command("snapshot", "create", "--all", "later",
                                               "--resume", check=False).returncode == 0,
                   "a manager leads")
        causes = {f"manager {leader} is down, or cannot reach etcd",
                  f"etcd member {hosts[leader]}:7379 is down"}
        wait_until(lambda: set(cluster.get_status()["causes"]) == causes, "status names the host")
        status = cluster.get_status()
        assert status["health"] == "degraded"
        assert sorted(entry["state"] for entry in status["managers"]) == [
            "down", "leader", "standby"]
        assert [entry["database_bytes"] > 0 and entry["certificate_expiry_unix_seconds"] > 0
                for entry in status["etcd_members"]] == [host != leader for host in hosts], (
            status["etcd_members"])

        # Replaces that host's etcd member, which must then be part of every quorum.
        survivor = next(host for host in hosts if host != leader)

        def run_etcdctl(*arguments, check=True):
            return run_program(
                REPOSITORY / "packaging/steadydisk-etcdctl", "member", *arguments, check=check,
                environment={"STEADYDISK_HOST_DIRECTORY": str(deployment / "hosts" / survivor)})
        run_etcdctl("remove", next(line.split(",")[0] for line
                                   in run_etcdctl("list").stdout.splitlines() if leader in line))
        wait_until(lambda: run_etcdctl("add", leader, f"--peer-urls=https://{hosts[leader]}:7380",
                                       check=False).returncode == 0, "etcd accepts the member")
        start_etcd(leader, ETCD_INITIAL_CLUSTER_STATE="existing",
                   ETCD_DATA_DIR=str(tmp_path / "etcd-replacement"))
        wait_until(lambda: "unstarted" not in run_etcdctl("list").stdout, "the member has started")
        control_processes[survivor][0].kill()
        wait_until(lambda: cluster.run_command("snapshot", "create", "--all", "last",
                                               "--resume", check=False).returncode == 0,
                   "etcd has a quorum")

        gateway.terminate()
        assert gateway.wait(TIMEOUT_SECONDS) == 0
        client = connect_client()  # No gateway is running.
        start_gateway()
        assert open_export(client).pread(4096, 0) == b"x" * 4096
    assert_failure(run_steadydisk("format", tmp_path / "host-1.data", "--erase", check=False),
                   "in use")


def test_init_and_join_refuse_mistyped_addresses_and_racks(tmp_path: Path) -> None:
    deployment = tmp_path / "deployment"
    for address in ("192.0.2.01", "192.0.2.256", "0.0.0.0"):
        assert_failure(run_steadydisk("init", deployment, "--control", f"a={address}", check=False),
                       "invalid address")
    run_steadydisk("init", deployment, "--control", "a")
    options = ("--device", "/dev/example", "--rack")
    run_steadydisk("join", "node", deployment, "first", *options, "east")
    assert_failure(run_steadydisk("join", "node", deployment, "second", *options, "East",
                                  check=False), "only in case")


def test_init_and_join_refuse_bad_input(tmp_path):
    deployment = tmp_path / "deployment"

    def run_failing(*arguments):
        return run_steadydisk(*arguments, check=False)
    assert_failure(run_failing("init", deployment, "--control", "a,b"), "use 3")
    assert_failure(run_failing("init", deployment, "--control", "a,b,a"), "twice")
    assert_failure(run_failing("init", deployment, "--control", "../a"), "invalid host")
    assert_failure(run_failing("init", deployment, "--control", "a=b:1"), "without a port")
    assert_failure(run_failing("join", "gateway", deployment, "a"), "client.toml")
    assert not deployment.exists()
    run_steadydisk("init", deployment, "--control", "a")
    assert_failure(run_failing("init", deployment, "--control", "a"), "not an empty directory")
    join_node = ["join", "node", deployment, "first", "--device"]
    assert_failure(run_failing(*join_node, "relative"), "absolute")
    run_steadydisk(*join_node, "/dev/example", "--host", "b")
    assert_failure(run_failing(*join_node, "/dev/example", "--host", "c"), "node-first.toml exists")
    join_second = ["join", "node", deployment, "second", "--device", "/dev/other", "--address", "b",
                   "--port", 7102]
    assert_failure(run_failing(*join_second), "belongs to host 'b'", "--host b")
    run_steadydisk(*join_second, "--host", "b")
    join_third = ["join", "node", deployment, "third", "--host", "b", "--device"]
    assert_failure(run_failing(*join_third, "/dev//other", "--port", 7103), "device", "node-second")
    assert_failure(run_failing(*join_third, "/dev/third"), "node-first.toml", "--port")
    for devices, port, cause in ((["/dev/x", "/dev//x"], 7103, "given twice"),
                                 (["/dev/x", "/dev/other"], 7103, "node-second"),
                                 (["/dev/x", "/dev/y,/dev/z"], 7103, "repeat --device"),
                                 (["/dev/x", "/dev/y"], 7100, "--port"),
                                 (["/dev/x", "/dev/y"], 65535, "--port")):
        assert_failure(run_failing(*join_third, devices[0], "--device", devices[1], "--port", port),
                       cause)
    assert_failure(run_failing(*join_third, "/dev/x", "--port", 7103, "--rack", "r1"), "one rack")
    assert_failure(run_failing("join", "node", deployment, "third", "--host", "B", "--port", 7103,
                               "--device", "/dev/x"), "pass --host b")
    assert list(deployment.rglob("node-third*")) == []


def test_nodes_of_one_host_join_together_and_share_its_memory(
        tmp_path: Path, start_process: Starter, start_etcd: Starter) -> None:
    cluster = Cluster(tmp_path / "deployment")
    hosts = create_deployment(cluster.directory)
    etc = cluster.directory / "hosts/host-1"
    devices = [tmp_path / f"{index}.data" for index in range(3)]
    for device in devices:
        run_steadydisk("format", device, "--size", "64MiB")
    join_node = ["join", "node", "--address", hosts["host-1"]]
    result = run_steadydisk(*join_node, "--device", devices[0], "--device", devices[1],
                            cluster.directory, "host-1", "--json")
    assert json.loads(result.stdout)[0]["units"] == [
        "steadydisk-node@host-1-1", "steadydisk-node@host-1-2"]
    with (etc / "node-host-1-1.toml").open("a") as config:
        config.write("# A comment\n")
    run_steadydisk(*join_node, cluster.directory, "host-1-3", "--host", "host-1", "--port", 7103,
                   "--device", devices[2])
    assert "# A comment" in (etc / "node-host-1-1.toml").read_text()

    # With this count, the share of any machine's memory is too small for a node.
    assert_failure(run_steadydisk("node", "--config", etc / "node-host-1-1.toml",
                                  "--host-node-count", 1 << 30, check=False),
                   "memory_budget is 0 MiB")
    for path in etc.glob("node-*.toml"):
        assert tomllib.loads(path.read_text())["host_node_count"] == 3
        start_process(path.stem, BINARY, "node", "--config", path)
    for host in hosts:
        start_etcd(host, ETCD_DATA_DIR=str(tmp_path / f"etcd-{host}"))
    start_process("manager", BINARY, "manager", "--config", etc / "manager.toml",
                  "--audit-log", tmp_path / "audit.log")
    wait_until(lambda: cluster.run_command("node", "ok-to-stop", "--host", "host-1", check=False)
               .stdout == "ok to stop host-1-1, host-1-2, host-1-3\n", "the nodes have joined")


@pytest.mark.parametrize("offset", [1080, 64 * MIB - 8192])
def test_format_destroys_data_only_with_erase(tmp_path, offset):
    path = tmp_path / "device"
    contents = bytes(offset) + b"data" + bytes(64 * MIB - offset - 4)
    path.write_bytes(contents)
    assert_failure(run_steadydisk("format", path, check=False), "holds data", "--erase")
    assert_failure(run_steadydisk("format", path, "--size", "64M", check=False), "exists")
    assert path.read_bytes() == contents
    run_steadydisk("format", path, "--erase")
    assert_failure(run_steadydisk("format", path, check=False), "holds a steadydisk store")


@pytest.mark.parametrize("options, expected_sizes", [
    (["--shards", 1], ((16 << 40) - 4096, (14 << 40) + 4096)), ([], (30 << 40, 0))])
def test_format_reports_only_the_size_that_the_store_uses(tmp_path, options, expected_sizes):
    # A sparse file in memory, because ext4 has no file above 16 TiB.
    with os.fdopen(os.memfd_create("device"), "wb") as device:
        device.truncate(30 << 40)
        output = run_steadydisk("format", f"/proc/{os.getpid()}/fd/{device.fileno()}", *options,
                                "--json")
    sizes = json.loads(output.stdout)
    assert (sizes["size_bytes"], sizes["unused_bytes"]) == expected_sizes
    assert_failure(run_steadydisk("format", tmp_path / "file", "--size", "513T", check=False),
                   "at most 512 TiB")


def test_node_never_formats_a_device(tmp_path):
    path = tmp_path / "device"
    path.write_bytes(bytes(16 * MIB))
    assert_failure(run_steadydisk("node", "--device", path, "--listen", "127.0.0.1:0",
                                  "--managers", f"unix:{tmp_path}/none", check=False),
                   "steadydisk format")
    assert path.read_bytes() == bytes(16 * MIB)


def is_valid_link(page: Path, target: str) -> bool:
    name, _, anchor = target.partition("#")
    path = page.parent / name if name else page
    return path.exists() and (not anchor or anchor in [
        re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-")
        for heading in re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)])


def test_installed_files_are_valid(tmp_path):
    run_program("cmake", "--install", Path(BINARY).parent, "--prefix", tmp_path)
    units = sorted((tmp_path / "lib/systemd/system").iterdir())
    assert f"ExecStart={tmp_path}/bin/steadydisk node" in (
        units[0].parent / "steadydisk-node@.service").read_text()
    verification = run_program("systemd-analyze", "verify", "--man=no", *units)
    assert "steadydisk" not in verification.stdout + verification.stderr
    assert os.access(tmp_path / "bin/steadydisk-etcdctl", os.X_OK)
    assert "steadydisk volume create" in (tmp_path / "share/man/man1/steadydisk.1").read_text()
    completion = run_program(
        "bash", "-c", 'source "$0"; COMP_WORDS=(steadydisk --json tls re); COMP_CWORD=3;'
        '_steadydisk; echo "${COMPREPLY[@]}"',
        tmp_path / "share/bash-completion/completions/steadydisk")
    assert completion.stdout == "renew revoke\n"
    links = [(page, target) for page in (tmp_path / "share/doc/steadydisk").rglob("*.md")
             for target in re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())]
    assert len(links) > 100
    assert [(page.name, target) for page, target in links if not is_valid_link(page, target)] == []
    # Each example gets as far as its missing credential, so its keys are valid.
    for path in (tmp_path / "share/doc/steadydisk/examples").iterdir():
        command = "status" if path.stem == "client" else path.stem
        assert_failure(run_steadydisk(command, "--config", path, check=False), "cert.pem")
