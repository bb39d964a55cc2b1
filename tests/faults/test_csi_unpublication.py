"""ControllerUnpublishVolume beside a gateway or a controller that has failed."""

import signal

import nbd
import pytest

from known_issues.expectations import STALL_SECONDS
from support.cluster import MIB, connect_new_client, wait_until
from support.csi import BLOCK, MIGRATION, SHARED_BLOCK, Controller, run_controller
from support.process_cluster import ProcessCluster
from support.relay import Relay


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    process_cluster.start_cluster(nodes=3, gateways=2, capacity_bytes=256 * MIB)
    return process_cluster


@pytest.fixture
def controller(cluster: ProcessCluster) -> Controller:
    return cluster.stack.enter_context(run_controller(cluster.config_path))


def create_migrating_volume(controller: Controller) -> str:
    volume_id = controller.create_volume("vm", parameters=MIGRATION)
    for node in ("gateway-0", "gateway-1"):
        controller.publish_volume(volume_id, node, SHARED_BLOCK, volume_context=MIGRATION)
    return volume_id


def test_destination_is_unpublished_while_the_source_is_down(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = create_migrating_volume(controller)
    export = controller.publish_volume(volume_id, "gateway-1", SHARED_BLOCK,
                                       volume_context=MIGRATION)
    cluster.kill_processes("gateway-0")

    code = controller.get_code("ControllerUnpublishVolume", timeout=STALL_SECONDS,
                               volume_id=volume_id, node_id="gateway-1")
    assert code == "OK"
    controller.unpublish_volume(volume_id, "gateway-1")
    with pytest.raises(nbd.Error):
        connect_new_client(cluster.get_nbd_socket("gateway-1"), export)


def test_unpublication_cancels_a_migration_that_waits_for_its_dead_source(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = create_migrating_volume(controller)
    cluster.kill_processes("gateway-0")
    controller.unpublish_volume(volume_id, "gateway-1")
    other = cluster.stack.enter_context(run_controller(cluster.config_path))
    call = other.start_call("ControllerPublishVolume", volume_id=volume_id, node_id="gateway-1",
                            volume_capability=SHARED_BLOCK, volume_context=MIGRATION)

    def has_publication_ended() -> bool:
        controller.unpublish_volume(volume_id, "gateway-1")
        return bool(call.done())
    wait_until(has_publication_ended, "the publication has ended")
    assert call.code().name == "FAILED_PRECONDITION", call.details()
    assert not cluster.query_json("volume", "show", "vm.0")["standby_gateway"]


def test_delayed_migration_does_not_follow_the_unpublication(
        cluster: ProcessCluster, controller: Controller) -> None:
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    (config_path := cluster.directory / "relayed.toml").write_text(
        f'managers = ["{relay.address}"]\n')
    delayed = cluster.stack.enter_context(run_controller(config_path))
    volume_id = controller.create_volume("vm", parameters=MIGRATION)
    controller.publish_volume(volume_id, "gateway-0", SHARED_BLOCK, volume_context=MIGRATION)
    relay.pause_pattern = b"vm.0\x1a\x09gateway-1"  # MigrateVolumes with that gateway.
    call = delayed.start_call("ControllerPublishVolume", volume_id=volume_id, node_id="gateway-1",
                              volume_capability=SHARED_BLOCK, volume_context=MIGRATION)
    wait_until(relay.is_paused, "the relay holds the migration")
    controller.unpublish_volume(volume_id, "gateway-1")
    relay.resume_forwarding()

    assert call.code().name != "OK"
    assert not cluster.query_json("volume", "show", "vm.0")["standby_gateway"]


def test_paused_controller_drops_its_unread_calls(
        cluster: ProcessCluster, controller: Controller) -> None:
    paused = cluster.stack.enter_context(run_controller(cluster.config_path))
    volume_ids = [paused.create_volume(f"data-{index}") for index in range(16)]
    paused.process.send_signal(signal.SIGSTOP)
    calls = [paused.start_call("ControllerPublishVolume", timeout=2, volume_id=volume_id,
                               node_id="gateway-0", volume_capability=BLOCK)
             for volume_id in volume_ids]
    assert {call.code().name for call in calls} == {"DEADLINE_EXCEEDED"}
    for volume_id in volume_ids:
        controller.unpublish_volume(volume_id, "gateway-0")
    paused.process.send_signal(signal.SIGCONT)
    for volume_id in volume_ids:
        wait_until(lambda: paused.get_code("ControllerExpandVolume", volume_id=volume_id,
                                           capacity_range={"required_bytes": MIB}) == "OK",
                   "the expired call has ended")

    assert not any(volume["gateway"] for volume in cluster.query_json("volume", "list"))
