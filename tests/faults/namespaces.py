"""A cluster with one network namespace for each host. It needs root."""

import contextlib
import subprocess
import uuid
from pathlib import Path
from typing import Iterator, Sequence

from faults.recorder import Recorder
from support.cluster import BINARY, run_program, wait_until

CONTROL = "control"  # Runs etcd, the manager and the command line.
GATEWAYS = ["gateway-0", "gateway-1"]


class NamespaceCluster:
    """`stack` ends the processes and deletes the namespaces."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, node_count: int) -> None:
        self.stack = stack
        self.directory = directory
        self.prefix = f"steadydisk-{uuid.uuid4().hex[:8]}-"
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.addresses = {host: f"192.0.2.{index}"
                          for index, host in enumerate([CONTROL, *GATEWAYS, *self.nodes], 1)}
        self.processes: list[subprocess.Popen[bytes]] = []

    def wrap_command(self, host: str, *command: object) -> list[str]:
        return ["ip", "netns", "exec", self.prefix + host, *map(str, command)]

    def configure_network(self, host: str, *ip_commands: str) -> None:
        for command in ip_commands:
            run_program("ip", "-n", self.prefix + host, *command.split())

    def create_network(self) -> None:
        for host in ["switch", *self.addresses]:
            run_program("ip", "netns", "add", self.prefix + host)
            self.stack.callback(run_program, "ip", "netns", "delete", self.prefix + host)
        self.configure_network("switch", "link add bridge0 up type bridge")
        for host, address in self.addresses.items():
            self.configure_network(
                "switch", f"link add {host} type veth peer eth0 netns {self.prefix}{host}",
                f"link set {host} master bridge0 up")
            self.configure_network(
                host, f"address add {address}/24 dev eth0", "link set eth0 up", "link set lo up")

    def start_process(self, host: str, name: str, *command: object) -> None:
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(self.wrap_command(host, *command), stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        self.processes.append(process)

    def issue_credential(self, role: str, name: str, host: str) -> Path:
        path = self.directory / "tls" / name
        run_program(BINARY, "tls", "issue", self.directory / "ca", path, "--role", role,
                    "--name", name, "--address", self.addresses[host])
        return path

    def start_daemon(self, host: str, role: str, name: str, *arguments: object) -> None:
        self.start_process(host, name, BINARY, role, "--name", name,
                           "--tls-directory", self.issue_credential(role, name, host), *arguments)

    def start_cluster(self, history_path: Path, capacity: str = "384MiB",
                      node_arguments: Sequence[object] = ()) -> Recorder:
        """Returns a recorder for the cluster, once every node and gateway has joined."""
        self.create_network()
        run_program(BINARY, "tls", "init", self.directory / "ca")
        manager = f"{self.addresses[CONTROL]}:7001"
        self.start_process(CONTROL, "etcd", "etcd", "--data-dir", self.directory / "etcd")
        self.start_daemon(CONTROL, "manager", "manager", "--etcd", "http://127.0.0.1:2379",
                          "--listen", manager)
        sockets = {name: str(self.directory / f"{name}.sock") for name in GATEWAYS}
        for name in GATEWAYS:
            self.start_daemon(name, "gateway", name, "--managers", manager,
                              "--data-directory", self.directory / name,
                              "--nbd-socket", sockets[name])
        for name in self.nodes:
            self.start_daemon(name, "node", name, "--managers", manager,
                              "--data-directory", self.directory / name, "--capacity", capacity,
                              "--host", name, "--listen", f"{self.addresses[name]}:7101",
                              *node_arguments)
        config_path = self.directory / "client.toml"
        credential = self.issue_credential("admin", "admin", CONTROL)
        config_path.write_text(f'managers = ["{manager}"]\ntls_directory = "{credential}"\n')
        recorder = Recorder(
            self.wrap_command(CONTROL, BINARY, "--config", config_path), sockets, history_path)

        def have_all_joined() -> bool:
            status = recorder.try_command("status") or {"nodes": [], "gateways": []}
            return len(status["nodes"] + status["gateways"]) == len(self.nodes + GATEWAYS)
        wait_until(have_all_joined, "every node and gateway has joined")
        return recorder

    @contextlib.contextmanager
    def drop_packets(self, sources: Sequence[str], destinations: Sequence[str]) -> Iterator[None]:
        """Drops on arrival, so that the sender gets no error."""
        table = f"ip partition_{uuid.uuid4().hex}"
        addresses = ", ".join(self.addresses[host] for host in sources)
        for host in destinations:
            run_program(*self.wrap_command(
                host, "nft", f"add table {table};"
                f"add chain {table} input {{ type filter hook input priority 0; }};"
                f"add rule {table} input ip saddr {{ {addresses} }} drop"))
        try:
            yield
        finally:
            for host in destinations:
                run_program(*self.wrap_command(host, "nft", f"delete table {table}"))

    @contextlib.contextmanager
    def partition_hosts(self, left: Sequence[str], right: Sequence[str]) -> Iterator[None]:
        with self.drop_packets(left, right), self.drop_packets(right, left):
            yield

    def get_other_hosts(self, *hosts: str) -> list[str]:
        return [host for host in self.addresses if host not in hosts]
