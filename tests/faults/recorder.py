"""Records NBD load and rolling snapshots on a running cluster, then checks the history.

Usage: python3 -m faults.recorder --config FILE --gateway NAME=SOCKET --history FILE
"""

import argparse
import contextlib
import itertools
import json
import random
import signal
import sys
import threading
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from faults.checker import report_violations
from faults.connection import Connection, RequestError
from faults.history import (DISCONNECTED, EXTENT_BLOCK_COUNT, OK, READ_BACK_COMPLETE,
                            ZERO, HistoryWriter, Note, Reattachment, Request, SnapshotRead,
                            VolumeLayout, decode_blocks, encode_block)
from faults.vhost_user_connection import VhostUserConnection
from faults.workload import WORKLOADS
from support.cluster import BINARY, TIMEOUT_SECONDS, run_program, wait_until

VOLUME_COUNT = 2
# With 4 KiB blocks, one extent in each of a volume's eight replica groups.
BLOCK_COUNT = 8 * EXTENT_BLOCK_COUNT
SCAN_BLOCK_COUNT = 256
# In an extent's first stripe unit, which has another group in each extent at either stripe size.
PROBED_BLOCK = 15
STRIPE_SIZES = ("64K", "4M")  # By volume, for a workload that mixes them.
STRIPE_SIZE_VERSION = 4  # Below this cluster version, a stripe unit is an extent.
SNAPSHOT_INTERVAL_SECONDS = 5
RETAINED_SNAPSHOT_COUNT = 3
# A fenced vhost-user device answers nothing, so its client ends this many attachments later.
MAX_FENCED_ATTACHMENT_COUNT = 3


class Recorder:
    """Owns the volumes of one consistency group, and records every request to them."""

    def __init__(self, command: Sequence[object], sockets: dict[str, str], history_path: Path,
                 seed: int = 0, group: str = "recorded", workload: str = "mixed") -> None:
        """`command` runs steadydisk with the client file. `sockets` is keyed by gateway name."""
        self.command = command
        self.sockets = sockets
        # By gateway name. Half of the clients of these gateways use vhost-user-blk.
        self.vhost_user_directories: dict[str, str] = {}
        self.history = HistoryWriter(history_path)
        self.random = random.Random(seed)
        self.workload = WORKLOADS[workload]
        self.block_size = self.workload.block_size
        self.group = group
        self.volumes = [f"{group}-{index}" for index in range(VOLUME_COUNT)]
        self.gateway = next(iter(sockets))
        self.attachment = 0  # Raised before a forced detach.
        self.granted_attachment = 0  # Raised after the following attach.
        self.write_ids = itertools.count(1)
        self.last_write_starts = [0] * VOLUME_COUNT  # Of acknowledged writes.
        self.snapshots: deque[tuple[str, int, int]] = deque()
        self.pinned_snapshots: set[str] = set()  # The rotation does not delete these.
        self.snapshot_lock = threading.Lock()  # Held from a creation until its first read ends.
        self.stopping = threading.Event()
        self.is_aborted = False
        self.executor = ThreadPoolExecutor(max_workers=256)
        self.tasks: list[Future[None]] = []

    def record_note(self, text: str) -> None:
        self.history.append_event(Note(time.monotonic_ns(), text))
        print(time.strftime("%H:%M:%S"), text, flush=True)

    def try_command(self, *arguments: object) -> Any:
        """Returns the command's JSON output, or None if it failed."""
        result = run_program(*self.command, "--json", *arguments, check=False)
        if result.returncode == 0:
            return json.loads(result.stdout)
        self.record_note(f"{arguments} failed: {result.stderr.strip()}")
        assert result.returncode == 1, f"{arguments} exited with {result.returncode}"
        return None

    def retry_command(self, *arguments: object) -> Any:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (output := self.try_command(*arguments)) is None:
            assert time.monotonic() < deadline, f"timeout while retrying {arguments}"
            time.sleep(0.05)
        return output

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            status = self.try_command("status")
            return bool(status and status["health"] == "ok" and not status["degraded_group_count"])
        wait_until(is_healthy, "health is ok")

    def wait_for_writes(self) -> None:
        """Waits until each volume has acknowledged a write that was issued after this call."""
        now = time.monotonic_ns()
        wait_until(lambda: min(self.last_write_starts) > now, "every volume acknowledges a write")

    def raise_task_errors(self) -> None:
        for task in self.tasks:
            if task.done():
                task.result()

    def submit_request(self, connection: Connection | VhostUserConnection, attachment: int,
                       kind: str, volume: int, first_block: int, block_count: int,
                       queue_index: int = 0) -> Callable[[], bool]:
        """Sends one "read", "write" or "trim".

        Returns a function that waits for the reply, records it and returns whether it succeeded.
        """
        value = next(self.write_ids) if kind == "write" else ZERO
        data = bytes(block_count * self.block_size) if kind != "write" else b"".join(
            encode_block(volume, first_block + index, value, self.block_size)
            for index in range(block_count))
        start = time.monotonic_ns()
        wait_for_reply = connection.submit_request(
            kind, first_block * self.block_size, data, queue_index)

        def record_reply() -> bool:
            try:
                reply, outcome = wait_for_reply(), OK
            except RequestError as error:
                reply, outcome = b"", error.args[0]
            end = time.monotonic_ns()
            values = [value] * block_count
            if kind == "read":
                values = decode_blocks(volume, first_block, reply, self.block_size)
            elif outcome == OK:
                self.last_write_starts[volume] = start
            self.history.append_event(Request(
                "read" if kind == "read" else "write", volume, first_block, values, start, end,
                outcome, attachment, connection.gateway_pid, connection.gateway_listen_time))
            return outcome == OK
        return record_reply

    def run_request(self, connection: Connection, attachment: int, kind: str, volume: int,
                    first_block: int, block_count: int) -> bool:
        return self.submit_request(connection, attachment, kind, volume, first_block, block_count)()

    def run_random_requests(self, connection: Connection | VhostUserConnection, attachment: int,
                            volume: int, generator: random.Random) -> bool:
        """Records `queue_depth` concurrent requests, and returns whether all succeeded."""
        pending = []
        for queue_index in range(self.workload.queue_depth):
            blocks = self.workload.draw_blocks(generator, BLOCK_COUNT)
            kind, = generator.choices(("read", "write", "trim"), (48, 50, 2))
            pending.append(self.submit_request(
                connection, attachment, kind, volume, blocks.start, len(blocks), queue_index))
        return all([record_reply() for record_reply in pending])

    def run_client(self, volume: int, attachment: int, gateway: str, seed: float,
                   uses_vhost_user: bool) -> None:
        """After a reattachment, keeps using the old connection until a request fails."""
        generator = random.Random(seed)

        def is_cancelled() -> bool:
            if uses_vhost_user and self.attachment > attachment + MAX_FENCED_ATTACHMENT_COUNT:
                return True
            # Only a fenced gateway may leave a request unanswered at the end of the load.
            return self.is_aborted or (self.stopping.is_set() and attachment != self.attachment)
        while not self.stopping.is_set() and attachment == self.attachment:
            try:
                name = self.volumes[volume]
                connection = (
                    VhostUserConnection(f"{self.vhost_user_directories[gateway]}/{name}.sock",
                                        is_cancelled) if uses_vhost_user
                    else Connection(self.sockets[gateway], name, is_cancelled))
            except RequestError:
                time.sleep(0.05)
                continue
            is_usable = attachment == self.attachment
            while is_usable and not self.stopping.is_set():
                is_usable = self.run_random_requests(connection, attachment, volume, generator)
                time.sleep(generator.uniform(0, 2 * self.workload.mean_think_seconds))
            del connection

    def start_probe_writes(self) -> None:
        """Writes to each replica group, even while every other client waits for a reply."""
        def write_block(volume: int, block: int, attachment: int, gateway: str) -> None:
            with contextlib.suppress(RequestError):
                connection = Connection(
                    self.sockets[gateway], self.volumes[volume], lambda: self.is_aborted)
                if attachment == self.attachment:
                    self.run_request(connection, attachment, "write", volume, block, 1)
        self.tasks += [
            self.executor.submit(write_block, volume, block, self.attachment, self.gateway)
            for volume in range(VOLUME_COUNT)
            for block in range(PROBED_BLOCK, BLOCK_COUNT, EXTENT_BLOCK_COUNT)]

    def get_export_name(self, gateway: str, volume: str) -> str:
        """Returns the name with the token, or the plain name below cluster version 4."""
        info = self.retry_command("volume", "show", volume)
        key = "standby_nbd_export" if info["standby_gateway"] == gateway else "nbd_export"
        return str(info.get(key) or volume)

    def ensure_admission(self, gateway: str, volumes: Sequence[str], *command: object) -> None:
        """`command` has given `volumes` to `gateway`, where this process may be a former client.

        Any other process must be admitted with the token. All recorded clients share this one, and
        none uses a new connection for an old attachment, so the gateway is told to forget it if it
        refuses the plain name.
        """
        socket_path, deadline = self.sockets[gateway], time.monotonic() + TIMEOUT_SECONDS
        for volume in volumes:
            uri = f"nbd+unix:///{self.get_export_name(gateway, volume)}?socket={socket_path}"
            wait_until(lambda: run_program("nbdinfo", "--size", uri, check=False).returncode == 0,
                       f"{gateway} admits a new process to {volume}")
            try:
                Connection(socket_path, volume, lambda: time.monotonic() > deadline)
            except RequestError:
                self.record_note(f"{gateway} refuses the recorder for {volume}")
                self.retry_command(*command, "--forget-clients")

    def create_volumes(self) -> None:
        command = ("volume", "create", "--consistency-group", self.group,
                   "--size", BLOCK_COUNT * self.block_size)
        if self.workload.mixes_stripe_sizes and (
                self.retry_command("status")["upgrade"]["cluster_version"] >= STRIPE_SIZE_VERSION):
            for name, stripe_size in zip(self.volumes, STRIPE_SIZES, strict=True):
                self.retry_command(*command, "--stripe-size", stripe_size, name)
        else:
            self.retry_command(*command, *self.volumes)
        for volume, name in enumerate(self.volumes):
            stripe_size_bytes = self.retry_command("volume", "show", name)["stripe_size_bytes"]
            self.history.append_event(VolumeLayout(volume, self.block_size, stripe_size_bytes))

    def attach_volumes(self) -> None:
        command = ("volume", "attach", *self.volumes, "--gateway", self.gateway)
        self.retry_command(*command)
        if self.attachment > 0:
            self.ensure_admission(self.gateway, self.volumes, *command)

    def start_clients(self) -> None:
        for index, volume in itertools.product(range(self.workload.clients_per_volume),
                                               range(VOLUME_COUNT)):
            self.tasks.append(self.executor.submit(
                self.run_client, volume, self.attachment, self.gateway, self.random.random(),
                self.gateway in self.vhost_user_directories and (index + volume) % 2 == 1))

    @contextlib.contextmanager
    def replace_attachment(self) -> Iterator[None]:
        """The body fences the current attachment, and sets `gateway` to its successor."""
        start = time.monotonic_ns()
        self.attachment += 1
        yield
        self.granted_attachment = self.attachment
        self.history.append_event(Reattachment(self.attachment - 1, start, time.monotonic_ns()))
        self.start_clients()

    def force_reattachment(self, gateway: str) -> None:
        with self.replace_attachment():
            self.retry_command("volume", "detach", *self.volumes, "--force")
            self.gateway = gateway
            self.attach_volumes()

    def read_export(self, export: str, volume: int, block_count: int = BLOCK_COUNT) -> list[int]:
        """Decodes `export` as blocks of `volume`, and reconnects after a disconnection."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        values: list[int] = []
        while len(values) < block_count:
            assert time.monotonic() < deadline and not self.is_aborted, f"cannot read {export}"
            attachment = self.granted_attachment
            try:
                connection = Connection(
                    self.sockets[self.gateway], export,
                    lambda: self.is_aborted or time.monotonic() > deadline)
                while len(values) < block_count:
                    data = connection.read_bytes(
                        len(values) * self.block_size, SCAN_BLOCK_COUNT * self.block_size)
                    values += decode_blocks(volume, len(values), data, self.block_size)
            except RequestError as error:
                assert attachment != self.attachment or error.args[0] == DISCONNECTED, (
                    f"reading {export} at block={len(values)} failed with {error}")
                time.sleep(0.1)
        return values

    def read_snapshot(self, name: str, start: int, end: int) -> None:
        self.history.append_event(SnapshotRead(name, start, end, [
            self.read_export(f"{volume}@{name}", index)
            for index, volume in enumerate(self.volumes)]))

    def rotate_snapshots(self) -> None:
        """Reads each snapshot after its creation and again before its deletion."""
        for name in (f"s{index}" for index in itertools.count()):
            with self.snapshot_lock:
                start = time.monotonic_ns()
                if self.try_command("snapshot", "create", "--consistency-group", self.group, name):
                    self.snapshots.append((name, start, time.monotonic_ns()))
                    self.read_snapshot(*self.snapshots[-1])
            if len(self.snapshots) > RETAINED_SNAPSHOT_COUNT:
                self.read_snapshot(*self.snapshots.popleft())
            # This also deletes the snapshots of failed requests that took effect.
            retained = [snapshot[0] for snapshot in self.snapshots]
            obsolete = [f"{snapshot['volume']}@{snapshot['name']}"
                        for snapshot in self.try_command("snapshot", "list") or []
                        if snapshot["volume"] in self.volumes and snapshot["name"] not in retained
                        and snapshot["name"] not in self.pinned_snapshots]
            if obsolete:
                self.try_command("snapshot", "delete", *obsolete)
            if self.stopping.wait(SNAPSHOT_INTERVAL_SECONDS):
                return

    def read_all_data(self) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for volume, name in enumerate(self.volumes):
            connection = Connection(
                self.sockets[self.gateway], name, lambda: time.monotonic() > deadline)
            for block in range(0, BLOCK_COUNT, SCAN_BLOCK_COUNT):
                assert self.run_request(
                    connection, self.attachment, "read", volume, block, SCAN_BLOCK_COUNT
                ), f"the final read of {name} failed at block={block}"
        assert self.snapshots, "no snapshot was created"
        for snapshot in self.snapshots:
            self.read_snapshot(*snapshot)

    @contextlib.contextmanager
    def record_load(self) -> Iterator[None]:
        """Runs the load during the body. The cluster must then heal and return all its data."""
        self.create_volumes()
        self.attach_volumes()
        try:
            self.start_clients()
            self.wait_for_writes()
            self.tasks.append(self.executor.submit(self.rotate_snapshots))
            wait_until(lambda: self.snapshots, "a snapshot exists")
            yield
            self.wait_until_healthy()
            self.wait_for_writes()
            self.stopping.set()
            for task in self.tasks:
                task.result(3 * TIMEOUT_SECONDS)  # The rotation may have several reads left.
            self.read_all_data()
            self.record_note(READ_BACK_COMPLETE)
        finally:
            self.stopping.set()
            self.is_aborted = True
            self.executor.shutdown()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the client file")
    parser.add_argument("--gateway", action="append", required=True, metavar="NAME=SOCKET",
                        help="with several, the volumes are forcibly moved every 30 seconds")
    parser.add_argument("--history", type=Path, required=True, help="the output file")
    parser.add_argument("--duration", type=float, default=60, help="seconds; SIGUSR1 ends it early")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--group", default="recorded", help="the consistency group to create")
    parser.add_argument("--workload", choices=WORKLOADS, default="mixed")
    options = parser.parse_args()
    sockets = dict(gateway.split("=", 1) for gateway in options.gateway)
    recorder = Recorder([BINARY, "--config", options.config], sockets, options.history,
                        options.seed, options.group, options.workload)
    finished = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: finished.set())
    with recorder.record_load():
        deadline = time.monotonic() + options.duration
        while not finished.wait(min(30, deadline - time.monotonic())):
            recorder.raise_task_errors()
            if time.monotonic() >= deadline:
                break
            if len(sockets) > 1:
                names = list(sockets)
                recorder.force_reattachment(names[(recorder.attachment + 1) % len(names)])
    return 0 if report_violations(options.history) else 1


if __name__ == "__main__":
    sys.exit(main())
