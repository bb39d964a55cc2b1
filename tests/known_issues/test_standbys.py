"""A second site that follows the backups of the first."""

import time
from typing import Any, Callable

from known_issues.backup_steps import OFFSITE, add_directory_repository, create_backup
from known_issues.expectations import expect_true, fails_sometimes, poll_until
from known_issues.steps import NEW_BLOCK, attach_volume
from support.cluster import MIB, Cluster

MakeCluster = Callable[[str], Cluster]
NAMES = ("db-data", "db-log")
MAX_LAG = ("--max-lag", "10s")


def start_sites(make_cluster: MakeCluster, capacity: str = "64MiB",
                **options: bool) -> list[Cluster]:
    sites = [make_cluster("first"), make_cluster("second")]
    for site in sites:
        site.start_cluster(nodes=3, capacity=capacity, **options)
        add_directory_repository(site, site.directory.parent / "offsite")
    return sites


def get_standby(site: Cluster) -> Any:
    return site.query_json("standby", "status")[0]


def corrupt_block(site: Cluster, block: bytes) -> None:
    pack, = (path for path in site.directory.parent.glob("offsite/lineages/*/*.pack")
             if block in path.read_bytes())
    pack.write_bytes(pack.read_bytes().replace(block, b"damage" + block[6:]))


@fails_sometimes
def test_demoted_site_ignores_outdated_backups_of_the_former_site(
        make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster)
    first.create_attached_volume("db", MIB)
    create_backup(first, "db@seed")
    second.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG)
    second.run_command("standby", "promote", "db")
    second.write_export(attach_volume(second, "db"), NEW_BLOCK)
    second.run_command("volume", "detach", "db", "--force")
    second.run_command("standby", "demote", "db", *OFFSITE, *MAX_LAG)
    time.sleep(3)  # The standby polls the repository for the first time.
    create_backup(first, "db@outdated")

    expect_true(not poll_until(lambda: get_standby(second)["snapshot"] == "outdated"),
                "the standby has replaced its write with contents from before the failover")
