"""Usage: fault_device_server.py MOUNT_PATH IMAGE_PATH

Serves IMAGE_PATH as a FUSE file that injects faults, until standard input ends. Each input line is
a JSON array with a method of FaultServer and its arguments, and gets one line with the result.
"""

import contextlib
import ctypes
import dataclasses
import errno
import json
import mmap
import os
import random
import select
import struct
import sys
import time
from typing import Optional

BLOCK_BYTES = 4096
SECTOR_BYTES = 512
MAX_WRITE_BYTES = 1 << 20
BLOCK_DAMAGES = ("garbled", "zeroed", "unreadable")
# From <linux/fuse.h> and <sys/mount.h>.
FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = (
    2, 3, 14, 15, 16, 17, 18, 20, 25, 26, 36)
BIG_WRITES, ASYNC_DIO, MAX_PAGES = 1 << 5, 1 << 15, 1 << 22
DIRECT_IO, PARALLEL_DIRECT_WRITES = 1 << 0, 1 << 6
IN_HEADER, TRANSFER = struct.Struct("<4xIQ24x"), struct.Struct("<8xQI12xI4x")
MNT_DETACH = 2
OPERATIONS = {READ: "read", WRITE: "write", FSYNC: "flush"}


@dataclasses.dataclass
class Rule:
    action: str
    operation: str
    first_block: int
    end_block: int
    remaining_count: int  # Negative for no limit.


@dataclasses.dataclass
class Request:
    request_id: int
    operation: str
    offset: int
    size: int
    is_durable: bool
    due_time: float
    actions: set[str] = dataclasses.field(default_factory=set)
    # The blocks that the request makes durable, with the id of the write of each.
    covered_writes: dict[int, int] = dataclasses.field(default_factory=dict)

    def list_blocks(self) -> range:
        return range(self.offset // BLOCK_BYTES, -(-(self.offset + self.size) // BLOCK_BYTES))


@dataclasses.dataclass
class DirtyBlock:
    durable_contents: bytes
    write_id: int
    is_answered: bool = False


class FaultServer:
    def __init__(self, descriptor: int, image: mmap.mmap) -> None:
        self.descriptor = descriptor
        self.image = image
        self.rules: list[Rule] = []
        self.requests: list[Request] = []
        self.dirty_blocks: dict[int, DirtyBlock] = {}
        self.unreadable_blocks: set[int] = set()  # Each fails reads until it is written.
        self.match_count = 0
        self.delay_seconds = 0.0
        self.is_powered = True

    def add_rule(self, action: str, operation: str, first_block: int, end_block: int,
                 count: int) -> None:
        self.rules.append(Rule(action, operation, first_block, end_block, count))

    def clear_rules(self) -> None:
        self.rules.clear()
        for request in self.requests:
            request.actions.discard("hang")

    def clear_unreadable_blocks(self) -> None:
        self.unreadable_blocks.clear()

    def get_match_count(self) -> int:
        return self.match_count

    def set_delay(self, delay_seconds: float) -> None:
        self.delay_seconds = delay_seconds

    def set_power(self, is_powered: bool) -> None:
        self.is_powered = is_powered
        if not is_powered:
            for request in self.requests:
                self.send_reply(request.request_id, error_number=errno.EIO)
            self.requests.clear()

    def discard_unflushed_writes(self, first_block: int, end_block: int) -> int:
        blocks = [block for block in self.dirty_blocks if first_block <= block < end_block]
        for block in blocks:
            self.image[block * BLOCK_BYTES:(block + 1) * BLOCK_BYTES] = (
                self.dirty_blocks.pop(block).durable_contents)
        return len(blocks)

    def tear_unflushed_writes(self, seed: float, damage_unit: Optional[str]) -> int:
        generator = random.Random(seed)
        loss_probability = generator.choice((0, 0.01, 0.1, 0.5, 1))
        unit_bytes = generator.choice((SECTOR_BYTES, BLOCK_BYTES))
        dirty_blocks, self.dirty_blocks = self.dirty_blocks, {}
        for block, state in dirty_blocks.items():
            for start in range(0, BLOCK_BYTES, unit_bytes):
                if generator.random() < loss_probability:
                    self.image.seek(block * BLOCK_BYTES + start)
                    self.image.write(state.durable_contents[start:start + unit_bytes])
        if damage_unit:
            blocks = generator.sample(list(dirty_blocks), len(dirty_blocks))
            for block in {dirty_blocks[block].write_id: block for block in blocks}.values():
                if damage_unit == "block":
                    self.damage_block(block, generator.choice(BLOCK_DAMAGES))
                else:
                    self.image.seek(
                        block * BLOCK_BYTES + generator.randrange(0, BLOCK_BYTES, SECTOR_BYTES))
                    self.image.write(generator.randbytes(SECTOR_BYTES))
        return len(dirty_blocks)

    def damage_block(self, block: int, damage: str) -> None:
        self.image.seek(block * BLOCK_BYTES)
        self.image.write(bytes(BLOCK_BYTES) if damage == "zeroed"
                         else random.Random(block).randbytes(BLOCK_BYTES))
        if damage == "unreadable":
            self.unreadable_blocks.add(block)

    def send_reply(self, request_id: int, payload: bytes = b"", error_number: int = 0) -> None:
        with contextlib.suppress(FileNotFoundError):  # The kernel has abandoned the request.
            os.writev(self.descriptor,
                      [struct.pack("<IiQ", 16 + len(payload), -error_number, request_id), payload])

    def handle_message(self, message: memoryview) -> None:
        opcode, request_id = IN_HEADER.unpack_from(message)
        body = message[IN_HEADER.size:]
        if opcode in OPERATIONS:
            offset, size, flags = (0, 0, 0) if opcode == FSYNC else TRANSFER.unpack_from(body)
            self.start_request(Request(request_id, OPERATIONS[opcode], offset, size,
                                       bool(flags & os.O_DSYNC),
                                       time.monotonic() + self.delay_seconds), body[TRANSFER.size:])
        elif opcode == INIT:
            self.send_reply(request_id, struct.pack(
                "<II4xIHHI4xH34x", 7, 31, BIG_WRITES | ASYNC_DIO | MAX_PAGES, 4096, 4096,
                MAX_WRITE_BYTES, MAX_WRITE_BYTES // mmap.PAGESIZE))
        elif opcode == GETATTR:
            self.send_reply(request_id, struct.pack(
                "<Q8xQQQ36xII12xI4x", 3600, 1, len(self.image), len(self.image) // 512, 0o100600, 1,
                BLOCK_BYTES))
        elif opcode == OPEN:
            self.send_reply(request_id, struct.pack("<8xI4x", DIRECT_IO | PARALLEL_DIRECT_WRITES))
        elif opcode == STATFS:
            self.send_reply(request_id, bytes(80))
        elif opcode not in (FORGET, INTERRUPT):
            self.send_reply(request_id,
                            error_number=0 if opcode in (RELEASE, FLUSH) else errno.ENOSYS)

    def start_request(self, request: Request, data: memoryview) -> None:
        if not self.is_powered:
            self.send_reply(request.request_id, error_number=errno.EIO)
            return
        blocks = request.list_blocks()
        for rule in self.rules:
            is_overlapping = rule.first_block < blocks.stop and blocks.start < rule.end_block
            if (rule.operation == request.operation and rule.remaining_count != 0
                    and (is_overlapping or request.operation == "flush")):
                rule.remaining_count -= 1
                self.match_count += 1
                request.actions.add(rule.action)
        if request.operation == "read" and not self.unreadable_blocks.isdisjoint(blocks):
            request.actions.add("error")
        if request.operation == "write" and "drop" not in request.actions:
            self.unreadable_blocks.difference_update(blocks)
            for block in blocks:
                contents = (self.dirty_blocks[block].durable_contents if block in self.dirty_blocks
                            else self.image[block * BLOCK_BYTES:(block + 1) * BLOCK_BYTES])
                self.dirty_blocks[block] = DirtyBlock(contents, request.request_id)
                request.covered_writes[block] = request.request_id
            self.image[request.offset:request.offset + request.size] = data
        if request.operation == "flush" and "drop" not in request.actions:
            request.covered_writes = {block: state.write_id for block, state
                                      in self.dirty_blocks.items() if state.is_answered}
        self.requests.append(request)

    def finish_request(self, request: Request) -> None:
        if "error" in request.actions:
            self.send_reply(request.request_id, error_number=errno.EIO)
            return
        for block, write_id in request.covered_writes.items():
            if (state := self.dirty_blocks.get(block)) and state.write_id == write_id:
                state.is_answered = True
                if request.is_durable or request.operation == "flush":
                    del self.dirty_blocks[block]
        if request.operation == "write":
            self.send_reply(request.request_id, struct.pack("<I4x", request.size))
        else:
            self.send_reply(request.request_id,
                            self.image[request.offset:request.offset + request.size])

    def finish_due_requests(self) -> Optional[float]:
        """Returns the seconds until the next request is due."""
        now = time.monotonic()
        requests, self.requests = self.requests, []
        for request in requests:
            if "hang" in request.actions or request.due_time > now:
                self.requests.append(request)
            else:
                self.finish_request(request)
        return min((request.due_time - now for request in self.requests
                    if "hang" not in request.actions), default=None)

    def serve_requests(self) -> None:
        buffer = bytearray(MAX_WRITE_BYTES + 8192)
        while True:
            readable = select.select([self.descriptor, sys.stdin], [], [],
                                     self.finish_due_requests())[0]
            with contextlib.suppress(BlockingIOError):
                self.handle_message(memoryview(buffer)[:os.readv(self.descriptor, [buffer])])
            if sys.stdin in readable:
                if not (line := sys.stdin.readline()):
                    return
                method, *arguments = json.loads(line)
                print(json.dumps(getattr(self, method)(*arguments)), flush=True)


def serve_file(mount_path: str, image_path: str) -> None:
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
    options = f"fd={descriptor},rootmode=100000,user_id=0,group_id=0"
    if libc.mount(b"fault_device", mount_path.encode(), b"fuse", ctypes.c_ulong(0),
                  options.encode()) != 0:
        raise OSError(ctypes.get_errno(), "cannot mount FUSE", mount_path)
    try:
        with open(image_path, "r+b") as file:
            FaultServer(descriptor, mmap.mmap(file.fileno(), 0)).serve_requests()
    finally:
        libc.umount2(mount_path.encode(), MNT_DETACH)


if __name__ == "__main__":
    serve_file(*sys.argv[1:])
