"""An NBD connection whose waits release the GIL and can be cancelled."""

import os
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
        # By queue index and size. With libnbd 1.14, a new nbd.Buffer for each request leaks memory.
        self.buffers: dict[tuple[int, int], bytearray] = {}
        self.handle = nbd.NBD()
        self.handle.set_export_name(export)
        try:
            # Not the start time in /proc, because a reload passes the socket on and then exits.
            self.gateway_listen_time = os.stat(socket_path).st_mtime_ns
            self.handle.aio_connect_unix(socket_path)
            if os.stat(socket_path).st_mtime_ns != self.gateway_listen_time:
                raise RequestError(DISCONNECTED)  # Either of two processes may have accepted.
            self.poll_until(self.handle.aio_is_ready)
        except (nbd.Error, FileNotFoundError) as error:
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

    def convert_error(self, error: nbd.Error) -> RequestError:
        is_disconnected = self.handle.aio_is_closed() or self.handle.aio_is_dead()
        return RequestError(DISCONNECTED if is_disconnected else error.errno)

    def submit_request(self, kind: str, offset: int, data: bytes,
                       queue_index: int = 0) -> Callable[[], bytes]:
        """Sends a "read", "write" or "trim" of len(data) bytes.

        Returns a function that waits for the reply, and returns the buffer or raises RequestError.
        Concurrent requests need distinct values of `queue_index`.
        """
        buffer = self.buffers.setdefault((queue_index, len(data)), bytearray(len(data)))
        buffer[:] = b"\xff" * len(data) if kind == "read" else data  # 0xff decodes as corrupt.
        submit_error = None
        try:
            if kind == "read":
                cookie = self.handle.aio_pread(buffer, offset)
            elif kind == "write":
                cookie = self.handle.aio_pwrite(buffer, offset)
            else:
                cookie = self.handle.aio_trim(len(data), offset)
        except nbd.Error as error:
            submit_error = self.convert_error(error).args

        def wait_for_reply() -> bytes:
            if submit_error:
                raise RequestError(*submit_error)
            try:
                self.poll_until(lambda: self.handle.aio_command_completed(cookie))
            except nbd.Error as error:
                raise self.convert_error(error)
            return bytes(buffer)
        return wait_for_reply

    def read_bytes(self, offset: int, size: int) -> bytes:
        return self.submit_request("read", offset, bytes(size))()

    def write_bytes(self, offset: int, data: bytes) -> None:
        self.submit_request("write", offset, data)()

    def trim_bytes(self, offset: int, size: int) -> None:
        self.submit_request("trim", offset, bytes(size))()
