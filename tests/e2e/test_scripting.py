"""What a script needs in order to handle a failed command."""

import json

import pytest

from support.cluster import Cluster


@pytest.mark.parametrize("command, code, exit_status", [
    ("volume show missing", "NOT_FOUND", 1),
    ("volume create odd --size 1B", "INVALID_ARGUMENT", 2),
    ("volume create odd --size x", "INVALID_ARGUMENT", 2),
    ("volume misspelled", "INVALID_ARGUMENT", 2),
])
def test_failure_prints_a_json_error(shared_cluster, command, code, exit_status):
    result = shared_cluster.run_command(*command.split(), "--json", check=False)
    message = result.stderr.removeprefix("error: ").removesuffix("\n")
    assert json.loads(result.stdout) == {"error": {"code": code, "message": message}}
    assert result.returncode == exit_status


@pytest.mark.parametrize("group, selection", [
    ("named", ["named@s"]), ("grouped", ["--consistency-group", "grouped", "s"])])
def test_conditional_commands_can_be_repeated(shared_cluster, group, selection):
    for command, flag in [
        (["volume", "create", group, "--size", "1M", "--consistency-group", group], "not-exists"),
        (["snapshot", "create", *selection], "not-exists"),
        (["snapshot", "delete", *selection], "exists"),
        (["volume", "delete", group], "exists"),
    ]:
        shared_cluster.run_command(*command, f"--if-{flag}")
        snapshots = shared_cluster.query_json("snapshot", "list")
        shared_cluster.run_command(*command, f"--if-{flag}")
        assert shared_cluster.run_command(*command, check=False).returncode == 1
        assert shared_cluster.query_json("snapshot", "list") == snapshots


def test_conditional_volume_commands_report_only_their_changes(shared_cluster: Cluster) -> None:
    creation = ["volume", "create", "--if-not-exists", "--size", "1M", "old"]
    assert shared_cluster.query_json(*creation) == {"created": ["old"]}
    assert shared_cluster.query_json(*creation, "new") == {"created": ["new"]}
    deletion = ["volume", "delete", "--if-exists", "old", "absent", "new"]
    assert shared_cluster.query_json(*deletion) == {"deleted": ["old", "new"]}


def test_conditional_snapshot_of_part_of_a_consistency_group(shared_cluster):
    shared_cluster.run_command("volume", "create", "a", "b", "c", "--size", "1M",
                               "--consistency-group", "abc")
    command = ["snapshot", "create", "--if-not-exists", "a@s", "b@s"]
    assert shared_cluster.query_json(*command) == {"created": ["a@s", "b@s"]}
    assert shared_cluster.query_json(*command) == {"created": []}
    assert "not taken together" in shared_cluster.run_command(*command, "c@s", check=False).stderr
