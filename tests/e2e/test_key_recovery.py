"""Rotated key files survive every recovery that starts from the deployment directory."""

import contextlib
import json
import os
import random
import shutil
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.cluster import (
    BINARY, MIB, REPOSITORY, Cluster, assert_failure, run_program, run_steadydisk, wait_until)
from support.vault import set_manager_settings

HOSTS = ("host-1", "host-2", "host-3")


class Site(Cluster):
    """An encrypted deployment on loopback. Each host runs from its own copy of its directory."""

    def __init__(self, root: Path) -> None:
        super().__init__(root / "deployment")
        self.root = root
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_deployment(self) -> None:
        subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        addresses = {host: f"{subnet}.{index + 1}" for index, host in enumerate(HOSTS)}
        run_steadydisk("init", self.directory, "--encrypt", "--control",
                       ",".join(f"{host}={address}" for host, address in addresses.items()))
        run_steadydisk("join", "gateway", self.directory, "host-1")
        run_steadydisk("join", "worker", self.directory, "host-1")
        for host, address in addresses.items():
            path = self.directory / "hosts" / host / "etcd.env"
            path.write_text(path.read_text().replace("/var/lib/steadydisk/etcd",
                                                     str(self.root / f"etcd-{host}")))
            run_steadydisk("format", self.root / f"{host}.data", "--size", "64MiB")
            run_steadydisk("join", "node", self.directory, host, "--address", address,
                           "--device", self.root / f"{host}.data")

    def get_etc(self, host: str) -> Path:
        return self.root / "etc" / host

    def get_nbd_socket(self, gateway: str = "") -> str:
        return str(self.root / "gateway/nbd.sock")

    def copy_host_directories(self) -> None:
        shutil.copytree(self.directory / "hosts", self.root / "etc", dirs_exist_ok=True,
                        copy_function=lambda source, target: os.path.exists(target)
                        or shutil.copy(source, target))

    def start_daemon(self, name: str, *command: object, **options) -> None:
        with (self.root / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stderr=log, **options)

    def start_etcd(self, host: str) -> None:
        lines = (self.get_etc(host) / "etcd.env").read_text().split()
        self.start_daemon(f"etcd-{host}", "etcd", cwd=self.get_etc(host),
                          env={**os.environ, **dict(line.split("=", 1) for line in lines)})

    def start_manager(self, host: str) -> None:
        self.start_daemon(f"manager-{host}", BINARY, "manager", "--config",
                          self.get_etc(host) / "manager.toml", "--audit-log", self.root / "audit")

    def start_all_daemons(self) -> None:
        for host in HOSTS:
            self.start_etcd(host)
            self.start_manager(host)
            self.start_daemon(f"node-{host}", BINARY, "node", "--config",
                              self.get_etc(host) / f"node-{host}.toml")
        etc = self.get_etc("host-1")
        self.start_daemon("gateway", BINARY, "gateway", "--config", etc / "gateway.toml",
                          "--data-directory", self.root / "gateway")
        self.start_daemon("worker", BINARY, "worker", "--config", etc / "worker.toml")

    def kill_processes(self, *names: str) -> None:
        for process in map(self.processes.pop, names):
            process.kill()
            process.wait()

    def reinstall_keys(self, host: str, deployment: Path) -> None:
        shutil.rmtree(self.get_etc(host) / "keys")
        shutil.copytree(deployment / "hosts" / host / "keys", self.get_etc(host) / "keys")

    def wait_for_status(self, predicate: Callable[[dict], bool], description: str) -> None:
        def is_reached() -> bool:
            result = self.run_command("status", "--json", check=False)
            return result.returncode == 0 and predicate(json.loads(result.stdout))
        wait_until(is_reached, description)

    def wait_until_healthy(self) -> None:
        self.wait_for_status(lambda status: status["health"] == "ok" and 7 == sum(
            daemon["state"] in ("up", "leader", "standby")
            for daemon in status["nodes"] + status["gateways"] + status["managers"]), "all are up")

    def assert_readable(self, volume: str, expected: bytes) -> None:
        """The gateway erases the key at each detach, so a manager must unwrap it again."""
        self.run_command("volume", "attach", volume, "--gateway", "host-1")
        self.assert_contents(volume, expected)
        self.run_command("volume", "detach", volume)


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    site = Site(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: site.kill_processes(*site.processes))
        site.create_deployment()
        site.copy_host_directories()
        site.start_all_daemons()
        site.wait_until_healthy()
        yield site


def rotate_key(site: Site) -> None:
    """Also rotates without the whole deployment directory, and while a manager is down."""
    old_id = site.query_json("key", "status")["current_wrapping_key"]
    outside = shutil.copytree(site.directory, site.root / "admin",
                              ignore=shutil.ignore_patterns("host-3"))
    for arguments in ([], [site.get_etc("host-1") / "keys"]):
        assert_failure(Cluster(outside).run_command("key", "rotate", *arguments, check=False),
                       "not the whole deployment directory")
    assert_failure(site.run_command("key", "rotate", check=False), "copy it to every control host")
    standby = next(manager["name"] for manager in site.get_status()["managers"]
                   if manager["state"] == "standby")
    site.kill_processes(f"manager-{standby}")
    site.copy_host_directories()
    assert_failure(site.run_command("key", "rotate", check=False), f"manager '{standby}'")
    assert site.query_json("key", "status")["current_wrapping_key"] == old_id
    site.start_manager(standby)
    site.wait_until_healthy()
    status = Cluster(outside).query_json("key", "rotate", site.directory)
    assert status["current_wrapping_key"] != old_id


def test_rotated_key_survives_the_loss_of_hosts_and_site(site: Site, make_cluster) -> None:
    run = site.run_command
    run("volume", "create", "earlier", "--size", MIB)
    outdated_deployment = shutil.copytree(site.directory, site.root / "outdated")
    run_program(REPOSITORY / "packaging/steadydisk-etcdctl", "snapshot", "save",
                site.root / "catalog.db",
                environment={"STEADYDISK_HOST_DIRECTORY": str(site.get_etc("host-1"))})
    rotate_key(site)
    data = random.randbytes(MIB)
    site.create_attached_volume("db", MIB, "host-1")
    site.write_export("db", data)
    run("snapshot", "create", "db@s")
    run("volume", "detach", "db")
    (site.root / "backups").mkdir()
    run("repository", "add", "offsite", f"file://{site.root}/backups")
    run("backup", "create", "db@s", "--repository", "offsite")

    site.reinstall_keys("host-2", outdated_deployment)
    site.wait_for_status(lambda status: status["health"] == "degraded" and any(
        cause.startswith("manager host-2 cannot use the current wrapping key")
        for cause in status["causes"]), "status names the outdated host")
    assert_failure(run("key", "rotate", outdated_deployment, check=False), "outdated")

    for host in ("host-2", "host-1", "host-3"):
        site.kill_processes(f"manager-{host}")
        site.reinstall_keys(host, site.directory)
        site.start_manager(host)
        site.wait_until_healthy()
    site.assert_readable("db", data)

    # The catalog's backup predates the rotation and the volume.
    site.kill_processes(*(f"{role}-{host}" for role in ("manager", "etcd") for host in HOSTS))
    for host in HOSTS:
        shutil.rmtree(site.root / f"etcd-{host}")
        site.reinstall_keys(host, site.directory)
        run_steadydisk("catalog", "restore", site.root / "catalog.db", "--restore-number", 1,
                       "--host-directory", site.get_etc(host))
    for host in HOSTS:
        site.start_etcd(host)
        site.start_manager(host)
    site.wait_until_healthy()
    site.assert_readable(site.query_json("volume", "list")[-1]["name"], data)

    site.kill_processes(*site.processes)
    shutil.rmtree(site.root / "etc")
    successor = make_cluster()
    successor.start_cluster(nodes=3, capacity="64MiB")
    set_manager_settings(successor, "manager-0", key_directory=site.directory / "hosts/host-3/keys")
    successor.run_command("repository", "add", "offsite", f"file://{site.root}/backups")
    successor.run_command("backup", "restore", "db@s", "db", "--repository", "offsite")
    successor.run_command("volume", "attach", "db", "--gateway", "gateway-0")
    successor.assert_contents("db", data)
