"""A recorded history whose volumes the CSI controller moves, under random faults."""

from typing import Any, Callable

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.operations import OperationInjector
from faults.recorder import Recorder
from support.cluster import Cluster, wait_until
from support.csi import BLOCK, Controller, run_controller

MOVE_COUNT = 4


class CsiInjector(OperationInjector):
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int,
                 controller: Controller) -> None:
        super().__init__(cluster, recorder, seed)
        self.controller = controller
        self.volume_ids = [entry.volume.volume_id
                           for entry in controller.call_method("ListVolumes").entries]
        assert len(self.volume_ids) == len(recorder.volumes)

    def retry_call(self, method: str, **fields: Any) -> None:
        """As an orchestrator does. The first attempt can expire, or lose its controller."""
        call = self.controller.start_call(method, self.random.choice((0.002, 0.02, 5)), **fields)
        if self.random.random() < 0.3:
            self.controller.restart_process()
        self.recorder.record_note(f"{method} {fields['volume_id']}: {call.code().name}")
        wait_until(lambda: self.controller.get_code(method, **fields) == "OK", f"{method} succeeds")

    def republish_volumes(self) -> None:
        recorder, destination = self.recorder, self.get_other_gateway()
        with self.inject_concurrent_fault(), recorder.replace_attachment():
            for volume_id in self.volume_ids:
                self.retry_call("ControllerUnpublishVolume", volume_id=volume_id,
                                node_id=recorder.gateway)
            recorder.gateway = destination
            for volume_id in self.volume_ids:
                self.retry_call("ControllerPublishVolume", volume_id=volume_id,
                                node_id=destination, volume_capability=BLOCK)
            recorder.ensure_admission(destination, recorder.volumes, "volume", "attach",
                                      *recorder.volumes, "--gateway", destination)
        recorder.wait_for_writes()


def test_publications_under_faults_keep_the_promises(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=2, managers=2, capacity="256MiB")
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path)
    with run_controller(cluster.config_path) as controller, recorder.record_load():
        injector = CsiInjector(cluster, recorder, 1, controller)
        for _ in range(MOVE_COUNT):
            injector.republish_volumes()
    assert report_violations(history_path)
