"""Key rotation beside slow or redirecting providers, other sites and new volumes."""

import concurrent.futures
import shutil
import time
from typing import Callable

import pytest

from known_issues.expectations import expect_success, expect_true
from known_issues.http_proxy import Reply, start_http_server
from known_issues.steps import DelayingRelay, create_volumes, restart_manager
from support.cluster import MIB, Cluster
from support.process_cluster import ProcessCluster
from support.s3 import enter_network_namespace
from support.vault import VAULT_TOKEN, VAULT_URL, run_vault

KEY_PATH = "/v1/transit/keys/disks"
TLS_DATA_RECORD_HEADER = b"\x17\x03\x03"


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    """A running cluster whose key provider is Vault, in their own network namespace."""
    process_cluster.resource_stack.enter_context(enter_network_namespace())
    vault = process_cluster.resource_stack.enter_context(run_vault(process_cluster.directory))
    (token_path := process_cluster.directory / "token").write_text(VAULT_TOKEN)
    token_path.chmod(0o600)
    process_cluster.start_cluster(nodes=3, gateways=2, manager_settings={
        "vault_key_url": f"{VAULT_URL}/transit/keys/disks", "vault_token_file": token_path,
        "vault_ca_file": vault.ca_file})
    return process_cluster


def test_manager_follows_the_redirect_of_a_vault_standby(cluster: ProcessCluster) -> None:
    """A standby without request forwarding answers every request like this server."""
    url = start_http_server(cluster.resource_stack, lambda request: Reply(
        307, headers={"Location": VAULT_URL.removesuffix("/v1") + request.target}))
    restart_manager(cluster, vault_key_url=url + KEY_PATH)

    expect_success(cluster.run_command("volume", "create", "disk", "--size", MIB, check=False))


def test_key_rotation_outlasts_the_request_timeout_while_vault_answers(
        cluster: ProcessCluster) -> None:
    create_volumes(cluster, 400)
    relay = DelayingRelay(cluster.resource_stack, "127.0.0.1:8200", TLS_DATA_RECORD_HEADER, 0.1)
    restart_manager(cluster, vault_key_url=f"https://{relay.address}{KEY_PATH}",
                    request_timeout="4s")

    expect_success(cluster.run_command("key", "rotate", check=False))


def test_key_rotation_adds_a_key_beside_that_of_the_other_site(
        make_cluster: Callable[[str], Cluster]) -> None:
    sites = [make_cluster("first"), make_cluster("second")]
    for site in sites:
        site.start_cluster(nodes=3, capacity="64MiB", is_encrypted=True)
        create_volumes(site, 1)

    def list_current_keys() -> set[str]:
        return {site.query_json("key", "status")["current_wrapping_key"] for site in sites}
    former_keys = list_current_keys()
    for source, target in (sites, reversed(sites)):
        shutil.copytree(source.directory / "keys", target.directory / "keys", dirs_exist_ok=True)
    for site in sites:
        site.run_command("key", "rotate")

    expect_true(not list_current_keys() & former_keys, f"a site uses one of {former_keys=}")


def test_clone_during_a_key_rotation_gets_the_new_key(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, managers=2, capacity="128MiB", is_encrypted=True)
    cluster.run_command("volume", "create", "image", "--size", MIB)
    cluster.run_command("snapshot", "create", "image@base")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rotation = executor.submit(cluster.run_command, "key", "rotate")
        for index in range(20):
            if not rotation.done():
                cluster.run_command("volume", "create", f"clone-{index}", "--from", "image@base")
                time.sleep(0.1)
        rotation.result()

    keys = cluster.query_json("key", "status")["wrapping_keys"]
    expect_true(len(keys) == 1, f"after the rotation, wrapping_keys={keys}")
