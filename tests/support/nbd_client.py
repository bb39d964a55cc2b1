"""An NBD client for requests that may never get a reply."""

import contextlib
import time

import nbd

from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, connect_new_client, wait_until


class NbdClient:
    """A request raises nbd.Error for an error reply, and TimeoutError after `timeout_seconds`."""

    def __init__(self, cluster: Cluster, export: str, gateway: str = "gateway-0") -> None:
        """Waits until `gateway` has the export."""
        socket_path = cluster.get_nbd_socket(gateway)

        def try_connect() -> bool:
            with contextlib.suppress(nbd.Error):
                self.handle = connect_new_client(socket_path, export)
                return True
            return False
        wait_until(try_connect, f"{gateway} exports {export}")

    def close_connection(self) -> None:
        """Closes the socket without NBD_CMD_DISC, and waits for no reply."""
        del self.handle

    def poll_reply(self, cookie: int, timeout_seconds: float) -> bool:
        """Returns whether the request has completed within `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while not self.handle.aio_command_completed(cookie):
            if time.monotonic() >= deadline:
                return False
            self.handle.poll(10)
        return True

    def wait_for_reply(self, cookie: int, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        if not self.poll_reply(cookie, timeout_seconds):
            raise TimeoutError(f"an NBD request has no reply after {timeout_seconds=}")

    def start_write(self, data: bytes, offset: int) -> int:
        return int(self.handle.aio_pwrite(bytearray(data), offset))

    def write_range(self, data: bytes, offset: int = 0,
                    timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        for start in range(0, len(data), MIB):
            self.wait_for_reply(self.start_write(data[start:start + MIB], offset + start),
                                timeout_seconds)

    def read_range(self, size: int, offset: int = 0,
                   timeout_seconds: float = TIMEOUT_SECONDS) -> bytes:
        buffer = bytearray(size)
        self.wait_for_reply(self.handle.aio_pread(buffer, offset), timeout_seconds)
        return bytes(buffer)
