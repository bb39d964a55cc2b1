"""Runs the steadydisk binary and local clusters."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import nbd

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.path.abspath(
    os.environ.get("STEADYDISK_BINARY", REPOSITORY / "build/release/steadydisk"))
OLD_BINARY = os.path.abspath(os.environ.get(
    "STEADYDISK_PREVIOUS_BINARY", REPOSITORY / "build/previous-release/steadydisk"))
NEWEST_VERSION = 6  # The cluster version that BINARY supports.
MIN_SERVING_VERSION = 5  # That of OLD_BINARY.
MIB = 1 << 20
# Only ends a test that hangs. It is far above any expected duration.
TIMEOUT_SECONDS = 180


def run_program(*command, check=True, environment=None, cwd=None):
    """Runs `command` without the caller's STEADYDISK_CONFIG, and captures its output."""
    inherited = {key: value for key, value in os.environ.items() if key != "STEADYDISK_CONFIG"}
    result = subprocess.run(
        [str(argument) for argument in command], env={**inherited, **(environment or {})}, cwd=cwd,
        capture_output=True, text=True, errors="replace", timeout=TIMEOUT_SECONDS)
    if check:
        assert result.returncode == 0, (
            f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def run_steadydisk(*arguments, **options):
    return run_program(BINARY, *arguments, **options)


def assert_failure(result, *expected_fragments):
    """Asserts an error exit, not a crash, with a message that has each fragment."""
    assert result.returncode in (1, 2), f"returncode={result.returncode}: {result.stderr}"
    if "--json" in result.args:
        assert json.loads(result.stdout)["error"]["message"] in result.stderr
    else:
        assert result.stdout == ""
    for fragment in expected_fragments:
        assert str(fragment) in result.stderr


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)


def connect_new_client(socket_path: str, export: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.set_export_name(export)
    handle.connect_unix(socket_path)
    return handle


class Cluster:
    """A local cluster in `directory`."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.config_path = self.directory / "client.toml"

    def start_cluster(self, nodes=4, gateways=1, managers=1, capacity="128MiB", profile="none",
                      tls=False, is_encrypted=False):
        run_steadydisk(
            "cluster", "up", self.directory, "--nodes", nodes, "--gateways", gateways,
            "--managers", managers, "--capacity", capacity, "--device-profile", profile,
            *(["--tls"] if tls else []), *(["--encrypt"] if is_encrypted else []))

    def resume_cluster(self):
        run_steadydisk("cluster", "up", self.directory)

    def stop_cluster(self):
        run_steadydisk("cluster", "down", self.directory)

    def restart_with_settings(self, role: str, **settings: object) -> None:
        """Restarts the cluster with further settings for each daemon of `role`."""
        self.stop_cluster()
        manifest_path = self.directory / "cluster.json"
        manifest = json.loads(manifest_path.read_text())
        manifest[f"{role}_settings"].update({key: str(value) for key, value in settings.items()})
        manifest_path.write_text(json.dumps(manifest))
        self.resume_cluster()

    def start_process(self, name):
        run_steadydisk("cluster", "start", self.directory, name)

    def reload_gateway(self, name: str = "gateway-0") -> None:
        run_steadydisk("cluster", "reload", self.directory, name)

    def get_processes(self):
        """Returns the entries of `cluster list` by name."""
        output = run_steadydisk("cluster", "list", self.directory, "--json").stdout
        return {process["name"]: process for process in json.loads(output)}

    def get_pids(self):
        return {name: process["pid"] for name, process in self.get_processes().items()}

    def signal_process(self, name, signal_number):
        os.kill(self.get_pids()[name], signal_number)

    def kill_processes(self, *names):
        """Sends SIGKILL to all of `names`, then waits until they have exited."""
        pids = self.get_pids()
        pidfds = [os.pidfd_open(pids[name]) for name in names]
        for pidfd in pidfds:
            signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        for name, pidfd in zip(names, pidfds):
            self.wait_for_exit(name, pidfd)
            os.close(pidfd)

    def wait_for_exit(self, name: str, pidfd: int) -> None:
        assert select.select([pidfd], [], [], TIMEOUT_SECONDS)[0], f"{name} has not exited"

    def get_store_path(self, node: str) -> Path:
        return self.directory / node / "store.data"

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.directory / name)

    def run_command(self, *arguments, check=True):
        return run_steadydisk("--config", self.config_path, *arguments, check=check)

    def query_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def get_status(self):
        return self.query_json("status")

    def get_node_state(self, name):
        return {node["name"]: node["state"] for node in self.get_status()["nodes"]}.get(name)

    def wait_until_healthy(self):
        def is_healthy():
            status = self.get_status()
            return status["health"] == "ok" and status["degraded_group_count"] == 0
        wait_until(is_healthy, "health is ok")

    def finalize_upgrade(self):
        wait_until(lambda: not self.get_status()["upgrade"]["blockers"], "every daemon is upgraded")
        upgrade = self.get_status()["upgrade"]
        assert upgrade["cluster_version"] < upgrade["target_version"]
        reply = self.query_json("upgrade", "finalize", "--forget-clients")
        assert reply == {"cluster_version": upgrade["target_version"]}

    def finalize_until_serving(self):
        """Raises a stored cluster to the lowest version that serves its volumes."""
        while self.get_status()["upgrade"]["cluster_version"] < MIN_SERVING_VERSION:
            self.finalize_upgrade()
        self.wait_until_healthy()

    def create_attached_volume(self, name, size_bytes, gateway="gateway-0"):
        self.run_command("volume", "create", name, "--size", size_bytes)
        self.run_command("volume", "attach", name, "--gateway", gateway)

    def get_nbd_socket(self, gateway="gateway-0"):
        return self.get_processes()[gateway]["nbd_socket"]

    def get_nbd_uri(self, export, gateway="gateway-0"):
        return f"nbd+unix:///{export}?socket={self.get_nbd_socket(gateway)}"

    @contextlib.contextmanager
    def open_export(self, export, gateway="gateway-0"):
        """Yields a libnbd handle."""
        handle = connect_new_client(self.get_nbd_socket(gateway), export)
        try:
            yield handle
        finally:
            with contextlib.suppress(nbd.Error):
                handle.shutdown()

    def write_export(self, export, data, offset=0, gateway="gateway-0"):
        with self.open_export(export, gateway) as handle:
            for start in range(0, len(data), MIB):
                handle.pwrite(data[start:start + MIB], offset + start)

    def read_export(self, export, gateway="gateway-0"):
        with self.open_export(export, gateway) as handle:
            size = handle.get_size()
            return b"".join(
                handle.pread(min(MIB, size - start), start) for start in range(0, size, MIB))

    def assert_contents(self, export, expected, gateway="gateway-0"):
        """Names the first wrong sector instead of printing both images."""
        actual = self.read_export(export, gateway)
        assert len(actual) == len(expected)
        if actual != expected:
            offset = next(start for start in range(0, len(actual), 512)
                          if actual[start:start + 512] != expected[start:start + 512])
            raise AssertionError(f"export={export} differs at offset={offset}")

    def format_log_tails(self, line_count=15):
        return "\n".join(
            f"--- {path.name}\n"
            + "\n".join(path.read_text(errors="replace").splitlines()[-line_count:])
            for path in sorted(self.directory.glob("logs/*.log")) if "etcd" not in path.name)
