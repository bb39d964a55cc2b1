"""Administrative commands that fail, wait or misreport."""

from e2e.test_name_resolution import SERVER_FAILURE
from faults.test_leader_changes import start_cluster_with_node_names
from known_issues.expectations import expect_success, fails_always
from known_issues.steps import run_with_timeout
from support.process_cluster import ProcessCluster


@fails_always
def test_snapshot_succeeds_after_a_manager_restart_without_dns(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    start_cluster_with_node_names(cluster).response_code = SERVER_FAILURE
    cluster.kill_processes("manager-0", "manager-1")
    cluster.start_process("manager-0")
    cluster.get_status()

    expect_success(run_with_timeout(cluster, "snapshot", "create", "disk@after"))
