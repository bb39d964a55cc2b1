"""Runs the guest of guest_image.py in QEMU, with software emulation."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Sequence

from support.cluster import TIMEOUT_SECONDS, Cluster, run_program, wait_until
from support.guest_image import GuestImage

KERNEL_COMMAND_LINE = "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off"
BALANCE_QUERY = """
SELECT count(*), coalesce(sum(delta), 0), (SELECT sum(abalance) FROM pgbench_accounts),
  (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)
FROM pgbench_history"""
# Verifies every page's checksum and structure, and that each index has every row.
STRUCTURE_QUERY = """
SELECT count(*) FROM pg_class, verify_heapam(oid) WHERE relname LIKE 'pgbench%' AND relkind = 'r';
SELECT count(*) FROM pg_class, bt_index_check(oid, true) WHERE relname LIKE 'pgbench%_pkey'"""


def import_disk(cluster: Cluster, path: Path, name: str, *options: str) -> None:
    cluster.run_command("volume", "create", name, "--size", path.stat().st_size, *options)
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    run_program("qemu-img", "convert", "-n", "--target-is-zero", "-f", "raw", "-O", "raw", path,
                cluster.get_nbd_uri(name))


def make_disk_options(export: str, nbd_socket: str, index: int) -> list[str]:
    """The options of docs/operations/qemu.md, but an error reaches the guest (no pause)."""
    return [
        "-blockdev", f"driver=nbd,node-name=disk{index},server.type=unix,server.path={nbd_socket},"
        f"export={export},reconnect-delay=86400,discard=unmap",
        "-device", f"virtio-blk-pci,drive=disk{index},werror=report,rerror=report"]


class GuestShell:
    """Runs commands in a shell on the guest's serial port."""

    console: socket.socket

    def __init__(self) -> None:
        self.transcript = ""

    def read_console_until(self, pattern: str) -> re.Match[str]:
        start = len(self.transcript)
        while not (match := re.search(pattern, self.transcript[start:], re.DOTALL)):
            data = self.console.recv(65536)
            assert data, f"QEMU exited before the guest printed {pattern!r}"
            self.transcript += data.decode(errors="replace").replace("\r", "")
        return match

    def run_command(self, command: str) -> str:
        """Returns the output of a shell command, which must succeed."""
        self.console.sendall(f"echo '<'output'>'; {command}; echo \"</output $?>\"\n".encode())
        match = self.read_console_until(r"<output>\n(.*)</output (\d+)>")
        assert match[2] == "0", f"{command!r} exited with {match[2]}: {match[1]}"
        return match[1].strip()

    def query_numbers(self, statements: str) -> list[int]:
        output = self.run_command(f"psql -P pager=off -Atc \"{' '.join(statements.split())}\"")
        return [int(value) for value in re.split(r"[|\n]", output)]

    def start_database(self) -> None:
        self.run_command(
            f"su postgres -c \"$(which pg_ctl) start -s -t {TIMEOUT_SECONDS} -l /tmp/postgres.log\""
            " || { cat /tmp/postgres.log; false; }")

    def start_load(self) -> None:
        self.run_command("(pgbench --no-vacuum --client=4 --time=3600 >/tmp/pgbench.log 2>&1 &)")
        self.wait_for_commits()

    def count_commits(self) -> int:
        """A row is visible only after its commit record has been flushed."""
        return self.query_numbers("SELECT count(*) FROM pgbench_history")[0]

    def wait_for_commits(self, count: int = 100) -> None:
        target = self.count_commits() + count
        wait_until(lambda: self.count_commits() >= target, f"commit_count={target}")

    def assert_no_errors(self) -> None:
        """pgbench is still running, and neither Linux nor PostgreSQL has seen an error."""
        self.run_command("pidof pgbench")
        self.run_command("! grep -iE 'error|fatal|panic' /tmp/pgbench.log /tmp/postgres.log")
        self.run_command("! dmesg | grep -E 'I/O error|EXT4-fs (error|warning)'")

    def verify_database(self) -> int:
        """Checks the structure and pgbench's balances, and returns the number of commits."""
        assert self.query_numbers(STRUCTURE_QUERY) == [0, 3]
        commit_count, *balances = self.query_numbers(BALANCE_QUERY)
        assert len(set(balances)) == 1, f"the sums of the four tables differ: {balances}"
        return commit_count


class Guest(GuestShell):
    """One QEMU process. Closing it is a power loss."""

    def __init__(self, image: GuestImage, nbd_socket: str, exports: list[str],
                 is_incoming: bool = False, qemu_options: Sequence[str] = ()) -> None:
        super().__init__()
        with contextlib.ExitStack() as stack:
            # A socket's path is limited to 107 bytes, which pytest's directories can exceed.
            directory = Path(tempfile.mkdtemp())
            stack.callback(shutil.rmtree, directory)
            self.migration_uri = f"unix:{directory}/migration"
            self.console, console_peer = socket.socketpair()
            monitor, monitor_peer = socket.socketpair()
            for connection in (self.console, monitor):
                stack.enter_context(connection).settimeout(TIMEOUT_SECONDS)
            self.monitor = stack.enter_context(monitor.makefile("rw"))
            with console_peer, monitor_peer:
                self.process = stack.enter_context(subprocess.Popen([
                    "qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults",
                    "-display", "none", "-no-reboot", "-kernel", image.kernel,
                    "-initrd", image.initramfs,
                    "-append", KERNEL_COMMAND_LINE,
                    "-chardev", f"socket,id=console,fd={console_peer.fileno()}",
                    "-serial", "chardev:console",
                    "-chardev", f"socket,id=monitor,fd={monitor_peer.fileno()}",
                    "-mon", "monitor,mode=control", *qemu_options,
                    *(option for index, export in enumerate(exports)
                      for option in make_disk_options(export, nbd_socket, index)),
                    *(["-incoming", self.migration_uri] if is_incoming else [])],
                    pass_fds=[console_peer.fileno(), monitor_peer.fileno()]))
            stack.callback(self.process.kill)
            stack.callback(lambda: print(self.transcript))  # pytest shows it after a failure.
            self.execute_monitor_command("qmp_capabilities")
            if not is_incoming:
                self.read_console_until("guest-is-ready")
            self.cleanup = stack.pop_all()

    def close(self) -> None:
        self.cleanup.close()

    def execute_monitor_command(self, name: str, arguments: dict[str, Any] | None = None) -> Any:
        print(json.dumps({"execute": name, "arguments": arguments or {}}), file=self.monitor,
              flush=True)
        for line in self.monitor:
            message = json.loads(line)
            assert "error" not in message, message
            if "return" in message:
                return message["return"]
        raise AssertionError(f"QEMU exited with status {self.process.wait()}")

    def get_migration_status(self) -> str:
        status = self.execute_monitor_command("query-migrate")
        assert status["status"] != "failed", status
        return str(status["status"])

    def assert_no_errors(self) -> None:
        super().assert_no_errors()
        for disk in self.execute_monitor_command("query-blockstats"):
            assert disk["stats"]["wr_operations"] > 0
            assert not {name: count for name, count in disk["stats"].items()
                        if name.startswith("failed_") and count > 0}
