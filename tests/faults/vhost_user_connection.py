"""A vhost-user front end and virtio-blk driver with one queue, for the recorder.

Like QEMU, it keeps its ring and inflight region across a reconnection, so a request outlives a
restart of the gateway.
"""

import contextlib
import ctypes
import enum
import mmap
import os
import select
import socket
import struct
import time
from typing import BinaryIO, Callable, Optional

from faults.connection import RequestError
from faults.history import ANY_GATEWAY_PID, DISCONNECTED

Message = enum.IntEnum("Message", {
    "SET_FEATURES": 2, "SET_OWNER": 3, "SET_MEM_TABLE": 5, "SET_VRING_NUM": 8, "SET_VRING_ADDR": 9,
    "SET_VRING_BASE": 10, "SET_VRING_KICK": 12, "SET_VRING_CALL": 13, "SET_PROTOCOL_FEATURES": 16,
    "SET_VRING_ENABLE": 18, "GET_CONFIG": 24, "GET_INFLIGHT_FD": 31, "SET_INFLIGHT_FD": 32})
FEATURES = 1 << 30 | 1 << 32  # PROTOCOL_FEATURES and VERSION_1.
PROTOCOL_FEATURES = 1 << 9 | 1 << 12  # CONFIG and INFLIGHT_SHMFD.
REQUEST_TYPES = {"read": 0, "write": 1, "trim": 11}
NEXT_FLAG, WRITABLE_FLAG = 1, 2
QUEUE_SIZE = 512
AVAILABLE_OFFSET, USED_OFFSET, FIRST_SLOT_OFFSET = 8192, 12288, 20480
# A slot has the header, status and data of one request.
STATUS_OFFSET, DATA_OFFSET, SLOT_BYTES, SLOT_COUNT = 16, 4096, 4096 + (1 << 20), 128


def open_descriptor(descriptor: int) -> BinaryIO:
    return open(descriptor, "r+b", buffering=0)


class VhostUserConnection:
    """Has the interface of Connection.submit_request()."""

    gateway_pid = ANY_GATEWAY_PID
    gateway_listen_time = 0

    def __init__(self, socket_path: str, is_cancelled: Callable[[], bool]) -> None:
        self.socket_path = socket_path
        self.is_cancelled = is_cancelled
        self.memory_file = open_descriptor(os.memfd_create("guest"))
        self.memory_file.truncate(FIRST_SLOT_OFFSET + SLOT_COUNT * SLOT_BYTES)
        self.memory = mmap.mmap(self.memory_file.fileno(), 0)
        # Each access is one machine instruction.
        self.available_index = ctypes.c_uint16.from_buffer(self.memory, AVAILABLE_OFFSET + 2)
        self.used_index = ctypes.c_uint16.from_buffer(self.memory, USED_OFFSET + 2)
        self.consumed_index = 0
        self.pending_heads: set[int] = set()
        self.kick, self.call = (open_descriptor(os.eventfd(0, os.EFD_NONBLOCK)) for _ in range(2))
        self.inflight_region: Optional[tuple[bytes, BinaryIO]] = None
        if not self.try_connect():
            raise RequestError(DISCONNECTED)

    def send_message(self, message: int, payload: bytes = b"", *files: BinaryIO) -> None:
        socket.send_fds(self.socket, [struct.pack("<III", message, 1, len(payload)) + payload],
                        [file.fileno() for file in files])

    def receive_reply(self) -> tuple[bytes, list[BinaryIO]]:
        data, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if len(data) <= 12:
            raise ConnectionRefusedError(self.socket_path)
        return data[12:], list(map(open_descriptor, descriptors))

    def try_connect(self) -> bool:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(30)
        with contextlib.suppress(OSError):
            self.socket.connect(self.socket_path)
            self.start_device()
            return True
        self.socket.close()
        return False

    def start_device(self) -> None:
        send = self.send_message
        send(Message.SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        send(Message.SET_OWNER)
        if self.inflight_region is None:
            send(Message.GET_CONFIG, struct.pack("<III8x", 0, 8, 0))
            self.receive_reply()
            send(Message.GET_INFLIGHT_FD, struct.pack("<16xHH4x", 1, QUEUE_SIZE))
            description, (file,) = self.receive_reply()
            self.inflight_region = description, file
        send(Message.SET_FEATURES, struct.pack("<Q", FEATURES))
        send(Message.SET_INFLIGHT_FD, *self.inflight_region)
        send(Message.SET_MEM_TABLE, struct.pack("<I4xQQQQ", 1, 0, len(self.memory), 0, 0),
             self.memory_file)
        send(Message.SET_VRING_NUM, struct.pack("<II", 0, QUEUE_SIZE))
        send(Message.SET_VRING_BASE, struct.pack("<II", 0, self.used_index.value))
        send(Message.SET_VRING_ADDR, struct.pack("<8xQQQ8x", 0, USED_OFFSET, AVAILABLE_OFFSET))
        send(Message.SET_VRING_KICK, bytes(8), self.kick)
        send(Message.SET_VRING_CALL, bytes(8), self.call)
        send(Message.SET_VRING_ENABLE, struct.pack("<II", 0, 1))

    def collect_completions(self) -> None:
        while self.consumed_index != self.used_index.value:
            head, = struct.unpack_from(
                "<I", self.memory, USED_OFFSET + 4 + 8 * (self.consumed_index % QUEUE_SIZE))
            assert head in self.pending_heads, f"the completed {head=} is not in flight"
            self.pending_heads.remove(head)
            self.consumed_index = (self.consumed_index + 1) % (1 << 16)

    def wait_for_interrupt(self) -> None:
        if self.socket.fileno() < 0 and not self.try_connect():
            time.sleep(0.05)
            return
        poller = select.poll()
        for source in (self.call, self.socket):
            poller.register(source, select.POLLIN)
        if self.socket.fileno() in dict(poller.poll(200)):
            self.socket.close()
        self.call.read(8)

    def submit_request(self, kind: str, offset: int, data: bytes,
                       queue_index: int = 0) -> Callable[[], bytes]:
        head, slot = 3 * queue_index, FIRST_SLOT_OFFSET + queue_index * SLOT_BYTES
        if kind == "trim":
            data = struct.pack("<QII", offset // 512, len(data) // 512, 0)
        elif kind == "read":
            data = b"\xff" * len(data)  # It decodes as corrupt.
        data_range = slice(slot + DATA_OFFSET, slot + DATA_OFFSET + len(data))
        self.memory[data_range] = data
        struct.pack_into("<I4xQB", self.memory, slot, REQUEST_TYPES[kind], offset // 512, 0xff)
        struct.pack_into(
            "<" + 3 * "QIHH", self.memory, 16 * head, slot, STATUS_OFFSET, NEXT_FLAG, head + 1,
            data_range.start, len(data), NEXT_FLAG | WRITABLE_FLAG * (kind == "read"), head + 2,
            slot + STATUS_OFFSET, 1, WRITABLE_FLAG, 0)
        struct.pack_into("<H", self.memory,
                         AVAILABLE_OFFSET + 4 + 2 * (self.available_index.value % QUEUE_SIZE), head)
        self.pending_heads.add(head)
        self.available_index.value += 1
        os.eventfd_write(self.kick.fileno(), 1)

        def wait_for_reply() -> bytes:
            while head in self.pending_heads:
                if self.is_cancelled():
                    raise RequestError(DISCONNECTED)
                self.wait_for_interrupt()
                self.collect_completions()
            if self.memory[slot + STATUS_OFFSET] != 0:
                raise RequestError("EIO")
            return self.memory[data_range]
        return wait_for_reply
