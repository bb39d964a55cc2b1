"""The manager keeps a spare member for each group through faults and operations."""

import os
import shutil
import signal
import time

import pytest

from support.cluster import MIB, assert_failure, wait_until
from support.spares import assert_write_is_secured, list_groups, wait_for_spares


@pytest.fixture
def cluster(make_cluster):
    """Five nodes, and the volume `disk` with one group."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=5, capacity="64MiB", profile="nvme")
    cluster.create_attached_volume("disk", MIB)
    return cluster


def test_spare_of_a_dead_node_is_replaced_and_its_successor_secures_writes(cluster):
    spare = wait_for_spares(cluster, "disk")[0]["spare"]
    assert cluster.run_command("volume", "show", "disk").stdout.endswith(f" {spare}\n")
    assert_failure(cluster.run_command("node", "remove", spare, check=False), "1 spares", "drain")
    cluster.kill_processes(spare)
    wait_for_spares(cluster, "disk", excluded_node=spare)
    cluster.wait_until_healthy()
    cluster.run_command("node", "remove", spare)
    assert_write_is_secured(cluster, "disk")


def test_spare_leaves_a_slow_node(cluster):
    spare = wait_for_spares(cluster, "disk")[0]["spare"]
    pid = cluster.get_pids()[spare]

    def has_spare_left():
        for _ in range(10):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.01)
        return list_groups(cluster, "disk")[0]["spare"] != spare
    wait_until(has_spare_left, f"the spare has left {spare}")


def test_restored_catalog_learns_the_spare_that_replaced_its_own(cluster):
    first_spare = wait_for_spares(cluster, "disk")[0]["spare"]
    etcd_directory = cluster.get_processes()["etcd-0"]["data_directory"]
    cluster.kill_processes("etcd-0")
    shutil.copytree(etcd_directory, cluster.directory / "old-etcd")
    cluster.start_process("etcd-0")
    cluster.run_command("node", "maintenance", first_spare)
    second_spare = wait_for_spares(cluster, "disk", excluded_node=first_spare)[0]["spare"]

    cluster.kill_processes("etcd-0", "manager-0")
    shutil.rmtree(etcd_directory)
    (cluster.directory / "old-etcd").rename(etcd_directory)
    cluster.resume_cluster()
    assert wait_for_spares(cluster, "disk")[0]["spare"] == second_spare
    assert_write_is_secured(cluster, "disk")


def test_silent_spare_makes_a_salvage_inexact_and_cannot_be_removed(cluster):
    group = wait_for_spares(cluster, "disk")[0]
    names = [group["spare"], *group["nodes"][1:]]
    cluster.kill_processes("manager-0", *names)
    cluster.start_process("manager-0")
    wait_until(lambda: "nodes are down" in str(cluster.get_status()["causes"]), "they are down")
    report = cluster.query_json("volume", "salvage", "disk", "--allow-inexact",
                                "--output", cluster.directory / "disk.raw")
    assert sorted(report["inexact_groups"][0]["silent_nodes"]) == sorted(names)
    assert_failure(cluster.run_command("node", "remove", "--force", group["spare"], check=False),
                   "salvage")
