"""The stored sites and their repository open whole. Never regenerate a released archive."""

import json
import shutil
import tarfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from formats.archive import describe_catalog, load_images
from formats.sites_archive import (GROUP, GROUP_VOLUMES, OFFSITE, REPOSITORY_DIRECTORY,
                                   list_backups, manage_repository_directory,
                                   wait_for_recovery_point)
from support.cluster import Cluster

BLOCK = b"n" * 4096

# Every archive uses REPOSITORY_DIRECTORY, so their tests must not overlap.
pytestmark = pytest.mark.xdist_group("stored_sites")


@pytest.fixture(params=["sites-4.tar.xz", "sites-5.tar.xz", "sites-5.1.tar.xz"])
def contents(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    """The extracted archive. Its repository is also at the path that the catalogs store."""
    with tarfile.open(Path(__file__).parent / request.param) as archive:
        archive.extractall(tmp_path)
    with manage_repository_directory():
        shutil.copytree(tmp_path / "repository", REPOSITORY_DIRECTORY, dirs_exist_ok=True)
        yield tmp_path


def assert_restores(cluster: Cluster, backup: str, image: bytes) -> None:
    target = backup.replace("@", "-")
    cluster.run_command("backup", "restore", backup, target, *OFFSITE)
    cluster.run_command("volume", "attach", target, "--gateway", "gateway-0")
    cluster.assert_contents(target, image)


def extend_backups(cluster: Cluster, images: dict[str, bytes], *volumes: str) -> None:
    """Adds an incremental backup of each volume, and prunes the stored ones."""
    names = [f"{volume}@new" for volume in volumes]
    for volume in volumes:
        cluster.write_export(volume, BLOCK)
        images[f"{volume}@new"] = BLOCK + images[volume][len(BLOCK):]
    cluster.run_command("snapshot", "create", *names)
    cluster.run_command("backup", "create", *names, *OFFSITE)
    cluster.run_command("backup", "prune", *volumes, "--keep", 1, *OFFSITE)


def test_stored_sites_open_whole(contents: Path, make_cluster: Callable[[str], Cluster]) -> None:
    """One test, because every copy of a site listens on the same address."""
    first, second = make_cluster("first"), make_cluster("second")
    first_images, second_images = (
        load_images(contents / f"{name}-expected") for name in ("first", "second"))
    assert (len(first_images), len(second_images)) == (8, 3)
    for cluster, images in ((first, first_images), (second, second_images)):
        cluster.resume_cluster()
        cluster.finalize_until_serving()
        for export, image in images.items():
            cluster.assert_contents(export, image)
    assert describe_catalog(first) == json.loads((contents / "first.json").read_text())
    assert second.query_json("volume", "show", "secret")["is_encrypted"]

    stored_backups = json.loads((contents / "backups.json").read_text())
    assert len(stored_backups) == 6
    for backup, stored_backup in zip(list_backups(second), stored_backups, strict=True):
        assert {field: backup[field] for field in stored_backup} == stored_backup
        name = f"{backup['volume']}@{backup['snapshot']}"
        assert_restores(second, name, (first_images | second_images)[name])
    first.run_command("backup", "verify", *GROUP_VOLUMES, *OFFSITE)
    wait_for_recovery_point(second, "tuesday")
    volumes = describe_catalog(second)["volumes"]
    for volume in json.loads((contents / "second.json").read_text())["volumes"]:
        assert volume in volumes

    extend_backups(first, first_images, *GROUP_VOLUMES)
    extend_backups(second, second_images, "secret")
    assert [backup["snapshot"] for backup in list_backups(first)] == ["new"] * 3
    assert_restores(first, "data@new", first_images["data@new"])
    assert_restores(second, "secret@new", second_images["secret@new"])
    wait_for_recovery_point(second, "new")
    second.run_command("standby", "promote", *GROUP)
    second.run_command("volume", "attach", *GROUP_VOLUMES, "--gateway", "gateway-0")
    for volume in GROUP_VOLUMES:
        second.assert_contents(volume, first_images[f"{volume}@new"])
