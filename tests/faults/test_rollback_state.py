"""A catalog and a repository that both this release and the previous one have written."""

import os
from collections.abc import Callable
from pathlib import Path

from faults.test_upgrade import list_daemons, replace_binary
from support.catalog_backup import back_up_catalog
from support.cluster import BINARY, MIB, OLD_BINARY, Cluster, run_program

VOLUME_BYTES = 2 * MIB
OFFSITE = ("--repository", "offsite")


class UpgradingSite:
    """A cluster of the previous release with the volume `disk`, and a repository."""

    def __init__(self, cluster: Cluster, repository_directory: Path) -> None:
        self.cluster, self.repository_directory = cluster, repository_directory
        self.binary = OLD_BINARY
        self.images: dict[str, bytes] = {}
        run_program(OLD_BINARY, "cluster", "up", cluster.directory, "--nodes", 3,
                    "--capacity", "128MiB")
        repository_directory.mkdir()
        self.run_command("repository", "add", "offsite", f"file://{repository_directory}")
        cluster.create_attached_volume("disk", VOLUME_BYTES)

    def run_command(self, *arguments: object) -> str:
        result = run_program(self.binary, "--config", self.cluster.config_path, *arguments)
        return str(result.stdout + result.stderr)

    def install_release(self, binary: str) -> None:
        self.binary = binary
        for name in list_daemons(self.cluster, "manager", "worker", "node", "gateway"):
            replace_binary(self.cluster, name, binary)
            self.cluster.wait_until_healthy()

    def back_up_new_contents(self, snapshot: str) -> None:
        self.images[snapshot] = os.urandom(VOLUME_BYTES)
        self.cluster.write_export("disk", self.images[snapshot])
        self.run_command("snapshot", "create", f"disk@{snapshot}")
        self.run_command("backup", "create", f"disk@{snapshot}", "--full", *OFFSITE)

    def prune_backups(self) -> str:
        return self.run_command("backup", "prune", "disk", "--keep", 1, *OFFSITE)

    def count_stored_images(self) -> int:
        packs = self.repository_directory.rglob("*.pack")
        return round(sum(path.stat().st_size for path in packs) / VOLUME_BYTES)

    def assert_backup_restores(self, snapshot: str) -> None:
        self.run_command("backup", "verify", "disk", *OFFSITE)
        self.run_command("backup", "restore", f"disk@{snapshot}", snapshot, *OFFSITE)
        self.run_command("volume", "attach", snapshot, "--gateway", "gateway-0")
        self.cluster.assert_contents(snapshot, self.images[snapshot])

    def restore_catalog(self, backup_path: Path) -> None:
        self.run_command("catalog", "restore", backup_path)
        self.cluster.wait_until_healthy()
        self.run_command("repository", "resume-pruning", "offsite")


def test_repository_of_the_previous_release_keeps_freeing_space(
        make_cluster: Callable[[str], Cluster], tmp_path: Path) -> None:
    site = UpgradingSite(make_cluster("source"), tmp_path / "offsite")
    for index, binary in enumerate((BINARY, OLD_BINARY, BINARY)):
        site.back_up_new_contents(f"before-{index}")
        site.install_release(binary)
        site.back_up_new_contents(f"after-{index}")
        assert "remain" not in site.prune_backups()
        assert site.count_stored_images() == 1
        site.assert_backup_restores(f"after-{index}")

    target = make_cluster("target")
    target.start_cluster(nodes=3)
    target.run_command("repository", "add", "offsite", f"file://{site.repository_directory}")
    result = target.run_command("backup", "restore", "--all", "after-2", *OFFSITE, check=False)
    assert result.returncode == 1 and "--trust-listings" in result.stderr, result
    target.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    target.assert_contents("disk", site.images["after-2"])


def test_each_release_restores_the_catalog_of_the_other_before_finalization(
        make_cluster: Callable[[str], Cluster], tmp_path: Path) -> None:
    site = UpgradingSite(make_cluster("source"), tmp_path / "offsite")
    for index, binary in enumerate((BINARY, OLD_BINARY, BINARY)):
        backup_path = back_up_catalog(site.cluster)
        site.back_up_new_contents(f"before-{index}")
        site.install_release(binary)
        site.restore_catalog(backup_path)
        site.cluster.assert_contents("disk", site.images[f"before-{index}"])
        site.back_up_new_contents(f"after-{index}")
        # No release before 0.4.0 has written the repository, so only the first hour defers packs.
        assert "--trust-listings" not in site.prune_backups()
        site.assert_backup_restores(f"after-{index}")
