"""A client of an ended attachment that reaches the gateway's Unix socket through a proxy."""

import contextlib
import sys

import nbd

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK
from support.process_cluster import ProcessCluster

# Like socat with `fork`, one process forwards one connection, and exits with it.
PROXY_SOURCE = """
import select, socket, sys
client, server = socket.socket(fileno=0), socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
    (server if source is client else client).sendall(data)
"""


def connect_through_proxy(cluster: ProcessCluster) -> nbd.NBD:
    handle = nbd.NBD()
    handle.set_export_name("disk")
    handle.connect_command([sys.executable, "-c", PROXY_SOURCE, cluster.get_nbd_socket()])
    return handle


@fails_always
def test_former_client_behind_a_proxy_is_refused(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", EXTENT_BYTES)
    handle = connect_through_proxy(cluster)
    handle.pwrite(OLD_BLOCK, 0)
    cluster.kill_processes("gateway-0")
    del handle  # Waits for the proxy's exit.
    cluster.run_command("gateway", "fence", "gateway-0")
    cluster.start_process("gateway-0")
    cluster.wait_until_joined()
    if cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0",
                           check=False).returncode != 0:
        return

    with contextlib.suppress(nbd.Error):
        connect_through_proxy(cluster).pwrite(NEW_BLOCK, 0)
        expect_true(False, "the former client has written to the new attachment")
