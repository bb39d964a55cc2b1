"""A cluster of child processes, for tests that need other settings for each daemon."""

import contextlib
import glob
import json
import os
import random
import signal
import subprocess
import tempfile
from typing import Any, Optional

from support.cluster import BINARY, MIB, OLD_BINARY, TIMEOUT_SECONDS, Cluster, wait_until
from support.fault_device import FaultDevice
from support.relay import Relay
from support.tls import can_connect, parse_address

# With a file size limit of zero, every write to a file fails.
UNWRITABLE_FILES_PREFIX = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]


def make_clock_environment(offset_seconds: int) -> dict[str, str]:
    """Returns variables that shift the wall clock of a process."""
    return {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": f"{offset_seconds:+d}", "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}


class ProcessCluster(Cluster):
    """Has the names and paths of `cluster up`. `stack` ends the processes and deletes the files.

    A change of `settings`, `binaries` or `environments` applies from that daemon's next start.
    """

    def __init__(self, stack: contextlib.ExitStack) -> None:
        # Not under tmp_path, which can exceed the length limit of a socket path.
        super().__init__(stack.enter_context(tempfile.TemporaryDirectory(prefix="steadydisk-")))
        self.stack = stack
        self.host = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
        self.etcd_address = f"{self.host}:7379"
        self.manager_addresses: list[str] = []
        self.settings: dict[str, dict[str, Any]] = {"etcd-0": {}}
        self.binaries: dict[str, str] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.command_prefixes: dict[str, list[str]] = {}  # Such as `unshare`.
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.devices: dict[str, FaultDevice] = {}
        self.relays: dict[str, Relay] = {}
        self.resource_stack = stack.enter_context(contextlib.ExitStack())  # Outlives the processes.
        for name in ("config", "logs"):
            (self.directory / name).mkdir()
        stack.callback(lambda: print(self.format_log_tails()))
        stack.callback(self.stop_cluster)

    def start_cluster(self, nodes: int = 4, gateways: int = 1, managers: int = 1,
                      manager_settings: Optional[dict[str, Any]] = None,
                      **node_options: Any) -> None:
        """`node_options` are the arguments of add_node()."""
        self.start_process("etcd-0")
        self.manager_addresses = [f"{self.host}:{7001 + index}" for index in range(managers)]
        self.config_path.write_text(f"managers = {json.dumps(self.manager_addresses)}\n")
        for index, address in enumerate(self.manager_addresses):
            self.settings[f"manager-{index}"] = {
                "listen": address, "etcd": self.etcd_address, **(manager_settings or {})}
            self.start_process(f"manager-{index}")
        for _ in range(gateways):
            self.add_gateway()
        for _ in range(nodes):
            self.add_node(**node_options)
        self.wait_until_joined()

    def start_unfinalized_cluster(self, **options: Any) -> None:
        """The previous release creates the catalog. `options` are those of start_cluster()."""
        self.binaries["manager-0"] = OLD_BINARY
        self.start_cluster(**options)
        self.kill_processes("manager-0", signal_number=signal.SIGTERM)
        del self.binaries["manager-0"]
        self.start_process("manager-0")
        self.wait_until_joined()

    def list_names(self, role: str) -> list[str]:
        return [name for name in self.settings if name.startswith(f"{role}-")]

    def add_gateway(self, **settings: Any) -> str:
        name = f"gateway-{len(self.list_names('gateway'))}"
        self.settings[name] = {
            "managers": self.manager_addresses, "data_directory": self.directory / name,
            "nbd_socket": self.directory / f"{name}.sock", **settings}
        self.start_process(name)
        return name

    def add_api_daemon(self) -> tuple[str, int]:
        """Returns its address, once it listens."""
        self.settings["api-0"] = {"name": None, "managers": self.manager_addresses,
                                  "listen": f"{self.host}:7301"}
        self.start_process("api-0")
        wait_until(lambda: self.is_listening("api-0"), "the API listens")
        return parse_address(self.settings["api-0"]["listen"])

    def add_node(self, capacity_bytes: int = 64 * MIB, has_fault_device: bool = False,
                 has_relay: bool = False, **settings: Any) -> str:
        """With `has_relay`, all connections to the node pass through its entry in `relays`."""
        index = len(self.list_names("node"))
        name, address = f"node-{index}", f"{self.host}:{7101 + index}"
        if has_fault_device:
            settings["device"] = self.directory / f"{name}.device"
            self.devices[name] = FaultDevice(
                self.resource_stack, settings["device"], capacity_bytes)
        elif "device" not in settings:
            settings = {"data_directory": self.directory / name, "capacity": capacity_bytes,
                        **settings}
        if has_relay:
            self.relays[name] = Relay(self.resource_stack, address)
            settings["advertise"] = self.relays[name].address
        self.settings[name] = {"managers": self.manager_addresses, "listen": address,
                               "host": f"host-{index}", **settings}
        self.start_process(name)
        return name

    def prepare_command(self, name: str) -> list[str]:
        if name == "etcd-0":
            client_url, peer_url = f"http://{self.etcd_address}", f"http://{self.host}:7380"
            return ["etcd", f"--data-dir={self.directory / name}",
                    f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
                    f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}",
                    f"--initial-cluster=default={peer_url}", "--heartbeat-interval=50",
                    "--election-timeout=250"]
        path = self.directory / f"config/{name}.toml"
        settings = {"name": name, "max_poll_duration": "0s", **self.settings[name]}
        path.write_text("".join(f"{key} = {json.dumps(value, default=str)}\n"
                                for key, value in settings.items() if value is not None))
        return [self.binaries.get(name, BINARY), name.split("-")[0], "--config", str(path)]

    def start_process(self, name: str) -> None:
        """Returns at once. The process may still fail to start."""
        assert not self.is_running(name), f"{name} is already running"
        if name in self.devices:
            self.devices[name].set_power(True)
        with (self.directory / f"logs/{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                self.command_prefixes.get(name, []) + self.prepare_command(name),
                stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env={**os.environ, **self.environments.get(name, {})})

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def is_listening(self, name: str) -> bool:
        return can_connect(parse_address(self.settings[name]["listen"]))

    def get_processes(self) -> dict[str, dict[str, Any]]:
        return {name: {"name": name, "role": name.split("-")[0],
                       "pid": process.pid if self.is_running(name) else None,
                       "nbd_socket": str(self.settings[name].get("nbd_socket", ""))}
                for name, process in self.processes.items()}

    def kill_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Waits until they have exited. The unflushed writes of a fault device stay readable."""
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            if name in self.devices and signal_number == signal.SIGKILL:
                self.devices[name].set_power(False)  # A hung command would prevent the exit.
        for name in names:
            self.processes[name].wait(TIMEOUT_SECONDS)

    def stop_cluster(self) -> None:
        self.kill_processes(*self.processes)

    def read_log(self, name: str) -> str:
        return (self.directory / f"logs/{name}.log").read_text(errors="replace")

    def get_status(self) -> Any:
        """Waits until a manager leads."""
        outputs = []

        def try_status() -> bool:
            result = self.run_command("status", "--json", check=False)
            outputs.append(result.stdout)
            return bool(result.returncode == 0)
        wait_until(try_status, "a manager answers")
        return json.loads(outputs[-1])

    def wait_until_joined(self) -> None:
        """Waits until the manager reports each running node and gateway as up."""
        def have_all_joined() -> bool:
            status = self.get_status()
            up_names = {entry["name"] for entry in status["nodes"] + status["gateways"]
                        if entry["state"] == "up"}
            return up_names >= set(filter(
                self.is_running, self.list_names("node") + self.list_names("gateway")))
        wait_until(have_all_joined, "every running node and gateway is up")
