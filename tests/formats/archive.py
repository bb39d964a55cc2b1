"""Writes a stored cluster: python3 -m formats.archive OUTPUT_FILE.

The archive holds the data directories of a local cluster that was killed, the catalog as the
command line showed it, each export's expected contents, and backup streams. The expected contents
come from a model of the requests, not from reading the cluster.
"""

import argparse
import json
import random
import shutil
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path
from urllib.parse import quote, unquote

from support.cluster import MIB, Cluster

SECTOR_BYTES = 512
UNARCHIVED_SNAPSHOT_FIELDS = ("cut_identity", "nbd_export")  # New in release 0.3.0.
STABLE_VOLUME_FIELDS = ("name", "size_bytes", "state", "gateway", "consistency_group", "limits")
RECORDED_COMMAND = ("volume", "create", "tenant/thin", "--size", "1M", "--request-id", "stored")


def describe_catalog(cluster):
    """Returns the part of the catalog that neither a restart nor a schedule may change."""
    return {
        "volumes": [{field: volume[field] for field in STABLE_VOLUME_FIELDS}
                    for volume in cluster.query_json("volume", "list")],
        "snapshots": [{field: value for field, value in snapshot.items()
                       if field not in UNARCHIVED_SNAPSHOT_FIELDS}
                      for snapshot in cluster.query_json("snapshot", "list")
                      if snapshot["schedule"] is None],
        "schedules": [{"name": schedule["name"], "keep_count": schedule["keep_count"]}
                      for schedule in cluster.query_json("snapshot", "schedule", "list")],
    }


class Workload:
    """Applies each operation to the cluster and to `images`, the expected contents by export."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.images = {}
        self.random = random.Random(1)
        self.write_count = 0

    def create_volume(self, name, size_bytes, *options):
        self.cluster.run_command("volume", "create", name, "--size", size_bytes, *options)
        self.cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
        self.images[name] = bytearray(size_bytes)

    def change_volume(self, name, request_count):
        image = self.images[name]
        with self.cluster.open_export(name) as handle:
            for _ in range(request_count):
                length = SECTOR_BYTES * self.random.choice([1, 3, 8, 16, 16, 136])
                offset = self.random.randrange(0, len(image) - length + 1, SECTOR_BYTES)
                if self.random.random() < 0.1:
                    data = bytes(length)
                    handle.zero(length, offset)
                else:
                    data = self.make_payload(offset, length)
                    handle.pwrite(data, offset)
                image[offset:offset + length] = data

    def make_payload(self, offset, length):
        """Each sector is unique, and compresses well."""
        self.write_count += 1
        return b"".join(
            f"{self.write_count} {start}".encode().ljust(SECTOR_BYTES, b".")
            for start in range(offset, offset + length, SECTOR_BYTES))

    def trim_volume(self, name, offset, length):
        with self.cluster.open_export(name) as handle:
            handle.trim(length, offset)
        self.images[name][offset:offset + length] = bytes(length)

    def create_snapshots(self, snapshot, *volumes):
        self.cluster.run_command("snapshot", "create", *(f"{name}@{snapshot}" for name in volumes))
        for name in volumes:
            self.images[f"{name}@{snapshot}"] = bytes(self.images[name])


def run_workload(cluster):
    """Uses every feature that stores something. Returns the expected contents by export."""
    workload = Workload(cluster)
    images = workload.images
    workload.create_volume("data", 12 * MIB, "--consistency-group", "database")
    workload.create_volume("log", MIB, "--consistency-group", "database")
    for snapshot in ("monday", "deleted", "tuesday"):
        # Enough requests to wrap the journal, so that part of the state is only in checkpoints.
        workload.change_volume("data", 200)
        workload.change_volume("log", 300)
        workload.create_snapshots(snapshot, "data", "log")
    cluster.run_command("snapshot", "delete", "--consistency-group", "database", "deleted")
    del images["data@deleted"], images["log@deleted"]
    cluster.run_command("snapshot", "protect", "data@tuesday")
    workload.trim_volume("data", 4 * MIB, 4 * MIB)
    cluster.run_command("volume", "resize", "data", "--size", 20 * MIB)
    images["data"] += bytes(8 * MIB)

    workload.create_volume("clone", 2 * MIB, "--from", "log@monday")
    images["clone"][:MIB] = images["log@monday"]
    workload.change_volume("clone", 30)
    cluster.run_command("volume", "wait", "clone")
    workload.create_snapshots("reverted", "clone")
    workload.change_volume("clone", 30)
    cluster.run_command("volume", "detach", "clone")
    cluster.run_command("snapshot", "revert", "clone@reverted")
    images["clone"] = images["clone@reverted"]

    cluster.run_command("volume", "limit", "log", "--iops", 50_000)
    cluster.run_command("snapshot", "schedule", "set", "nightly", "--volume", "clone",
                        "--every", "1d", "--keep", 7)
    cluster.run_command("tenant", "set", "tenant", "--max-volumes", 1)
    cluster.run_command(*RECORDED_COMMAND)
    cluster.run_command("volume", "attach", "tenant/thin", "--gateway", "gateway-0")
    block = workload.make_payload(0, 8 * SECTOR_BYTES)
    cluster.write_export("tenant/thin", block)
    images["tenant/thin"] = block.ljust(MIB, b"\0")
    workload.create_volume("striped", 2 * MIB, "--stripe-size", "64K")
    workload.change_volume("striped", 60)
    workload.create_snapshots("monday", "striped")
    workload.change_volume("striped", 20)
    # Moves the trim and the sparse extents above from the journal into checkpoints.
    workload.change_volume("log", 600)
    workload.change_volume("data", 50)
    return images


def remove_generated_files(cluster: Cluster) -> None:
    for generated_directory in ("config", "logs", "run"):
        shutil.rmtree(cluster.directory / generated_directory)


def save_images(directory: Path, images: dict[str, bytes]) -> None:
    directory.mkdir()
    for export, image in images.items():
        (directory / quote(export, safe="@")).write_bytes(image)


def load_images(directory: Path) -> dict[str, bytes]:
    return {unquote(path.name): path.read_bytes() for path in directory.iterdir()}


def write_cluster(contents: Path) -> None:
    cluster = Cluster(contents / "cluster")
    # The profile's latency makes the nodes write inline journal records.
    cluster.start_cluster(nodes=3, capacity="48MiB", profile="fiora")
    try:
        images = run_workload(cluster)
        cluster.run_command("snapshot", "export", "data@monday", contents / "full.sdb")
        cluster.run_command(
            "snapshot", "export", "data@tuesday", contents / "incremental.sdb", "--from", "monday")
        cluster.wait_until_healthy()
        assert all(node["statistics"]["checkpoint_count"] > 1
                   for node in cluster.query_json("node", "list"))
        (contents / "catalog.json").write_text(json.dumps(describe_catalog(cluster), indent=2))
        cluster.kill_processes(*cluster.get_pids())
    finally:
        cluster.stop_cluster()
    remove_generated_files(cluster)
    save_images(contents / "expected", images)


def run_archive_command(description: str, write_contents: Callable[[Path], None]) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output_file", type=Path, help="must not exist")
    output_file = parser.parse_args().output_file
    with tempfile.TemporaryDirectory() as work_directory:
        write_contents(Path(work_directory))
        with tarfile.open(output_file, "x:xz") as archive:
            archive.add(work_directory, arcname=".")


if __name__ == "__main__":
    run_archive_command(__doc__, write_cluster)
