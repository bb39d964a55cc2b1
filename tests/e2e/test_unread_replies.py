"""Clients that send reads to a node and take no reply, as paused gateways do."""

import contextlib
import ctypes
import re
import socket
import struct
import tomllib
from pathlib import Path

from support.cluster import MIB, NEWEST_VERSION, TIMEOUT_SECONDS, wait_until

XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.restype = ctypes.c_uint64
FRAME_HEADER_BYTES = 20
READ_REQUEST_TYPE = 5
READ_BYTES = 128 << 10


def get_listen_address(cluster, name):
    config = tomllib.loads((cluster.directory / f"config/{name}.toml").read_text())
    host, port = config["listen"].split(":")
    return host, int(port)


def receive_frame(connection):
    """Returns the header and the body."""
    header = connection.recv(FRAME_HEADER_BYTES, socket.MSG_WAITALL)
    return header + connection.recv(struct.unpack_from("<I", header, 8)[0], socket.MSG_WAITALL)


def receive_hello(cluster, name):
    """Stands in for the node `name`, to get a Hello with the cluster's id."""
    cluster.kill_processes(name)
    with socket.socket() as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)

        def try_bind():
            with contextlib.suppress(OSError):
                server.bind(get_listen_address(cluster, name))
                return True
        wait_until(try_bind, "the node's port is free")
        server.listen()
        server.settimeout(TIMEOUT_SECONDS)
        with server.accept()[0] as connection:
            return receive_frame(connection)


def encode_snapshot_read(group_id, member_id, snapshot_epoch):
    """A frame with a ReadRequest of src/wire/client_messages.h, in version 1."""
    body = struct.pack("<BQQ24xxIIQ33x", READ_REQUEST_TYPE, group_id, member_id, 0,
                       READ_BYTES // 4096, snapshot_epoch)
    checked_bytes = struct.pack("<IIHH", len(body), 0, NEWEST_VERSION, NEWEST_VERSION) + body
    checksum = XXHASH.XXH3_64bits(checked_bytes, ctypes.c_size_t(len(checked_bytes)))
    return struct.pack("<HHI", 0xD15C, 1, checksum & 0xFFFFFFFF) + checked_bytes


def test_node_stays_within_its_memory_budget_and_serves_other_clients(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * MIB)
    cluster.run_command("snapshot", "create", "disk@first")
    group_id = cluster.query_json("volume", "show", "disk")["groups"][0]["group_id"]
    hello = receive_hello(cluster, "node-2")
    # One of these members is on node-0.
    reads = b"".join(encode_snapshot_read(group_id, group_id + offset, 1) for offset in (1, 2, 3))

    def get_statistics():
        return cluster.get_status()["nodes"][0]["statistics"]

    with contextlib.ExitStack() as stack:
        def add_client():
            client = socket.create_connection(get_listen_address(cluster, "node-0"))
            with contextlib.suppress(ConnectionError):
                stack.enter_context(client).sendall(hello + reads * 500)
            cluster.write_export("disk", b"b" * MIB)  # It needs node-0.

        # The node's buffers hold fewer than 1,000 replies. It refuses further reads until it has
        # closed a stalled connection, which can happen after the tenth client.
        def has_read_enough():
            add_client()
            return get_statistics()["device_read_bytes"] > 1000 * READ_BYTES
        for _ in range(10):
            add_client()
        wait_until(has_read_enough, "the node has reported its reads")
        cluster.assert_contents("disk", b"b" * MIB)
    statistics = get_statistics()
    unused_map_bytes = statistics["memory_limit_bytes"] * 4 // 3
    status = Path(f"/proc/{cluster.get_pids()['node-0']}/status").read_text()
    peak_bytes = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024
    print(f"peak_mib={peak_bytes >> 20}")
    assert peak_bytes < statistics["memory_budget_bytes"] - unused_map_bytes
