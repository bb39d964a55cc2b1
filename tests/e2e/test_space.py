"""Trims and thin volumes against the account of data, metadata and memory."""

import json
import os
import random
import re
import subprocess
from pathlib import Path

import nbd
import pytest

from support.cluster import BINARY, MIB, REPOSITORY, assert_failure, run_program, wait_until

GIB = 1 << 30
BLOCK = b"\x01" * 4096
EXTENT_SIZE = 4 * MIB


def get_node_statistics(cluster):
    return cluster.get_status()["nodes"][0]["statistics"]


def read_peak_resident_bytes(cluster):
    status = Path(f"/proc/{cluster.get_pids()['node-0']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024


def test_discard_of_a_never_written_volume_uses_no_space(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 80 * GIB)
    with cluster.open_export("disk") as handle:
        for offset in range(0, 80 * GIB, GIB):
            handle.trim(GIB, offset)
        handle.pwrite(BLOCK, 0)
    wait_until(lambda: get_node_statistics(cluster)["used_bytes"] > 0, "the write is reported")
    assert get_node_statistics(cluster)["metadata_bytes"] < 64 << 10


def list_data_offsets(handle, size_bytes):
    offsets, end_offset, query_count = [], 0, 0

    def add_extents(_context, _offset, values, _error):
        nonlocal end_offset
        for length, flags in zip(values[::2], values[1::2]):
            if flags == 0:
                offsets.extend(range(end_offset, end_offset + length, len(BLOCK)))
            end_offset += length

    while end_offset < size_bytes:
        handle.block_status(min(2 * GIB, size_bytes - end_offset), end_offset, add_extents)
        query_count += 1
    return offsets, query_count


def test_map_and_discard_of_a_sparse_volume_and_its_clone_find_every_block(make_cluster):
    size_bytes = 64 * GIB
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", size_bytes)
    offsets = sorted(random.Random(1).sample(range(0, size_bytes, len(BLOCK)), 12))
    with cluster.open_export("disk") as handle:
        for offset in offsets:
            handle.pwrite(BLOCK, offset)
    cluster.run_command("snapshot", "create", "disk@before")
    cluster.run_command("volume", "create", "clone", "--from", "disk@before")
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    cluster.run_command("volume", "wait", "clone")
    for export in ("disk", "clone"):
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.connect_uri(cluster.get_nbd_uri(export))
        data_offsets, query_count = list_data_offsets(handle, size_bytes)
        assert data_offsets == offsets
        assert query_count < 100
        for offset in range(0, size_bytes, 2 * GIB):
            handle.trim(2 * GIB, offset)
        assert all(handle.pread(len(BLOCK), offset) == bytes(len(BLOCK)) for offset in offsets)
        assert list_data_offsets(handle, size_bytes)[0] == []
        handle.shutdown()


def test_nightly_trims_and_snapshots_cost_what_they_replace(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 128 * MIB)
    with cluster.open_export("disk") as handle:
        handle.pwrite(BLOCK, 0)
        for night in range(10):
            for offset in range(0, 128 * MIB, EXTENT_SIZE):
                handle.pwrite(BLOCK, offset + MIB)
                handle.trim(EXTENT_SIZE - len(BLOCK), offset + len(BLOCK))
            cluster.run_command("snapshot", "create", f"disk@night-{night}")
    with cluster.open_export("disk@night-3") as handle:
        assert handle.pread(EXTENT_SIZE, 0) == BLOCK.ljust(EXTENT_SIZE, b"\0")
    assert get_node_statistics(cluster)["metadata_bytes"] < 100 << 10


def test_writes_and_trims_over_a_thin_volume_leave_no_metadata(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 64 * GIB)
    kept_offset, *offsets = random.Random(1).sample(range(0, 64 * GIB, EXTENT_SIZE), 2000)
    with cluster.open_export("disk") as handle:
        handle.pwrite(BLOCK, kept_offset)
        cluster.run_command("snapshot", "create", "disk@before")
        for offset in offsets:
            handle.pwrite(BLOCK, offset)
        for offset in offsets:
            handle.trim(len(BLOCK), offset)
    cluster.run_command("snapshot", "create", "disk@after")
    cluster.kill_processes(*cluster.get_pids())
    cluster.resume_cluster()
    cluster.wait_until_healthy()
    assert get_node_statistics(cluster)["metadata_bytes"] < 8 << 10
    with cluster.open_export("disk") as handle:
        assert handle.pread(len(BLOCK), kept_offset) == BLOCK
        assert all(handle.pread(len(BLOCK), offset) == bytes(len(BLOCK)) for offset in offsets)


def restart_with_memory_budget(cluster, budget_bytes):
    cluster.restart_with_settings("node", memory_budget=budget_bytes)


def has_refusal_reported_memory(cluster) -> bool:
    """Asserts that a snapshot is refused. The percentage includes the measured resident memory,
    so it varies between nodes and heartbeats."""
    result = cluster.run_command("snapshot", "create", "other@s", check=False)
    assert_failure(result, "% full (memory)")
    name, percentage = re.search(r"node '(.+)' is (\d+)% full", result.stderr).groups()
    assert 90 <= int(percentage) <= 109  # Snapshots are refused from 90, and all growth at 109.
    statistics = {node["name"]: node["statistics"] for node in cluster.get_status()["nodes"]}[name]
    fraction = statistics["memory_bytes"] / statistics["memory_limit_bytes"]
    return percentage == f"{100 * fraction:.0f}"


def test_memory_budget_refuses_writes_until_the_volume_is_deleted(make_cluster):
    budget_bytes = 248 * MIB  # It leaves 9 MiB for the block maps.
    cluster = make_cluster()
    cluster.start_cluster(nodes=3)
    restart_with_memory_budget(cluster, budget_bytes)
    cluster.create_attached_volume("other", MIB)
    cluster.create_attached_volume("thin", 3712 * GIB)
    offsets = random.Random(1).sample(range(0, 3712 * GIB, len(BLOCK)), 20000)
    with cluster.open_export("thin") as handle:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for write_count, offset in enumerate(offsets):
                handle.pwrite(BLOCK, offset)
        assert write_count > 500
        handle.trim(len(BLOCK), offsets[0])
        assert handle.pread(len(BLOCK), offsets[1]) == BLOCK
    wait_until(lambda: "is full (memory)" in cluster.run_command("status").stdout, "status is full")
    wait_until(lambda: has_refusal_reported_memory(cluster), "the error agrees with status")
    assert read_peak_resident_bytes(cluster) < budget_bytes
    cluster.kill_processes(*cluster.get_pids())
    cluster.resume_cluster()
    assert read_peak_resident_bytes(cluster) < budget_bytes

    restart_with_memory_budget(cluster, 2 * budget_bytes)
    cluster.write_export("other", BLOCK)
    restart_with_memory_budget(cluster, budget_bytes)
    cluster.run_command("volume", "detach", "thin")
    cluster.run_command("volume", "delete", "thin")
    cluster.wait_until_healthy()
    cluster.write_export("other", BLOCK)


@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
def test_default_memory_budget_fits_the_cgroup(cluster):
    """The limit is a file that only this node's mount namespace has."""
    cluster.kill_processes("node-0")
    script = (f'mount -t tmpfs none /sys/fs/cgroup && echo {300 * MIB} > /sys/fs/cgroup/memory.max'
              ' && exec "$@"')
    command = ["unshare", "--mount", "sh", "-c", script, "sh", BINARY, "node", "--config",
               cluster.directory / "config/node-0.toml"]
    assert_failure(run_program(*command, "--memory-budget", "1GiB", check=False),
                   "1024 MiB, but its host or cgroup allows 300 MiB")
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            wait_until(lambda: get_node_statistics(cluster)["memory_budget_bytes"] == 300 * MIB,
                       "the node reports the cgroup's limit")
        finally:
            node.kill()


def test_space_alerts_fire_only_for_their_nodes(tmp_path):
    values = {"metadata_bytes": (81, 79, 0), "metadata_limit_bytes": (100, 100, 0),
              "memory_bytes": (79, 81, 0), "memory_limit_bytes": (100, 100, 0),
              "reclaim_backlog_bytes": (0, 0, 1)}
    alerts = ["MetadataLow", "MemoryLow", "ReclaimBacklog"]
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(REPOSITORY / "packaging/monitoring/alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [
                {"series": f'steadydisk_node_{name}{{node="{index}"}}', "values": f"{value}+0x70"}
                for name, node_values in values.items() for index, value in enumerate(node_values)],
            "promql_expr_test": [{
                "expr": 'count by (alertname, node) (ALERTS{alertstate="firing",node!=""})',
                "eval_time": "70m",
                "exp_samples": [
                    {"labels": f'{{alertname="Steadydisk{name}",node="{index}"}}', "value": 1}
                    for index, name in enumerate(alerts)]}]}]}))
    run_program("promtool", "test", "rules", tmp_path / "test.yml")
