"""Backups in an S3 bucket with short listings, foreign objects or exposed credentials."""

import base64
import hashlib
import re
import subprocess
import threading
from pathlib import Path

import pytest

from known_issues.backup_steps import (
    GROUP, OFFSITE, add_directory_repository, create_backup, create_database, delete_volumes,
    list_backups, run_backup_command, set_backup_schedule)
from known_issues.expectations import expect_success, expect_true
from known_issues.http_proxy import Reply, Request, forward_to_s3, make_s3_error
from known_issues.s3_steps import (
    LOCK, SERVER_URL, add_proxied_repository, add_repository, start_s3_cluster)
from known_issues.steps import attach_volume, create_volumes, list_volume_names
from support.cluster import BINARY, MIB, TIMEOUT_SECONDS, run_program, run_steadydisk, wait_until
from support.process_cluster import ProcessCluster
from support.s3 import ACCESS_KEY, BUCKET, SECRET_KEY


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    return start_s3_cluster(process_cluster)


def send_request(method: str, target: str, body: bytes = b"", check: bool = True) -> bytes:
    """`target` follows the bucket's name in the URL."""
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    result = subprocess.run(
        ["curl", "--silent", "--fail-with-body", "--noproxy", "*", "--request", method,
         "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
         "--header", f"x-amz-content-sha256: {hashlib.sha256(body).hexdigest()}",
         *(["--header", f"content-md5: {digest}", "--data-binary", "@-"] * (method == "PUT")),
         f"{SERVER_URL}/{BUCKET}{target}"],
        input=body, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0 or not check, f"{method} {target}: {result.stdout!r}"
    return result.stdout


def expect_restore(cluster: ProcessCluster, contents: bytes, *options: str) -> None:
    expect_success(run_backup_command(cluster, "restore", "db@monday", "copy", *options,
                                      check=False))
    cluster.assert_contents(attach_volume(cluster, "copy"), contents)


def test_restore_of_all_volumes_notices_short_listings(cluster: ProcessCluster) -> None:
    """`weed s3` answers with status 200 and no keys while its filer restarts."""
    empty_prefixes: set[str] = set()

    def handle_request(request: Request) -> Reply:
        reply = forward_to_s3(request)
        if request.get_query().get("prefix") in empty_prefixes:
            reply.body = re.sub(rb"<(Version|Contents|CommonPrefixes)>.*</\1>", b"", reply.body)
        return reply
    add_proxied_repository(cluster, handle_request)
    names = create_volumes(cluster, 4)
    create_backup(cluster, "--all", "monday")
    shard = list_backups(cluster, names[0])[0]["id"][:2]
    delete_volumes(cluster, *names)
    empty_prefixes.add(f"site/lineages/{shard}")
    result = run_backup_command(cluster, "restore", "--all", "monday", check=False)

    expect_true(result.returncode != 0 or list_volume_names(cluster) == names,
                f"the restore has succeeded with only {list_volume_names(cluster)}")


def test_restore_of_all_volumes_lists_an_unindexed_lineage_twice(cluster: ProcessCluster) -> None:
    """Release 0.3.0 writes no index, and a new cluster's catalog has no lineage."""
    empty_prefixes: set[str] = set()
    is_index_hidden = False

    def handle_request(request: Request) -> Reply:
        if is_index_hidden and "/index/" in request.get_key():
            return make_s3_error(404, "NoSuchKey")
        reply = forward_to_s3(request)
        if (prefix := request.get_query().get("prefix", "")) in empty_prefixes:
            empty_prefixes.remove(prefix)
            reply.body = re.sub(rb"<(Version|Contents|CommonPrefixes)>.*</\1>", b"", reply.body)
        return reply
    add_proxied_repository(cluster, handle_request)
    names = create_volumes(cluster, 4)
    create_backup(cluster, "--all", "monday")
    shard = list_backups(cluster, names[0])[0]["id"][:2]
    delete_volumes(cluster, *names)
    cluster.run_command("repository", "remove", "offsite")
    add_proxied_repository(cluster, handle_request)
    is_index_hidden = True
    empty_prefixes.add(f"site/lineages/{shard}")
    run_backup_command(cluster, "restore", "--all", "monday")

    assert not empty_prefixes
    assert list_volume_names(cluster) == names


def test_abort_of_a_cancelled_restore_deletes_its_volume(cluster: ProcessCluster) -> None:
    is_worker_killed = threading.Event()

    def handle_request(request: Request) -> Reply:
        if (request.method == "GET" and request.get_key().endswith(".pack") and
                "copy" in list_volume_names(cluster) and not is_worker_killed.is_set()):
            cluster.kill_processes("worker-0")
            is_worker_killed.set()
        return forward_to_s3(request)
    add_proxied_repository(cluster, handle_request)
    create_database(cluster)
    create_backup(cluster, "db@monday")
    batch = cluster.query_json("backup", "restore", "db@monday", "copy", "--no-wait", *OFFSITE)
    wait_until(is_worker_killed.is_set, "the worker is killed during the import")
    cluster.run_command("backup", "cancel", batch["id"])
    assert cluster.query_json("volume", "show", "copy")["state"] == "importing"
    cluster.run_command("snapshot", "abort-import", "copy")

    assert list_volume_names(cluster) == ["db"]


def test_group_backup_retries_a_short_listing(cluster: ProcessCluster) -> None:
    manifest_keys: list[str] = []
    empty_prefixes: list[str] = []

    def handle_request(request: Request) -> Reply:
        reply = forward_to_s3(request)
        prefix = request.get_query().get("prefix", "")
        if request.method == "PUT" and ".manifest" in request.get_key():
            manifest_keys.append(request.get_key())
        elif ("/lineages/" in prefix and len(manifest_keys) == 2 and not empty_prefixes and
              manifest_keys[0].startswith(prefix)):
            empty_prefixes.append(prefix)
            reply.body = re.sub(rb"<Version>.*</Version>", b"", reply.body)
        return reply
    add_proxied_repository(cluster, handle_request)
    create_volumes(cluster, 2, MIB, *GROUP)
    result = create_backup(cluster, *GROUP, "monday", check=False)

    expect_success(result)


def test_copied_tombstone_does_not_hide_a_locked_backup(cluster: ProcessCluster) -> None:
    add_repository(cluster, *LOCK)
    path = add_directory_repository(cluster, cluster.directory / "local", "local")
    contents = create_database(cluster)
    # The tombstone covers the job numbers between the directory's two backups.
    cluster.run_command("snapshot", "create", "db@sunday")
    cluster.run_command("backup", "create", "db@sunday", "--repository", "local")
    create_backup(cluster, "db@monday")
    backup_id = list_backups(cluster, "db")[0]["id"]
    cluster.run_command("backup", "create", "db@monday", "--repository", "local")
    cluster.run_command("backup", "prune", "--repository", "local")
    for tombstone in path.rglob("*.tombstone"):
        send_request("PUT", f"/site/{tombstone.relative_to(path)}", tombstone.read_bytes())

    expect_restore(cluster, contents, "--id", backup_id)


def test_installation_does_not_expose_the_repository_secret(
        cluster: ProcessCluster, tmp_path: Path) -> None:
    """The manual's `rsync -a` gives /etc/steadydisk the mode of the host's directory."""
    run_steadydisk("init", tmp_path / "fleet", "--control", "control-1=192.0.2.1")
    run_program("sh", "-c", 'umask 022; exec "$@"', "sh", BINARY, "join", "worker",
                tmp_path / "fleet", "backup-1")
    mode = (tmp_path / "fleet/hosts/backup-1").stat().st_mode

    expect_true(mode & 0o001 == 0 or add_repository(cluster, mode=0o644, check=False).returncode,
                f"the worker accepts a world-readable secret in a directory with {mode=:o}")


def test_restore_of_all_volumes_notices_an_unlisted_manifest(cluster: ProcessCluster) -> None:
    omitted_lineages: list[bytes] = []

    def handle_request(request: Request) -> Reply:
        reply = forward_to_s3(request)
        for lineage in omitted_lineages if "prefix" in request.get_query() else []:
            reply.body = re.sub(rb"<Version><Key>[^<]*%s/[^<]*manifest<.*?</Version>" % lineage,
                                b"", reply.body)
        return reply
    add_proxied_repository(cluster, handle_request)
    names = create_volumes(cluster, 2)
    create_backup(cluster, "--all", "monday")
    omitted_lineages.append(list_backups(cluster, names[0])[0]["id"].split("/")[0].encode())
    delete_volumes(cluster, *names)
    result = run_backup_command(cluster, "restore", "--all", "monday", check=False)

    expect_true(result.returncode != 0 or list_volume_names(cluster) == names,
                f"the restore has succeeded with only {list_volume_names(cluster)}")


def test_locked_schedule_has_a_constant_request_count(cluster: ProcessCluster) -> None:
    request_counts = [0]  # One for each run.

    def handle_request(request: Request) -> Reply:
        if request.method == "PUT" and "/groups/" in request.get_key():
            request_counts.append(0)
        request_counts[-1] += 1
        return forward_to_s3(request)
    add_proxied_repository(cluster, handle_request, *LOCK)
    create_volumes(cluster, 2, MIB, *GROUP)
    set_backup_schedule(cluster, "1s")
    wait_until(lambda: len(request_counts) > 13, "the schedule has run 13 times")

    expect_true(max(request_counts[10:13]) < 1.5 * max(request_counts[2:5]), f"{request_counts=}")


def test_bucket_at_its_quota_can_be_pruned(cluster: ProcessCluster) -> None:
    is_full = False

    def handle_request(request: Request) -> Reply:
        nonlocal is_full
        is_full = is_full and request.method != "DELETE"
        if is_full and request.method == "PUT":
            return make_s3_error(400, "XMinioAdminBucketQuotaExceeded")
        return forward_to_s3(request)
    add_proxied_repository(cluster, handle_request)
    create_database(cluster)
    create_backup(cluster, "db@monday")
    is_full = True

    expect_success(run_backup_command(cluster, "prune", "db", "--keep", 0, check=False))


def test_archived_objects_stop_no_backup(cluster: ProcessCluster) -> None:
    """A lifecycle rule without a minimum size archives the indexes and the marker too."""
    keys: set[str] = set()
    archived_keys: set[str] = set()

    def handle_request(request: Request) -> Reply:
        if request.method == "PUT":
            keys.add(request.get_key())
            archived_keys.discard(request.get_key())
        if request.method == "GET" and request.get_key() in archived_keys:
            return make_s3_error(403, "InvalidObjectState")
        return forward_to_s3(request)
    add_proxied_repository(cluster, handle_request)
    contents = create_database(cluster)
    create_backup(cluster, "db@sunday")
    run_backup_command(cluster, "prune", "--keep", 1)
    archived_keys.update(keys)

    expect_success(create_backup(cluster, "db@monday", check=False))
    assert [backup["snapshot"] for backup in list_backups(cluster)] == ["monday"]
    expect_restore(cluster, contents, "--id", list_backups(cluster)[0]["id"])


def test_repository_needs_listings_and_has_one_name(cluster: ProcessCluster) -> None:
    result = add_proxied_repository(cluster, lambda request: (
        make_s3_error(403, "AccessDenied") if "versions" in request.get_query()
        else forward_to_s3(request)), check=False)
    assert result.returncode == 1 and "AccessDenied" in result.stderr
    assert not cluster.query_json("repository", "list")

    add_repository(cluster)
    for url, endpoint in ((f"s3://{BUCKET}/site/", SERVER_URL),
                          (f"s3://{BUCKET}/site", f"{SERVER_URL}/")):
        result = cluster.run_command("repository", "add", "alias", url, "--endpoint", endpoint,
                                     check=False)
        assert result.returncode == 1 and "'offsite' already exists" in result.stderr
