"""Remedies in docs/operations/{runbook,recovery}.md that need real processes or etcd's tools."""

import contextlib
import subprocess
import tomllib

import nbd
import pytest

from support.cluster import BINARY, MIB, run_program, run_steadydisk, wait_until


def load_config(cluster, name):
    return tomllib.loads((cluster.directory / f"config/{name}.toml").read_text())


@contextlib.contextmanager
def run_node(cluster, name, host, *options):
    """Runs a node on a new port, with the store in the cluster's directory `name`."""
    command = [BINARY, "node", "--name", name, "--host", host, "--listen", "127.0.0.1:0",
               "--managers", load_config(cluster, "node-0")["managers"][0],
               "--data-directory", cluster.directory / name, *options]
    with subprocess.Popen(command) as node:
        try:
            yield
        finally:
            node.kill()


def wait_for_cause(cluster, text):
    wait_until(lambda: text in " ".join(cluster.get_status()["causes"]), f"status says {text}")


def test_added_node_ends_the_wait_for_another_host(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * MIB)
    cluster.kill_processes("node-0")
    wait_for_cause(cluster, "another host")
    with run_node(cluster, "added", "added", "--capacity", "64MiB"):
        cluster.wait_until_healthy()
        cluster.kill_processes("node-1")
        cluster.assert_contents("disk", b"a" * MIB)


def test_added_node_lets_full_nodes_accept_writes_again(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 512 * MIB)
    with cluster.open_export("disk") as handle:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for offset in range(0, 512 * MIB, 4 * MIB):
                handle.pwrite(b"a" * MIB, offset)
        wait_for_cause(cluster, "is full")
        with run_node(cluster, "added", "added", "--capacity", "64MiB"):
            cluster.wait_until_healthy()
            handle.pwrite(b"b" * MIB, offset)
            assert handle.pread(MIB, 0) == b"a" * MIB


def test_disk_in_another_machine_restores_the_quorum(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * MIB)
    cluster.kill_processes("node-0", "node-1")
    wait_for_cause(cluster, "has no quorum")
    with run_node(cluster, "node-0", "another-machine"):
        cluster.assert_contents("disk", b"a" * MIB)
        cluster.write_export("disk", b"b" * MIB)


def test_larger_quota_and_disarming_end_a_space_alarm_of_etcd(cluster):
    cluster.create_attached_volume("disk", MIB)
    cluster.kill_processes("etcd-0")
    run_steadydisk("cluster", "start", cluster.directory, "etcd-0", check=False,
                   environment={"ETCD_QUOTA_BACKEND_BYTES": "1"})
    wait_until(lambda: "NOSPACE" in cluster.run_command("status", check=False).stderr,
               "etcd has raised its alarm")
    cluster.kill_processes("etcd-0")
    run_steadydisk("cluster", "start", cluster.directory, "etcd-0", check=False)
    for command in (["defrag"], ["alarm", "disarm"]):
        run_program("etcdctl", "--command-timeout", "60s", "--endpoints",
                    load_config(cluster, "manager-0")["etcd"], *command)
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0,
               "a manager leads")
    cluster.run_command("snapshot", "create", "disk@later")
