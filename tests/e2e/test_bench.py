"""Runs scaled-down benchmarks. Asserts correctness and cleanup, never speed."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

import pytest

from support.cluster import BINARY, OLD_BINARY, Cluster, wait_until

MERGE_TOOL = Path(__file__).parents[2] / "tools/merge_load_reports.py"
IMAGE_BYTES = 8 << 20
TIMEOUT_SECONDS = 600


@pytest.fixture
def directory():
    """Has a shorter path than tmp_path, since it holds Unix sockets."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as path:
        yield Path(path)


@contextlib.contextmanager
def start_process(*command):
    with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def start_bench(*arguments):
    return start_process(BINARY, "bench", *arguments, "--json")


def wait_for_step(bench, step_name):
    assert any(f"] {step_name} " in line for line in bench.stderr), f"no step {step_name}"


def read_report(bench, expected_status):
    output, progress = bench.communicate(timeout=TIMEOUT_SECONDS)
    assert bench.returncode == expected_status, progress
    report = json.loads(output)
    assert report["is_correct"] == (expected_status == 0)
    return report


def assert_cluster_removed(directory):
    assert list(directory.iterdir()) == []
    processes = subprocess.run(["pgrep", "-af", str(directory)], capture_output=True, text=True)
    assert processes.stdout == ""


@pytest.mark.parametrize("arguments, expected_phase, has_snapshots", [
    (["storm"], "rebuild", True),
    (["storm-disk", "--victim", "slow", "--pause-second-node"], "rebuild", True),
    (["dense"], "rebuild", True),
    (["failover"], "after_pauses", False),
    (["snapshots"], "read_oldest_snapshot", True),
    (["aged"], "rebuild", True),
    (["commit"], "rebuild", True),
    (["database"], "rebuild", True),
    (["neighbor"], "with_neighbors", True),
    (["gray", "--condition", "packet_loss"], "packet_loss", True),
    (["large"], "rtt2ms_rebuild", True),
    (["storm", "--second-failure", "--no-baselines"], "rebuild", True),
    (["rack"], "second_rack", True),
    (["burst"], "with_bursts", True),
    (["hot"], "with_hot_disk", True),
    (["overload"], "node_dead", False),
    (["export"], "with_exports", True),
    (["backup"], "with_backups", True),
    (["backup-fleet"], "with_backups", True),
    (["restart"], "restarts", True),
    (["reload"], "reloads", True),
    (["pacing"], "load_200", False),
    (["speed"], "one_disk", False),
    (["fleet"], "rebuild", True),
], ids=lambda value: value[0] if isinstance(value, list) else None)
def test_scenario_verifies_its_data(directory, arguments, expected_phase, has_snapshots):
    with start_bench(*arguments, "--scale", "0.01", "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert report["correctness"]["verified_bytes"] > 0
    assert (report["correctness"]["verified_snapshot_bytes"] > 0) == has_snapshots
    phase, = (value for name, value in report["phases"].items() if name.endswith(expected_phase))
    assert phase["iops"] > 0
    assert report["setup"]["tls"]
    assert_cluster_removed(directory)


def test_backup_speed_verifies_its_restore(directory):
    with start_bench("backup-speed", "--scale", "0.01", "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert report["correctness"]["verified_snapshot_bytes"] > 0
    assert report["measurements"]["restore_mb_per_second"] > 0


def test_storm_options_select_load_transport_and_baselines(directory):
    with start_bench("storm", "--load", "2", "--no-tls", "--no-baselines", "--scale", "0.005",
                     "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert report["setup"]["offered_iops"] == 600
    assert not report["setup"]["tls"]
    assert not report["is_full_scale"]
    assert list(report["phases"]) == ["idle", "storm", "rebuild"]
    assert report["phases"]["idle"]["tcp_segments_per_request"] >= 2
    assert report["targets"]["storm_to_idle_write_p99_ratio"]["limit"] == 1.5


def test_burst_has_its_rate_against_the_previous_release(directory: Path) -> None:
    with start_bench("burst", "--program", OLD_BINARY, "--scale", "0.02",
                     "--directory", directory) as bench:
        wait_for_step(bench, "idle")
        cluster_directory, = directory.iterdir()
        node_pid = Cluster(cluster_directory).get_pids()["node-0"]
        assert os.path.samefile(f"/proc/{node_pid}/exe", OLD_BINARY)
        phases = read_report(bench, expected_status=0)["phases"]
    # Open-loop requests count at their intended time, however slow the machine is.
    assert phases["idle"]["iops"] == pytest.approx(400, rel=0.15)
    assert 2 * 400 < phases["bursts"]["iops"] < 1.2 * 1600


def test_terabyte_scenario_generates_stores_and_runs_every_event():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        with start_bench("terabyte", "--scale", "0.002", "--directory", directory) as bench:
            report = read_report(bench, expected_status=0)
        assert_cluster_removed(Path(directory))
    assert report["correctness"]["verified_bytes"] > 0
    assert report["measurements"]["fullness_percent"] > 75
    for name in ("clone_mb_per_second", "rebuild_mb_per_second_per_survivor"):
        assert report["measurements"][name] > 0
        assert report["measurements"]["sequential_" + name] > 0


def test_control_plane_scenario_completes_every_step(directory):
    with start_bench("control-plane", "--scale", "0.01", "--nights", "8",
                     "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert None not in report["measurements"].values()
    assert report["measurements"]["rack_voter_count"] > 0
    assert len(report["details"]["nights"]) == 8
    assert_cluster_removed(directory)


def test_control_plane_reinstates_the_copies_of_a_restarted_rack(directory: Path) -> None:
    with start_bench("control-plane", "--three-racks", "--scale", "0.01",
                     "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert report["measurements"]["rack_voter_count"] == 8 * report["setup"]["disk_count"]
    assert report["targets"]["discarded_copy_count"]["value"] == 0


def test_control_plane_snapshots_overloaded_hosts_during_a_rack_loss(directory: Path) -> None:
    with start_bench("control-plane", "--overloaded", "--scale", "0.03", "--disks-per-host", "4",
                     "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    assert None not in report["measurements"].values()
    assert report["measurements"]["rack_voter_count"] > 0
    assert report["targets"]["failed_snapshot_request_count"]["value"] == 0
    assert report["targets"]["steady_leader_busy_percent"]["value"] > 0
    assert_cluster_removed(directory)


def test_interrupt_removes_the_cluster(directory):
    with start_bench("storm-disk", "--scale", "0.01", "--directory", directory) as bench:
        wait_for_step(bench, "storm")
        bench.send_signal(signal.SIGINT)
        report = read_report(bench, expected_status=1)
    assert report["correctness"]["failures"][0] == "interrupted by a signal"
    assert_cluster_removed(directory)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("arguments, loss_percent, fault_kinds", [
    ([], 0.1, {"pause", "stall", "black_hole", "discard", "failure"}),
    (["--loss", "1%", "--program", OLD_BINARY], 1, {"failure"}),
], ids=["all_faults", "loss"])
def test_rough_injects_its_faults(
        directory: Path, arguments: list[str], loss_percent: float, fault_kinds: set[str]) -> None:
    with start_bench("rough", *arguments, "--scale", "0.02", "--directory", directory) as bench:
        report = read_report(bench, expected_status=0)
    measurements, details = report["measurements"], report["details"]
    assert report["correctness"]["verified_snapshot_bytes"] > 0
    assert measurements["lost_packet_percent"] == pytest.approx(loss_percent, rel=0.4)
    assert {fault["kind"] for fault in details["faults"]} == fault_kinds
    assert report["phases"]["total"]["late_write_count"] == sum(
        count for name, count in measurements.items() if name.startswith("late_writes_in_"))
    assert_cluster_removed(directory)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_killed_benchmark_leaves_no_cluster(directory: Path) -> None:
    with start_bench("rough", "--scale", "0.01", "--directory", directory) as bench:
        wait_for_step(bench, "storm")
        bench.kill()
    wait_until(lambda: subprocess.run(["pgrep", "-f", str(directory)]).returncode == 1,
               "the cluster and its cleanup process have exited")
    assert_cluster_removed(directory)


def test_rough_names_what_it_needs(directory: Path) -> None:
    result = subprocess.run([BINARY, "bench", "rough", "--directory", directory],
                            env={"PATH": str(directory)}, capture_output=True, text=True)
    assert result.returncode == 1
    assert "needs root, the programs ip (iproute2), nft (nftables)" in result.stderr
    assert_cluster_removed(directory)


@contextlib.contextmanager
def start_external_load(directory, *arguments, server_arguments=()):
    """Loads directory/image through qemu-nbd. Yields the server and the benchmark."""
    image, socket, pid_file = directory / "image", directory / "socket", directory / "pid"
    image.write_bytes(bytes(IMAGE_BYTES))
    with start_process("qemu-nbd", "--format=raw", f"--socket={socket}", f"--pid-file={pid_file}",
                       *server_arguments, image) as server:
        while not pid_file.exists():
            assert server.poll() is None, server.stderr.read()
            time.sleep(0.01)
        with start_bench("load", "--overwrite", "--uri", f"nbd+unix:///?socket={socket}",
                         "--threads", "1", "--phase", "first=1s", "second=2s", *arguments) as bench:
            yield server, bench


def overwrite_image(directory, data):
    with open(directory / "image", "r+b") as image:
        image.write(data)


def test_load_accepts_overlapping_requests_and_plots_them(directory, cluster):
    """Uses a gateway, because qemu-nbd's concurrent page cache I/O can tear a sector."""
    plot = directory / "plot.svg"
    cluster.create_attached_volume("disk", IMAGE_BYTES)
    with start_bench("load", "--overwrite", "--uri", cluster.get_nbd_uri("disk"), "--threads", "1",
                     "--phase", "first=1s", "second=2s", "--size", "64KiB", "--queue-depth", "16",
                     "--request-size", "1536", "--plot", plot) as bench:
        report = read_report(bench, expected_status=0)
    assert report["phases"]["second"]["read"]["count"] > 0
    assert "second" in ElementTree.parse(plot).getroot().itertext()


def test_load_sends_database_traffic_to_the_last_exports(cluster):
    for name in ("disk", "database"):
        cluster.create_attached_volume(name, 8 << 20)
    arguments = ["load", "--overwrite", "--duration", "1s", "--iops", "100", "--uri",
                 cluster.get_nbd_uri("disk"), cluster.get_nbd_uri("database"), "--database-disks"]
    with start_bench(*arguments, "1") as bench:
        measurements = read_report(bench, expected_status=0)["measurements"]
    assert measurements["load_log_1024_kib_count"] > 0
    assert measurements["scan_mb_per_second"] > 0
    with start_bench(*arguments, "2") as bench:
        report = read_report(bench, expected_status=1)
    assert "--database-disks=2" in report["correctness"]["failures"][0]


@pytest.mark.parametrize("expected_failure, damage_image", [
    ("stale data", lambda old_data: old_data),
    ("zeroed data", lambda old_data: bytes(IMAGE_BYTES)),
    ("corrupt data", lambda old_data: old_data[4096:]),
], ids=["rolled_back", "lost", "misplaced"])
def test_load_detects_damaged_data(directory, expected_failure, damage_image):
    with start_external_load(directory, "--iops", "500") as (_, bench):
        wait_for_step(bench, "first")
        old_data = (directory / "image").read_bytes()
        wait_for_step(bench, "second")
        overwrite_image(directory, damage_image(old_data))
        report = read_report(bench, expected_status=1)
    assert report["correctness"]["wrong_read_count"] > 0
    assert any(expected_failure in failure for failure in report["correctness"]["failures"])


def test_load_reports_of_several_hosts_are_merged(directory):
    with start_external_load(directory, "--iops", "500") as (_, bench):
        report = read_report(bench, expected_status=0)
    path = directory / "report.json"
    path.write_text(json.dumps(report))
    second = report["details"]["seconds"][0]

    def merge_reports(phase):
        return subprocess.run([MERGE_TOOL, "--phase", phase, path, path], capture_output=True)

    merged = json.loads(merge_reports(f"first={second['unix_seconds']}+1").stdout)
    write_count = sum(count for _, count in second["write"])
    assert merged["phases"]["first"]["write"]["count"] == 2 * write_count > 0
    assert merged["phases"]["first"]["write"]["max_ms"] == second["write"][-1][0] / 1000
    assert merge_reports(f"uncovered={second['unix_seconds']}+60").returncode == 1


def test_load_reports_io_errors(directory):
    with start_external_load(directory, server_arguments=["--read-only"]) as (_, bench):
        report = read_report(bench, expected_status=1)
    assert report["correctness"]["io_error_count"] > 0


def test_load_counts_requests_that_never_complete(directory):
    with start_external_load(directory) as (server, bench):
        wait_for_step(bench, "first")
        server.kill()
        report = read_report(bench, expected_status=1)
    assert report["correctness"]["unfinished_request_count"] > 0


def test_speed_takes_its_targets_from_a_measured_peer(directory, tmp_path):
    description = {"daemon_pids": [os.getpid()], "disk_option": "--filename",
                   "fio_command": ["fio", "--ioengine=null", "--size=8m"]}
    driver = tmp_path / "peer's driver"
    driver.write_text(f"#!/bin/sh\necho $1 >>{tmp_path}/calls\necho '{json.dumps(description)}'\n")
    driver.chmod(0o700)
    with start_bench("speed", "--scale", "0.001", "--directory", directory,
                     "--peer", f"ceph={driver}") as bench:
        report = read_report(bench, expected_status=0)
    peer_iops = report["measurements"]["disk_ceph_peak_iops"]
    assert peer_iops > 0
    assert report["targets"]["disk_peak_iops"]["limit"] == 3 * peer_iops
    assert (tmp_path / "calls").read_text().split() == ["up", "down"]
    assert_cluster_removed(directory)
