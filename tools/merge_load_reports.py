#!/usr/bin/env python3
"""Sums the reports of `steadydisk bench load --json` or `bench verify --json` of several hosts."""

import argparse
import collections
import dataclasses
import json
import lzma
import sys
from pathlib import Path
from typing import Any

LATE_WRITE_US = 10_000


@dataclasses.dataclass
class Totals:
    """The requests of all hosts in an interval. Histograms map microseconds to counts."""
    write: collections.Counter[int] = dataclasses.field(default_factory=collections.Counter)
    read: collections.Counter[int] = dataclasses.field(default_factory=collections.Counter)
    late_disk_seconds: int = 0
    disk_seconds: int = 0
    completed_count: int = 0

    def add_second(self, second: dict[str, Any], disk_count: int) -> None:
        self.write.update(dict(second["write"]))
        self.read.update(dict(second["read"]))
        self.late_disk_seconds += second["late_disk_count"]
        self.disk_seconds += disk_count
        self.completed_count += second["completed_count"]

    def compute_late_writes_per_million(self) -> float:
        late_count = sum(count for bound, count in self.write.items() if bound > LATE_WRITE_US)
        return 1e6 * late_count / max(1, self.write.total())


def summarize_histogram(histogram: collections.Counter[int]) -> dict[str, float]:
    """Each quantile is an upper bound, at most 3% too high."""
    summary: dict[str, float] = {"count": histogram.total()}
    cumulative_count = 0
    for upper_bound_us, count in sorted(histogram.items()):
        cumulative_count += count
        for name, per_mille in ("p50_ms", 500), ("p99_ms", 990), ("p999_ms", 999), ("max_ms", 1000):
            if cumulative_count * 1000 >= per_mille * summary["count"]:
                summary.setdefault(name, upper_bound_us / 1000)
    return summary


def parse_phase(text: str) -> tuple[str, range]:
    name, interval = text.split("=")
    start, duration = map(int, interval.split("+"))
    if duration < 1:
        raise ValueError(text)
    return name, range(start, start + duration)


def read_report(path: Path) -> Any:
    contents = path.read_bytes()
    return json.loads(lzma.decompress(contents) if path.suffix == ".xz" else contents)


def summarize_statuses(statuses: list[dict[str, Any]], interval: range) -> dict[str, Any]:
    increases: collections.Counter[str] = collections.Counter()
    down_nodes = set()
    for status in statuses:
        if int(status["unix_seconds"]) in interval:
            increases.update(status["increases"])
            down_nodes.update(status["down_nodes"])
    return {"down_nodes": sorted(down_nodes), **+increases}


def summarize_slow_requests(requests: list[dict[str, Any]], interval: range) -> dict[str, Any]:
    requests_by_cause = collections.defaultdict(list)
    for request in requests:
        if request["unix_seconds"] in interval:
            requests_by_cause[f"{request['operation']}.{request['cause']}"].append(request)
    return {
        cause: {
            "disk_seconds": len(members),
            "host_count": len({request["host"] for request in members}),
            "slowest": max(members, key=lambda request: int(request["latency_us"])),
        } for cause, members in sorted(requests_by_cause.items())
    }


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def merge_reports(paths: list[Path], phases: dict[str, range]) -> dict[str, Any]:
    totals = {name: Totals() for name in phases}
    failures = []
    verified_bytes = 0
    for path in paths:
        report = read_report(path)
        failures += [f"{path}: {failure}" for failure in report["correctness"]["failures"]]
        verified_bytes += report["correctness"]["verified_bytes"]
        seconds = {second["unix_seconds"]: second
                   for second in (report["details"]["seconds"] if phases else [])}
        for name, interval in phases.items():
            if any(time not in seconds for time in interval):
                failures.append(f"{path}: the report does not cover the phase {name}")
                continue
            for time in interval:
                totals[name].add_second(seconds[time], report["setup"]["disk_count"])
    return {
        "host_count": len(paths),
        "verified_bytes": verified_bytes,
        "failures": failures,
        "phases": {
            name: {
                "iops": (total.write.total() + total.read.total()) / len(phases[name]),
                "completed_iops": total.completed_count / len(phases[name]),
                "late_writes_per_million": total.compute_late_writes_per_million(),
                "write": summarize_histogram(total.write),
                "read": summarize_histogram(total.read),
                "late_disk_seconds_percent": 100 * total.late_disk_seconds / total.disk_seconds,
            } for name, total in totals.items() if total.disk_seconds > 0
        },
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phase", type=parse_phase, action="append", default=[],
                        metavar="NAME=UNIX_SECONDS+SECONDS")
    parser.add_argument("--status", type=Path, metavar="FILE",
                        help="the output of `fleet_host.py record-status`")
    parser.add_argument("--slow-requests", type=Path, metavar="FILE",
                        help="the output of `fleet_host.py print-slow-requests` of all hosts")
    parser.add_argument("reports", type=Path, nargs="+", help="JSON, or JSON in a .xz file")
    arguments = parser.parse_args()
    phases = dict(arguments.phase)
    merged = merge_reports(arguments.reports, phases)
    if arguments.status:
        statuses = read_json_lines(arguments.status)
        for name, phase in merged["phases"].items():
            phase["cluster"] = summarize_statuses(statuses, phases[name])
    if arguments.slow_requests:
        requests = read_json_lines(arguments.slow_requests)
        for name, phase in merged["phases"].items():
            phase["slow_requests"] = summarize_slow_requests(requests, phases[name])
    print(json.dumps(merged, indent=2))
    return 1 if merged["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
