"""A second cluster that follows the backups of the recorded volumes."""

import random
import time

from faults.history import CopyRead, decode_blocks
from faults.recorder import Recorder
from support.cluster import Cluster, wait_until


class StandbySite:
    def __init__(self, source: Cluster, recorder: Recorder, repository_url: str, seed: int) -> None:
        self.recorder = recorder
        self.random = random.Random(seed)
        self.group_option = ("--consistency-group", recorder.group)
        self.cluster = Cluster(source.directory / "standby")
        self.repository_url = repository_url
        self.source_key_directory = source.directory / "keys"

    def __enter__(self) -> "StandbySite":
        self.cluster.directory.mkdir(exist_ok=True)
        key_directory = self.cluster.directory / "keys"
        if self.source_key_directory.exists() and not key_directory.exists():
            key_directory.symlink_to(self.source_key_directory)
        self.cluster.start_cluster(nodes=3, is_encrypted=key_directory.exists())
        self.cluster.run_command("repository", "add", "source", self.repository_url)
        return self

    def __exit__(self, *_: object) -> None:
        self.cluster.stop_cluster()

    def restart_some_processes(self, max_delay_seconds: float) -> None:
        time.sleep(self.random.uniform(0, max_delay_seconds))
        names = list(self.cluster.get_processes())
        self.cluster.kill_processes(*self.random.sample(names, self.random.randint(1, len(names))))
        self.cluster.resume_cluster()

    def create_standby(self) -> None:
        self.cluster.run_command("standby", "create", *self.group_option, "--repository", "source",
                                 "--max-lag", "2s")

    def wait_for_snapshot(self, snapshot: str) -> None:
        wait_until(lambda: self.cluster.query_json("standby", "status")[0]["source_snapshot"]
                   == snapshot, f"the recovery point is {snapshot}")

    def promote_standby(self) -> str:
        """Interrupts the promotion, and returns the recovery point."""
        standby, = self.cluster.query_json("standby", "promote", *self.group_option, "--no-wait")
        self.restart_some_processes(0.3)
        wait_until(lambda: not self.cluster.query_json("standby", "status"), "the promotion ends")
        return str(standby["snapshot"])

    def record_and_delete_volumes(self, snapshot: str) -> None:
        """Records the promoted volumes as copies of `snapshot`."""
        volumes = self.recorder.volumes
        self.cluster.run_command("volume", "attach", *volumes, "--gateway", "gateway-0",
                                 "--forget-clients")
        for index, volume in enumerate(volumes):
            values = decode_blocks(
                index, 0, self.cluster.read_export(volume), self.recorder.block_size)
            self.recorder.history.append_event(
                CopyRead(f"promoted {volume}", snapshot, index, [], values))
        self.cluster.run_command("volume", "detach", *volumes, "--force")
        self.cluster.run_command("snapshot", "delete", "--force", *(
            f"{item['volume']}@{item['name']}"
            for item in self.cluster.query_json("snapshot", "list")))
        self.cluster.run_command("volume", "delete", *volumes)
