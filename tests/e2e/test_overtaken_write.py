"""A write that has begun to arrive behind large payloads on an old, open connection."""

import contextlib
import os
import socket
import struct

from support.cluster import MIB, TIMEOUT_SECONDS
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

WRITE_COMMAND, DISCONNECT_COMMAND = 1, 2
ROUND_COUNT = 30
BLOCK_BYTES = 4096
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_BYTES, b"n" * BLOCK_BYTES


def encode_request(command: int, offset: int = 0, payload: bytes = b"") -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, len(payload)) + payload


def read_after_resend(cluster: ProcessCluster) -> bytes:
    old_client = NbdClient(cluster, "disk")
    requests = (16 * encode_request(WRITE_COMMAND, MIB, 50 * OLD_BLOCK)
                + encode_request(WRITE_COMMAND, 0, OLD_BLOCK))
    with socket.socket(fileno=os.dup(old_client.handle.aio_get_fd())) as old_socket:
        old_socket.settimeout(TIMEOUT_SECONDS)
        old_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * MIB)
        old_socket.sendall(requests[:-1])
        new_client = NbdClient(cluster, "disk")

        def finish_old_connection() -> None:
            with contextlib.suppress(ConnectionError):  # The server may close a stalled one.
                old_socket.sendall(requests[-1:] + encode_request(DISCONNECT_COMMAND))
                while old_socket.recv(BLOCK_BYTES):
                    pass

        cookie = new_client.start_write(OLD_BLOCK, 0)
        has_resend_waited = not new_client.poll_reply(cookie, 0.5)
        if has_resend_waited:
            finish_old_connection()
            new_client.wait_for_reply(cookie)
        new_client.write_range(NEW_BLOCK)
        if not has_resend_waited:
            finish_old_connection()
    return new_client.read_range(BLOCK_BYTES)


def test_write_behind_large_payloads_does_not_follow_its_resend(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", 4 * MIB)
    for round_index in range(ROUND_COUNT):
        assert read_after_resend(cluster) == NEW_BLOCK, (
            f"the old write has landed last at {round_index=}")
