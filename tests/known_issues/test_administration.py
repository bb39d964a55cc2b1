"""Administrative commands that fail, wait or misreport."""

import signal
import time

from known_issues.expectations import expect_success, fails_always
from known_issues.steps import OLD_BLOCK
from support.cluster import MIB, connect_new_client
from support.process_cluster import ProcessCluster


@fails_always
def test_unconfirmed_close_blocks_no_deletion_after_a_gateway_crash(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", MIB)
    cluster.run_command("snapshot", "create", "db@monday")
    handle = connect_new_client(cluster.get_nbd_socket(), "db@monday")
    handle.pread(len(OLD_BLOCK), 0)
    time.sleep(1.5)  # The gateway stores its record of the reader.
    cluster.processes["gateway-0"].send_signal(signal.SIGSTOP)
    handle.aio_disconnect()
    del handle  # It closes its socket.
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    cluster.wait_until_joined()
    time.sleep(2)

    expect_success(cluster.run_command("snapshot", "delete", "db@monday", check=False))
