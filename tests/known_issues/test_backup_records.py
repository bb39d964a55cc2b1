"""The catalog's records of backups and jobs after `repository add`, a rollback or a restore."""


from known_issues.backup_steps import (
    add_directory_repository, create_backup, create_database, list_jobs, run_backup_command,
    start_backup_cluster,
    wait_for_jobs)
from known_issues.expectations import expect_true, fails_sometimes, poll_until
from known_issues.steps import list_volume_names, run_catalog_restore
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, wait_until
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_restore_job_survives_the_return_of_a_removed_gateway(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster, gateways=2)
    add_directory_repository(cluster, cluster.directory / "repository")
    create_database(cluster)
    create_backup(cluster, "db@monday")
    backup_path = back_up_catalog(cluster)
    cluster.create_attached_volume("guest", MIB, "gateway-1")
    for index in range(6):  # The state of gateway-1 becomes newer than the catalog's backup.
        cluster.run_command("snapshot", "create", f"guest@snapshot-{index}")
        cluster.run_command("snapshot", "delete", f"guest@snapshot-{index}")
    cluster.kill_processes("gateway-1")
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-1", "--remove",
                                           check=False).returncode == 0, "gateway-1 is removed")
    cluster.kill_processes("worker-0")  # The job stays unfinished, as that of a large volume does.
    run_backup_command(cluster, "restore", "db@monday", "copy", "--no-wait")
    cluster.start_process("gateway-1")
    poll_until(lambda: not list_jobs(cluster))
    cluster.start_process("worker-0")
    wait_for_jobs(cluster)

    expect_true("copy" in list_volume_names(cluster), "the restore job has ended without a volume")
