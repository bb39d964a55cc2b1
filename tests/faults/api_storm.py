"""Floods the API in every other second of `steadydisk bench storm`, and compares the write p99.

The flooded and the other seconds belong to one run, so the machine's drift affects both alike.
Usage: python3 -m faults.api_storm [BENCH_OPTION...]
"""

import contextlib
import json
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from faults.api_flood import FLOOD_CLIENT_COUNT, send_flood
from support.api_cluster import ApiCluster
from support.cluster import BINARY, Cluster

TIMELINE_STEP_SECONDS = 0.1
Interval = tuple[float, float]  # In Unix time.


def list_write_p99s(report: dict[str, Any], phase_name: str,
                    intervals: list[Interval]) -> list[float]:
    """Of each step of the timeline that lies wholly in the phase and in one of `intervals`."""
    phase = report["phases"][phase_name]
    return [point["write"]["p99_ms"] for point in report["timeline"]
            if point["write"]["count"] > 0
            and 0 <= point["seconds"] - phase["start_seconds"]
            <= phase["duration_seconds"] - TIMELINE_STEP_SECONDS
            and any(start <= report["start_unix_seconds"] + point["seconds"]
                    <= end - TIMELINE_STEP_SECONDS for start, end in intervals)]


def alternate_flood(secure: ApiCluster, progress_path: Path) -> dict[str, list[Interval]]:
    credentials = [secure.issue_credential("read-only", f"client-{index}")
                   for index in range(FLOOD_CLIENT_COUNT)]
    intervals: dict[str, list[Interval]] = {"flood": [], "no flood": []}
    with ProcessPoolExecutor(len(credentials), multiprocessing.get_context("spawn")) as pool:
        while "verifying" not in progress_path.read_text() and secure.cluster.directory.exists():
            start_time = time.time()
            tasks = [pool.submit(send_flood, secure.addresses["api"], credential, 1)
                     for credential in credentials]
            print(*(task.result() for task in tasks), sep="; ", file=sys.stderr)
            intervals["flood"].append((start_time, end_time := time.time()))
            time.sleep(1)
            intervals["no flood"].append((end_time, time.time()))
    return intervals


def main() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        progress_path = directory / "progress.log"
        bench = stack.enter_context(subprocess.Popen(
            [BINARY, "bench", "storm", "--json", "--no-baselines", "--directory", directory,
             *sys.argv[1:]],
            stdout=subprocess.PIPE, stderr=stack.enter_context(progress_path.open("w"))))
        stack.callback(bench.terminate)
        while "warming up" not in progress_path.read_text():
            assert bench.poll() is None, progress_path.read_text()
            time.sleep(0.1)
        cluster = Cluster(next(directory.glob("steadydisk-bench-*")))
        intervals = alternate_flood(ApiCluster(stack, cluster, is_running=True), progress_path)
        report = json.loads(bench.communicate()[0])
    assert report["is_correct"], report["correctness"]
    print(f"has_stolen_time={report['has_stolen_time']}", report["measurements"])
    for phase_name, phase in report["phases"].items():
        print(f"{phase_name}: write p99 {phase['write']['p99_ms']:.2f} ms")
        for name in intervals:
            if p99s := list_write_p99s(report, phase_name, intervals[name]):
                print(f"  {name}: median of {len(p99s)} steps {statistics.median(p99s):.2f} ms")


if __name__ == "__main__":
    main()
