"""The objects of the CSI driver after a catalog restore."""

import pytest

from known_issues.steps import OLD_BLOCK, list_volume_names, run_catalog_restore
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, wait_until
from support.csi import BLOCK, Controller, get_object_name, run_controller
from support.process_cluster import ProcessCluster


@pytest.fixture
def cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    process_cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB)
    return process_cluster


@pytest.fixture
def controller(cluster: ProcessCluster) -> Controller:
    return cluster.stack.enter_context(run_controller(cluster.config_path))


def create_written_volume(cluster: ProcessCluster, controller: Controller) -> str:
    volume_id = controller.create_volume("data")
    cluster.write_export(controller.publish_volume(volume_id, "gateway-0"), OLD_BLOCK)
    return volume_id


def create_snapshot(controller: Controller, volume_id: str) -> str:
    return str(controller.call_method(
        "CreateSnapshot", source_volume_id=volume_id, name="nightly").snapshot.snapshot_id)


def test_create_volume_is_idempotent_across_a_catalog_restore(
        cluster: ProcessCluster, controller: Controller) -> None:
    backup_path = back_up_catalog(cluster)
    volume_id = create_written_volume(cluster, controller)
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: controller.get_code("ValidateVolumeCapabilities", volume_id=volume_id,
                                           volume_capabilities=[BLOCK]) == "OK",
               "the volume is listed under its id")
    controller.get_code("CreateVolume", name="data", volume_capabilities=[BLOCK],
                        capacity_range={"required_bytes": MIB})

    names = list_volume_names(cluster)
    assert names == [get_object_name(volume_id)], f"the repetition has left {names}"


def test_snapshot_id_survives_a_catalog_restore(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = create_written_volume(cluster, controller)
    backup_path = back_up_catalog(cluster)
    snapshot_id = create_snapshot(controller, volume_id)
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: controller.get_code("ListSnapshots") == "OK"
               and controller.call_method("ListSnapshots").entries, "the snapshot is listed")

    code = controller.get_code("CreateVolume", name="restored", volume_capabilities=[BLOCK],
                               volume_content_source={"snapshot": {"snapshot_id": snapshot_id}})
    assert code == "OK", f"CreateVolume from {snapshot_id=} gives {code=}"


def test_ids_of_an_unpublished_volume_survive_a_catalog_restore(
        cluster: ProcessCluster, controller: Controller) -> None:
    backup_path = back_up_catalog(cluster)
    volume_id = create_written_volume(cluster, controller)
    controller.unpublish_volume(volume_id, "gateway-0")
    snapshot_id = create_snapshot(controller, volume_id)
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: controller.get_code("ListSnapshots") == "OK", "the controller is connected")

    ids = [(entry.snapshot.source_volume_id, entry.snapshot.snapshot_id)
           for entry in controller.call_method("ListSnapshots").entries]
    assert ids == [(volume_id, snapshot_id)]


def test_volume_that_was_never_published_survives_a_catalog_restore(
        cluster: ProcessCluster, controller: Controller) -> None:
    backup_path = back_up_catalog(cluster)
    volume_id = controller.create_volume("data")
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: controller.get_code("ListVolumes") == "OK", "the controller is connected")

    assert controller.create_volume("data") == volume_id


def test_volume_that_waits_for_its_snapshot_stays_deleted_after_a_catalog_restore(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = controller.create_volume("data")
    snapshot_id = create_snapshot(controller, volume_id)
    backup_path = back_up_catalog(cluster)
    controller.call_method("DeleteVolume", volume_id=volume_id)
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: controller.get_code("DeleteSnapshot", snapshot_id=snapshot_id) == "OK",
               "the snapshot is deleted")

    assert not list_volume_names(cluster), "the deleted volume remains"
