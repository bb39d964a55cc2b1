"""The output and effects of the `volume`, `snapshot` and `status` commands."""

import json

import nbd
import pytest

from support.cluster import MIB, assert_failure, run_steadydisk, wait_until


def list_snapshot_names(cluster, *arguments):
    return sorted(f"{snapshot['volume']}@{snapshot['name']}"
                  for snapshot in cluster.query_json("snapshot", "list", *arguments))


def test_global_options_work_in_any_position(shared_cluster):
    config = shared_cluster.config_path
    shared_cluster.run_command("volume", "create", "position", "--size", "4M")
    results = [
        run_steadydisk("--json", "--config", config, "volume", "show", "position"),
        run_steadydisk("volume", "--json", f"--config={config}", "show", "position"),
        run_steadydisk("volume", "show", "--config", config, "--json", "position"),
        run_steadydisk("volume", "show", "position", "--json", "--config", config,
                       environment={"STEADYDISK_CONFIG": "/nonexistent"}),
        run_steadydisk("volume", "show", "position", "--json",
                       environment={"STEADYDISK_CONFIG": str(config)})]
    assert [json.loads(result.stdout)["name"] for result in results] == ["position"] * 5


def test_sizes_are_binary(shared_cluster):
    for index, size in enumerate(["1073741824", "1G", "1GiB", "1 gib", "1GB", "0.0009765625T"]):
        shared_cluster.run_command("volume", "create", f"size-{index}", "--size", size)
        assert shared_cluster.query_json("volume", "show", f"size-{index}")["size_bytes"] == 1 << 30


def test_names_that_look_like_commands_or_numbers_stay_text(shared_cluster):
    names = ["status", "list", "node", "007", "1e3", "true"]
    assert shared_cluster.query_json("volume", "create", *names, "--size", "1M") == {
        "created": names}
    for name in names:
        assert shared_cluster.query_json("volume", "show", name)["name"] == name


def test_volume_output(shared_cluster):
    shared_cluster.run_command("volume", "create", "output", "--size", "1.5G")
    volume = shared_cluster.query_json("volume", "show", "output")
    assert volume["gateway"] is None and volume["consistency_group"] is None
    assert {len(set(group["nodes"])) for group in volume["groups"]} == {3}
    shared_cluster.run_command("volume", "attach", "output", "--gateway", "gateway-1")
    listing = {entry["name"]: entry for entry in shared_cluster.query_json("volume", "list")}
    assert listing["output"]["gateway"] == "gateway-1"

    header, *lines = shared_cluster.run_command("volume", "list").stdout.splitlines()
    line = next(line for line in lines if line.startswith("output "))
    assert line.index("1.5 GiB") == header.index("SIZE")
    assert line.index("gateway-1") == header.index("GATEWAY")


def test_status_output(shared_cluster):
    shared_cluster.wait_until_healthy()
    status = shared_cluster.get_status()
    assert type(status["used_bytes"]) is int and type(status["degraded_group_count"]) is int
    assert [gateway["name"] for gateway in status["gateways"]] == ["gateway-0", "gateway-1"]
    assert shared_cluster.run_command("status").stdout.split()[:2] == ["Health:", "ok"]


def test_snapshot_selections(cluster):
    cluster.run_command("volume", "create", "data", "log", "--size", "4M",
                        "--consistency-group", "database")
    cluster.run_command("volume", "create", "other", "--size", "4M")
    assert sorted(cluster.query_json("snapshot", "create", "--all", "night")["created"]) == [
        "data@night", "log@night", "other@night"]
    cluster.run_command("snapshot", "create", "--consistency-group", "database", "cut")
    cluster.run_command("snapshot", "create", "other@a", "log@b")
    assert list_snapshot_names(cluster, "log") == ["log@b", "log@cut", "log@night"]
    assert cluster.query_json("snapshot", "delete", "log@b") == {"deleted": ["log@b"]}
    cluster.run_command("snapshot", "delete", "--all", "night")
    assert list_snapshot_names(cluster) == ["data@cut", "log@cut", "other@a"]
    assert "other@a" in cluster.run_command("snapshot", "list").stdout


def test_repeated_snapshot_of_all_volumes_needs_resume(cluster):
    cluster.create_attached_volume("disk", MIB)
    cluster.run_command("snapshot", "create", "--all", "night")
    cluster.write_export("disk", b"\x01" * MIB)
    cluster.run_command("volume", "create", "new", "--size", "1M")
    repeated = cluster.run_command("snapshot", "create", "--all", "night", check=False)
    assert repeated.returncode == 1 and "--resume" in repeated.stderr
    assert list_snapshot_names(cluster) == ["disk@night"]
    assert cluster.query_json("snapshot", "create", "--all", "night", "--resume") == {
        "created": ["new@night"]}


def test_deletion_frees_space(cluster):
    initial_bytes = cluster.get_status()["used_bytes"]

    def wait_for_copy_count(copy_count):
        wait_until(
            lambda: round((cluster.get_status()["used_bytes"] - initial_bytes) / (8 * MIB))
            == copy_count, f"used_bytes covers {copy_count} copies")

    cluster.create_attached_volume("disk", 8 * MIB)
    cluster.write_export("disk", b"\x01" * 8 * MIB)
    cluster.run_command("snapshot", "create", "disk@old")
    cluster.write_export("disk", b"\x02" * 8 * MIB)
    wait_for_copy_count(6)
    cluster.run_command("snapshot", "delete", "disk@old")
    wait_for_copy_count(3)
    cluster.assert_contents("disk", b"\x02" * 8 * MIB)
    cluster.run_command("volume", "detach", "disk")
    cluster.run_command("volume", "delete", "disk")
    wait_for_copy_count(0)
    assert cluster.query_json("volume", "list") == []
    cluster.create_attached_volume("disk", 8 * MIB)
    cluster.assert_contents("disk", bytes(8 * MIB))


def test_forced_detach_fences_the_open_client(shared_cluster):
    shared_cluster.create_attached_volume("fenced", MIB)
    with shared_cluster.open_export("fenced") as handle:
        handle.pwrite(b"\x01" * MIB, 0)
        assert_failure(shared_cluster.run_command("volume", "detach", "fenced", check=False),
                       "in use", "--force")
        shared_cluster.run_command("volume", "detach", "fenced", "--force")
        shared_cluster.run_command("volume", "attach", "fenced", "--gateway", "gateway-1")
        with pytest.raises(nbd.Error):
            handle.pwrite(b"\x02" * 4096, 0)
    shared_cluster.assert_contents("fenced", b"\x01" * MIB, gateway="gateway-1")


def test_snapshot_attaches_to_another_gateway(shared_cluster):
    shared_cluster.create_attached_volume("source", MIB)
    shared_cluster.write_export("source", b"\x03" * MIB)
    shared_cluster.run_command("snapshot", "create", "source@backup")
    shared_cluster.run_command("volume", "attach", "source@backup", "--gateway", "gateway-1")
    shared_cluster.assert_contents("source@backup", b"\x03" * MIB, gateway="gateway-1")
