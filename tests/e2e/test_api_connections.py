"""Clients of the API that are too many, or that stop within a handshake, frame or message."""

import contextlib
import os
import re
import resource
import socket
import struct
from pathlib import Path
from typing import Callable

import grpc
import pytest

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, wait_until
from support.process_cluster import ProcessCluster

DATA, HEADERS, SETTINGS = 0, 1, 4
END_HEADERS = 4


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return (len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id)
            + payload)


def encode_call_start() -> bytes:
    headers = {":method": "POST", ":scheme": "http", ":authority": "api", "te": "trailers",
               ":path": "/steadydisk.v1.Provisioning/GetVolume", "content-type": "application/grpc"}
    block = b"".join(b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)])
                     + value.encode() for name, value in headers.items())
    return (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, b"")
            + encode_frame(HEADERS, END_HEADERS, 1, block))


def wait_for_close(connection: socket.socket) -> None:
    with contextlib.suppress(ConnectionError):
        while connection.recv(MIB):
            pass


class ApiDaemon:
    def __init__(self, cluster: ProcessCluster) -> None:
        cluster.start_cluster(nodes=0, gateways=0)
        self.stack = cluster.stack
        self.address = cluster.add_api_daemon()
        self.process_directory = Path(f"/proc/{cluster.processes['api-0'].pid}")

    def connect_socket(self) -> socket.socket:
        return self.stack.enter_context(socket.create_connection(self.address, TIMEOUT_SECONDS))

    def connect_client(self) -> ApiClient:
        client = ApiClient(self.address, None, ("grpc.use_local_subchannel_pool", 1))
        self.stack.callback(client.channel.close)
        client.retry_call("ListVolumes")
        return client

    def read_peak_memory_bytes(self) -> int:
        status = (self.process_directory / "status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) << 10


@pytest.fixture
def daemon(process_cluster: ProcessCluster) -> ApiDaemon:
    return ApiDaemon(process_cluster)


def test_connections_are_limited_and_silent_ones_are_closed(daemon: ApiDaemon) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    client = daemon.connect_client()
    connections = [daemon.connect_socket() for _ in range(2000)]
    connections[-1].sendall(encode_call_start())

    with contextlib.suppress(ConnectionError):
        assert connections[-1].recv(1) == b""
    assert client.get_code("ListVolumes") == "OK"
    wait_until(lambda: len(os.listdir(daemon.process_directory / "fd")) < 100,
               "the silent connections are closed")
    daemon.connect_client()


def test_incomplete_frames_take_no_memory_and_time_out(daemon: ApiDaemon) -> None:
    initial_bytes = daemon.read_peak_memory_bytes()
    connections = [daemon.connect_socket() for _ in range(32)]
    for index, connection in enumerate(connections):
        with contextlib.suppress(ConnectionError):
            connection.sendall(encode_call_start() + encode_frame(
                DATA, 0, 1, bytes(15 * MIB if index else 4))[:-1])

    assert daemon.read_peak_memory_bytes() < initial_bytes + 128 * MIB
    for connection in connections:
        wait_for_close(connection)


def test_idle_connections_do_not_keep_a_client_out_of_the_api(
        make_cluster: Callable[[], Cluster]) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with contextlib.ExitStack() as stack:
        api = ApiCluster(stack, make_cluster(), capacity="64MiB")
        client = api.connect_client("admin", "orchestrator")  # It connects at its first call.
        earlier_client = api.connect_client("admin", "earlier")
        earlier_client.retry_call("ListVolumes")
        states: list[grpc.ChannelConnectivity] = []
        earlier_client.channel.subscribe(states.append)
        for _ in range(1200):
            with contextlib.suppress(ConnectionError):
                stack.enter_context(socket.create_connection(api.addresses["api"]))

        code = client.get_code("ListVolumes", timeout=15)
        assert code == "OK", f"a client with a valid credential gets {code=}"
        assert earlier_client.get_code("ListVolumes") == "OK"
        wait_until(lambda: states, "the channel has reported its state")
        assert states == [grpc.ChannelConnectivity.READY]
        earlier_client.channel.unsubscribe(states.append)
