"""Relays the messages of a gateway's reload, so that a test can act between any two."""

import contextlib
import os
import queue
import select
import signal
import socket
import struct
import subprocess
import threading
from typing import NamedTuple, Optional

from support.cluster import BINARY, TIMEOUT_SECONDS, Cluster

# By field number in reload.proto's Message.
MESSAGE_KINDS = {1: "hello", 2: "refusal", 3: "offer", 4: "ready", 5: "transfer", 6: "finish"}
KEEPALIVE_PACKET = b"\1"


class HeldMessage(NamedTuple):
    destination: socket.socket
    packets: list[tuple[bytes, list[int]]]  # Empty for the end of the stream.


def open_peer_process(connection: socket.socket) -> int:
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return os.pidfd_open(struct.unpack("3i", credentials)[0])


class SteppedReload:
    """Runs `cluster reload`. Each message but a keepalive waits for run_step()."""

    def __init__(self, cluster: Cluster, gateway: str = "gateway-0") -> None:
        self.pidfds = {"predecessor": os.pidfd_open(cluster.get_pids()[gateway])}
        self.messages: queue.Queue[HeldMessage] = queue.Queue()
        self.held_message: Optional[HeldMessage] = None
        self.relayed_bytes = b""
        self.send_lock = threading.Lock()
        directory = os.open(cluster.directory / gateway, os.O_PATH)
        path = f"/proc/self/fd/{directory}/reload.sock"
        os.rename(path, path + ".original")
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(path)
            listener.listen()
            self.command = subprocess.Popen(
                [BINARY, "cluster", "reload", cluster.directory, gateway],
                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            listener.settimeout(TIMEOUT_SECONDS)
            successor = listener.accept()[0]
        os.rename(path + ".original", path)
        predecessor = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        predecessor.connect(path)
        os.close(directory)
        self.pidfds["successor"] = open_peer_process(successor)
        for ends in [(successor, predecessor), (predecessor, successor)]:
            threading.Thread(target=self.receive_messages, args=ends, daemon=True).start()

    def receive_messages(self, source: socket.socket, destination: socket.socket) -> None:
        message = HeldMessage(destination, [])
        while True:
            try:
                packet, descriptors, _, _ = socket.recv_fds(source, 1 << 16, 32)
            except ConnectionResetError:
                continue
            if not packet:
                self.messages.put(HeldMessage(destination, []))
                return
            message.packets.append((packet, descriptors))
            if packet[0] == 1:
                is_keepalive = message.packets[0][0] == KEEPALIVE_PACKET
                (self.deliver_message if is_keepalive else self.messages.put)(message)
                message = HeldMessage(destination, [])

    def deliver_message(self, message: HeldMessage) -> None:
        with self.send_lock:
            for packet, descriptors in message.packets:
                self.relayed_bytes += packet[1:]
                with contextlib.suppress(ConnectionError):
                    socket.send_fds(message.destination, [packet], descriptors)
                for descriptor in descriptors:
                    os.close(descriptor)

    def has_moved_client(self, export: str) -> bool:
        """Returns whether a delivered message had a Lease with this export_name."""
        return b"\x0a%c%s\x12" % (len(export), export.encode()) in self.relayed_bytes

    def run_step(self) -> str:
        """Delivers the held message, and returns the kind of the next one, or "exit"."""
        if self.held_message:
            self.deliver_message(self.held_message)
        self.held_message = self.messages.get(timeout=TIMEOUT_SECONDS)
        if not self.held_message.packets:
            self.held_message.destination.shutdown(socket.SHUT_RDWR)
            return "exit"
        return MESSAGE_KINDS[self.held_message.packets[0][0][1] >> 3]

    def run_until(self, expected_kind: str) -> None:
        while (kind := self.run_step()) != expected_kind:
            assert kind != "exit", f"a process has exited before {expected_kind=}"

    def signal_process(self, role: str, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfds[role], signal_number)
        if signal_number == signal.SIGKILL:
            assert select.select([self.pidfds[role]], [], [], TIMEOUT_SECONDS)[0]

    def finish_reload(self) -> str:
        """Returns the command's error message, which is empty after a success."""
        self.run_until("exit")
        for pidfd in self.pidfds.values():
            os.close(pidfd)
        error_text = self.command.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert (self.command.returncode == 0) == (error_text == "")
        return error_text
