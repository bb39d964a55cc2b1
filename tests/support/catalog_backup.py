"""Backs up and restores the etcd of a cluster without TLS, with etcd's tools alone."""

import shutil
import tomllib
import uuid
from pathlib import Path

from support.cluster import TIMEOUT_SECONDS, Cluster, run_program


def run_etcdctl(cluster: Cluster, *arguments: str | Path) -> None:
    endpoint = tomllib.loads((cluster.directory / "config/manager-0.toml").read_text())["etcd"]
    run_program("etcdctl", "--endpoints", endpoint, f"--dial-timeout={TIMEOUT_SECONDS}s",
                f"--command-timeout={TIMEOUT_SECONDS}s", *arguments)


def back_up_catalog(cluster: Cluster) -> Path:
    path = cluster.directory / f"catalog-{uuid.uuid4().hex[:8]}.db"
    run_etcdctl(cluster, "snapshot", "save", path)
    return path


def restore_catalog(cluster: Cluster, backup_path: Path) -> None:
    """Kills etcd and the managers unless they are down, and starts them on the backup.

    Unlike `steadydisk catalog restore`, it writes no marker.
    """
    processes = cluster.get_processes()
    names = ["etcd-0", *(name for name in processes if name.startswith("manager-"))]
    cluster.kill_processes(*(name for name in names if processes[name]["pid"]))
    data_directory = cluster.directory / "etcd-0"
    shutil.rmtree(data_directory)
    run_program(shutil.which("etcdutl") or "etcdctl", "snapshot", "restore", backup_path,
                "--data-dir", data_directory)
    cluster.start_process("etcd-0")
    for name in names[1:]:
        cluster.start_process(name)
