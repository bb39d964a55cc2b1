"""CSI controller calls that time out, are delayed, or meet an administrator's objects."""

import os

import pytest

from known_issues.expectations import STALL_SECONDS, poll_until
from known_issues.steps import add_relayed_gateway, list_volume_names
from support.cluster import MIB, wait_until
from support.csi import BLOCK, Controller, get_object_name, run_controller
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    process_cluster.start_cluster(nodes=3, gateways=2, capacity_bytes=256 * MIB)
    return process_cluster


@pytest.fixture
def controller(cluster: ProcessCluster) -> Controller:
    return cluster.stack.enter_context(run_controller(cluster.config_path))


def create_snapshot(controller: Controller, volume_id: str) -> str:
    return str(controller.call_method(
        "CreateSnapshot", source_volume_id=volume_id, name="nightly").snapshot.snapshot_id)


def test_repeated_expansion_succeeds_only_once_the_gateway_has_the_size(
        cluster: ProcessCluster, controller: Controller) -> None:
    relay, gateway = add_relayed_gateway(cluster), "gateway-2"
    volume_id = controller.create_volume("data")
    export = controller.publish_volume(volume_id, gateway)
    relay.start_partition()
    has_succeeded = poll_until(lambda: controller.get_code(
        "ControllerExpandVolume", timeout=3, volume_id=volume_id,
        capacity_range={"required_bytes": 2 * MIB}) == "OK", 2 * STALL_SECONDS)

    size_bytes = NbdClient(cluster, export, gateway).handle.get_size()
    assert not has_succeeded or size_bytes == 2 * MIB, f"the export still has {size_bytes=}"


def test_snapshot_deletion_succeeds_beside_a_manual_snapshot(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = controller.create_volume("data")
    snapshot_id = create_snapshot(controller, volume_id)
    cluster.run_command("snapshot", "create", f"{get_object_name(volume_id)}@manual")
    controller.get_code("DeleteVolume", volume_id=volume_id)

    codes = [controller.get_code("DeleteSnapshot", snapshot_id=snapshot_id) for _ in range(2)]
    assert "OK" in codes, f"DeleteSnapshot gives {codes=}"


def test_source_of_a_cancelled_clone_can_be_deleted(
        cluster: ProcessCluster, controller: Controller) -> None:
    source_id = controller.create_volume("source", 64 * MIB)
    cluster.write_export(controller.publish_volume(source_id, "gateway-0"), os.urandom(64 * MIB))
    controller.unpublish_volume(source_id, "gateway-0")

    def list_clone_ids() -> list[str]:
        return [entry.volume.volume_id for entry in controller.call_method("ListVolumes").entries
                if entry.volume.volume_id != source_id]
    call = controller.start_call("CreateVolume", name="clone", volume_capabilities=[BLOCK],
                                 volume_content_source={"volume": {"volume_id": source_id}})
    wait_until(list_clone_ids, "the clone is listed")
    call.cancel()  # To the server, this equals an expired deadline.
    for volume_id in (*list_clone_ids(), source_id):
        wait_until(lambda: controller.get_code("DeleteVolume", volume_id=volume_id) == "OK",
                   f"{volume_id} is deleted")

    assert poll_until(lambda: not list_volume_names(cluster), 5), (
        f"the cluster keeps {list_volume_names(cluster)}")


def test_delayed_snapshot_creation_does_not_reach_a_later_volume(
        cluster: ProcessCluster, controller: Controller) -> None:
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    relayed_path = cluster.directory / "relayed.toml"
    relayed_path.write_text(f'managers = ["{relay.address}"]\n')
    delayed = cluster.stack.enter_context(run_controller(relayed_path))
    volume_id = controller.create_volume("data")
    relay.pause_pattern = b"data.0\x12\x0bcsi.nightly"  # The SnapshotName of CreateSnapshots.
    call = delayed.start_call("CreateSnapshot", source_volume_id=volume_id, name="nightly")
    wait_until(relay.is_paused, "the relay holds the creation")
    controller.call_method("DeleteVolume", volume_id=volume_id)
    assert get_object_name(controller.create_volume("data")) == get_object_name(volume_id)
    relay.resume_forwarding()

    assert call.code().name == "NOT_FOUND"
    assert not controller.call_method("ListSnapshots").entries
