"""A local cluster whose nodes store their data on fault devices."""

import contextlib
from pathlib import Path
from typing import Iterator

from support.cluster import Cluster, run_steadydisk
from support.fault_device import FaultDevice


class FaultDeviceCluster(Cluster):
    """`stack` unmounts the devices, and must outlive the processes."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(directory)
        self.stack = stack
        self.devices: dict[str, FaultDevice] = {}

    def start_cluster(self, **options: object) -> None:
        """Replaces the empty store of each node with a fault device."""
        super().start_cluster(**options)
        for name, process in self.get_processes().items():
            if process["role"] == "node":
                self.kill_processes(name)
                path = super().get_store_path(name)
                size_bytes = path.stat().st_size
                path.unlink()
                self.devices[name] = FaultDevice(self.stack, path, size_bytes)
                self.start_process(name)
                self.resume_cluster()

    def wait_for_exit(self, name: str, pidfd: int) -> None:
        """A hung command would prevent the exit."""
        if name in self.devices:
            self.devices[name].set_power(False)
        super().wait_for_exit(name, pidfd)
        if name in self.devices:
            self.devices[name].set_power(True)

    def get_store_path(self, node: str) -> Path:
        """The node must be stopped. Its device loses its write cache, as if it were unplugged."""
        self.devices[node].discard_unflushed_writes(self.devices[node].all_blocks)
        return self.devices[node].image_path

    def erase_disk(self, node: str) -> None:
        self.get_store_path(node)
        self.devices[node].erase_store()


@contextlib.contextmanager
def manage_fault_device_cluster(directory: Path) -> Iterator[FaultDeviceCluster]:
    """Yields a cluster that is not yet started, and stops it before its devices are unmounted."""
    with contextlib.ExitStack() as stack:
        cluster = FaultDeviceCluster(directory, stack)
        try:
            yield cluster
        finally:
            run_steadydisk("cluster", "down", directory, check=False)
