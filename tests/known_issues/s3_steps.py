"""Steps that the tests of backups in an S3 bucket share."""

import subprocess
from typing import Callable

from known_issues.backup_steps import start_backup_cluster
from known_issues.http_proxy import Reply, Request, start_http_server
from support.process_cluster import ProcessCluster
from support.s3 import ACCESS_KEY, BUCKET, SECRET_KEY, SERVER_ADDRESS, S3Server

SERVER_URL = "http://%s:%d" % SERVER_ADDRESS
LOCK = ("--lock", "30d")


def start_s3_cluster(cluster: ProcessCluster) -> ProcessCluster:
    """Starts `cluster` in the network namespace of a new S3 server."""
    S3Server(cluster.resource_stack, "minio", cluster.directory / "s3")
    start_backup_cluster(cluster)
    return cluster


def add_repository(cluster: ProcessCluster, *options: str, endpoint: str = SERVER_URL,
                   mode: int = 0o600, check: bool = True) -> subprocess.CompletedProcess[str]:
    path = cluster.directory / "repositories/offsite.toml"
    path.parent.mkdir(exist_ok=True)
    path.write_text(f'access_key_id = "{ACCESS_KEY}"\nsecret_access_key = "{SECRET_KEY}"\n')
    path.chmod(mode)
    return cluster.run_command("repository", "add", "offsite", f"s3://{BUCKET}/site", "--endpoint",
                               endpoint, *options, check=check)


def add_proxied_repository(cluster: ProcessCluster, handle_request: Callable[[Request], Reply],
                           *options: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    return add_repository(cluster, *options, check=check,
                          endpoint=start_http_server(cluster.resource_stack, handle_request))
