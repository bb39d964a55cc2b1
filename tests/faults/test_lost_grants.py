"""An etcd restore loses a grant that a manager has given to a silent gateway."""

import nbd
import pytest

from known_issues.steps import EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, OLD_BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def fence_and_verify_destination(cluster: ProcessCluster) -> None:
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-1",
                                           check=False).returncode == 0, "the gateway is fenced")
    cluster.kill_processes("manager-0")
    cluster.start_process("gateway-1")
    client = NbdClient(cluster, "disk", "gateway-1")

    with pytest.raises((nbd.Error, TimeoutError)):
        client.write_range(NEW_BLOCK)


def test_fence_covers_a_lost_migration_of_an_older_manager(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    cluster.kill_processes("gateway-1")
    cluster.binaries["manager-0"] = BINARY
    restore_catalog(cluster, backup_path)

    fence_and_verify_destination(cluster)


def test_fence_fails_while_no_node_can_report_a_lost_grant(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    cluster.kill_processes("gateway-1", *cluster.list_names("node"))
    restore_catalog(cluster, backup_path)
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-1", "--force",
                                           check=False).returncode == 0, "a forced fence succeeds")

    result = cluster.run_command("gateway", "fence", "gateway-1", check=False)

    assert result.returncode != 0
    for name in cluster.list_names("node"):
        cluster.start_process(name)
    fence_and_verify_destination(cluster)
