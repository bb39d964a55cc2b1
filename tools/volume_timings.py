#!/usr/bin/env python3
"""Times clones, migration, resize, revert and regrouping on a temporary local cluster."""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import os
import random
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import nbd

BINARY = os.environ.get(
    "STEADYDISK_BINARY", str(Path(__file__).resolve().parents[1] / "build/release/steadydisk"))
MIB = 1 << 20
GIB = 1 << 30
TIB = 1 << 40
PHASE_SECONDS = 12


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory

    def make_command(self, *arguments: object) -> list[str]:
        return [BINARY, "--config", f"{self.directory}/client.toml", *map(str, arguments)]

    def run_command(self, *arguments: object) -> str:
        return subprocess.run(
            self.make_command(*arguments), check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_uri(self, name: str, gateway_index: int = 0) -> str:
        return f"nbd+unix:///{name}?socket={self.directory}/gateway-{gateway_index}.sock"

    @contextlib.contextmanager
    def open_export(self, name: str, gateway_index: int = 0) -> Iterator[nbd.NBD]:
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri(name, gateway_index))
        yield handle
        handle.shutdown()

    def write_data(self, name: str, data_bytes: int, piece_bytes: int = MIB) -> None:
        """Spreads `data_bytes` evenly over the volume."""
        piece = random.randbytes(piece_bytes)
        piece_count = data_bytes // piece_bytes
        with self.open_export(name) as handle:
            stride = handle.get_size() // piece_count // 4096 * 4096
            for index in range(piece_count):
                # The second term varies the group when the stride is a multiple of a row.
                handle.pwrite(piece, index * stride + index * 4 * MIB % max(stride - MIB, 4096))

    def create_golden_volume(self, name: str, size_bytes: int, data_bytes: int) -> None:
        self.run_command("volume", "create", name, "--size", size_bytes)
        self.run_command("volume", "attach", name, "--gateway", "gateway-0")
        self.write_data(name, data_bytes)
        self.run_command("snapshot", "create", f"{name}@golden")

    def delete_volumes(self, *names: str) -> None:
        self.run_command("volume", "detach", *names, "--force")
        self.run_command("volume", "delete", *names)


@contextlib.contextmanager
def time_step(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label:<66}{1000 * (time.monotonic() - start_time):9.1f} ms", flush=True)


@contextlib.contextmanager
def time_step_under_writes(cluster: Cluster, name: str, label: str) -> Iterator[None]:
    """Also prints the slowest of the back-to-back writes to the volume `name`."""
    is_stopped = threading.Event()
    latencies: list[float] = []

    def write_blocks(handle: nbd.NBD) -> None:
        while not is_stopped.is_set():
            start_time = time.monotonic()
            handle.pwrite(bytes(4096), 0)
            latencies.append(time.monotonic() - start_time)

    with cluster.open_export(name) as handle, concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_blocks, handle)
        try:
            with time_step(label):
                yield
        finally:
            is_stopped.set()
        writer.result()
    print(f"{'  slowest write of its client':<66}{1000 * max(latencies):9.1f} ms")


def time_operations(cluster: Cluster, size_bytes: int, data_bytes: int) -> None:
    print(f"\nA volume of {size_bytes // GIB} GiB with {data_bytes // MIB} MiB of data")
    run_command = cluster.run_command
    cluster.create_golden_volume("disk", size_bytes, data_bytes)
    with time_step("clone: create, attach and read"):
        run_command("volume", "create", "clone", "--from", "disk@golden")
        run_command("volume", "attach", "clone", "--gateway", "gateway-0")
        with cluster.open_export("clone") as handle:
            handle.pread(4096, 0)
    with time_step("clone: the rest of the copy"):
        run_command("volume", "wait", "clone")
    with time_step_under_writes(cluster, "disk", "join a consistency group"):
        run_command("volume", "join", "clone", "disk", "--consistency-group", "pair")
    run_command("volume", "leave", "clone", "disk")
    with time_step_under_writes(cluster, "clone", "resize to twice the size"):
        run_command("volume", "resize", "clone", "--size", 2 * size_bytes)
    cluster.delete_volumes("clone")

    for change_bytes, piece_bytes in [(8 * MIB, 8192), (data_bytes, MIB)]:
        cluster.write_data("disk", change_bytes, piece_bytes)
        run_command("volume", "detach", "disk", "--force")
        with time_step(f"revert after {change_bytes // MIB} MiB of {piece_bytes >> 10} KiB writes"):
            run_command("snapshot", "revert", "disk@golden")
        run_command("volume", "attach", "disk", "--gateway", "gateway-0")

    with time_step_under_writes(cluster, "disk", "migrate, then abort"):
        run_command("volume", "migrate", "disk", "--to", "gateway-1")
        run_command("volume", "migrate", "disk", "--abort")
    run_command("volume", "migrate", "disk", "--to", "gateway-1")
    with cluster.open_export("disk", 1) as handle:
        with time_step("migration: first read at the destination"):
            handle.pread(512, 0)
        with time_step("migration: first write at the destination"):
            handle.pwrite(bytes(4096), 0)
    run_command("snapshot", "delete", "disk@golden")
    cluster.delete_volumes("disk")


def time_many_clones(cluster: Cluster) -> None:
    print("\n100 clones of a volume of 10 GiB with 24 MiB of data")
    names = [f"clone-{index}" for index in range(100)]
    cluster.create_golden_volume("image", 10 * GIB, 24 * MIB)
    with time_step("create and attach"):
        cluster.run_command("volume", "create", *names, "--from", "image@golden")
        cluster.run_command("volume", "attach", *names, "--gateway", "gateway-1")
    with time_step("the rest of the copies"):
        cluster.run_command("volume", "wait", *names)
    with time_step("gateway fence"):
        cluster.run_command("gateway", "fence", "gateway-1")


def measure_interference(cluster: Cluster) -> None:
    """Runs `bench load` on other volumes, and repeats one operation in each of its phases."""
    run_command = cluster.run_command
    bystanders = [f"bystander-{index}" for index in range(8)]
    run_command("volume", "create", *bystanders, "--size", "64M")
    run_command("volume", "attach", *bystanders, "--gateway", "gateway-0")
    cluster.create_golden_volume("image", 256 * MIB, 256 * MIB)
    cluster.create_golden_volume("reverted", 256 * MIB, 256 * MIB)
    cluster.write_data("reverted", 256 * MIB)
    run_command("volume", "detach", "reverted", "--force")
    run_command("volume", "create", "peer", "--size", "1G")
    run_command("volume", "attach", "peer", "--gateway", "gateway-0")
    sizes = itertools.count(2)

    def clone_volumes() -> None:
        names = [f"clone-{index}" for index in range(4)]
        run_command("volume", "create", *names, "--from", "image@golden")
        while time.monotonic() < phase_end_time and any(
                volume["copy"] for volume in json.loads(run_command("volume", "list", "--json"))):
            time.sleep(0.1)
        run_command("volume", "delete", *names)

    def change_attachments() -> None:
        run_command("volume", "join", "image", "peer", "--consistency-group", "pair")
        run_command("volume", "migrate", "image", "--to", "gateway-1")
        run_command("volume", "migrate", "image", "--abort")
        run_command("volume", "leave", "image", "peer")
        run_command("volume", "resize", "peer", "--size", 8 * GIB * next(sizes))

    phases: dict[str, Callable[[], object]] = {
        "idle": lambda: time.sleep(0.1),
        "migrate_resize_join": change_attachments,
        "clone": clone_volumes,
        "revert": lambda: run_command("snapshot", "revert", "reverted@golden"),
        "idle_again": lambda: time.sleep(0.1),
    }
    command = cluster.make_command(
        "bench", "load", "--overwrite", "--warm-up", "1s",
        "--uri", *map(cluster.get_uri, bystanders),
        "--phase", *(f"{name}={PHASE_SECONDS}s" for name in phases))
    with subprocess.Popen(command):
        phase_end_time = time.monotonic() + 1
        for name, repeat_operation in phases.items():
            phase_end_time += PHASE_SECONDS
            durations = []
            while (start_time := time.monotonic()) < phase_end_time:
                repeat_operation()
                durations.append(time.monotonic() - start_time)
            print(f"{name}: {len(durations)} repetitions, median {statistics.median(durations):.2f}"
                  " s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["timings", "interference"])
    parser.add_argument("--directory", help="holds six nodes of 3 GiB (default: $TMPDIR)")
    parser.add_argument("--device-profile", default="nvme", help="default: %(default)s")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        subprocess.run([BINARY, "cluster", "up", directory, "--gateways", "2", "--capacity", "3GiB",
                        "--device-profile", arguments.device_profile],
                       check=True, stdout=subprocess.DEVNULL)
        try:
            cluster = Cluster(directory)
            if arguments.mode == "interference":
                measure_interference(cluster)
                return
            time_operations(cluster, GIB, 64 * MIB)
            time_operations(cluster, 4 * TIB, GIB)
            time_many_clones(cluster)
        finally:
            subprocess.run([BINARY, "cluster", "down", directory], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
