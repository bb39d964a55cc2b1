"""Background work, bulk neighbors and volume limits under load."""

import contextlib
import itertools
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

import nbd

from support.cluster import MIB, Cluster, assert_failure, wait_until

BLOCK_BYTES = 8192
REBUILD_FLOOR_BYTES_PER_SECOND = 40_000_000


def sum_node_statistic(cluster: Cluster, name: str) -> int:
    return sum(node["statistics"][name] for node in cluster.get_status()["nodes"])


def count_commits(cluster: Cluster) -> int:
    return sum(latency["count"] for node in cluster.get_status()["nodes"]
               for latency in node["statistics"]["latencies"] if latency["stage"] == "commit")


@contextlib.contextmanager
def write_serially(cluster: Cluster, export: str) -> Iterator[list[int]]:
    """Writes 8 KiB every few milliseconds. Yields the growing list of acknowledged offsets."""
    offsets: list[int] = []
    stopping = threading.Event()

    def write_blocks() -> None:
        with cluster.open_export(export) as handle:
            for offset in itertools.cycle(range(0, handle.get_size(), BLOCK_BYTES * 129)):
                handle.pwrite(b"x" * BLOCK_BYTES, offset)
                offsets.append(offset)
                if stopping.wait(0.005):
                    return

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_blocks)
        try:
            wait_until(lambda: offsets or writer.done(), "the first write is acknowledged")
            yield offsets
        finally:
            stopping.set()
    writer.result()


def test_snapshot_deletion_under_load_copies_nothing_and_returns_the_space(
        cluster: Cluster) -> None:
    size = 32 * MIB
    cluster.create_attached_volume("disk", size)
    cluster.create_attached_volume("busy", 4 * MIB)
    cluster.write_export("busy", b"b" * 4 * MIB)
    for night in range(3):
        cluster.write_export("disk", random.Random(night).randbytes(size))
        cluster.run_command("snapshot", "create", "--all", f"night-{night}")
    data = random.Random(3).randbytes(size)
    cluster.write_export("disk", data)
    baseline_bytes = 3 * (size + 4 * MIB)
    retained_bytes = 3 * 3 * size
    wait_until(lambda: cluster.get_status()["used_bytes"] == baseline_bytes + retained_bytes,
               "the snapshots' space is reported")
    read_bytes = sum_node_statistic(cluster, "device_read_bytes")
    written_bytes = sum_node_statistic(cluster, "device_written_bytes")

    with write_serially(cluster, "busy") as offsets:
        for night in (1, 0, 2):
            cluster.run_command("snapshot", "delete", "--all", f"night-{night}")
        wait_until(lambda: sum_node_statistic(cluster, "retained_bytes") == 0,
                   "the snapshots are reclaimed")
    wait_until(lambda: cluster.get_status()["used_bytes"] == baseline_bytes,
               "the space is back at its baseline")
    wait_until(lambda: cluster.get_status()["reclaim_backlog_bytes"] == 0, "the backlog is empty")

    # Each copy of a client's write also costs at most three journal blocks, one of them parity.
    client_bytes = 3 * (BLOCK_BYTES + 3 * 4096) * len(offsets)
    metadata_bytes = retained_bytes // 20
    assert sum_node_statistic(cluster, "device_read_bytes") - read_bytes < metadata_bytes
    assert (sum_node_statistic(cluster, "device_written_bytes") - written_bytes
            < client_bytes + metadata_bytes)
    cluster.assert_contents("disk", data)


def test_rebuild_finishes_under_saturation_and_status_describes_it(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(capacity="640MiB", profile="nvme")
    data = random.Random(1).randbytes(MIB) * 384
    cluster.create_attached_volume("disk", len(data))
    cluster.write_export("disk", data)
    cluster.create_attached_volume("busy", 32 * MIB)
    samples: list[Any] = []

    def is_rebuilt(name: str) -> bool:
        samples.append(cluster.get_status())
        return (samples[-1]["degraded_group_count"] == 0
                and any((node["name"], node["state"]) == (name, "down")
                        for node in samples[-1]["nodes"]))

    with subprocess.Popen(
            ["fio", "--name=load", "--ioengine=nbd", f"--uri={cluster.get_nbd_uri('busy')}",
             "--rw=randwrite", "--bs=64k", "--iodepth=128", "--time_based", "--runtime=1h",
             "--thread"], stdout=subprocess.DEVNULL) as load:
        try:
            commit_count = count_commits(cluster)
            wait_until(lambda: count_commits(cluster) > commit_count + 1000, "the load is running")
            cluster.kill_processes("node-2")
            wait_until(lambda: is_rebuilt("node-2"), "the rebuild has finished")
            # Three targets can finish before a second report. One target needs several.
            cluster.start_process("node-2")
            wait_until(lambda: cluster.get_node_state("node-2") == "up", "node-2 has returned")
            cluster.wait_until_healthy()
            cluster.kill_processes("node-1")
            wait_until(lambda: is_rebuilt("node-1"), "the second rebuild has finished")
            assert load.poll() is None
        finally:
            load.kill()

    progress = [sample for sample in samples
                if sample["rebuild_remaining_bytes"] > 0 and sample["rebuild_bytes_per_second"] > 0]
    assert progress
    assert all(sample["rebuild_remaining_seconds"] > 0 for sample in progress)
    assert {sample["rebuild_limit"] for sample in progress} & {
        "floor rate", "foreground latency", "rising while foreground latency holds",
        "saturated node thread"}
    limits = {node["statistics"]["background_rate_bytes_per_second"]
              for sample in progress for node in sample["nodes"]}
    assert min(limits - {0}) >= REBUILD_FLOOR_BYTES_PER_SECOND
    cluster.assert_contents("disk", data)


def test_bulk_writer_yields_only_beside_another_gateways_small_writes(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    # A smaller store refuses 1 MiB of uncommitted writes, and the resent ones would count twice.
    cluster.start_cluster(nodes=3, gateways=2, capacity="768MiB")
    size = 32 * MIB
    cluster.create_attached_volume("quiet", size)
    cluster.create_attached_volume("bulk", size, "gateway-1")

    def get_bulk_statistics() -> Any:
        return next(gateway["statistics"] for gateway in cluster.get_status()["gateways"]
                    if gateway["name"] == "gateway-1")

    def measure_tolerated_delay_us() -> int:
        """Returns the queueing delay that the bulk writer's gateway permits after one write."""
        write_count = get_bulk_statistics()["write_count"]
        data = random.Random(write_count).randbytes(size)
        with cluster.open_export("bulk", "gateway-1") as handle:
            handle.pwrite(data, 0)
        wait_until(lambda: get_bulk_statistics()["write_count"] > write_count,
                   "the write is reported")
        delay_us = int(get_bulk_statistics()["tolerated_delay_us"])
        cluster.assert_contents("bulk", data, "gateway-1")
        return delay_us

    assert measure_tolerated_delay_us() == 1000
    with write_serially(cluster, "quiet") as offsets:
        wait_until(lambda: measure_tolerated_delay_us() < 1000, "the bulk writer yields")
    bulk_bytes = get_bulk_statistics()["written_bytes"]
    wait_until(lambda: count_commits(cluster) - len(offsets) > bulk_bytes / (80 << 10),
               "the bulk writer's log entries have a mean size below 80 KiB")
    wait_until(lambda: measure_tolerated_delay_us() == 1000, "the bulk writer no longer yields")


def test_queued_unaligned_sequential_writes_share_log_entries(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, profile="nvme")
    cluster.create_attached_volume("log", 4 * MIB)
    write_count = 512
    data = random.Random(1).randbytes(write_count * 4096)
    with cluster.open_export("log") as handle:
        cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data[start:start + 4096])),
                                     512 + start) for start in range(0, len(data), 4096)]
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
        assert all(handle.aio_command_completed(cookie) for cookie in cookies)
    cluster.assert_contents("log", (bytes(512) + data).ljust(4 * MIB, b"\0"))
    time.sleep(0.5)  # Heartbeats carry the counts.
    assert 0 < count_commits(cluster) < write_count / 2


def test_volume_limits_are_enforced_changed_while_attached_and_shown(
        shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    cluster.run_command("volume", "create", "limited", "--size", "8MiB")
    assert cluster.query_json("volume", "limit", "limited", "--iops", 20) == {
        "limited": ["limited"]}
    cluster.run_command("volume", "attach", "limited", "--gateway", "gateway-0")

    with cluster.open_export("limited") as handle:
        def measure_seconds(request_count: int, size: int) -> float:
            start = time.monotonic()
            for _ in range(request_count // 2):
                handle.pwrite(b"x" * size, 0)
                assert handle.pread(size, 0) == b"x" * size
            return time.monotonic() - start

        assert measure_seconds(24, BLOCK_BYTES) >= 1
        cluster.run_command("volume", "limit", "limited", "--bandwidth", "4MiB")
        assert cluster.query_json("volume", "show", "limited")["limits"] == {
            "iops": 20, "bytes_per_second": 4 * MIB}
        assert "4 MiB/s" in cluster.run_command("volume", "show", "limited").stdout
        assert measure_seconds(6, MIB) >= 1
        cluster.run_command("volume", "limit", "limited", "--iops", 0, "--bandwidth", 0)
        assert "4 MiB/s" not in cluster.run_command("volume", "show", "limited").stdout
        assert measure_seconds(2000, BLOCK_BYTES) < 2000 / 20 - 1


def test_invalid_limit_is_refused_and_changes_nothing(shared_cluster: Cluster) -> None:
    shared_cluster.run_command("volume", "create", "plain", "--size", "1MiB")
    for arguments, cause in [([], "--iops or --bandwidth"), (["--iops=-1"], "whole number"),
                             (["--iops=1.5"], "1.5"), (["--bandwidth=fast"], "fast"),
                             (["--iops=5", "--bandwidth=100"], "minimum"),
                             (["missing", "--iops=5"], "'missing' does not exist")]:
        assert_failure(
            shared_cluster.run_command("volume", "limit", "plain", *arguments, check=False), cause)
    assert shared_cluster.query_json("volume", "show", "plain")["limits"] == {
        "iops": 0, "bytes_per_second": 0}
