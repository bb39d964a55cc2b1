"""Backups in a directory repository."""


from known_issues.backup_steps import (
    add_directory_repository, create_backup, list_backups, run_backup_command,
    start_with_repository)
from known_issues.expectations import expect_true, fails_always
from known_issues.steps import create_volumes
from support.process_cluster import ProcessCluster


@fails_always
def test_prune_without_names_covers_a_repository_that_was_added_again(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster)
    name, = create_volumes(cluster, 1)
    for snapshot in ("monday", "tuesday"):
        create_backup(cluster, f"{name}@{snapshot}")
    cluster.run_command("repository", "remove", "offsite")
    add_directory_repository(cluster, path)
    result = run_backup_command(cluster, "prune", "--keep", 1)

    expect_true(len(list_backups(cluster)) == 1, f"both backups remain: {result.stdout}")
