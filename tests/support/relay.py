"""A TCP relay that can delay or cut the connections through it."""

import contextlib
import socket
import threading
from typing import Optional


class Relay:
    """Forwards connections from `address` to `target`, both "HOST:PORT". `stack` closes it."""

    def __init__(self, stack: contextlib.ExitStack, target: str) -> None:
        host, port = target.rsplit(":", 1)
        self.target = (host, int(port))
        self.listener = socket.create_server((host, 0))
        self.address = "%s:%d" % self.listener.getsockname()
        # The relay pauses at the first chunk from a client that contains these bytes.
        self.pause_pattern: Optional[bytes] = None
        self.is_partitioned = False
        self.forwarding = threading.Event()
        self.forwarding.set()
        self.lock = threading.Lock()  # Guards is_partitioned and connections.
        self.connections: set[socket.socket] = set()
        threading.Thread(target=self.accept_connections, daemon=True).start()
        stack.callback(self.close_relay)

    def pause_forwarding(self) -> None:
        """Holds the clients' bytes, and delivers them on resumption even if a client has left."""
        self.forwarding.clear()

    def is_paused(self) -> bool:
        return not self.forwarding.is_set()

    def start_partition(self) -> None:
        """Closes every connection, and each new one until resume_forwarding()."""
        with self.lock:
            self.is_partitioned = True
            for connection in self.connections:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    def resume_forwarding(self) -> None:
        self.pause_pattern = None
        self.is_partitioned = False
        self.forwarding.set()

    def close_relay(self) -> None:
        self.start_partition()
        self.forwarding.set()
        self.listener.shutdown(socket.SHUT_RDWR)

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError), self.listener:
            while True:
                threading.Thread(target=self.serve_client, args=self.listener.accept()[:1],
                                 daemon=True).start()

    def serve_client(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(self.target) as server:
            with self.lock:
                if self.is_partitioned:
                    return
                self.connections |= {client, server}
            reply_thread = threading.Thread(
                target=self.copy_stream, args=(server, client, False), daemon=True)
            reply_thread.start()
            self.copy_stream(client, server, True)
            reply_thread.join()
            with self.lock:
                self.connections -= {client, server}

    def copy_stream(self, source: socket.socket, destination: socket.socket,
                    is_from_client: bool) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                if is_from_client:
                    if (pattern := self.pause_pattern) and pattern in data:
                        self.pause_forwarding()
                    self.forwarding.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
