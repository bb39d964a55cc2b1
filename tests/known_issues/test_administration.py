"""Administrative commands that fail, wait or misreport."""

import signal
import time

from known_issues.expectations import expect_success, expect_true, fails_always, poll_until
from known_issues.steps import OLD_BLOCK, create_disk, restart_daemon
from support.cluster import MIB, RELEASE_0_3_BINARY, connect_new_client
from support.process_cluster import ProcessCluster


@fails_always
def test_status_does_not_count_an_idle_released_node_whose_writes_hang(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries = {name: RELEASE_0_3_BINARY for name in ("manager-0", "node-0")}
    cluster.start_cluster(nodes=0)
    restart_daemon(cluster, "manager-0")
    for index in range(3):
        cluster.add_node(has_fault_device=index == 0)
    cluster.wait_until_joined()
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.wait_until_healthy()
    time.sleep(3)  # The group finishes its writes.
    device = cluster.devices["node-0"]
    for operation in ("write", "flush"):
        device.add_rule("hang", operation, device.all_blocks)

    expect_true(poll_until(lambda: cluster.get_status()["degraded_group_count"]),
                "no group is degraded")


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
