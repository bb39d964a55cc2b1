"""An NBD connection whose waits release the GIL and can be cancelled."""

import select
import socket
import struct
from typing import Callable

import nbd

from faults.history import DISCONNECTED


class RequestError(Exception):
    """Its argument is an outcome: DISCONNECTED or an errno name."""


class Connection:
    def __init__(self, socket_path: str, export: str, is_cancelled: Callable[[], bool]) -> None:
        self.is_cancelled = is_cancelled
        # By size. With libnbd 1.14, a new nbd.Buffer for each request leaks memory.
        self.buffers: dict[int, bytearray] = {}
        self.handle = nbd.NBD()
        self.handle.set_export_name(export)
        try:
            self.handle.aio_connect_unix(socket_path)
            self.poll_until(self.handle.aio_is_ready)
        except nbd.Error as error:
            raise RequestError(DISCONNECTED) from error
        with socket.fromfd(self.handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as peer:
            credentials = peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        self.gateway_pid: int = struct.unpack("3i", credentials)[0]

    def poll_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            if self.is_cancelled() or self.handle.aio_is_closed() or self.handle.aio_is_dead():
                raise RequestError(DISCONNECTED)
            direction = self.handle.aio_get_direction()
            poller = select.poll()
            poller.register(self.handle.aio_get_fd(),
                            (select.POLLIN if direction & nbd.AIO_DIRECTION_READ else 0)
                            | (select.POLLOUT if direction & nbd.AIO_DIRECTION_WRITE else 0))
            if poller.poll(200):
                self.handle.poll(0)

    def run_request(self, submit: Callable[[], int]) -> None:
        try:
            cookie = submit()
            self.poll_until(lambda: self.handle.aio_command_completed(cookie))
        except nbd.Error as error:
            raise RequestError(error.errno if self.handle.aio_is_ready() else DISCONNECTED)

    def get_buffer(self, size: int) -> bytearray:
        return self.buffers.setdefault(size, bytearray(size))

    def read_bytes(self, offset: int, size: int) -> bytes:
        buffer = self.get_buffer(size)
        buffer[:] = b"\xff" * size  # An unfilled buffer decodes as corrupt.
        self.run_request(lambda: self.handle.aio_pread(buffer, offset))
        return bytes(buffer)

    def write_bytes(self, offset: int, data: bytes) -> None:
        buffer = self.get_buffer(len(data))
        buffer[:] = data
        self.run_request(lambda: self.handle.aio_pwrite(buffer, offset))

    def trim_bytes(self, offset: int, size: int) -> None:
        self.run_request(lambda: self.handle.aio_trim(size, offset))
