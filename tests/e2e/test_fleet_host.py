"""Runs the tools for a benchmark on many hosts, with loopback addresses as the hosts."""

import json
import os
import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from support.cluster import BINARY, wait_until

TOOL_DIRECTORY = Path(__file__).parents[2] / "tools"
HOSTS = ["a", "b", "c"]


def run_command(*command, expected_status=0):
    result = subprocess.run(
        [str(word) for word in command], capture_output=True, text=True,
        env=os.environ | {"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"})
    assert expected_status in (None, result.returncode), result.stderr
    return result.stdout


class Fleet:
    """Host `a` also has etcd, the manager and the gateway."""

    def __init__(self, directory):
        self.directory = directory
        self.deployment = directory / "fleet"
        (directory / "write-log").mkdir()
        subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        run_command(BINARY, "init", self.deployment, "--control", f"a={subnet}.1")
        run_command(BINARY, "join", "gateway", self.deployment, "a")
        for number, host in enumerate(HOSTS, 1):
            run_command(BINARY, "join", "node", self.deployment, host, "--device", "/unused",
                        "--address", f"{subnet}.{number}")

    def make_host_command(self, host, *arguments):
        return [TOOL_DIRECTORY / "fleet_host.py", "--deployment", self.deployment, "--host", host,
                "--data-directory", self.directory / host, "--disks", "2", *arguments]

    def run_admin_command(self, *arguments, **options):
        return run_command(BINARY, "--config", self.deployment / "client.toml", "--json",
                           *arguments, **options)

    def is_ready(self):
        status = json.loads(self.run_admin_command("status", expected_status=None))
        daemons = status.get("nodes", []) + status.get("gateways", [])
        return status.get("health") == "ok" and [item["state"] for item in daemons] == ["up"] * 4

    def start_daemons(self):
        for host in HOSTS:
            run_command(*self.make_host_command(
                host, "start", "--capacity", "256MiB", "--log-directory", self.directory / host))
        wait_until(self.is_ready, "every daemon is up")
        run_command(*self.make_host_command("a", "create-volumes", "--size", "1MiB"))

    def kill_daemons(self):
        for path in self.directory.glob("*/*.pid"):
            pid = int(path.read_text())
            path.unlink()
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), f"pid={pid} has exited")

    def run_bench(self, *arguments, snapshot="", expected_status=0):
        uris = run_command(*self.make_host_command("a", "print-uris", "--snapshot", snapshot))
        return json.loads(run_command(
            BINARY, "bench", *arguments, "--json", "--write-log", self.directory / "write-log",
            "--uri", *uris.split(), expected_status=expected_status))["correctness"]


@pytest.fixture
def fleet():
    with tempfile.TemporaryDirectory(dir="/var/tmp") as path:
        instance = Fleet(Path(path))
        try:
            instance.start_daemons()
            yield instance
        finally:
            instance.kill_daemons()


def test_write_log_verifies_volumes_and_snapshots_after_a_crash(fleet):
    def run_load():
        fleet.run_bench("load", "--overwrite", "--iops", "300", "--duration", "1s")
        return time.time()

    def verify_snapshot(*interval, expected_status):
        return fleet.run_bench("verify", "--snapshot-interval", *interval, snapshot="second",
                               expected_status=expected_status)

    assert "does not cover" in fleet.run_bench("verify", expected_status=1)["failures"][0]
    first_end_time = run_load()
    request_time = run_load()
    fleet.run_admin_command("snapshot", "create", "--all", "second")
    acknowledgement_time = time.time()
    third_end_time = run_load()
    fleet.kill_daemons()
    fleet.start_daemons()

    assert fleet.run_bench("verify")["verified_bytes"] == 2 << 20
    result = verify_snapshot(request_time, acknowledgement_time, expected_status=0)
    assert result["verified_snapshot_bytes"] == 2 << 20
    result = verify_snapshot(first_end_time, first_end_time, expected_status=1)
    assert "written after the snapshot" in result["failures"][0]
    result = verify_snapshot(third_end_time, third_end_time, expected_status=1)
    assert "stale data" in result["failures"][0]
    result = fleet.run_bench("verify", "--size", "512KiB", expected_status=1)
    assert "is not the write log of a disk with size_bytes=524288" in result["failures"][0]


def test_merged_report_names_the_causes_of_slow_requests(fleet: Fleet) -> None:
    uris = run_command(*fleet.make_host_command("a", "print-uris")).split()
    pids = [int(path.read_text()) for path in fleet.directory.glob("[bc]/node*.pid")]
    with subprocess.Popen([BINARY, "bench", "load", "--json", "--overwrite", "--iops", "100",
                           "--duration", "6s", "--uri", *uris],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        assert load.stderr is not None
        next(line for line in load.stderr if "] load" in line)
        for signal_number in signal.SIGSTOP, signal.SIGCONT:
            time.sleep(1)
            for pid in pids:
                os.kill(pid, signal_number)
        report_text = load.communicate()[0]
    report_path, requests_path = fleet.directory / "report", fleet.directory / "requests"
    report_path.write_text(report_text)
    requests_path.write_text(run_command(*fleet.make_host_command(
        "a", "print-slow-requests", "--log-directory", fleet.directory / "a",
        "--min-latency-ms", "300")))
    seconds = json.loads(report_text)["details"]["seconds"]

    merged = json.loads(run_command(
        TOOL_DIRECTORY / "merge_load_reports.py", "--slow-requests", requests_path,
        "--phase", f"all={seconds[0]['unix_seconds']}+{len(seconds)}", report_path))
    causes = merged["phases"]["all"]["slow_requests"]
    assert {cause.split(".")[0] for cause in causes} == {"read", "write"}
    assert min(int(entry["slowest"]["latency_us"]) for entry in causes.values()) >= 300_000
