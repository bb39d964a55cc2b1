"""Compares thin volumes with in-memory images through random trims, operations and node faults.

One client issues one request at a time, so every volume, snapshot, clone, import, allocation map
and list of changed blocks has one expected result.

Usage: python3 -m faults.image_model DIRECTORY --duration SECONDS --seed SEED [--old-binary PATH]
"""

import argparse
import collections
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Any

import nbd

from faults.history import BLOCK_SIZE
from faults.workload import SECTOR_SIZE
from support.cluster import BINARY, MIB, Cluster, run_program, wait_until

VOLUME_SIZE = 16 * MIB
EXTENT_SIZE = 4 * MIB
MAX_VOLUME_COUNT = 3
MAX_SNAPSHOT_COUNT = 5
NODES = [f"node-{index}" for index in range(4)]
DAEMONS = [*NODES, "gateway-0", "manager-0"]
Range = tuple[int, int]  # Offset and length.


class Volume:
    def __init__(self, name: str, image: bytes) -> None:
        self.name = name
        self.image = bytearray(image)
        self.snapshots: dict[str, bytes] = {}  # From oldest to newest.
        self.imported_snapshot: str | None = None


def assert_covers_changes(ranges: list[Range], base: bytes, target: bytes, source: str) -> None:
    patched = bytearray(base)
    for offset, length in ranges:
        patched[offset:offset + length] = target[offset:offset + length]
    assert patched == target, f"{source} omits a changed block"


class ImageModel:
    def __init__(self, cluster: Cluster, seed: int, old_binary: str | None) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.old_binary = old_binary  # None once the upgrade is finalized.
        self.counts: collections.Counter[str] = collections.Counter()
        run_program(old_binary or BINARY, "cluster", "up", cluster.directory, "--tls", "--nodes",
                    len(NODES), "--capacity", "512MiB", "--device-profile", "nvme")
        cluster.create_attached_volume("first", VOLUME_SIZE)
        self.volumes = [Volume("first", bytes(VOLUME_SIZE))]

    def make_name(self, kind: str) -> str:
        self.counts[kind] += 1
        return f"{kind}-{self.counts[kind]}"

    def choose_range(self, max_length: int) -> Range:
        alignment = min(max_length, self.random.choice(
            (SECTOR_SIZE, BLOCK_SIZE, BLOCK_SIZE, BLOCK_SIZE, EXTENT_SIZE)))
        offset = self.random.randrange(0, self.random.choice((VOLUME_SIZE, EXTENT_SIZE)), alignment)
        length = self.random.randint(1, max_length // alignment) * alignment
        return offset, min(length, VOLUME_SIZE - offset)

    def list_flagged_ranges(self, export: str, context: str, mask: int) -> list[Range]:
        handle = nbd.NBD()
        handle.add_meta_context(context)
        handle.connect_uri(self.cluster.get_nbd_uri(export))
        ranges = []
        offset = 0
        while offset < VOLUME_SIZE:
            entries: list[int] = []
            handle.block_status(VOLUME_SIZE - offset, offset,
                                lambda _context, _offset, reply, _error: entries.extend(reply))
            for length, flags in zip(entries[::2], entries[1::2]):
                if flags & mask:
                    ranges.append((offset, length))
                offset += length
        handle.shutdown()
        return ranges

    def check_export(self, export: str, expected: bytes) -> None:
        self.counts["compared_image"] += 1
        self.cluster.assert_contents(export, expected)
        for offset, length in self.list_flagged_ranges(export, "base:allocation", nbd.STATE_ZERO):
            assert expected[offset:offset + length] == bytes(length), (
                f"export={export} reports zeros over data at offset={offset}")

    def check_volume(self, volume: Volume) -> None:
        self.check_export(volume.name, volume.image)
        for snapshot, image in volume.snapshots.items():
            self.check_export(f"{volume.name}@{snapshot}", image)

    def check_changed_blocks(self, volume: Volume) -> None:
        names = list(volume.snapshots)
        for index, base in enumerate(names):
            target = self.random.choice([*names[index + 1:], None])
            export = f"{volume.name}@{target}" if target else volume.name
            images = volume.snapshots[base], volume.snapshots[target] if target else volume.image
            ranges = self.list_flagged_ranges(export, f"qemu:dirty-bitmap:{base}", 1)
            assert_covers_changes(ranges, *images, f"the bitmap of {export} from {base}")
            self.counts["compared_bitmap"] += 1

    def write_and_trim(self, volume: Volume) -> None:
        """1,500 requests of one block take an extent across the limits of its sparse form."""
        count, max_length = self.random.choice(
            ((3, 2 * EXTENT_SIZE), (20, MIB), (100, 16 * BLOCK_SIZE), (100, 16 * BLOCK_SIZE),
             (1500, BLOCK_SIZE)))
        trim_ratio = self.random.choice((0.05, 0.5, 0.5, 1))
        with self.cluster.open_export(volume.name) as handle:
            for _ in range(count):
                offset, length = self.choose_range(max_length)
                if self.random.random() < trim_ratio:
                    data = bytes(length)
                    self.random.choice((handle.trim, handle.zero))(length, offset)
                    self.counts["trim"] += 1
                else:
                    data = self.random.randbytes(min(length, MIB))
                    handle.pwrite(data, offset)
                    self.counts["write"] += 1
                volume.image[offset:offset + len(data)] = data

    def wait_for_clones(self) -> None:
        self.cluster.run_command("volume", "wait", *(volume.name for volume in self.volumes))

    def delete_snapshot(self, volume: Volume) -> None:
        if volume.snapshots:
            self.wait_for_clones()
            snapshot = self.random.choice(list(volume.snapshots))
            self.cluster.run_command("snapshot", "delete", "--force", f"{volume.name}@{snapshot}")
            del volume.snapshots[snapshot]

    def create_snapshot(self, volume: Volume) -> str:
        if len(volume.snapshots) == MAX_SNAPSHOT_COUNT:
            self.delete_snapshot(volume)
        snapshot = self.make_name("snapshot")
        self.cluster.run_command("snapshot", "create", f"{volume.name}@{snapshot}")
        volume.snapshots[snapshot] = bytes(volume.image)
        return snapshot

    def choose_snapshot(self, volume: Volume) -> str:
        return self.random.choice(list(volume.snapshots) or [self.create_snapshot(volume)])

    def delete_volume(self, name: str) -> None:
        self.wait_for_clones()
        self.cluster.run_command("volume", "detach", "--force", name)
        for snapshot in self.cluster.query_json("snapshot", "list", name):
            self.cluster.run_command("snapshot", "delete", "--force", f"{name}@{snapshot['name']}")
        self.cluster.run_command("volume", "delete", name)

    def clone_volume(self, volume: Volume) -> None:
        if len(self.volumes) == MAX_VOLUME_COUNT:
            removed = self.random.choice([other for other in self.volumes if other is not volume])
            self.delete_volume(removed.name)
            self.volumes.remove(removed)
            if removed.imported_snapshot:
                self.delete_volume(f"{removed.name}-import")
        snapshot = self.choose_snapshot(volume)
        clone = Volume(self.make_name("clone"), volume.snapshots[snapshot])
        self.cluster.run_command("volume", "create", clone.name, "--from",
                                 f"{volume.name}@{snapshot}")
        self.cluster.run_command("volume", "attach", clone.name, "--gateway", "gateway-0")
        self.volumes.append(clone)
        self.write_and_trim(clone)
        self.check_volume(clone)

    def revert_volume(self, volume: Volume) -> None:
        snapshot = self.choose_snapshot(volume)
        self.wait_for_clones()
        self.cluster.run_command("volume", "detach", "--force", volume.name)
        self.cluster.run_command("snapshot", "revert", f"{volume.name}@{snapshot}")
        self.cluster.run_command("volume", "attach", volume.name, "--gateway", "gateway-0")
        volume.image = bytearray(volume.snapshots[snapshot])
        self.check_export(volume.name, volume.image)

    def export_and_import(self, volume: Volume) -> None:
        self.wait_for_clones()
        snapshot = self.create_snapshot(volume)
        destination = f"{volume.name}-import"
        base = volume.imported_snapshot
        is_incremental = base in volume.snapshots
        if base and not is_incremental:
            self.delete_volume(destination)
        stream_path = self.cluster.directory / "stream.sdb"
        self.cluster.run_command("snapshot", "export", f"{volume.name}@{snapshot}", stream_path,
                                 *(["--from", base] if is_incremental else []))
        self.cluster.run_command("snapshot", "import", stream_path, destination)
        stream_path.unlink()
        self.cluster.run_command("volume", "attach", destination, "--gateway", "gateway-0")
        self.check_export(f"{destination}@{snapshot}", volume.image)
        self.cluster.run_command("volume", "detach", "--force", destination)
        if is_incremental:
            self.cluster.run_command("snapshot", "delete", "--force", f"{destination}@{base}")
        volume.imported_snapshot = snapshot

    def run_steps(self, count: int, needs_all_nodes: bool = True) -> None:
        steps: list[Any] = [*[self.write_and_trim] * 6, *[self.create_snapshot] * 3,
                            self.delete_snapshot, self.check_volume, self.check_changed_blocks]
        if needs_all_nodes:
            steps += [self.clone_volume, self.revert_volume, *[self.export_and_import] * 2]
        for step in self.random.choices(steps, k=count):
            volume = self.random.choice(self.volumes)
            print(time.strftime("%T"), step.__name__, volume.name, flush=True)
            self.counts[step.__name__] += 1
            step(volume)

    def start_daemon(self, name: str) -> None:
        binary = self.random.choice((BINARY, BINARY, self.old_binary or BINARY))
        print(f"starting {name} with {binary}", flush=True)
        run_program(binary, "cluster", "start", self.cluster.directory, name)

    def wait_for_repair(self) -> None:
        time.sleep(2)  # The status lags behind the nodes' reports.
        wait_until(lambda: self.cluster.run_command("status", check=False).returncode == 0,
                   "a manager leads")
        self.cluster.wait_until_healthy()
        assert None not in self.cluster.get_pids().values(), "a process exited without a signal"

    def inject_fault(self) -> None:
        kind = self.random.choice(("kill", "kill", "pause", "empty_disk", "kill_all"))
        node = self.random.choice(NODES)
        print(time.strftime("%T"), kind, node, flush=True)
        self.counts["fault"] += 1
        if kind == "pause":
            self.cluster.signal_process(node, signal.SIGSTOP)
            self.run_steps(self.random.randint(1, 3), needs_all_nodes=False)
            self.cluster.signal_process(node, signal.SIGCONT)
        elif kind == "kill_all":
            self.cluster.kill_processes(*DAEMONS)
            for name in reversed(DAEMONS):
                self.start_daemon(name)
            self.wait_for_repair()
        else:
            self.cluster.kill_processes(node)
            self.run_steps(self.random.randint(1, 4))
            if kind == "empty_disk":
                shutil.rmtree(self.cluster.directory / node)
            self.start_daemon(node)
        self.run_steps(3)
        self.wait_for_repair()

    def finalize_upgrade(self) -> None:
        self.old_binary = None
        for name in DAEMONS:
            self.cluster.kill_processes(name)
            self.start_daemon(name)
        self.wait_for_repair()
        self.cluster.finalize_upgrade()
        self.counts["finalize_upgrade"] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the data and logs")
    parser.add_argument("--duration", type=float, default=600, help="seconds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--old-binary", help="the previous release, which creates the cluster and "
                        "gets a third of the restarts until half of the duration")
    options = parser.parse_args()
    cluster = Cluster(options.directory)
    try:
        model = ImageModel(cluster, options.seed, options.old_binary)
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < options.duration:
            if model.old_binary and elapsed_seconds > options.duration / 2:
                model.finalize_upgrade()
            model.run_steps(4)
            model.inject_fault()
        for volume in model.volumes:
            model.check_volume(volume)
        print(dict(sorted(model.counts.items())))
    except Exception:
        print(cluster.run_command("status", check=False).stdout)
        raise
    finally:
        cluster.stop_cluster()


if __name__ == "__main__":
    main()
