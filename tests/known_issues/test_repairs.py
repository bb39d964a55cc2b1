"""The report of a salvage."""

from known_issues.expectations import expect_true, fails_sometimes
from known_issues.steps import create_disk
from support.cluster import MIB
from support.process_cluster import ProcessCluster
from support.spares import list_groups, wait_for_spares


@fails_sometimes
def test_salvage_report_locates_every_stale_unit(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=12)
    client = create_disk(cluster, 32 * MIB, b"o" * 8 * MIB)
    stale_name = list_groups(cluster, "disk")[0]["nodes"][2]
    cluster.wait_until_healthy()
    group = wait_for_spares(cluster, "disk")[0]
    cluster.kill_processes("manager-0", stale_name)  # Without a manager, no node replaces it.
    client.write_range(b"n" * 8 * MIB)
    cluster.kill_processes("gateway-0", *group["nodes"], group["spare"])
    for name in (stale_name, "manager-0"):
        cluster.start_process(name)
    cluster.wait_until_joined()
    path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "disk", "--output", path, "--allow-inexact")

    image, unit_bytes = path.read_bytes(), report["stripe_size_bytes"]
    first_offsets = [entry["first_offset"] for entry in report["inexact_groups"]]
    offsets = [offset for offset in range(0, 8 * MIB, unit_bytes)
               if image[offset] != ord("n") and offset % (8 * unit_bytes) not in first_offsets
               and not any(0 <= offset - entry["offset"] < entry["size_bytes"]
                           for entry in report["damaged_ranges"])]
    expect_true(not offsets, f"the report omits the stale units at {offsets=}")
