#!/usr/bin/python3
"""Times every request shape, image tool and admin command on a temporary local cluster.

It shows where the product is slow; journal/benchmark-method.md describes the cases.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from functools import partial
from itertools import product
from pathlib import Path
from random import Random

import nbd

MIB = 1 << 20
VOLUME_BYTES = 512 * MIB
REQUEST_SIZES = {"512": 512, "4k": 4096, "64k": 65536, "1m": MIB, "32m": 32 * MIB}
# QEMU's limit. Requests of 32 MiB use 2, which is the gateway's limit for one connection.
QUEUE_DEPTH = 16
MAX_BYTES_IN_FLIGHT = 64 * MIB


@dataclass
class Timing:
    mean_ms: float
    megabytes_per_second: float | None = None


Case = tuple[str, Callable[[], Timing]]


def run_command(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE).stdout


def time_call(function: Callable[[], object], size_bytes: int | None = None) -> Timing:
    start_time = time.monotonic()
    function()
    seconds = time.monotonic() - start_time
    return Timing(seconds * 1e3, size_bytes and size_bytes / seconds / 1e6)


@dataclass
class Sweep:
    binary: Path
    directory: Path
    case_seconds: float

    def run_cluster_command(self, verb: str, *arguments: str) -> str:
        return run_command(self.binary, "cluster", verb, self.directory / "cluster", *arguments)

    def run_admin_command(self, command: str) -> str:
        return run_command(self.binary, *command.split(), "--config",
                           self.directory / "cluster/client.toml")

    def get_uri(self, export: str) -> str:
        processes = json.loads(self.run_cluster_command("list", "--json"))
        socket = next(process["nbd_socket"] for process in processes if process["nbd_socket"])
        return f"nbd+unix:///{export}?socket={socket}"

    def time_fio(self, export: str, pattern: str, size_bytes: int, offset: int,
                 queue_depth: int) -> Timing:
        output_path = self.directory / "fio.json"
        run_command("fio", "--name=sweep", "--ioengine=nbd", f"--uri={self.get_uri(export)}",
                    f"--rw={pattern}", f"--bs={size_bytes}", f"--offset={offset}",
                    f"--iodepth={queue_depth}", "--time_based",
                    f"--runtime={self.case_seconds * 1000:.0f}ms", "--output-format=json",
                    f"--output={output_path}")
        output = output_path.read_text()
        job = json.loads(output[output.index("{"):])["jobs"][0]
        result = job["read" if "read" in pattern else "write"]
        return Timing(result["lat_ns"]["mean"] / 1e6, result["bw_bytes"] / 1e6)

    def list_request_cases(self) -> Iterator[Case]:
        for (label, size_bytes), pattern, offset, is_serial in product(
                REQUEST_SIZES.items(), ("write", "randwrite", "read", "randread"), (0, 512),
                (True, False)):
            if size_bytes == 512 and offset != 0:
                continue
            depth = 1 if is_serial else min(QUEUE_DEPTH, MAX_BYTES_IN_FLIGHT // size_bytes)
            yield (f"{pattern} {label} {'unaligned' if offset else 'aligned'} depth={depth}",
                   partial(self.time_fio, "data", pattern, size_bytes, offset, depth))
        # Random overwrites have scattered the blocks of the volume, but not those of the snapshot.
        for export, label in product(("data", "data@filled"), ("4k", "1m")):
            yield (f"randread {label} of {export} depth={QUEUE_DEPTH}",
                   partial(self.time_fio, export, "randread", REQUEST_SIZES[label], 0, QUEUE_DEPTH))

    def time_deallocation(self, method: str, size_bytes: int, offset: int) -> Timing:
        """Deallocates distinct, written ranges at queue depth 1."""
        self.fill_volume("data")
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri("data"))
        offsets = range(offset, VOLUME_BYTES - size_bytes + 1, max(size_bytes, 65536))[:1000]
        timing = time_call(lambda: [getattr(handle, method)(size_bytes, each) for each in offsets],
                           size_bytes * len(offsets))
        handle.shutdown()
        return Timing(timing.mean_ms / len(offsets), timing.megabytes_per_second)

    def list_deallocation_cases(self) -> Iterator[Case]:
        for method, (size_bytes, offset) in product(
                ("trim", "zero"), ((4096, 0), (4096, 512), (MIB, 0), (VOLUME_BYTES, 0))):
            yield (f"{method} {size_bytes} {'unaligned' if offset else 'aligned'}",
                   partial(self.time_deallocation, method, size_bytes, offset))

    def list_image_cases(self) -> Iterator[Case]:
        image, uri = self.directory / "image.raw", self.get_uri("data")
        convert = ("qemu-img", "convert", "-f", "raw", "-O", "raw")
        for name, arguments in {
            "qemu-img import": (*convert, "-n", image, uri),
            "qemu-img export": (*convert, uri, self.directory / "export.raw"),
            "nbdcopy import": ("nbdcopy", image, uri),
            "nbdcopy export": ("nbdcopy", uri, self.directory / "export.raw"),
            "nbdinfo map": ("nbdinfo", "--map", uri),
        }.items():
            yield name, partial(time_call, partial(run_command, *arguments), VOLUME_BYTES)

    def time_admin_commands(self) -> Iterator[tuple[str, Timing]]:
        for command in (
            "status", "volume create big --size 1TiB", "volume attach big --gateway gateway-0",
            "volume list", "volume show big", "snapshot create big@first", "snapshot list",
            "snapshot delete big@first", "snapshot create --all second",
            "snapshot delete --all second", "volume detach big", "volume delete big",
        ):
            yield command, time_call(partial(self.run_admin_command, command))
        for verb in ("down", "up"):
            yield f"cluster {verb} with data", time_call(partial(self.run_cluster_command, verb))

    def fill_volume(self, export: str) -> None:
        run_command("nbdcopy", self.directory / "image.raw", self.get_uri(export))

    def time_cases(self, name_pattern: str) -> Iterator[tuple[str, Timing]]:
        yield "cluster up", time_call(partial(self.run_cluster_command, "up", "--capacity", "1GiB"))
        (self.directory / "image.raw").write_bytes(Random(0).randbytes(MIB) * (VOLUME_BYTES // MIB))
        self.run_admin_command(f"volume create data --size {VOLUME_BYTES}")
        self.run_admin_command("volume attach data --gateway gateway-0")
        self.fill_volume("data")
        self.run_admin_command("snapshot create data@filled")
        self.run_admin_command("volume attach data@filled --gateway gateway-0")
        for name, time_case in (*self.list_image_cases(), *self.list_request_cases(),
                                *self.list_deallocation_cases()):
            if re.search(name_pattern, name):
                yield name, time_case()
        yield from self.time_admin_commands()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).parent.parent / "build/release/steadydisk")
    parser.add_argument("--directory", default="/dev/shm", help="needs 8 GiB of free space")
    parser.add_argument("--seconds", type=float, default=1, help="duration of each fio case")
    parser.add_argument("--cases", default="", help="regular expression for the I/O cases to run")
    parser.add_argument("--json", action="store_true", help="print one JSON object for each case")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="steadydisk-sweep-", dir=options.directory) as path:
        sweep = Sweep(options.binary, Path(path), options.seconds)
        try:
            for name, timing in sweep.time_cases(options.cases):
                line = f"{name:44}{timing.mean_ms:10.3f} ms"
                if timing.megabytes_per_second:
                    line += f"{timing.megabytes_per_second:10.0f} MB/s"
                print(json.dumps({"case": name, **asdict(timing)}) if options.json else line,
                      flush=True)
        finally:
            sweep.run_cluster_command("down")


if __name__ == "__main__":
    main()
