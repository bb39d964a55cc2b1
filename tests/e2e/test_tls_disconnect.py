"""Over TLS, the requests before NBD_CMD_DISC are executed and answered."""

import contextlib
import time
from collections.abc import Iterator

import nbd
import pytest

from conftest import manage_cluster
from support.cluster import MIB
from support.tls import TlsCluster

BLOCK_SIZE = 4096


@pytest.fixture(scope="module")
def uri(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with manage_cluster(tmp_path_factory.mktemp("tls")) as cluster, contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster)
        secure.start_tcp_gateway("tcp")
        cluster.create_attached_volume("disk", 4 * MIB, "tcp")
        yield secure.get_nbd_uri("disk", secure.issue_credential("nbd-client", "disk"))


def connect_client(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


def test_writes_above_the_request_limit_are_answered(uri: str) -> None:
    write_count = 600
    for pattern in range(1, 11):
        handle = connect_client(uri)
        data = bytearray([pattern]) * BLOCK_SIZE
        cookies = [handle.aio_pwrite(data, index * BLOCK_SIZE) for index in range(write_count)]
        handle.shutdown()
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)
        assert connect_client(uri).pread(write_count * BLOCK_SIZE, 0) == data * write_count


def test_reply_in_the_send_buffer_is_delivered(uri: str) -> None:
    for _ in range(20):
        handle = connect_client(uri)
        cookie = handle.aio_pread(bytearray(2 * MIB), 0)
        handle.aio_disconnect()
        time.sleep(0.1)  # Lets the server close first.
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
