"""Acknowledged data survives the death of processes."""

import concurrent.futures
import random
import shutil
import signal

import nbd
import pytest

from support.cluster import MIB, wait_until

VOLUME_BYTES = 16 * MIB
BLOCK_BYTES = 8192


def make_data(seed):
    return random.Random(seed).randbytes(VOLUME_BYTES)


def fill_volume(cluster):
    """Leaves make_data(1) in disk@old and make_data(2) in disk."""
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    cluster.write_export("disk", make_data(1))
    cluster.run_command("snapshot", "create", "disk@old")
    cluster.write_export("disk", make_data(2))


def assert_filled(cluster):
    cluster.assert_contents("disk@old", make_data(1))
    cluster.assert_contents("disk", make_data(2))


class BlockWriter:
    """Overwrites random blocks until its connection fails, and tracks the expected contents."""

    def __init__(self, contents, seed):
        self.contents = bytearray(contents)
        self.generator = random.Random(seed)
        self.acknowledged_count = 0

    def write_until_failure(self, cluster):
        """Returns the offset and data of the write that was not acknowledged."""
        with cluster.open_export("disk") as handle:
            while True:
                offset = self.generator.randrange(0, VOLUME_BYTES, BLOCK_BYTES)
                data = self.generator.randbytes(BLOCK_BYTES)
                try:
                    handle.pwrite(data, offset)
                except nbd.Error:
                    return offset, data
                self.contents[offset:offset + BLOCK_BYTES] = data
                self.acknowledged_count += 1


def test_sigkill_of_every_process_keeps_acknowledged_writes_and_snapshots(cluster):
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    contents = make_data(1)
    cluster.write_export("disk", contents)
    snapshots = {}
    for crash_index in range(3):
        snapshots[f"disk@{crash_index}"] = bytes(contents)
        cluster.run_command("snapshot", "create", f"disk@{crash_index}")
        writer = BlockWriter(contents, seed=crash_index)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(writer.write_until_failure, cluster)
            try:
                wait_until(lambda: writer.acknowledged_count >= 200, "200 writes are acknowledged")
            finally:
                cluster.kill_processes(*cluster.get_pids())
            offset, data = future.result()

        cluster.resume_cluster()
        contents = writer.contents
        with cluster.open_export("disk") as handle:
            if handle.pread(BLOCK_BYTES, offset) == data:
                contents[offset:offset + BLOCK_BYTES] = data
        cluster.assert_contents("disk", contents)
        for name, expected in snapshots.items():
            cluster.assert_contents(name, expected)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_lost_node_is_rebuilt(make_cluster, signal_number):
    cluster = make_cluster()
    cluster.start_cluster(nodes=5)
    fill_volume(cluster)
    # After both rebuilds, the group's third original copy is lost as well.
    first, second, third = cluster.query_json("volume", "show", "disk")["groups"][0]["nodes"]
    for name in (first, second):
        cluster.signal_process(name, signal_number)
        assert_filled(cluster)
        wait_until(lambda: cluster.get_node_state(name) == "down", f"{name} is down")
        wait_until(lambda: cluster.get_status()["degraded_group_count"] == 0, "the rebuild ends")
        cluster.wait_until_healthy()
    cluster.signal_process(third, signal_number)
    assert_filled(cluster)
    cluster.write_export("disk", make_data(3))
    cluster.assert_contents("disk", make_data(3))


@pytest.mark.parametrize("is_directory_deleted", [False, True], ids=["old", "empty"])
def test_three_nodes_take_back_a_node(make_cluster, is_directory_deleted):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3)
    fill_volume(cluster)
    cluster.kill_processes("node-0")
    cluster.write_export("disk", make_data(3))
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "health is degraded")
    if is_directory_deleted:
        shutil.rmtree(cluster.get_processes()["node-0"]["data_directory"])
    cluster.start_process("node-0")
    cluster.wait_until_healthy()
    cluster.kill_processes("node-1")
    cluster.assert_contents("disk", make_data(3))
    cluster.assert_contents("disk@old", make_data(1))


def test_volume_is_served_without_manager_and_etcd(cluster):
    fill_volume(cluster)
    cluster.kill_processes("manager-0", "etcd-0", "gateway-0", "node-0")
    cluster.start_process("gateway-0")
    assert_filled(cluster)
    cluster.write_export("disk", make_data(3))
    cluster.assert_contents("disk", make_data(3))


def test_standby_manager_answers_after_each_manager_is_killed(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(managers=2)
    fill_volume(cluster)
    for name in ("manager-0", "manager-1"):
        cluster.kill_processes(name)
        wait_until(lambda: cluster.run_command("status", check=False).returncode == 0,
                   "a manager leads")
        cluster.run_command("snapshot", "create", f"disk@{name}")
        cluster.assert_contents(f"disk@{name}", make_data(2))
        cluster.start_process(name)


def test_hung_device_does_not_stop_writes(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, profile="nvme")
    fill_volume(cluster)
    log_path = cluster.directory / "logs/node-0.log"
    cluster.signal_process("node-0", signal.SIGUSR1)
    wait_until(lambda: "hanging the device" in log_path.read_text(), "the device hangs")
    cluster.write_export("disk", make_data(3))
    cluster.signal_process("node-0", signal.SIGUSR2)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-1")
    cluster.write_export("disk", make_data(4)[:MIB])
    cluster.assert_contents("disk", make_data(4)[:MIB] + make_data(3)[MIB:])
