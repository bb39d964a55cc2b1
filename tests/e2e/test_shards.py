"""Nodes whose device has several shards."""

import contextlib
import json
import os
import random
import subprocess
from pathlib import Path
from typing import Any

import pytest

from support.cluster import (BINARY, MIB, OLD_BINARY, assert_failure, run_program,
                             run_steadydisk, wait_until)
from support.metrics import scrape_metrics
from support.shards import SHARD_BYTES, start_extended_cluster
from support.tls import TlsCluster


def make_node_command(binary: str, path: Path) -> list[Any]:
    return [binary, "node", "--device", path, "--listen", f"unix:{path}.socket",
            "--managers", f"unix:{path}.manager"]


def format_file(path: Path, *options: Any) -> Any:
    return json.loads(run_steadydisk("format", path, "--json", *options).stdout)


def count_shard_threads(pid: int) -> int:
    return sum(path.read_text().startswith("shards-")
               for path in Path(f"/proc/{pid}/task").glob("*/comm"))


@pytest.fixture
def sharded_cluster(make_cluster):
    cluster = make_cluster()
    run_steadydisk("cluster", "up", cluster.directory, "--nodes", 4, "--shards", 3, "--tls",
                   "--capacity", 3 * SHARD_BYTES)
    return cluster


def test_previous_release_refuses_a_sharded_device_and_leaves_it_unchanged(tmp_path):
    path = tmp_path / "store"
    assert format_file(path, "--size", 2 * SHARD_BYTES, "--shards", 2)["shard_count"] == 2
    contents = path.read_bytes()
    assert_failure(run_program(*make_node_command(OLD_BINARY, path), check=False),
                   "format_version=6")
    assert_failure(run_program(OLD_BINARY, "format", path, check=False), "--erase")
    assert path.read_bytes() == contents


def test_previous_release_opens_a_single_shard(tmp_path):
    path = tmp_path / "store"
    format_file(path, "--size", SHARD_BYTES, "--shards", 1)
    with subprocess.Popen(make_node_command(OLD_BINARY, path)) as node:
        try:
            wait_until(lambda: node.poll() or Path(f"{path}.socket").exists(), "the node listens")
            assert node.poll() is None
        finally:
            node.kill()


def test_large_device_gets_shards_of_at_most_8_tib(tmp_path):
    path = tmp_path / "store"
    with path.open("wb") as file:
        try:
            file.truncate(17 << 40)
        except OSError:  # ext4 ends at 16 TiB.
            file.truncate(15 << 40)
    result = format_file(path)
    assert result["shard_count"] == (3 if path.stat().st_size > 16 << 40 else 2)
    assert (result["size_bytes"], result["unused_bytes"]) == (path.stat().st_size, 0)


def test_bad_arguments_destroy_nothing(tmp_path):
    path = tmp_path / "store"
    assert_failure(run_steadydisk("format", path, "--size", "16M", "--shards", 3, check=False),
                   "too few for shard_count=3")
    assert not path.exists()
    format_file(path, "--size", "16M")
    contents = path.read_bytes()
    for options, message in [(["--erase", "--shards", 3], "too few"),
                             (["--extend"], "finalized")]:
        assert_failure(run_steadydisk("format", path, *options, check=False), message)
    for options in [["--erase", "--shards", 0], ["--erase", "--shards", 33],
                    ["--erase", "--extend"]]:
        assert run_steadydisk("format", path, *options, check=False).returncode == 2
    assert path.read_bytes() == contents


def test_sharded_node_is_one_node_with_a_thread_for_each_shard(sharded_cluster):
    cluster = sharded_cluster
    data = random.randbytes(16 * MIB)
    cluster.create_attached_volume("v", len(data))
    cluster.write_export("v", data)
    assert [node["shard_count"] for node in cluster.get_status()["nodes"]] == [3] * 4
    assert count_shard_threads(cluster.get_pids()["node-0"]) == min(
        2, len(os.sched_getaffinity(0)) - 1)
    node = cluster.query_json("node", "show", "node-0")
    assert node["device_path"] == str(cluster.get_store_path("node-0"))
    assert [shard["state"] for shard in node["shards"]] == ["up"] * 3
    assert node["shards"][2]["address"] in cluster.run_command("node", "show", "node-0").stdout
    assert_failure(cluster.run_command("node", "show", "node-9", check=False), "does not exist")

    cluster.kill_processes("node-1")
    wait_until(lambda: "nodes are down: node-1" in cluster.get_status()["causes"], "it is down")
    cluster.assert_contents("v", data)
    cluster.start_process("node-1")
    cluster.wait_until_healthy()
    cluster.run_command("node", "drain", "node-0")
    cluster.run_command("node", "remove", "node-0")
    assert len(cluster.get_status()["nodes"]) == 3
    cluster.assert_contents("v", data)


def test_blank_shard_stops_the_node_until_it_is_restored(sharded_cluster):
    cluster = sharded_cluster
    data = random.randbytes(4 * MIB)
    cluster.create_attached_volume("v", len(data))
    cluster.write_export("v", data)
    cluster.kill_processes("node-0")
    path = cluster.get_store_path("node-0")
    contents = path.read_bytes()
    for index in range(3):
        damaged = bytearray(contents)
        damaged[index * SHARD_BYTES:(index + 1) * SHARD_BYTES] = bytes(SHARD_BYTES)
        with path.open("r+b") as file:
            file.write(damaged)
        assert_failure(run_steadydisk("cluster", "start", cluster.directory, "node-0", check=False),
                       f"shard {index} ", "is blank")
        assert path.read_bytes() == damaged
    with path.open("r+b") as file:
        file.write(contents)
    cluster.start_process("node-0")
    cluster.wait_until_healthy()
    cluster.assert_contents("v", data)


def test_extension_grows_a_node_in_place(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity=SHARD_BYTES)
    data = random.randbytes(8 * MIB)
    cluster.create_attached_volume("v", len(data))
    cluster.write_export("v", data)
    path = cluster.get_store_path("node-0")
    assert_failure(run_steadydisk("format", path, "--extend", check=False), "in use")
    former = cluster.query_json("node", "show", "node-0")
    cluster.stop_cluster()
    for index in range(3):
        path = cluster.get_store_path(f"node-{index}")
        assert_failure(run_steadydisk("format", path, "--extend", check=False), "unused bytes")
        os.truncate(path, 3 * SHARD_BYTES)
        assert format_file(path, "--extend", "--shards", 2)["shard_count"] == 3
    assert_failure(run_program(*make_node_command(OLD_BINARY, path), check=False),
                   "format_version=6")
    manifest_path = cluster.directory / "cluster.json"
    manifest = json.loads(manifest_path.read_text()) | {"capacity_bytes": 3 * SHARD_BYTES}
    manifest_path.write_text(json.dumps(manifest))
    cluster.resume_cluster()

    node = cluster.query_json("node", "show", "node-0")
    assert (node["id"], node["shard_count"]) == (former["id"], 3)
    cluster.assert_contents("v", data)
    larger_data = random.randbytes(SHARD_BYTES)
    cluster.create_attached_volume("w", len(larger_data))
    cluster.write_export("w", larger_data)
    cluster.assert_contents("w", larger_data)


@pytest.mark.parametrize("damaged_copy_count", [0, 1])
def test_node_does_not_format_a_blank_first_shard_of_an_extended_file(
        make_cluster, damaged_copy_count):
    cluster = make_cluster()
    path = start_extended_cluster(cluster)
    cluster.kill_processes("node-0")
    with path.open("r+b") as file:
        file.write(bytes(SHARD_BYTES + damaged_copy_count * 4096))
    contents = path.read_bytes()
    assert_failure(run_steadydisk("cluster", "start", cluster.directory, "node-0", check=False),
                   f"shard 0 is blank, but the shard at offset={SHARD_BYTES} has been used")
    assert path.read_bytes() == contents
    format_file(path, "--erase")
    cluster.start_process("node-0")
    wait_until(lambda: cluster.query_json("node", "show", "node-0")["shard_count"] == 1,
               "the new store has joined")


def test_metrics_for_the_alerts_show_the_fullest_shard(sharded_cluster):
    cluster = sharded_cluster
    cluster.create_attached_volume("v", MIB)
    cluster.write_export("v", random.randbytes(MIB))
    name = cluster.query_json("volume", "show", "v")["groups"][0]["primary"]
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster, is_running=True)
        secure.start_exporter()
        wait_until(lambda: "steadydisk_node_memory_bytes" in scrape_metrics(secure), "it scrapes")

        def has_fullest_shard(resource: str) -> bool:
            samples = dict(line.rsplit(" ", 1) for line in scrape_metrics(secure).splitlines())
            keys = [f"{resource}_bytes", f"{resource}_limit_bytes"]
            usages = [[shard["statistics"][key] for key in keys]
                      for shard in cluster.query_json("node", "show", name)["shards"]]
            return max(usages, key=lambda usage: usage[0] / usage[1]) == [
                float(samples[f'steadydisk_node_{key}{{node="{name}"}}']) for key in keys]

        wait_until(lambda: has_fullest_shard("metadata") and has_fullest_shard("memory"),
                   "the metrics are those of the fullest shard")


def test_shards_setting_is_refused_for_a_formatted_device(tmp_path):
    path = tmp_path / "store"
    assert_failure(run_steadydisk(*make_node_command(BINARY, path)[1:], "--shards", 2, check=False),
                   "format --shards")
