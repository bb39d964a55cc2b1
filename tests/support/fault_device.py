"""A formatted store on a FUSE file with a volatile write cache, whose commands can fail or hang."""

import contextlib
import json
import mmap
import os
import subprocess
import sys
from pathlib import Path
from typing import Any, Optional

import pytest

from support.cluster import run_steadydisk
from support.fault_device_server import BLOCK_BYTES
from support.journal import get_journal_blocks


class FaultDevice:
    """The node opens `path`. `image` maps the readable contents. `stack` unmounts the file.

    Skips the test without root and FUSE. docs/internals/store-format.md has the block ranges.
    """

    def __init__(self, stack: contextlib.ExitStack, path: Path, size_bytes: int) -> None:
        if os.geteuid() != 0 or not os.path.exists("/dev/fuse"):
            pytest.skip("a fault device needs root and /dev/fuse")
        self.path = path
        block_count = size_bytes // BLOCK_BYTES
        self.all_blocks = range(block_count)
        self.superblocks = range(32)
        self.journal = get_journal_blocks(block_count)
        self.checkpoint_log = range(self.journal.stop, self.journal.stop
                                    + max(block_count // 48, min(block_count // 8, 4096)))
        self.slots = range(self.checkpoint_log.stop, block_count)

        self.image_path = image_path = path.with_suffix(".image")
        run_steadydisk("format", image_path, "--size", size_bytes)
        with image_path.open("r+b") as file:
            self.image = stack.enter_context(mmap.mmap(file.fileno(), 0))
        path.touch()
        self.server = stack.enter_context(subprocess.Popen(
            [sys.executable, Path(__file__).with_name("fault_device_server.py"), path, image_path],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.get_match_count()  # The reply follows the mount.

    def erase_store(self) -> None:
        run_steadydisk("format", "--erase", self.image_path)
        self.call_server("clear_unreadable_blocks")

    def call_server(self, method: str, *arguments: object) -> Any:
        print(json.dumps([method, *arguments]), file=self.server.stdin, flush=True)
        return json.loads(self.server.stdout.readline())

    def add_rule(self, action: str, operation: str, blocks: range, count: int = -1) -> None:
        """Applies `action` to the next `count` commands that overlap `blocks`, by default to all.

        `operation` is "read", "write" or "flush". `action` is "error", "hang", or "drop", which
        reports success without any effect. A write that fails or hangs is readable, but unflushed.
        """
        self.call_server("add_rule", action, operation, blocks.start, blocks.stop, count)

    def clear_rules(self) -> None:
        """Also completes the hung commands."""
        self.call_server("clear_rules")

    def get_match_count(self) -> int:
        return int(self.call_server("get_match_count"))

    def set_delay(self, delay_seconds: float) -> None:
        self.call_server("set_delay", delay_seconds)

    def set_power(self, is_powered: bool) -> None:
        """Without power, every command fails, including those in flight."""
        self.call_server("set_power", is_powered)

    def discard_unflushed_writes(self, blocks: range) -> int:
        """Reverts `blocks` to their durable contents, and returns how many were unflushed."""
        return int(self.call_server("discard_unflushed_writes", blocks.start, blocks.stop))

    def tear_unflushed_writes(self, seed: float, damage_unit: Optional[str] = None) -> int:
        """Reverts random unflushed sectors, and returns how many blocks were unflushed.

        With `damage_unit` "sector", 512 bytes of each unflushed write get random contents. With
        "block", one block of each is garbled, zeroed or unreadable.
        """
        return int(self.call_server("tear_unflushed_writes", seed, damage_unit))
