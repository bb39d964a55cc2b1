"""Encrypted volumes and their key providers."""

import pytest

from known_issues.expectations import STALL_SECONDS, expect_replies, expect_success, fails_always
from known_issues.steps import (
    BLOCK_BYTES, OLD_BLOCK, create_disk, create_volumes, find_manager, run_catalog_restore)
from support.catalog_backup import back_up_catalog, run_etcdctl
from support.cluster import MIB, run_steadydisk
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.vault import VAULT_TOKEN, VAULT_URL, Vault, run_vault


@pytest.fixture
def vault(isolated_cluster: ProcessCluster) -> Vault:
    return isolated_cluster.resource_stack.enter_context(run_vault(isolated_cluster.directory))


@pytest.fixture
def cluster(isolated_cluster: ProcessCluster, vault: Vault) -> ProcessCluster:
    """A running cluster whose key provider is `vault`."""
    (token_path := isolated_cluster.directory / "token").write_text(VAULT_TOKEN)
    token_path.chmod(0o600)
    isolated_cluster.start_cluster(nodes=3, gateways=2, manager_settings={
        "vault_key_url": f"{VAULT_URL}/transit/keys/disks", "vault_token_file": token_path,
        "vault_ca_file": vault.ca_file})
    return isolated_cluster


def expect_saved_block(cluster: ProcessCluster, export: str, gateway: str = "gateway-0") -> None:
    client = NbdClient(cluster, export, gateway)
    with expect_replies():
        assert client.read_range(BLOCK_BYTES, 0, STALL_SECONDS) == OLD_BLOCK


@fails_always
def test_gateway_restarts_in_a_new_ipc_namespace_without_a_manager(cluster: ProcessCluster) -> None:
    cluster.command_prefixes["gateway-0"] = ["unshare", "--ipc"]
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    cluster.wait_until_joined()
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.kill_processes("manager-0", "gateway-0")
    cluster.start_process("gateway-0")

    expect_saved_block(cluster, "disk")


@fails_always
def test_key_rotation_ignores_a_manager_that_a_catalog_restore_has_revived(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    run_steadydisk("key", "init", key_directory := cluster.directory / "keys")
    cluster.start_cluster(nodes=3, managers=2, manager_settings={"key_directory": key_directory})
    create_volumes(cluster, 1)
    find_manager(cluster, "standby")
    backup_path = back_up_catalog(cluster)
    cluster.kill_processes("manager-1")
    run_etcdctl(cluster, "del", "steadydisk/manager/manager-1")
    run_catalog_restore(cluster, backup_path)

    expect_success(cluster.run_command("key", "rotate", key_directory, check=False))
