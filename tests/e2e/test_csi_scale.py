"""Creates and attaches 1,000 volumes through the CSI controller. `pytest -s` shows the times."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import MIB, connect_new_client
from support.csi import BLOCK, run_controller

VOLUME_COUNT = 1000
GATEWAY_COUNT = 4
# The attacher of Kubernetes makes this many calls at a time by default.
CONCURRENT_CALL_COUNT = 10
VOLUME_BYTES = MIB


def test_thousand_volumes_are_created_and_attached(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=6, gateways=GATEWAY_COUNT, capacity="256MiB")
    nodes = [f"gateway-{index % GATEWAY_COUNT}" for index in range(VOLUME_COUNT)]
    with run_controller(cluster.config_path) as plugin:
        def run_calls(method, requests):
            start_time = time.monotonic()
            with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as executor:
                responses = list(executor.map(
                    lambda fields: plugin.call_method(method, **fields), requests))
            print(f"{len(responses)} calls of {method}: {time.monotonic() - start_time:.1f} s")
            return responses

        ids = [response.volume.volume_id for response in run_calls("CreateVolume", [
            dict(name=f"pvc-{index}", capacity_range={"required_bytes": VOLUME_BYTES},
                 volume_capabilities=[BLOCK]) for index in range(VOLUME_COUNT)])]
        exports = [response.publish_context["export"] for response in run_calls(
            "ControllerPublishVolume", [dict(volume_id=name, node_id=node, volume_capability=BLOCK)
                                        for name, node in zip(ids, nodes)])]
        sockets = {node: cluster.get_nbd_socket(node) for node in set(nodes)}
        for export, node in zip(exports, nodes):
            connect_new_client(sockets[node], export).pwrite(export.encode().ljust(512), 0)
        for export, node in zip(exports, nodes):
            assert connect_new_client(sockets[node], export).pread(512, 0).split() == [
                export.encode()]
        run_calls("ControllerUnpublishVolume",
                  [dict(volume_id=name, node_id=node) for name, node in zip(ids, nodes)])
        run_calls("DeleteVolume", [dict(volume_id=name) for name in ids])
    assert cluster.query_json("volume", "list") == []
