"""Options of `snapshot schedule set` that other tools read differently."""

from support.cluster import Cluster, assert_failure


def test_keep_count_is_decimal_and_a_month_is_not_a_minute(shared_cluster: Cluster) -> None:
    command = ("snapshot", "schedule", "set", "auto", "--all", "--keep", "030", "--every")
    for interval in ("1M", "1 M 2d"):
        assert_failure(shared_cluster.run_command(*command, interval, check=False), "ambiguous")
    shared_cluster.run_command(*command, "1D 5MIN")
    schedule, = shared_cluster.query_json("snapshot", "schedule", "list")
    assert (schedule["keep_count"], schedule["interval_seconds"]) == (30, 86700)
