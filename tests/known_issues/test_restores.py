"""What an etcd restore cannot learn from the nodes."""

import contextlib

import nbd

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, RELEASE_0_2_0_BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_always
def test_fence_covers_a_lost_migration_of_an_older_manager(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = RELEASE_0_2_0_BINARY
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    cluster.kill_processes("gateway-1")
    cluster.binaries["manager-0"] = BINARY
    restore_catalog(cluster, backup_path)
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-1",
                                           check=False).returncode == 0, "the gateway is fenced")
    cluster.kill_processes("manager-0")
    cluster.start_process("gateway-1")
    client = NbdClient(cluster, "disk", "gateway-1")

    with contextlib.suppress(nbd.Error, TimeoutError):
        client.write_range(NEW_BLOCK)
        expect_true(False, "the fenced gateway has written")
