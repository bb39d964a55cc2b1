"""Restores of etcd from a backup."""

import time

from known_issues.expectations import expect_true, fails_usually, poll_until
from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK
from support.catalog_backup import back_up_catalog, restore_catalog
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.spares import list_groups


@fails_usually
def test_restore_reverts_all_volumes_of_a_group_or_none(process_cluster: ProcessCluster) -> None:
    cluster, names = process_cluster, ["data", "log"]
    cluster.start_cluster(nodes=6)
    cluster.run_command("volume", "create", *names, "--size", EXTENT_BYTES,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    for block, command in ((OLD_BLOCK, ["snapshot", "create", "data@first", "log@first"]),
                           (NEW_BLOCK, ["volume", "detach", *names, "--force"])):
        for name in names:
            NbdClient(cluster, name).write_range(block)
        cluster.run_command(*command)
    backup_path = back_up_catalog(cluster)
    log_nodes = list_groups(cluster, "log")[0]["nodes"]
    cluster.kill_processes(*log_nodes)
    cluster.run_command("snapshot", "revert", "--consistency-group", "database", "first",
                        "--no-wait", check=False)
    poll_until(lambda: cluster.query_json("volume", "show", "data")["state"] != "reverting", 5)
    cluster.kill_processes("manager-0")
    for name in log_nodes:
        cluster.start_process(name)
    restore_catalog(cluster, backup_path)
    cluster.wait_until_joined()
    time.sleep(3)  # Nothing shows whether a merge is still to come.
    cluster.wait_until_joined()
    cluster.run_command("volume", "wait", *names, check=False)

    result = cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0", check=False)
    expect_true(result.returncode != 0
                or len({NbdClient(cluster, name).read_range(BLOCK_BYTES) for name in names}) == 1,
                "only one volume is reverted")
