"""CSI calls that wait for a fence."""

from known_issues.expectations import expect_true, fails_always
from support.cluster import MIB
from support.csi import MIGRATION, SHARED_BLOCK, run_controller
from support.process_cluster import ProcessCluster


@fails_always
def test_dead_destination_is_unpublished_while_the_source_is_down(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=2, capacity_bytes=256 * MIB)
    controller = cluster.stack.enter_context(run_controller(cluster.config_path))
    volume_id = controller.create_volume("vm", parameters=MIGRATION)
    for node in ("gateway-0", "gateway-1"):
        controller.publish_volume(volume_id, node, SHARED_BLOCK, volume_context=MIGRATION)
    cluster.kill_processes("gateway-0", "gateway-1")
    codes = [controller.get_code("ControllerUnpublishVolume", volume_id=volume_id,
                                 node_id="gateway-1") for _ in range(2)]

    assert set(codes) <= {"OK", "UNAVAILABLE"}
    expect_true("OK" in codes, f"{codes=}")
