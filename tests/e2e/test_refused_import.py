"""An import that fails."""

from support.cluster import MIB, assert_failure, run_steadydisk
from support.process_cluster import ProcessCluster
from support.relay import Relay


def test_import_that_loses_the_last_snapshot_of_a_quota_leaves_no_volume(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    cluster.run_command("tenant", "set", "tenant", "--max-snapshots", 2)
    cluster.run_command("volume", "create", "tenant/disk", "--size", MIB)
    cluster.run_command("snapshot", "create", "tenant/disk@first")
    stream_path = cluster.directory / "first.sdb"
    cluster.run_command("snapshot", "export", "tenant/disk@first", stream_path)

    def has_target() -> bool:
        return len(cluster.query_json("volume", "list")) > 1

    class SnapshottingRelay(Relay):
        """Exhausts the quota before the first request that follows the target's creation."""

        def pause_forwarding(self) -> None:
            if has_target():
                cluster.run_command("snapshot", "create", "tenant/disk@second", "--if-not-exists")

    relay = SnapshottingRelay(cluster.stack, cluster.manager_addresses[0])
    relay.pause_pattern = b"tenant/copy"
    config_path = cluster.directory / "relay.toml"
    config_path.write_text(f'managers = ["{relay.address}"]\n')
    assert_failure(run_steadydisk("--config", config_path, "snapshot", "import", stream_path,
                                  "tenant/copy", check=False), "quota")

    assert not has_target()
