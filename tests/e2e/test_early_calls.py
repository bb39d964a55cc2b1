"""An API call that is sent before the client has the server's HTTP/2 SETTINGS."""

import contextlib
import socket
import ssl
import struct
from typing import Callable

from known_issues.expectations import poll_until
from support.api import generate_modules
from support.api_cluster import ApiCluster
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster

DATA, HEADERS, SETTINGS, PING = 0, 1, 4, 6
ACK, END_STREAM, END_HEADERS = 1, 1, 4


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return (len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id)
            + payload)


def encode_first_call(method: str, message: bytes) -> bytes:
    headers = {":method": "POST", ":scheme": "https", ":authority": "api",
               ":path": f"/steadydisk.v1.Provisioning/{method}",
               "content-type": "application/grpc", "te": "trailers"}
    block = b"".join(b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)])
                     + value.encode() for name, value in headers.items())
    return (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, b"")
            + encode_frame(HEADERS, END_HEADERS, 1, block)
            + encode_frame(DATA, END_STREAM, 1, struct.pack(">BI", 0, len(message)) + message))


def make_tls_context(secure: ApiCluster) -> ssl.SSLContext:
    credential = secure.issue_credential("admin", "platform")
    context = ssl.create_default_context(cafile=credential / "ca-cert.pem")
    context.load_cert_chain(credential / "cert.pem", credential / "key.pem")
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["h2"])
    return context


def test_first_call_of_a_waiting_client_takes_effect(make_cluster: Callable[[], Cluster]) -> None:
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        request = generate_modules()[0].CreateVolumeRequest(name="db", size_bytes=MIB)
        connection = stack.enter_context(make_tls_context(secure).wrap_socket(
            socket.create_connection(secure.addresses["api"], TIMEOUT_SECONDS),
            server_hostname=secure.host))
        connection.sendall(encode_first_call("CreateVolume", request.SerializeToString()))
        reader = stack.enter_context(connection.makefile("rb"))
        while (header := reader.read(9))[3] != DATA:
            frame_type, flags = header[3:5]
            payload = reader.read(int.from_bytes(header[:3], "big"))
            if frame_type in (SETTINGS, PING) and flags != ACK:
                connection.sendall(
                    encode_frame(frame_type, ACK, 0, payload if frame_type == PING else b""))
        assert [volume["name"] for volume in secure.cluster.query_json("volume", "list")] == ["db"]


def test_first_call_that_the_network_delays_undoes_no_later_one(
        make_cluster: Callable[[], Cluster]) -> None:
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        context = make_tls_context(secure)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_hostname=secure.host)
        connection = stack.enter_context(
            socket.create_connection(secure.addresses["api"], TIMEOUT_SECONDS))
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
                break
            connection.sendall(outgoing.read())
            data = connection.recv(1 << 16)
            assert data, "the daemon has closed the connection"
            incoming.write(data)
        request = generate_modules()[0].CreateVolumeRequest(name="db", size_bytes=MIB)
        session.write(encode_first_call("CreateVolume", request.SerializeToString()))

        # The network delays the client's last flight, which has the call.
        secure.cluster.run_command("volume", "create", "db", "--size", MIB)
        secure.cluster.run_command("volume", "delete", "db")
        connection.sendall(outgoing.read())

        assert not poll_until(lambda: secure.cluster.query_json("volume", "list"))
