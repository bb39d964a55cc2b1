"""Backups to real S3 servers, through faults and the loss of their cluster."""

import contextlib
import shutil
import time
from typing import Any, Iterator

import pytest

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.history import BLOCK_MAGIC, SnapshotRead
from faults.injector import pause_processes
from support.cluster import (MIB, Cluster, assert_failure, run_program, run_steadydisk,
                             wait_until)
from support.s3 import SECRET_KEY, S3Server
from support.vault import VAULT_TOKEN, VAULT_URL, Vault, run_vault, set_manager_settings

MANAGERS = ["manager-0", "manager-1"]
BALLAST_BYTES = 8 * MIB


@pytest.fixture
def server(request: pytest.FixtureRequest, tmp_path: Any) -> Iterator[S3Server]:
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path / "s3", ignore_errors=True)
        yield S3Server(stack, request.param, tmp_path / "s3")


def start_site(cluster: Cluster, vault: Vault) -> Cluster:
    run_steadydisk("cluster", "up", cluster.directory, "--nodes", 4, "--managers", len(MANAGERS),
                   "--workers", 2, "--capacity", "512MiB", "--tls")
    token_file = cluster.directory / "token"
    token_file.write_text(VAULT_TOKEN)
    for name in MANAGERS:
        set_manager_settings(cluster, name, vault_key_url=f"{VAULT_URL}/transit/keys/disks",
                             vault_token_file=token_file, vault_ca_file=vault.ca_file)
    cluster.resume_cluster()
    return cluster


def start_jobs(cluster: Cluster, *arguments: object) -> int:
    return int(cluster.query_json("backup", *arguments, "--repository", "s3", "--no-wait")["id"])


def find_busy_worker(cluster: Cluster) -> str:
    return str(cluster.query_json("backup", "jobs")[0]["worker"])


def assert_no_secret(cluster: Cluster) -> None:
    result = run_program("grep", "--recursive", "--files-with-matches", "--devices=skip",
                         "--exclude=store.data", SECRET_KEY, cluster.directory)
    assert result.stdout.split() == [str(cluster.directory / "repositories/s3.toml")]


@pytest.mark.parametrize("server", ["minio", "seaweedfs"], indirect=True)
def test_backups_through_faults_restore_the_recorded_history_at_another_site(
        server, make_cluster, tmp_path):
    vault = server.stack.enter_context(run_vault(tmp_path))
    source = start_site(make_cluster("source"), vault)
    assert_failure(server.add_repository(source, "s3", secret_key="wrong", check=False), "403")
    server.add_repository(source, "s3", "--lock", "1d")
    assert_failure(server.add_repository(source, "s3", check=False), "pass --lock")
    history_path = tmp_path / "history.jsonl"
    recorder = make_recorder(source, history_path, seed=1)
    # It is the first volume of each job, so the recorded volumes are read after each fault.
    source.run_command("volume", "create", "ballast", "--size", BALLAST_BYTES,
                       "--consistency-group", recorder.group)
    source.run_command("volume", "attach", "ballast", "--gateway", "gateway-0")
    snapshots = []
    target = start_site(make_cluster("target"), vault)
    server.add_repository(target, "direct", uses_relay=False)
    group_option = ("--consistency-group", recorder.group)

    @contextlib.contextmanager
    def interrupt_backup(name: str) -> Iterator[contextlib.ExitStack]:
        """The body runs during an upload. What it adds to the stack lasts until the job's end."""
        recorder.record_note(f"fault: {name}")
        recorder.pinned_snapshots.add(name)
        source.write_export("ballast", bytes([len(snapshots) + 1]) * BALLAST_BYTES)
        recorder.wait_for_writes()
        start = time.monotonic_ns()
        source.run_command("snapshot", "create", "--consistency-group", recorder.group, name)
        snapshots.append((name, start, time.monotonic_ns()))
        with contextlib.ExitStack() as stack:
            with server.relay.stall_after(BALLAST_BYTES // 2):
                batch_id = start_jobs(source, "create", "--all", name)
                server.relay.wait_until_stalled()
                yield stack
            source.run_command("backup", "wait", batch_id)
        source.resume_cluster()

    with recorder.record_load():
        with interrupt_backup("killed-worker"):
            source.kill_processes(find_busy_worker(source))
        target.run_command("standby", "create", *group_option, "--repository", "direct")
        with interrupt_backup("killed-node"):
            groups = source.query_json("volume", "show", recorder.volumes[0])["groups"]
            source.kill_processes(groups[0]["primary"])
        # It continues its upload after its successor has finished, and beside the next backup.
        with interrupt_backup("paused-worker") as stack:
            stack.enter_context(pause_processes(source, find_busy_worker(source)))
        with interrupt_backup("killed-managers"):
            source.kill_processes(*MANAGERS)
            source.resume_cluster()
            assert source.query_json("backup", "jobs")[0]["failure_count"] == 0
        with interrupt_backup("killed-everything"):
            source.kill_processes(*source.get_pids())
            source.resume_cluster()
    locked = source.run_command(
        "backup", "prune", "ballast@killed-node", "--repository", "s3", check=False)
    assert locked.returncode == 1 and "is locked" in locked.stderr
    source.run_command("backup", "prune", "--keep", 1, "--repository", "s3")
    source.kill_processes(*source.get_pids())
    assert_no_secret(source)
    assert run_program("grep", "--recursive", "--devices=skip", BLOCK_MAGIC.decode(),
                       server.directory, check=False).returncode == 1
    source.stop_cluster()
    shutil.rmtree(source.directory)

    target.run_command("standby", "promote", *group_option, "--at", snapshots[-1][0])
    server.add_repository(target, "s3")
    volumes = ["ballast", *recorder.volumes]
    assert [(backup["volume"], backup["snapshot"], backup["is_incremental"])
            for backup in target.query_json("backup", "list", "--repository", "s3")] == [
        (volume, name, index > 0) for volume in volumes
        for index, (name, _, _) in enumerate(snapshots)]
    target.run_command("backup", "verify", *volumes, "--repository", "s3")
    with server.relay.stall_after(BALLAST_BYTES * 3 // 4):
        batch_id = start_jobs(target, "restore", "ballast@killed-worker", "interrupted")
        server.relay.wait_until_stalled()
        target.kill_processes(find_busy_worker(target), *MANAGERS, "node-0")
        target.resume_cluster()
    target.run_command("backup", "wait", batch_id)
    target.run_command("volume", "attach", "interrupted", "--gateway", "gateway-0")
    target.assert_contents("interrupted", b"\1" * BALLAST_BYTES)

    # These are the only reads of the snapshots, so the checker applies P3 and P6 to the copies.
    recorder.sockets["gateway-0"] = target.get_nbd_socket()
    recorder.is_aborted = False
    target.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    recorder.history.append_event(SnapshotRead(*snapshots[-1], [
        recorder.read_export(volume, index) for index, volume in enumerate(recorder.volumes)]))
    for index, (name, start, end) in enumerate(snapshots):
        copies = [f"{volume}-{name}" for volume in volumes]
        for batch_id in [start_jobs(target, "restore", f"{volume}@{name}", copy)
                         for volume, copy in zip(volumes, copies)]:
            target.run_command("backup", "wait", batch_id)
        target.run_command("volume", "attach", *copies, "--gateway", "gateway-0")
        target.assert_contents(copies[0], bytes([index + 1]) * BALLAST_BYTES)
        recorder.volumes = copies[1:]
        recorder.read_snapshot(name, start, end)
    assert report_violations(history_path)


@pytest.mark.parametrize("server", ["minio"], indirect=True)
def test_repeated_backup_gets_the_new_lock(server: S3Server, make_cluster: Any) -> None:
    cluster = make_cluster()
    cluster.start_cluster()
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * MIB)
    cluster.run_command("snapshot", "create", "disk@a")
    for options in ([], ["--lock", "1h"]):
        server.add_repository(cluster, "s3", *options)
        cluster.run_command("backup", "wait", start_jobs(cluster, "create", "disk@a"))
    result = cluster.run_command("backup", "prune", "disk@a", "--repository", "s3", check=False)
    assert result.returncode == 1 and "is locked" in result.stderr


@pytest.mark.parametrize("server", ["minio"], indirect=True)
def test_prune_beside_a_transfer_and_an_unreachable_server(server, make_cluster):
    cluster = make_cluster()
    cluster.start_cluster()
    server.add_repository(cluster, "s3")
    cluster.create_attached_volume("disk", BALLAST_BYTES)
    for name in "abc":
        cluster.write_export("disk", name.encode() * BALLAST_BYTES)
        cluster.run_command("snapshot", "create", f"disk@{name}")
    cluster.run_command("backup", "wait", start_jobs(cluster, "create", "disk@a"))

    with server.relay.stall_after(MIB):
        batch_id = start_jobs(cluster, "restore", "disk@a", "copy")
        server.relay.wait_until_stalled()
        server.relay.remaining_bytes = float("inf")  # Only the restore stays stalled.
        cluster.run_command("backup", "wait", start_jobs(cluster, "prune", "disk@a"))
    result = cluster.run_command("backup", "wait", batch_id, check=False)
    assert result.returncode == 1 and "has been pruned" in result.stderr
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["disk"]

    cluster.run_command("backup", "wait", start_jobs(cluster, "create", "disk@b"))
    with server.relay.stall_after(MIB):
        batch_ids = [start_jobs(cluster, "create", "disk@c")]
        server.relay.wait_until_stalled()
        batch_ids.append(start_jobs(cluster, "prune", "disk@b"))
        server.process.kill()
        server.process.wait()
    server.start_server()
    for batch_id in batch_ids:
        cluster.run_command("backup", "wait", batch_id)
    backup, = cluster.query_json("backup", "list", "disk", "--repository", "s3")
    assert backup["snapshot"] == "c" and backup["is_incremental"]
    cluster.run_command("backup", "wait", start_jobs(cluster, "restore", "disk@c", "copy"))
    cluster.run_command("volume", "attach", "copy", "--gateway", "gateway-0")
    cluster.assert_contents("copy", b"c" * BALLAST_BYTES)


@pytest.mark.parametrize("server", ["minio"], indirect=True)
def test_promotion_undoes_a_partial_import_and_fences_its_worker(server, make_cluster):
    source, target = make_cluster("source"), make_cluster("target")
    for cluster in (source, target):
        cluster.start_cluster()
        server.add_repository(cluster, "s3", uses_relay=cluster is target)
    size_bytes = 32 * MIB
    source.create_attached_volume("disk", size_bytes)

    def back_up_contents(name: str) -> None:
        source.write_export("disk", name.encode() * size_bytes)
        source.run_command("snapshot", "create", f"disk@{name}")
        source.run_command("backup", "wait", start_jobs(source, "create", f"disk@{name}"))

    back_up_contents("a")
    target.run_command("standby", "create", "disk", "--repository", "s3", "--max-lag", "10s")
    with server.relay.stall_after(size_bytes * 3 // 4):
        back_up_contents("b")
        server.relay.wait_until_stalled()
        wait_until(lambda: target.query_json("volume", "show", "disk")["snapshot_bytes"] > 0,
                   "the import has overwritten blocks")
        target.run_command("standby", "promote", "disk", "--no-wait")
        target.kill_processes("manager-0")
        target.start_process("manager-0")
        wait_until(lambda: not target.query_json("standby", "status"), "it has been promoted")
        target.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
        target.assert_contents("disk", b"a" * size_bytes)
    wait_until(lambda: "of disk failed" in (target.directory / "logs/worker-0.log").read_text(),
               "the worker has given up")
    target.assert_contents("disk", b"a" * size_bytes)
