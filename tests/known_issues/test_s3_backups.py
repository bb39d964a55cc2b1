"""Backups in an S3 bucket."""

import re

import pytest

from known_issues.backup_steps import (
    GROUP, create_backup, create_database, delete_volumes, list_backups, run_backup_command,
    set_backup_schedule)
from known_issues.expectations import expect_success, expect_true, fails_always, fails_sometimes
from known_issues.http_proxy import Reply, Request, forward_to_s3, make_s3_error
from known_issues.s3_steps import LOCK, add_proxied_repository, start_s3_cluster
from known_issues.steps import create_volumes, list_volume_names
from support.cluster import MIB, wait_until
from support.process_cluster import ProcessCluster


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    return start_s3_cluster(process_cluster)


@fails_always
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


@fails_sometimes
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


@fails_always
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
