"""Writes a cluster with stores of version 3: python3 -m formats.overflow_archive OUTPUT_FILE.

Release 0.2.0 exhausts the checkpoint logs, and this release then opens the stores.
"""

import argparse
import shutil
import tarfile
import tempfile
from pathlib import Path

from support.cluster import MIB, RELEASE_0_2_0_BINARY, Cluster, run_program, wait_until

NODE_NAMES = ("node-0", "node-1", "node-2")
DISK_DATA = b"".join(str(sector).encode().ljust(512, b".") for sector in range(MIB // 512))
SNAPSHOT_NAMES = [f"large@snapshot-{index}" for index in range(1200)]


def get_store_path(cluster: Cluster, node: str) -> Path:
    return cluster.directory / node / "store.data"


def read_superblock_version(cluster: Cluster, node: str) -> int:
    with get_store_path(cluster, node).open("rb") as file:
        return int.from_bytes(file.read(12)[8:], "little")


def write_archive(output_file: Path, work_directory: Path) -> None:
    cluster = Cluster(work_directory / "cluster")
    run_program(RELEASE_0_2_0_BINARY, "cluster", "up", cluster.directory, "--nodes", 3,
                "--capacity", "16MiB")
    try:
        cluster.create_attached_volume("disk", MIB)
        cluster.write_export("disk", DISK_DATA)
        # Each of 128 groups gets 600 cuts of 32 bytes. That is 2.5 MB, and the log has 2 MiB.
        cluster.run_command("volume", "create", "large", "--size", "1TiB")
        cluster.run_command("snapshot", "create", *SNAPSHOT_NAMES)
        cluster.run_command("snapshot", "delete", *SNAPSHOT_NAMES[::2], check=False)
        wait_until(lambda: cluster.get_status()["health"] != "ok", "the stores fail")
        cluster.kill_processes(*cluster.get_pids())
        cluster.resume_cluster()
        wait_until(lambda: all(read_superblock_version(cluster, node) == 3 for node in NODE_NAMES),
                   "every checkpoint log has overflowed")
        cluster.assert_contents("disk", DISK_DATA)
        cluster.kill_processes(*cluster.get_pids())
    finally:
        cluster.stop_cluster()
    for generated_directory in ("config", "logs", "run"):
        shutil.rmtree(cluster.directory / generated_directory)
    with tarfile.open(output_file, "x:xz") as archive:
        archive.add(work_directory, arcname=".")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path, help="must not exist")
    with tempfile.TemporaryDirectory() as work_directory:
        write_archive(parser.parse_args().output_file, Path(work_directory))


if __name__ == "__main__":
    main()
