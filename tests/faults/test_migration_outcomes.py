"""Managers of this release and of the previous one take turns during a volume's migrations."""

import pytest

from support.api import ApiClient
from support.cluster import BINARY, MIB, OLD_BINARY, assert_failure
from support.process_cluster import ProcessCluster

BLOCK = b"d" * 4096


@pytest.fixture
def unfinalized_cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    process_cluster.binaries["manager-0"] = OLD_BINARY
    process_cluster.start_cluster(nodes=3, gateways=2)
    process_cluster.create_attached_volume("disk", 4 * MIB)
    return process_cluster


def start_manager(cluster: ProcessCluster, binary: str) -> None:
    cluster.binaries["manager-0"] = binary
    cluster.start_process("manager-0")


def replace_manager(cluster: ProcessCluster, binary: str) -> None:
    cluster.kill_processes("manager-0")
    start_manager(cluster, binary)
    cluster.wait_until_joined()


def migrate_volume(cluster: ProcessCluster, *options: str) -> None:
    cluster.run_command("volume", "migrate", "disk", *options)


def assert_refusal(cluster: ProcessCluster, option: str, expected_fragment: str) -> None:
    assert_failure(cluster.run_command("volume", "migrate", "disk", option, check=False),
                   expected_fragment)


@pytest.mark.parametrize("first_binary, second_binary",
                         [(BINARY, OLD_BINARY), (OLD_BINARY, BINARY)], ids=["rollback", "upgrade"])
class TestAlternatingManagers:
    def test_each_reports_the_outcome_that_the_other_has_recorded(
            self, unfinalized_cluster: ProcessCluster, first_binary: str,
            second_binary: str) -> None:
        cluster = unfinalized_cluster
        replace_manager(cluster, first_binary)
        migrate_volume(cluster, "--to", "gateway-1")
        migrate_volume(cluster, "--finish")

        replace_manager(cluster, second_binary)
        migrate_volume(cluster, "--finish")
        assert_refusal(cluster, "--abort", "is not migrating")
        migrate_volume(cluster, "--to", "gateway-0")
        migrate_volume(cluster, "--abort")

        replace_manager(cluster, first_binary)
        assert_refusal(cluster, "--finish", "is not migrating")
        migrate_volume(cluster, "--abort")
        cluster.write_export("disk", BLOCK, gateway="gateway-1")

    def test_late_abort_stays_late(self, unfinalized_cluster: ProcessCluster, first_binary: str,
                                   second_binary: str) -> None:
        cluster = unfinalized_cluster
        migrate_volume(cluster, "--to", "gateway-1")
        cluster.kill_processes("manager-0")
        cluster.write_export("disk", BLOCK, gateway="gateway-1")
        cluster.kill_processes("gateway-1")
        start_manager(cluster, first_binary)
        migrate_volume(cluster, "--abort", "--force")

        cluster.kill_processes("manager-0")
        start_manager(cluster, second_binary)

        assert_refusal(cluster, "--abort", "must be restarted")


@pytest.mark.parametrize("binary", [BINARY, OLD_BINARY], ids=["current", "previous"])
def test_fenced_migration_changes_the_attachment_id(unfinalized_cluster: ProcessCluster,
                                                    binary: str) -> None:
    cluster = unfinalized_cluster
    replace_manager(cluster, BINARY)
    client = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(client.channel.close)
    old_id = client.retry_call("GetVolume", name="disk").attachment_id
    replace_manager(cluster, binary)
    migrate_volume(cluster, "--to", "gateway-1")
    cluster.run_command("gateway", "fence", "gateway-1")
    replace_manager(cluster, BINARY)

    volume = client.retry_call("GetVolume", name="disk")
    assert volume.gateway == "gateway-0"
    assert volume.attachment_id != old_id
