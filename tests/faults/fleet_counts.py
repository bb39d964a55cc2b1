"""Runs the control plane's largest operations at a fleet's counts of volumes and snapshots.

Each must succeed without a change of leader, and etcd must stay below half of its quota.
Usage: python3 -m faults.fleet_counts DIRECTORY [--volume-count COUNT] [--snapshot-count COUNT]
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path
from typing import Optional, Sequence

from support.catalog_backup import back_up_catalog
from support.cluster import BINARY, MIB, Cluster, run_steadydisk

MAX_DATABASE_BYTES = 1024 * MIB
GATEWAY_COUNT = 4


class FleetRun:
    def __init__(self, cluster: Cluster, volume_count: int) -> None:
        self.cluster = cluster
        self.volumes = [f"disk-{index:05}" for index in range(volume_count)]
        self.failures: list[str] = []

    def count_leadership_losses(self) -> int:
        return sum(path.read_bytes().count(b"has lost leadership")
                   for path in self.cluster.directory.glob("logs/manager-*.log"))

    def run_step(self, name: str, *arguments: str | Path) -> str:
        """The command has no timeout here, since it fails by itself without progress."""
        start_time = time.monotonic()
        former_count = self.count_leadership_losses()
        result = subprocess.run([BINARY, "--config", self.cluster.config_path, *arguments],
                                capture_output=True, text=True, check=False)
        loss_count = self.count_leadership_losses() - former_count
        database_bytes = (self.cluster.directory / "etcd-0/member/snap/db").stat().st_size
        line = (f"{name}: status={result.returncode} seconds={time.monotonic() - start_time:.1f} "
                f"leadership_losses={loss_count} etcd_mib={database_bytes // MIB}")
        print(line, flush=True)
        if result.returncode != 0 or loss_count > 0 or database_bytes >= MAX_DATABASE_BYTES:
            self.failures.append(f"{line} {result.stderr[-500:]}")
        return result.stdout

    def check_snapshots(self, expected_names: list[str]) -> None:
        for volume in (self.volumes[0], self.volumes[len(self.volumes) // 2], self.volumes[-1]):
            names = [row["name"] for row in self.cluster.query_json("snapshot", "list", volume)]
            if names != expected_names:
                self.failures.append(f"{volume} has snapshots {names}, expected {expected_names}")

    def run_operations(self, snapshot_count: int) -> None:
        nights = [f"night-{index}" for index in range(snapshot_count + 1)]
        self.run_step("create", "volume", "create", *self.volumes, "--size", "1M")
        for index in range(GATEWAY_COUNT):
            self.run_step("attach", "volume", "attach", *self.volumes[index::GATEWAY_COUNT],
                          "--gateway", f"gateway-{index}")
        for night in nights:
            self.run_step(night, "snapshot", "create", "--all", night)
        self.run_step("delete", "snapshot", "delete", "--all", nights.pop(0))
        self.cluster.kill_processes("gateway-0")
        self.run_step("fence", "gateway", "fence", "gateway-0")
        self.cluster.start_process("gateway-0")
        self.run_step("rotate", "key", "rotate")
        self.run_step("restore", "catalog", "restore", back_up_catalog(self.cluster))
        self.run_step("snapshot after restore", "snapshot", "create", "--all", "last")
        self.run_step("status", "status")
        self.check_snapshots([*nights, "last"])


def main(argument_list: Optional[Sequence[str]] = None) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--volume-count", type=int, default=12_000)
    parser.add_argument("--snapshot-count", type=int, default=30, help="of each volume")
    parser.add_argument("--node-count", type=int, default=12)
    parser.add_argument("--capacity", default="2GiB", help="of each node")
    arguments = parser.parse_args(argument_list)
    run = FleetRun(Cluster(arguments.directory), arguments.volume_count)
    try:
        run_steadydisk("cluster", "up", arguments.directory, "--nodes", arguments.node_count,
                       "--capacity", arguments.capacity, "--gateways", GATEWAY_COUNT,
                       "--managers", 3, "--encrypt")
        run.run_operations(arguments.snapshot_count)
    finally:
        run_steadydisk("cluster", "down", arguments.directory, check=False)
    print("\n".join(run.failures) or "no failure")
    return 1 if run.failures else 0


if __name__ == "__main__":
    sys.exit(main())
