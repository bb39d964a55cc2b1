"""The controller service of `steadydisk csi`."""

import pytest

from known_issues.expectations import STALL_SECONDS, expect_true, fails_always
from support.cluster import MIB
from support.csi import MIGRATION, SHARED_BLOCK, Controller, run_controller
from support.process_cluster import ProcessCluster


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


@fails_always
def test_destination_is_unpublished_while_the_source_is_down(
        cluster: ProcessCluster, controller: Controller) -> None:
    volume_id = create_migrating_volume(controller)
    cluster.kill_processes("gateway-0")

    code = controller.get_code("ControllerUnpublishVolume", timeout=STALL_SECONDS,
                               volume_id=volume_id, node_id="gateway-1")
    expect_true(code == "OK", f"ControllerUnpublishVolume gives {code=}")
