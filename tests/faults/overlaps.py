"""Reloads, backups and key rotations under recorded load, during faults and other operations."""

import contextlib
import os
import signal
import threading
import time
from typing import Iterator, Optional

from faults.history import CopyRead
from faults.injector import Fault
from faults.operations import OperationInjector
from faults.standby_site import StandbySite
from support.cluster import run_steadydisk, wait_until

REPOSITORY_OPTION = ("--repository", "recorded")
INTERRUPTED_RELOAD_COUNT = 4


class OverlapInjector(OperationInjector):
    def try_reload(self, gateway: str) -> bool:
        result = run_steadydisk("cluster", "reload", self.cluster.directory, gateway, check=False)
        if result.returncode != 0:
            self.recorder.record_note(f"reloading {gateway} failed: {result.stderr.strip()}")
        assert result.returncode in (0, 1)
        return bool(result.returncode == 0)

    @contextlib.contextmanager
    def reload_continuously(self) -> Iterator[None]:
        """No fault strikes a gateway meanwhile, since its pid keeps changing."""
        stopping = threading.Event()

        def reload_gateways() -> int:
            reload_count = 0
            while not stopping.wait(0.05) or reload_count == 0:
                reload_count += sum(map(self.try_reload, self.recorder.sockets))
                assert not self.recorder.is_aborted
            return reload_count
        all_names = self.names
        self.names = [name for name in all_names if name not in self.recorder.sockets]
        task = self.recorder.executor.submit(reload_gateways)
        try:
            yield
        finally:
            stopping.set()
            self.names = all_names
        wait_until(task.done, "a reload succeeds")
        self.recorder.record_note(f"reload_count={task.result()}")

    def add_reloads(self, operation: Fault) -> Fault:
        def run_operation() -> None:
            with self.reload_continuously():
                operation()
        run_operation.__name__ = f"{operation.__name__} during reloads"
        return run_operation

    def find_successor_pid(self, gateway: str) -> Optional[int]:
        with contextlib.suppress(FileNotFoundError):
            path = self.cluster.directory / f"run/{gateway}.pid.successor"
            return int(path.read_text().split()[0])
        return None

    def interrupt_reloads(self) -> None:
        """Kills or pauses one of the two processes, at a random time within a reload."""
        gateway = self.recorder.gateway
        for _ in range(INTERRUPTED_RELOAD_COUNT):
            start_time = time.monotonic()
            wait_until(lambda: self.try_reload(gateway), "a reload succeeds")
            reload_seconds = min(time.monotonic() - start_time, 0.3)
            predecessor_pid = self.cluster.get_pids()[gateway]
            task = self.recorder.executor.submit(self.try_reload, gateway)
            time.sleep(self.random.uniform(0, reload_seconds))
            pid = self.random.choice((self.find_successor_pid(gateway), None)) or predecessor_pid
            signal_number = self.random.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
            self.recorder.record_note(f"{signal_number.name} is_successor={pid != predecessor_pid}")
            with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as process:
                signal.pidfd_send_signal(process.fileno(), signal_number)
                self.sleep_randomly()
                signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)
            task.result()
            self.restart_exited_gateway(gateway)

    def restart_exited_gateway(self, gateway: str) -> None:
        """A process can outlive its SIGTERM, so only a write shows that the gateway stays."""
        start = time.monotonic_ns()

        def is_serving() -> bool:
            if self.cluster.get_pids()[gateway] is None:
                self.cluster.start_process(gateway)
            return min(self.recorder.last_write_starts) > start
        wait_until(is_serving, f"{gateway} acknowledges writes")

    @contextlib.contextmanager
    def restart_worker_concurrently(self) -> Iterator[None]:
        delay_seconds = self.random.uniform(0, 0.5)

        def restart_worker() -> None:
            time.sleep(delay_seconds)
            self.cluster.kill_processes("worker-0")
            self.cluster.start_process("worker-0")
        task = self.recorder.executor.submit(restart_worker)
        try:
            yield
        finally:
            task.result()

    def add_repository(self) -> str:
        """Returns its URL."""
        directory = self.cluster.directory / "repository"
        directory.mkdir(exist_ok=True)
        self.recorder.retry_command("repository", "add", REPOSITORY_OPTION[1], directory.as_uri())
        return str(directory.as_uri())

    def back_up_group(self, snapshot: str) -> None:
        with self.inject_concurrent_fault(0.4), self.restart_worker_concurrently():
            self.recorder.retry_command("backup", "create", "--consistency-group",
                                        self.recorder.group, snapshot, *REPOSITORY_OPTION)

    def follow_and_promote_standby(self) -> None:
        """Promotes a second site before, while or after it imports an increment."""
        with StandbySite(self.cluster, self.recorder, self.add_repository(),
                         self.random.getrandbits(32)) as site:
            with self.pin_snapshot() as base:
                self.back_up_group(base)
                site.create_standby()
                with self.pin_snapshot() as later:
                    site.cluster.kill_processes("worker-0")
                    self.back_up_group(later)
            site.cluster.start_process("worker-0")
            site.restart_some_processes(1)
            expected = [later] if self.random.random() < 0.5 else [base, later]
            if base not in expected:
                site.wait_for_snapshot(later)
            snapshot = site.promote_standby()
            self.recorder.record_note(f"promoted at {snapshot=}")
            assert snapshot in expected, f"the recovery point is {snapshot}, {expected=}"
            site.record_and_delete_volumes(snapshot)

    def back_up_and_restore(self) -> None:
        """Restores the group's incremental backup while a prune removes its base."""
        recorder = self.recorder
        self.add_repository()
        with self.pin_snapshot() as base, self.pin_snapshot() as snapshot:
            for name in (base, snapshot):
                self.back_up_group(name)
        for index, volume in enumerate(recorder.volumes):
            target = f"restored-{next(self.serial_numbers)}"
            with self.inject_concurrent_fault(0.4), self.restart_worker_concurrently():
                recorder.retry_command("repository", "resume-pruning", REPOSITORY_OPTION[1])
                recorder.retry_command("backup", "prune", volume, "--keep", 1, "--no-wait",
                                       *REPOSITORY_OPTION)
                self.retry_until(
                    lambda: any(item["volume"] == target
                                for item in recorder.retry_command("snapshot", "list")),
                    "backup", "restore", f"{volume}@{snapshot}", target, *REPOSITORY_OPTION)
            self.attach_copy(target)
            recorder.history.append_event(
                CopyRead(target, snapshot, index, [], recorder.read_export(target, index)))
            self.delete_volume(target)
        recorder.retry_command("backup", "verify", *REPOSITORY_OPTION)

    def add_key_rotations(self, operation: Fault) -> Fault:
        def run_operation() -> None:
            stopping = threading.Event()

            def rotate_keys() -> None:
                while not stopping.wait(0.5):
                    self.recorder.try_command("key", "rotate")
            task = self.recorder.executor.submit(rotate_keys)
            try:
                operation()
            finally:
                stopping.set()
            task.result()
            status = self.recorder.retry_command("key", "rotate")
            assert [key["id"] for key in status["wrapping_keys"]] == [
                status["current_wrapping_key"]], status
        run_operation.__name__ = f"{operation.__name__} during key rotations"
        return run_operation

    def list_overlaps(self) -> list[Fault]:
        rotations = map(self.add_key_rotations, (
            self.kill_all_processes, self.fail_over_managers, self.restore_old_catalog,
            self.export_and_import_snapshots, self.add_reloads(self.back_up_and_restore),
            self.add_reloads(self.finish_migration)) if self.is_encrypted else ())
        return [self.interrupt_reloads, self.back_up_and_restore, self.follow_and_promote_standby,
                self.lose_quorum, *rotations,
                *map(self.add_reloads, self.list_reloadable_operations())]

    def list_reloadable_operations(self) -> list[Fault]:
        """Those that signal no gateway by its name."""
        return [
            self.kill_some_processes, self.pause_some_processes, self.empty_disk,
            self.kill_node_without_control_plane, self.fence_hypervisor, self.renew_attachment,
            self.finish_migration, self.abort_migration, self.race_abort_with_handover,
            self.clone_resize_and_revert]
