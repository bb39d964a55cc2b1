"""A gateway that lacks the key of one volume."""

from known_issues.steps import OLD_BLOCK, create_volumes, restart_manager
from known_issues.test_keys import cluster, expect_saved_block, vault  # noqa: F401
from support.cluster import MIB
from support.process_cluster import ProcessCluster
from support.vault import Vault


def test_volume_without_its_key_does_not_stop_its_consistency_group(
        cluster: ProcessCluster, vault: Vault) -> None:  # noqa: F811
    data, log = create_volumes(cluster, 2, MIB, "--consistency-group", "db")
    cluster.run_command("volume", "attach", data, "--gateway", "gateway-0")
    cluster.write_export(data, OLD_BLOCK)
    restart_manager(cluster, request_timeout="5s")
    vault.post_request("sys/seal")
    assert cluster.run_command("volume", "attach", log, "--gateway", "gateway-0",
                               check=False).returncode == 1
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")

    expect_saved_block(cluster, data)
