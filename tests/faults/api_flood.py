"""Measures writes and the manager's response time while the API lists volumes or is flooded.

Usage: python3 -m faults.api_flood DIRECTORY [--volumes 50000]
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import queue
import statistics
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import MIB, Cluster, run_program
from support.tls import Address

PHASE_SECONDS = 10
FLOOD_CLIENT_COUNT = 3
FLOOD_CONCURRENCY = 64  # Twice the limit for one caller.
CREATION_BATCH_SIZE = 5000


def list_repeatedly(address: Address, credential: Path) -> str:
    client = ApiClient(address, credential)
    start, pass_count, volume_count = time.monotonic(), 0, 0
    while time.monotonic() < start + PHASE_SECONDS:
        volume_count = sum(1 for _ in client.list_items("volumes"))
        pass_count += 1
    return f"{volume_count} volumes in {(time.monotonic() - start) / pass_count:.2f} s"


def send_flood(address: Address, credential: Path, duration_seconds: float = PHASE_SECONDS) -> str:
    client = ApiClient(address, credential)
    completions: queue.SimpleQueue[tuple[str, float]] = queue.SimpleQueue()

    def start_call() -> None:
        start = time.monotonic()
        client.start_call("ListVolumes").add_done_callback(
            lambda call: completions.put((call.code().name, time.monotonic() - start)))
    for _ in range(FLOOD_CONCURRENCY):
        start_call()
    results, deadline = [], time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        results.append(completions.get())
        start_call()
    client.channel.close()
    refusals = [seconds for code, seconds in results if code == "UNAVAILABLE"]
    return (f"{dict(Counter(code for code, _ in results))}, "
            f"median refusal {statistics.median(refusals) * 1000:.1f} ms")


def measure_writes(uri: str, cores: list[int]) -> str:
    output = run_program(
        "fio", "--name=writes", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=8k",
        "--rate_iops=1000", "--time_based", f"--runtime={PHASE_SECONDS}",
        "--cpus_allowed=" + ",".join(map(str, cores)), "--output-format=json").stdout
    latency = json.loads(output[output.index("{"):])["jobs"][0]["write"]["clat_ns"]
    return f"write p99 {latency['percentile']['99.000000'] / 1e6:.2f} ms"


def measure_manager(client: ApiClient) -> str:
    """The manager answers from its event loop, so this bounds the delay of a heartbeat."""
    durations, deadline = [], time.monotonic() + PHASE_SECONDS
    while (start := time.monotonic()) < deadline:
        client.call_method("ListTenants")
        durations.append(time.monotonic() - start)
        time.sleep(0.002)
    return f"slowest manager response {max(durations) * 1000:.0f} ms"


def set_affinity(pid: int, cores: list[int]) -> None:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), cores)


def run_phases(secure: ApiCluster, volume_count: int, data_cores: list[int]) -> None:
    cluster = secure.cluster
    for process in cluster.get_processes().values():
        if process["role"] in ("node", "gateway"):
            set_affinity(process["pid"], data_cores)
    cluster.create_attached_volume("disk", 64 * MIB)
    names = [f"v{index}" for index in range(volume_count)]
    for start in range(0, volume_count, CREATION_BATCH_SIZE):
        cluster.run_command("volume", "create", *names[start:start + CREATION_BATCH_SIZE],
                            "--size", "4K")
    cluster.wait_until_healthy()
    probe = secure.connect_client("read-only", "probe")
    credentials = [secure.issue_credential("read-only", f"client-{index}")
                   for index in range(FLOOD_CLIENT_COUNT)]
    phases: dict[str, list[Any]] = {
        "idle": [], "list": [list_repeatedly], "flood": [send_flood] * len(credentials)}
    # gRPC does not survive a fork.
    with ProcessPoolExecutor(len(credentials) + 1, multiprocessing.get_context("spawn")) as pool:
        for name in [*phases] * 3:
            tasks = [pool.submit(measure_writes, cluster.get_nbd_uri("disk"), data_cores)]
            tasks += [pool.submit(function, secure.addresses["api"], credential)
                      for function, credential in zip(phases[name], credentials)]
            print(name, measure_manager(probe), *(task.result() for task in tasks),
                  f"health {cluster.get_status()['health']}", sep="; ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the data and logs")
    parser.add_argument("--volumes", type=int, default=50_000)
    options = parser.parse_args()
    cluster = Cluster(options.directory)
    # As on separate hosts, the data path shares no core with the control plane and its clients.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[len(cores) // 2:])
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop_cluster)
        # A store of this capacity is full at about 35,000 copies.
        secure = ApiCluster(stack, cluster, node_count=6, capacity="8GiB")
        run_phases(secure, options.volumes, cores[:len(cores) // 2])


if __name__ == "__main__":
    main()
