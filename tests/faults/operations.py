"""Administrative operations under recorded load, each during a random fault."""

import contextlib
import itertools
import random
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from faults.connection import Connection, RequestError
from faults.history import (DISCONNECTED, EXTENT_BLOCK_COUNT, ZERO, CopyRead, Reattachment,
                            encode_block)
from faults.injector import Fault, FaultInjector, pause_processes
from faults.recorder import BLOCK_COUNT, VOLUME_COUNT, Recorder
from support.cluster import TIMEOUT_SECONDS, Cluster, wait_until
from support.fault_device_cluster import FaultDeviceCluster

CLONE_WRITE_COUNT = 100
ABORT_RACE_COUNT = 4


class OperationInjector(FaultInjector):
    """Each operation leaves only the recorded volumes, attached, and every node in service."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        super().__init__(cluster, recorder, seed)
        self.serial_numbers = itertools.count(1)
        self.handover_delay_seconds = 0.05  # Converges to where a write and an abort collide.

    @contextlib.contextmanager
    def inject_concurrent_fault(self, max_delay_seconds: float = 0.2) -> Iterator[None]:
        """Kills, pauses or cuts power, at most `max_delay_seconds` after the body starts."""
        injector = FaultInjector(self.cluster, self.recorder, self.random.getrandbits(32))
        injector.names = self.names
        faults = [injector.kill_some_processes, injector.pause_some_processes]
        if isinstance(self.cluster, FaultDeviceCluster):
            faults.append(injector.lose_power_with_late_host)

        def inject_fault() -> None:
            time.sleep(injector.random.uniform(0, max_delay_seconds))
            injector.random.choice(faults)()
        task = self.recorder.executor.submit(inject_fault)
        try:
            yield
        finally:
            task.result()

    def retry_until(self, has_taken_effect: Callable[[], object], *arguments: object) -> None:
        """Retries a command that is not idempotent. A failed attempt may have taken effect."""
        wait_until(lambda: self.recorder.try_command(*arguments) is not None or has_taken_effect(),
                   f"{arguments} takes effect")

    def list_names(self, *arguments: object) -> list[str]:
        return [item["name"] for item in self.recorder.retry_command(*arguments)]

    def get_volume(self, name: str) -> Any:
        return self.recorder.retry_command("volume", "show", name)

    def get_other_gateway(self) -> str:
        return next(name for name in self.recorder.sockets if name != self.recorder.gateway)

    def connect_export(self, gateway: str, export: str) -> Connection:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return Connection(
                    self.recorder.sockets[gateway], export, lambda: time.monotonic() > deadline)
            except RequestError:
                assert time.monotonic() < deadline, f"cannot open {export} on {gateway}"
                time.sleep(0.05)

    def hang_device(self) -> None:
        """Writes must continue while one device hangs."""
        self.recorder.wait_until_healthy()
        node = self.choose_node_with_data()
        self.recorder.record_note(f"target={node}")
        self.cluster.signal_process(node, signal.SIGUSR1)
        self.sleep_randomly()
        self.recorder.wait_for_writes()
        if self.random.random() < 0.5:
            self.restart_processes(node)
        else:
            self.cluster.signal_process(node, signal.SIGUSR2)

    def drain_node(self) -> None:
        """Most drains are cancelled, because a restarted target waits for `rebalance_delay`."""
        self.recorder.wait_until_healthy()
        node = self.choose_node_with_data()
        with self.inject_concurrent_fault():
            self.recorder.retry_command("node", "drain", node, "--no-wait")
        if self.random.random() < 0.25:
            self.recorder.retry_command("node", "drain", node)
        self.recorder.retry_command("node", "resume", node)

    def restart_node_in_maintenance(self) -> None:
        node = self.choose_node_with_data()
        self.recorder.retry_command("node", "maintenance", node)
        self.recorder.retry_command("node", "ok-to-stop", node)
        self.cluster.kill_processes(node)
        self.sleep_randomly()
        self.restart_processes(self.random.choice([name for name in self.names if name != node]))
        self.cluster.start_process(node)
        self.recorder.retry_command("node", "resume", node)

    def fence_hypervisor(self) -> None:
        with self.inject_concurrent_fault(), self.recorder.replace_attachment():
            self.recorder.retry_command("gateway", "fence", self.recorder.gateway)
            self.recorder.gateway = self.get_other_gateway()
            self.recorder.attach_volumes()

    def renew_attachment(self) -> None:
        """Leaving a consistency group would void P6, so a third volume joins and leaves."""
        name, recorder = f"member-{next(self.serial_numbers)}", self.recorder
        self.retry_until(lambda: name in self.list_names("volume", "list"),
                         "volume", "create", name, "--size", "4M")
        recorder.retry_command("volume", "attach", name, "--gateway", recorder.gateway)
        with self.inject_concurrent_fault():
            recorder.retry_command("volume", "join", name, "--consistency-group", recorder.group)
            recorder.retry_command("volume", "resize", name, "--size", "64M")
            recorder.retry_command("volume", "leave", name)
        self.delete_volume(name)

    def read_at_destination(self, gateway: str, attachment: int, volume: int,
                            stopping: threading.Event) -> None:
        """Reads the contended blocks until `stopping` is set."""
        while not stopping.is_set():
            with contextlib.suppress(RequestError):
                connection = Connection(
                    self.recorder.sockets[gateway], self.recorder.volumes[volume], stopping.is_set)
                while not stopping.is_set() and self.recorder.run_request(
                        connection, attachment, "read", volume,
                        random.randrange(0, BLOCK_COUNT, EXTENT_BLOCK_COUNT), 4):
                    time.sleep(0.002)
            time.sleep(0.05)

    def start_migration(self, volumes: Sequence[str], gateway: str) -> None:
        command = ("volume", "migrate", volumes[0], "--to", gateway)
        self.retry_until(lambda: self.get_volume(volumes[0])["standby_gateway"], *command)
        self.recorder.ensure_admission(gateway, volumes, *command)

    def prepare_migration(self) -> tuple[str, int]:
        """Returns the destination and its negative attachment, after reading through it."""
        gateway, attachment = self.get_other_gateway(), -next(self.serial_numbers)
        stopping = threading.Event()
        tasks = [self.recorder.executor.submit(
            self.read_at_destination, gateway, attachment, volume, stopping)
            for volume in range(VOLUME_COUNT)]
        try:
            with self.inject_concurrent_fault():
                self.start_migration(self.recorder.volumes, gateway)
            self.recorder.wait_for_writes()
            time.sleep(0.5)
        finally:
            stopping.set()
        for task in tasks:
            task.result()
        return gateway, attachment

    def end_migration(self, option: str) -> None:
        name = self.recorder.volumes[0]
        self.retry_until(lambda: not self.get_volume(name)["standby_gateway"],
                         "volume", "migrate", name, option)

    def finish_migration(self) -> None:
        """The source's clients keep writing through the handover."""
        gateway, _ = self.prepare_migration()
        recorder = self.recorder
        with self.inject_concurrent_fault(0.02), recorder.replace_attachment():
            if self.random.random() < 0.25:
                self.end_migration("--finish")
            else:
                wait_until(lambda: recorder.run_request(
                    self.connect_export(gateway, recorder.volumes[0]), recorder.attachment,
                    "write", 0, 0, 1), f"{gateway} acknowledges its first write")
            recorder.gateway = gateway
        wait_until(lambda: all(self.get_volume(name)["state"] == "attached"
                               for name in recorder.volumes), "the migration ends")

    def abort_migration(self) -> None:
        """The source must get no error, and a later write at the destination must fail."""
        gateway, attachment = self.prepare_migration()
        connections = [self.connect_export(gateway, name) for name in self.recorder.volumes]
        with self.inject_concurrent_fault(0.05):
            start = time.monotonic_ns()
            self.end_migration("--abort")
            self.recorder.history.append_event(Reattachment(attachment, start, time.monotonic_ns()))
            for volume, connection in enumerate(connections):
                self.recorder.run_request(connection, attachment, "write", volume, 0, 4)

    def race_abort_with_handover(self) -> None:
        """A successful `--abort` and a successful write at the destination exclude each other."""
        name, recorder = f"raced-{next(self.serial_numbers)}", self.recorder
        source, destination = recorder.gateway, self.get_other_gateway()
        self.retry_until(lambda: name in self.list_names("volume", "list"),
                         "volume", "create", name, "--size", "4M")
        recorder.retry_command("volume", "attach", name, "--gateway", source)
        expected = bytes(recorder.block_size)
        for value in range(1, ABORT_RACE_COUNT + 1):
            self.start_migration([name], destination)
            connection = self.connect_export(destination, name)
            data = encode_block(0, 0, value, recorder.block_size)
            with pause_processes(self.cluster, self.random.choice(self.nodes)):
                abort = recorder.executor.submit(
                    recorder.try_command, "volume", "migrate", name, "--abort")
                time.sleep(self.handover_delay_seconds * self.random.uniform(0.5, 1.5))
                try:
                    connection.write_bytes(0, data)
                    is_written = True
                except RequestError:
                    is_written = False
            is_aborted = abort.result() is not None
            recorder.record_note(f"is_written={is_written} is_aborted={is_aborted}")
            assert not (is_written and is_aborted), f"P7: both gateways own {name}"
            self.handover_delay_seconds *= 1.5 if is_written else 1 / 1.5
            if is_written:
                source, destination, expected = destination, source, data
                wait_until(lambda: self.get_volume(name)["state"] == "attached",
                           "the migration ends")
            elif not is_aborted:
                break  # The owner and the contents are undetermined.
            assert self.connect_export(source, name).read_bytes(0, len(data)) == expected, (
                f"P2: {source} returns other data than the last acknowledged write to {name}")
        self.delete_volume(name)

    def create_snapshot(self, volume: str, name: str, *selection: object) -> None:
        self.retry_until(lambda: name in self.list_names("snapshot", "list", volume),
                         "snapshot", "create", *(selection or [f"{volume}@{name}"]))

    @contextlib.contextmanager
    def pin_snapshot(self) -> Iterator[str]:
        """Yields the name of a new, recorded snapshot. The rotation deletes it afterwards."""
        name, recorder = f"pinned-{next(self.serial_numbers)}", self.recorder
        recorder.pinned_snapshots.add(name)
        start = time.monotonic_ns()
        self.create_snapshot(recorder.volumes[0], name, "--consistency-group", recorder.group, name)
        recorder.read_snapshot(name, start, time.monotonic_ns())
        yield name
        recorder.pinned_snapshots.remove(name)

    def read_copy(self, export: str, snapshot: str, changes: Sequence[tuple[int, int]] = (),
                  block_count: int = BLOCK_COUNT) -> None:
        self.recorder.history.append_event(CopyRead(
            export, snapshot, 0, list(changes), self.recorder.read_export(export, 0, block_count)))

    def write_copy(self, name: str) -> list[tuple[int, int]]:
        """Writes and trims random blocks, and returns each (block, value)."""
        changes: list[tuple[int, int]] = []
        size = self.recorder.block_size
        connection = self.connect_export(self.recorder.gateway, name)
        for block in self.random.sample(range(BLOCK_COUNT), CLONE_WRITE_COUNT):
            value = self.random.choice((ZERO, next(self.recorder.write_ids)))
            while changes[-1:] != [(block, value)]:
                try:
                    if value == ZERO:
                        connection.trim_bytes(block * size, size)
                    else:
                        connection.write_bytes(block * size, encode_block(0, block, value, size))
                    changes.append((block, value))
                except RequestError as error:
                    assert error.args[0] == DISCONNECTED, f"writing {name} failed with {error}"
                    connection = self.connect_export(self.recorder.gateway, name)
        return changes

    def attach_copy(self, name: str) -> None:
        command = ("volume", "attach", name, "--gateway", self.recorder.gateway)
        self.recorder.retry_command(*command)
        self.recorder.ensure_admission(self.recorder.gateway, [name], *command)

    def delete_volume(self, name: str) -> None:
        self.recorder.retry_command("volume", "detach", name, "--force")

        def delete_snapshots() -> bool:
            snapshots = [f"{name}@{item}" for item in self.list_names("snapshot", "list", name)]
            if snapshots:
                self.recorder.try_command("snapshot", "delete", *snapshots, "--force")
            return not snapshots
        wait_until(delete_snapshots, f"{name} has no snapshot")
        self.retry_until(lambda: name not in self.list_names("volume", "list"),
                         "volume", "delete", name)

    def clone_resize_and_revert(self) -> None:
        name, recorder = f"clone-{next(self.serial_numbers)}", self.recorder
        with self.pin_snapshot() as snapshot:
            with self.inject_concurrent_fault():
                self.retry_until(lambda: name in self.list_names("volume", "list"), "volume",
                                 "create", name, "--from", f"{recorder.volumes[0]}@{snapshot}")
                self.attach_copy(name)
                saved_changes = self.write_copy(name)
                self.create_snapshot(name, "saved")
                changes = saved_changes + self.write_copy(name)
                self.read_copy(name, snapshot, changes)
                recorder.retry_command("volume", "wait", name)
        with self.inject_concurrent_fault(0.5):
            recorder.retry_command("volume", "resize", name, "--size",
                                   2 * BLOCK_COUNT * recorder.block_size)
            self.create_snapshot(name, "later")
            recorder.retry_command("volume", "detach", name, "--force")
            recorder.retry_command("snapshot", "revert", f"{name}@saved")
            self.attach_copy(name)
            self.read_copy(name, snapshot, saved_changes, 2 * BLOCK_COUNT)
            self.read_copy(f"{name}@later", snapshot, changes, 2 * BLOCK_COUNT)
        self.delete_volume(name)

    def export_and_import_snapshots(self) -> None:
        """Restores a full and an incremental stream into a new volume."""
        name = f"import-{next(self.serial_numbers)}"
        path = self.cluster.directory / "backup.sdb"
        with self.pin_snapshot() as base, self.pin_snapshot() as later:
            for snapshot, options in ((base, []), (later, ["--from", base])):
                with self.inject_concurrent_fault(0.4):
                    self.retry_until(path.exists, "snapshot", "export",
                                     f"{self.recorder.volumes[0]}@{snapshot}", path, *options)
                    self.retry_until(
                        lambda: any((item["volume"], item["name"]) == (name, snapshot)
                                    for item in self.recorder.retry_command("snapshot", "list")),
                        "snapshot", "import", path, name)
                path.unlink()
        self.attach_copy(name)
        self.read_copy(f"{name}@{base}", base)
        self.read_copy(f"{name}@{later}", later)
        self.read_copy(name, later)
        self.delete_volume(name)

    def restore_old_catalog(self) -> None:
        """Rolls etcd back past a forced detach, a snapshot and a drain."""
        managers = [name for name in self.names if name.startswith("manager")]
        etcd_path = Path(self.cluster.get_processes()["etcd-0"]["data_directory"])
        old_path = self.cluster.directory / "old-etcd"
        self.cluster.kill_processes("etcd-0")
        shutil.copytree(etcd_path, old_path)
        self.cluster.start_process("etcd-0")
        self.fence_gateway()
        self.drain_node()
        with self.pin_snapshot():
            # A snapshot that no gateway exports yet would lose its name.
            with self.recorder.snapshot_lock:
                self.cluster.kill_processes(*managers, "etcd-0")
            shutil.rmtree(etcd_path)
            old_path.rename(etcd_path)
            self.cluster.resume_cluster()
            self.recorder.wait_until_healthy()

    def fail_over_managers(self) -> None:
        """A standby that takes over must have the last acknowledged change to the catalog."""
        for manager in (name for name in self.names if name.startswith("manager")):
            name = f"failover-{next(self.serial_numbers)}"
            self.retry_until(lambda: name in self.list_names("volume", "list"),
                             "volume", "create", name, "--size", "4M")
            self.create_snapshot(name, "last")
            with pause_processes(self.cluster, manager):
                assert self.list_names("snapshot", "list", name) == ["last"], (
                    f"{name}@last was lost when {manager} was paused")
                self.delete_volume(name)
            assert name not in self.list_names("volume", "list"), (
                f"{name} is listed again after {manager} has resumed")

    def list_operations(self) -> list[Fault]:
        return [self.drain_node, self.restart_node_in_maintenance, self.fence_hypervisor,
                self.renew_attachment, self.finish_migration, self.abort_migration,
                self.clone_resize_and_revert, self.export_and_import_snapshots,
                self.restore_old_catalog, self.race_abort_with_handover, self.fail_over_managers]
