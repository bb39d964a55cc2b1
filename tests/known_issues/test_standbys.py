"""A second site that follows the backups of the first."""

import contextlib
import shutil
from pathlib import Path

from known_issues.backup_steps import OFFSITE, create_backup
from known_issues.expectations import expect_true, fails_always, poll_until
from known_issues.http_proxy import Reply, Request, forward_to_s3, make_s3_error
from known_issues.s3_steps import add_proxied_repository, add_repository
from known_issues.standby_steps import MakeCluster, get_standby, start_sites
from support.cluster import MIB, Cluster, wait_until
from support.s3 import BUCKET, S3Server

MAX_LAG = ("--max-lag", "10s")


@fails_always
def test_demoted_volume_follows_a_source_with_another_key(make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster, tls=True, is_encrypted=True)
    for source, target in ((first, second), (second, first)):
        shutil.copytree(source.directory / "keys", target.directory / "keys", dirs_exist_ok=True)
        source.run_command("volume", "create", "db", "--size", MIB)
    first.run_command("standby", "demote", "db", *OFFSITE, *MAX_LAG)
    create_backup(second, "db@next")
    wait_until(lambda: (standby := get_standby(first))["snapshot"] == "next" or
               "different keys" in (standby["last_error"] or ""), "the import has been tried")

    expect_true(get_standby(first)["snapshot"] == "next", "the standby cannot follow")


@fails_always
def test_standby_records_an_unreadable_pack(tmp_path: Path) -> None:
    def fail_pack_reads(request: Request) -> Reply:
        if request.method == "GET" and request.get_key().endswith(".pack"):
            return make_s3_error(500, "InternalError")
        return forward_to_s3(request)

    with contextlib.ExitStack() as stack:
        S3Server(stack, "minio", tmp_path / "s3")
        first, second = Cluster(tmp_path / "first"), Cluster(tmp_path / "second")
        for site in (first, second):
            stack.callback(site.stop_cluster)
            site.resource_stack = stack
            site.start_cluster(nodes=3, capacity="64MiB")
        add_repository(first)
        add_proxied_repository(second, fail_pack_reads)
        first.create_attached_volume("db", MIB)
        first.write_export("db", b"a" * MIB)
        create_backup(first, "db@first")
        second.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG, "--no-wait")
        wait_until(lambda: ".pack" in (get_standby(second)["last_error"] or ""),
                   "the import has failed")

        bucket = tmp_path / "s3/data" / BUCKET
        expect_true(poll_until(lambda: list(bucket.rglob("damaged-*"))), "no backup is marked")
