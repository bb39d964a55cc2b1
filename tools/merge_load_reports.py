#!/usr/bin/env python3
"""Sums the reports of `steadydisk bench load --json` that several hosts ran at the same time."""

import argparse
import collections
import dataclasses
import json
import sys
from pathlib import Path
from typing import Any


@dataclasses.dataclass
class Totals:
    """The requests of all hosts in an interval. Histograms map microseconds to counts."""
    write: collections.Counter[int] = dataclasses.field(default_factory=collections.Counter)
    read: collections.Counter[int] = dataclasses.field(default_factory=collections.Counter)
    late_disk_seconds: int = 0
    disk_seconds: int = 0

    def add_second(self, second: dict[str, Any], disk_count: int) -> None:
        self.write.update(dict(second["write"]))
        self.read.update(dict(second["read"]))
        self.late_disk_seconds += second["late_disk_count"]
        self.disk_seconds += disk_count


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


def merge_reports(paths: list[Path], phases: dict[str, range]) -> dict[str, Any]:
    totals = {name: Totals() for name in phases}
    failures = []
    verified_bytes = 0
    for path in paths:
        report = json.loads(path.read_text())
        failures += [f"{path}: {failure}" for failure in report["correctness"]["failures"]]
        verified_bytes += report["correctness"]["verified_bytes"]
        seconds = {second["unix_seconds"]: second for second in report["details"]["seconds"]}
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
                "write": summarize_histogram(total.write),
                "read": summarize_histogram(total.read),
                "late_disk_seconds_percent": 100 * total.late_disk_seconds / total.disk_seconds,
            } for name, total in totals.items() if total.disk_seconds > 0
        },
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phase", type=parse_phase, action="append", required=True,
                        metavar="NAME=UNIX_SECONDS+SECONDS")
    parser.add_argument("reports", type=Path, nargs="+")
    arguments = parser.parse_args()
    merged = merge_reports(arguments.reports, dict(arguments.phase))
    print(json.dumps(merged, indent=2))
    return 1 if merged["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
