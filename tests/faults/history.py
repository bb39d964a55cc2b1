"""The record of what clients sent and received. Times are monotonic nanoseconds."""

import json
import struct
import threading
import zlib
from pathlib import Path
from typing import NamedTuple, Union, get_args

BLOCK_SIZE = 4096
BLOCK_MAGIC = b"FAULTBLK"
EXTENT_BLOCK_COUNT = 1024
# Of a request that a restarted gateway executes again.
ANY_GATEWAY_PID = -1
# Values other than these two are the unique id of a write.
ZERO = 0
CORRUPT = -1
# Outcomes other than these two are the errno name of an NBD error reply.
OK = "ok"
DISCONNECTED = "disconnected"
# The text of a Note. Without the final read, a lost write can go unnoticed.
READ_BACK_COMPLETE = "all data was read back"


class VolumeLayout(NamedTuple):
    """A history has one for each volume that it writes."""
    volume: int
    block_size_bytes: int  # The unit of the history's addresses.
    stripe_size_bytes: int


class Request(NamedTuple):
    kind: str  # "read" or "write". A trim is a write of ZERO.
    volume: int
    first_block: int
    values: list[int]  # One for each block. Empty for a failed read.
    start: int
    end: int
    outcome: str
    attachment: int  # Negative at the destination of a migration, which fences nothing yet.
    gateway_pid: int
    # When that process created its socket, by the wall clock. It distinguishes reuses of the pid.
    gateway_listen_time: int = 0


class SnapshotRead(NamedTuple):
    """One complete read of a snapshot. `start` and `end` bound its `snapshot create`."""
    name: str
    start: int
    end: int
    values: list[list[int]]  # By volume, then block.


class CopyRead(NamedTuple):
    """One complete read of `export`, a clone or an import of one volume's `snapshot`."""
    export: str
    snapshot: str
    volume: int
    changes: list[tuple[int, int]]  # The (block, value) of each later write, in order.
    values: list[int]


class Reattachment(NamedTuple):
    """`attachment` was fenced after `start` and before `end`."""
    attachment: int
    start: int
    end: int


class QuorumLoss(NamedTuple):
    """Two of the three copies of every block were unreachable from `start` to `end`."""
    start: int
    end: int


class Note(NamedTuple):
    time: int
    text: str


Event = Union[VolumeLayout, Request, SnapshotRead, CopyRead, Reattachment, QuorumLoss, Note]
EVENT_TYPES = {event_type.__name__: event_type for event_type in get_args(Event)}


def encode_block(volume: int, block: int, value: int, block_size: int = BLOCK_SIZE) -> bytes:
    """Repeats the block's address and write id, so a torn or misdirected block is detected."""
    header = struct.pack("<8sQIQ", BLOCK_MAGIC, value, volume, block)
    return (header + struct.pack("<I", zlib.crc32(header))) * (block_size // 32)


def decode_blocks(volume: int, first_block: int, data: bytes,
                  block_size: int = BLOCK_SIZE) -> list[int]:
    values = []
    zeros = bytes(block_size)
    for block, offset in enumerate(range(0, len(data), block_size), first_block):
        contents = data[offset:offset + block_size]
        value = int.from_bytes(contents[8:16], "little")
        expected = zeros if value == ZERO else encode_block(volume, block, value, block_size)
        values.append(value if contents == expected else CORRUPT)
    return values


class HistoryWriter:
    """Appends one JSON line for each event, from any thread."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("w")
        self.lock = threading.Lock()

    def append_event(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, *event], separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)


def load_history(path: Path) -> list[Event]:
    with path.open() as file:
        return [EVENT_TYPES[name](*fields) for name, *fields in map(json.loads, file)]
