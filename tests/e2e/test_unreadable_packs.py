"""Packs that the S3 server cannot read, as after bit rot that its own checksums detect."""

import contextlib
from pathlib import Path

from known_issues.backup_steps import OFFSITE, create_backup
from known_issues.http_proxy import Reply, Request, forward_to_s3, make_s3_error
from known_issues.s3_steps import add_proxied_repository, add_repository
from known_issues.standby_steps import get_standby
from support.cluster import MIB, Cluster, wait_until
from support.s3 import BUCKET, S3Server


def test_standby_records_an_unreadable_pack(tmp_path: Path) -> None:
    """It takes about 100 s, since each of four polls exhausts the retries of an S3 request."""
    unreadable_keys: list[str] = []

    def fail_first_pack(request: Request) -> Reply:
        if request.method == "GET" and request.get_key().endswith(".pack"):
            unreadable_keys[:] = unreadable_keys or [request.get_key()]
            if request.get_key() in unreadable_keys:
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
        add_proxied_repository(second, fail_first_pack)
        first.create_attached_volume("db", MIB)
        first.write_export("db", b"a" * MIB)
        create_backup(first, "db@first")
        second.run_command("standby", "create", "db", *OFFSITE, "--max-lag", "10s", "--no-wait")
        wait_until(lambda: ".pack" in (get_standby(second)["last_error"] or ""),
                   "the import has failed")
        bucket = tmp_path / "s3/data" / BUCKET
        assert not list(bucket.rglob("damaged-*"))

        wait_until(lambda: list(bucket.rglob("damaged-*")), "the backup is marked")
        create_backup(first, "db@second")
        wait_until(lambda: get_standby(second)["snapshot"] == "second",
                   "the standby has imported the full backup")
