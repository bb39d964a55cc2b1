"""Steps that the tests of two sites share."""

from typing import Any, Callable

from known_issues.backup_steps import GROUP, add_directory_repository
from known_issues.expectations import expect_true, poll_until
from support.cluster import Cluster

MakeCluster = Callable[[str], Cluster]
NAMES = ("db-data", "db-log")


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


def expect_promotion(site: Cluster) -> None:
    site.run_command("standby", "promote", *GROUP, "--no-wait")
    expect_true(poll_until(lambda: not site.query_json("standby", "status")),
                "the promotion has not ended")
