#!/usr/bin/env python3
"""Runs `steadydisk bench storm`, samples its daemons from outside, and prints where the time goes.

Unknown options are passed to the benchmark. journal/where-the-time-goes.md defines the figures.
"""

import argparse
import bisect
import json
import math
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

BINARY = os.environ.get(
    "STEADYDISK_BINARY", str(Path(__file__).resolve().parents[1] / "build/release/steadydisk"))
STOPPED_NODE = "node-2"
STATUS_INTERVAL_SECONDS = 0.2
SNAPSHOT_INTERVAL_SECONDS = 0.1
PERF_FREQUENCY_HZ = 199
# Below 1, because the catch-up of a briefly lagging copy also counts as rebuilt bytes.
FINISHED_FRACTION = 0.995
WRITE_STAGES = ["queue", "retry", "network", "replication", "device"]
# A stack belongs to the first category that matches it. Its first line is the innermost frame.
STACK_CATEGORIES = {
    "socket": re.compile(r" (tcp_|sock_|__sock_|unix_stream|net_rx_|__sys_send|io_recv|io_send)"),
    "file": re.compile(r" (shmem_file|vfs_readv|vfs_writev|\w*sys_p(read|write))"),
    "poll": re.compile(r"sched_yield|\A.*(clock_gettime|\[vdso\]|PollPolicy|has_pending_events"
                       r"|UringEventLoop::(get_time|poll_for_events|wait_for_events))"),
    "kernel": re.compile(r"\A.*kernel\.kallsyms"),
    "tls": re.compile(r"\A.*(libssl|libcrypto|libIPSec_MB)"),
    "user": re.compile(""),
}

Interval = tuple[float, float]  # In Unix seconds.


class Sampler:
    """Records cumulative counters, named `DAEMON.COUNTER`, and the snapshots' progress."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.pids = {path.stem: int(path.read_text().split()[0])
                     for path in directory.glob("run/*.pid")}
        self.series: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self.limit_reasons: list[tuple[float, str, str]] = []
        self.snapshot_ready_times: dict[str, float] = {}
        self.pending_snapshot_counts: list[int] = []
        self.group_count = 0

    def list_daemons(self, role: str) -> list[str]:
        return sorted(name for name in self.pids if name.startswith(role) and name != STOPPED_NODE)

    def run_query(self, *arguments: str) -> tuple[float, Any]:
        output = subprocess.check_output(
            [BINARY, "--config", str(self.directory / "client.toml"), "--json", *arguments])
        return time.time(), json.loads(output)

    def sample_counters(self) -> None:
        for name, pid in self.pids.items():
            now = time.time()
            run_ns, queue_ns, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
            ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            self.series[f"{name}.run"].append((now, int(run_ns) / 1e9))
            self.series[f"{name}.runqueue"].append((now, int(queue_ns) / 1e9))
            self.series[f"{name}.process"].append(
                (now, sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")))
        now, status = self.run_query("status")
        self.group_count = status["group_count"]
        for daemon in status["nodes"] + status["gateways"]:
            name, counters = daemon["name"], daemon["statistics"] or {}
            for latency in counters.get("latencies", []):
                self.series[f"{name}.{latency['stage']}"].append((now, latency["sum_us"] / 1e6))
            for key, value in counters.items():
                if isinstance(value, int):
                    self.series[f"{name}.{key}"].append((now, value))
            if "background_limit" in counters:
                self.limit_reasons.append((now, name, counters["background_limit"]))

    def sample_snapshots(self) -> None:
        now, snapshots = self.run_query("snapshot", "list")
        states = {item["volume"]: item["state"] for item in snapshots if item["name"] == "newer"}
        self.pending_snapshot_counts.append(sum(state != "ready" for state in states.values()))
        for volume, state in states.items():
            if state == "ready":
                self.snapshot_ready_times.setdefault(volume, now)

    def interpolate_counter(self, key: str, unix_seconds: float) -> float:
        points = self.series[key]
        index = min(max(bisect.bisect(points, (unix_seconds,)), 1), len(points) - 1)
        (start, first), (end, last) = points[index - 1:index + 1]
        return first + (last - first) * (unix_seconds - start) / (end - start)

    def compute_rate(self, names: list[str], counter: str, interval: Interval) -> float:
        """Returns the counter's increase per second, as the mean over the daemons `names`."""
        start, end = interval
        return statistics.mean(
            self.interpolate_counter(f"{name}.{counter}", end)
            - self.interpolate_counter(f"{name}.{counter}", start) for name in names
        ) / (end - start)

    def find_rebuild_time(self, node: str, interval: Interval, fraction: float) -> float:
        """Returns the time of the first sample with `fraction` of the node's rebuilt bytes."""
        key = f"{node}.rebuild_received_bytes"
        first, last = (self.interpolate_counter(key, bound) for bound in interval)
        return next(now for now, value in self.series[key]
                    if now >= interval[0] and value >= first + fraction * (last - first))


def sample_until(event: threading.Event, period_seconds: float, sample: Callable[[], None]) -> None:
    deadline = time.monotonic()
    while not event.wait(max(0, deadline - time.monotonic())):
        deadline = time.monotonic() + period_seconds
        sample()
    sample()


def run_storm(options: list[str], perf_path: Path | None) -> tuple[Sampler, Any]:
    """Returns the samples and the benchmark's report."""
    storm_end, snapshot_end = threading.Event(), threading.Event()
    with tempfile.TemporaryFile() as report_file, ThreadPoolExecutor() as pool, subprocess.Popen(
            [BINARY, "bench", "storm", "--no-baselines", "--json", *options],
            stdout=report_file, stderr=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stderr
        futures: list[Future[None]] = []
        perf, line = None, ""
        for line in benchmark.stderr:
            if match := re.search(r"\] starting .* in (\S+)", line):
                directory = Path(match[1])
            elif "] idle" in line and not futures:
                sampler = Sampler(directory)
                # Keeps the sampling off the CPUs of the nodes, gateways and load generator.
                os.sched_setaffinity(0, os.sched_getaffinity(sampler.pids["manager-0"]))
                futures.append(pool.submit(
                    sample_until, storm_end, STATUS_INTERVAL_SECONDS, sampler.sample_counters))
                if perf_path:
                    perf = subprocess.Popen(
                        ["perf", "record", "-qagB", "-e", "cpu-clock", "-k", "realtime",
                         "-F", str(PERF_FREQUENCY_HZ), "-o", str(perf_path)])
            elif "snapshots begin" in line:
                futures.append(pool.submit(
                    sample_until, snapshot_end, SNAPSHOT_INTERVAL_SECONDS,
                    sampler.sample_snapshots))
            elif "snapshots acknowledged" in line:
                snapshot_end.set()
            elif "redundancy restored" in line:
                threading.Timer(1, storm_end.set).start()
                if perf:
                    perf.send_signal(signal.SIGINT)
        storm_end.set()
        snapshot_end.set()
        if perf:
            perf.terminate()
            perf.wait()
        exit_status = benchmark.wait()
        report_file.seek(0)
        report = json.loads(report_file.read() or "{}")
        if exit_status != 0:
            sys.exit(f"bench storm: exit_status={exit_status}: {line}{report.get('correctness')}")
        for future in futures:
            future.result()
        return sampler, report


def compute_quantiles(values: Iterable[float]) -> list[float]:
    """Returns the values at which half, 90% and all are included."""
    ordered = sorted(values)
    return [ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1)]


def format_values(values: Iterable[float], digit_count: int = 2, factor: float = 1) -> str:
    return "/".join(f"{value * factor:.{digit_count}f}" for value in values)


def print_rebuild(sampler: Sampler, report: Any, idle: Interval, fault_time: float) -> Interval:
    """Returns the interval from the fault until 90% of the survivors had finished."""
    measurements = report["measurements"]
    whole = (fault_time, fault_time + measurements["rebuild_seconds"] + STATUS_INTERVAL_SECONDS)
    nodes = sampler.list_daemons("node")
    end_times = {node: sampler.find_rebuild_time(node, whole, FINISHED_FRACTION) for node in nodes}
    quantiles = compute_quantiles(end - fault_time for end in end_times.values())
    start_time = statistics.median(sampler.find_rebuild_time(node, whole, 0.005) for node in nodes)
    print(f"rebuild {measurements['rebuild_seconds']:.2f}s "
          f"{measurements['rebuild_megabytes']:.0f}MB start {start_time - fault_time:.2f} "
          f"half/90/last {format_values(quantiles)}")
    print("node end_s MB idle_loop%/loop% read_MB/s most_frequent_limit")
    reasons: Counter[str] = Counter()
    for node in sorted(nodes, key=end_times.__getitem__):
        active = (fault_time, end_times[node])
        size_bytes = (whole[1] - whole[0]) * sampler.compute_rate(
            [node], "rebuild_received_bytes", whole)
        loads = (sampler.compute_rate([node], "event_loop", bounds) for bounds in (idle, active))
        node_reasons = Counter(reason.split()[0] for now, name, reason in sampler.limit_reasons
                               if name == node and start_time <= now <= end_times[node])
        reasons += node_reasons
        print(f"{node.removeprefix('node-')} {end_times[node] - fault_time:.1f} "
              f"{size_bytes / 1e6:.0f} {format_values(loads, 0, 100)} "
              f"{sampler.compute_rate([node], 'device_read_bytes', active) / 1e6:.0f}",
              *(reason for reason, _ in node_reasons.most_common(1)))
    print("limit%", *(f"{reason}={100 * count / reasons.total():.0f}"
                      for reason, count in reasons.most_common()))
    return fault_time, fault_time + quantiles[1]


def print_snapshots(sampler: Sampler, report: Any, fault_time: float) -> Interval:
    """Returns the interval from the request until 90% of the snapshots were ready."""
    times = sampler.snapshot_ready_times
    quantiles = compute_quantiles(now - fault_time for now in times.values())
    print(f"snapshots {report['measurements']['snapshot_all_seconds']:.2f}s "
          f"volumes {len(times)} groups {sampler.group_count} "
          f"half/90/last {format_values(quantiles)} "
          f"pending {statistics.mean(sampler.pending_snapshot_counts):.1f} "
          f"polls {len(sampler.pending_snapshot_counts)} last", *list(times)[-2:])
    return fault_time, fault_time + quantiles[1]


def print_threads(sampler: Sampler, intervals: dict[str, Interval]) -> None:
    print("node,gateway run/runqueue/loop/process%; manager/etcd%; device read/written MB/s")
    for name, interval in intervals.items():
        def format_rates(role: str, counters: list[str], factor: float = 100) -> str:
            return format_values((sampler.compute_rate(sampler.list_daemons(role), key, interval)
                                  for key in counters), 0, factor)

        thread_counters = ["run", "runqueue", "event_loop", "process"]
        print(name, format_rates("node", thread_counters), format_rates("gateway", thread_counters),
              format_rates("manager", ["process"]) + "/" + format_rates("etcd", ["process"]),
              format_rates("node", ["device_read_bytes", "device_written_bytes"], 1e-6))


def print_requests(sampler: Sampler, report: Any, intervals: dict[str, Interval]) -> None:
    print("write p50/p99/max, read p50/p99, send lag p99, stolen cores, late writes")
    for name, phase in report["phases"].items():
        print(name, format_values(phase["write"][f"{key}_ms"] for key in ("p50", "p99", "max")),
              format_values(phase["read"][f"{key}_ms"] for key in ("p50", "p99")),
              f"{phase['send_lag']['p99_ms']:.2f} {phase['stolen_cores']:.2f}",
              phase["late_write_count"],
              *(f"{cause}={count}" for cause, count in Counter(
                  phase.get("late_write_counts", {})).most_common(2)))
    print("/".join(WRITE_STAGES), "us: mean, p99")
    gateways = sampler.list_daemons("gateway")
    for name in ("idle", "rebuild"):
        write_rate = sampler.compute_rate(gateways, "write_count", intervals[name])
        stages = report["phases"][name]["gateway_stages"]
        print(name, format_values((sampler.compute_rate(gateways, f"write_{stage}", intervals[name])
                                   for stage in WRITE_STAGES), 0, 1e6 / write_rate),
              format_values((stages[f"write_{stage}"]["p99_ms"] for stage in WRITE_STAGES), 0, 1e3))


def print_profile(sampler: Sampler, perf_path: Path, intervals: dict[str, Interval]) -> None:
    """Prints each category's share of the main threads' wall time."""
    roles = {sampler.pids[name]: role for role in ("node", "gateway")
             for name in sampler.list_daemons(role)}
    output = subprocess.check_output(
        ["perf", "script", "-i", str(perf_path), "--no-inline", "-F", "tid,time,ip,sym,dso",
         "--tid", ",".join(map(str, roles))], stderr=subprocess.DEVNULL, text=True)
    counts: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for sample in output.strip().split("\n\n"):
        header, _, stack = sample.strip().partition("\n")
        thread_id, unix_seconds = header.replace(":", "").split()
        category = next(key for key, pattern in STACK_CATEGORIES.items() if pattern.search(stack))
        for name, (start, end) in intervals.items():
            if start <= float(unix_seconds) < end:
                counts[name, roles[int(thread_id)]][category] += 1
    print("node,gateway", "/".join(STACK_CATEGORIES) + "%")
    for name, interval in intervals.items():
        print(name, *(format_values(
            (counts[name, role][category] for category in STACK_CATEGORIES), 0,
            100 * sampler.compute_rate(sampler.list_daemons(role), "run", interval)
            / counts[name, role].total()) for role in ("node", "gateway")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--perf", action="store_true", help="sample stacks too, which needs root")
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        perf_path = Path(directory) / "perf.data" if arguments.perf else None
        sampler, report = run_storm(options, perf_path)
        idle_time, fault_time = (
            report["start_unix_seconds"] + report["phases"][name]["start_seconds"]
            for name in ("idle", "storm"))
        idle = (idle_time + 1, fault_time)  # The sampling starts within the first second.
        intervals = {"idle": idle, "rebuild": print_rebuild(sampler, report, idle, fault_time),
                     "snapshots": print_snapshots(sampler, report, fault_time)}
        print_threads(sampler, intervals)
        print_requests(sampler, report, intervals)
        if perf_path:
            print_profile(sampler, perf_path, intervals)


if __name__ == "__main__":
    main()
