"""The controller service of `steadydisk csi`."""

import os

import pytest

from known_issues.expectations import (
    STALL_SECONDS, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import add_relayed_gateway, list_volume_names
from support.cluster import MIB, wait_until
from support.csi import BLOCK, MIGRATION, SHARED_BLOCK, Controller, get_object_name, run_controller
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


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


def create_migrating_volume(controller: Controller) -> str:
    volume_id = controller.create_volume("vm", parameters=MIGRATION)
    for node in ("gateway-0", "gateway-1"):
        controller.publish_volume(volume_id, node, SHARED_BLOCK, volume_context=MIGRATION)
    return volume_id


@fails_sometimes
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
    expect_true(not has_succeeded or size_bytes == 2 * MIB, f"the export still has {size_bytes=}")


@fails_always
def test_destination_is_unpublished_while_the_source_is_down(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = create_migrating_volume(controller)
    cluster.kill_processes("gateway-0")

    code = controller.get_code("ControllerUnpublishVolume", timeout=STALL_SECONDS,
                               volume_id=volume_id, node_id="gateway-1")
    expect_true(code == "OK", f"ControllerUnpublishVolume gives {code=}")


@fails_always
def test_snapshot_deletion_succeeds_beside_a_manual_snapshot(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = controller.create_volume("data")
    snapshot_id = create_snapshot(controller, volume_id)
    cluster.run_command("snapshot", "create", f"{get_object_name(volume_id)}@manual")
    controller.get_code("DeleteVolume", volume_id=volume_id)

    codes = [controller.get_code("DeleteSnapshot", snapshot_id=snapshot_id) for _ in range(2)]
    expect_true("OK" in codes, f"DeleteSnapshot gives {codes=}")


@fails_sometimes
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

    expect_true(poll_until(lambda: not list_volume_names(cluster), 5),
                f"the cluster keeps {list_volume_names(cluster)}")
