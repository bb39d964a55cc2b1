"""Random faults of the processes and disks of a local cluster."""

import contextlib
import mmap
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Callable, Iterator

from faults.history import BLOCK_MAGIC, BLOCK_SIZE, QuorumLoss
from faults.power import HOST_FATES, cut_power
from faults.recorder import Recorder
from support.cluster import Cluster, wait_until
from support.fault_device_cluster import FaultDeviceCluster

Fault = Callable[[], None]


@contextlib.contextmanager
def pause_processes(cluster: Cluster, *names: str) -> Iterator[None]:
    for name in names:
        cluster.signal_process(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            cluster.signal_process(name, signal.SIGCONT)


def is_stopped(pid: int) -> bool:
    return all(path.read_text().rpartition(")")[2].split()[0] == "T"
               for path in Path(f"/proc/{pid}/task").glob("*/stat"))


def is_data_block(block: bytes, is_encrypted: bool) -> bool:
    """Unlike metadata, ciphertext almost never has four consecutive zero bytes."""
    return bytes(4) not in block if is_encrypted else block.startswith(BLOCK_MAGIC)


def corrupt_data_blocks(store_path: Path, count: int, generator: random.Random,
                        is_encrypted: bool = False) -> int:
    """Flips a bit in up to `count` stored copies of recorder blocks, and returns their number."""
    with store_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        offsets = [offset for offset in range(0, len(store), BLOCK_SIZE)
                   if is_data_block(store[offset:offset + BLOCK_SIZE], is_encrypted)]
        offsets = generator.sample(offsets, min(count, len(offsets)))
        for offset in offsets:
            store[offset + generator.randrange(BLOCK_SIZE)] ^= 1 << generator.randrange(8)
        store.flush()
    return len(offsets)


class FaultInjector:
    """Each fault leaves every process running. One that destroys data also waits for repair."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)
        self.is_encrypted = False
        self.power_loss_count = 0
        self.unflushed_block_count = 0
        self.names = [name for name in cluster.get_processes() if not name.startswith("worker")]
        self.nodes = [name for name in self.names if name.startswith("node")]

    def sleep_randomly(self) -> None:
        time.sleep(self.random.choice((0.02, 0.2, 0.5, 1, 3)))

    def choose_processes(self) -> list[str]:
        names = self.random.sample(self.random.choice((self.nodes, self.names)),
                                   self.random.choice((1, 1, 2, 3)))
        self.recorder.record_note(f"targets={names}")
        return names

    def choose_node_with_data(self) -> str:
        groups = self.recorder.retry_command("volume", "show", self.recorder.volumes[0])["groups"]
        node: str = self.random.choice([node for group in groups for node in group["nodes"]])
        return node

    def restart_processes(self, *names: str) -> None:
        self.cluster.kill_processes(*names)
        for name in names:
            self.sleep_randomly()
            self.cluster.start_process(name)

    def kill_some_processes(self) -> None:
        self.restart_processes(*self.choose_processes())

    def kill_gateway(self) -> None:
        self.restart_processes(self.recorder.gateway)

    def pause_some_processes(self) -> None:
        with pause_processes(self.cluster, *self.choose_processes()):
            self.sleep_randomly()

    def kill_node_without_control_plane(self) -> None:
        names = [name for name in self.names if name.startswith(("manager", "etcd"))]
        self.cluster.kill_processes(*names)
        self.restart_processes(self.random.choice(self.nodes))
        self.recorder.wait_for_writes()
        self.cluster.resume_cluster()

    def kill_all_processes(self) -> None:
        self.cluster.kill_processes(*self.names)
        self.cluster.resume_cluster()

    def lose_quorum(self) -> None:
        """Pauses all nodes but a primary, so that no write may be acknowledged."""
        groups = self.recorder.retry_command("volume", "show", self.recorder.volumes[0])["groups"]
        primary = self.random.choice(groups)["primary"]
        paused = [name for name in self.nodes if name != primary]
        pids = self.cluster.get_pids()
        with pause_processes(self.cluster, *paused):
            wait_until(lambda: all(is_stopped(pids[name]) for name in paused), "the nodes stop")
            start = time.monotonic_ns()
            self.recorder.start_probe_writes()
            time.sleep(2)
            self.recorder.history.append_event(QuorumLoss(start, time.monotonic_ns()))

    def run_outage(self, names: list[str], host_fate: str) -> None:
        """Cuts the power of `names`. Writes must resume while one random host is missing."""
        assert isinstance(self.cluster, FaultDeviceCluster)
        missing_node = None if host_fate == "present" else self.random.choice(self.nodes)
        self.recorder.record_note(f"power loss of {len(names)} processes: {host_fate=} "
                                  f"{missing_node=}")
        self.unflushed_block_count += cut_power(self.cluster, names, self.random)
        for name in self.random.sample(names, len(names)):
            if name != missing_node:
                self.cluster.start_process(name)
        self.recorder.wait_for_writes()
        if missing_node:
            self.sleep_randomly()
            if host_fate == "destroyed":
                self.cluster.erase_disk(missing_node)
            self.cluster.start_process(missing_node)

    def lose_site_power(self) -> None:
        host_fate = HOST_FATES[self.power_loss_count % len(HOST_FATES)]
        self.power_loss_count += 1
        if host_fate == "destroyed":
            self.recorder.wait_until_healthy()
        self.run_outage(list(self.cluster.get_processes()), host_fate)
        if host_fate == "destroyed":
            self.wait_for_repair()

    def lose_power_with_late_host(self) -> None:
        """Spares the processes that a concurrent operation restarts itself."""
        self.run_outage(self.names, "late")

    def fence_gateway(self) -> None:
        previous = self.recorder.gateway
        paused = self.random.choice(([], [previous]))
        with pause_processes(self.cluster, *paused):
            self.recorder.force_reattachment(
                next(name for name in self.recorder.sockets if name != previous))
            self.recorder.wait_for_writes()

    def wait_for_repair(self) -> None:
        time.sleep(2)  # The status lags behind the nodes' reports.
        self.recorder.wait_until_healthy()

    @contextlib.contextmanager
    def damage_node(self) -> Iterator[str]:
        """Yields a stopped node. Afterwards, interrupts the repair and waits for its end."""
        self.recorder.wait_until_healthy()
        node = self.choose_node_with_data()
        self.recorder.record_note(f"target={node}")
        self.cluster.kill_processes(node)
        yield node
        self.cluster.start_process(node)
        if self.random.random() < 0.5:
            self.kill_some_processes()
        self.wait_for_repair()

    def empty_disk(self) -> None:
        with self.damage_node() as node:
            self.cluster.erase_disk(node)

    def restore_old_disk(self) -> None:
        with self.damage_node() as node:
            old_path = self.cluster.directory / "old-store.data"
            shutil.copyfile(self.cluster.get_store_path(node), old_path)
            self.cluster.start_process(node)
            self.wait_for_repair()
            self.cluster.kill_processes(node)
            # A rolled-back disk keeps its file identity.
            shutil.copyfile(old_path, self.cluster.get_store_path(node))
            old_path.unlink()

    def corrupt_disk(self) -> None:
        with self.damage_node() as node:
            count = corrupt_data_blocks(self.cluster.get_store_path(node), 100,
                                        random.Random(self.random.random()), self.is_encrypted)
            self.recorder.record_note(f"corrupted_block_count={count}")

    def list_faults(self) -> list[Fault]:
        return [
            self.kill_some_processes, self.kill_some_processes, self.pause_some_processes,
            self.pause_some_processes, self.kill_gateway, self.kill_node_without_control_plane,
            self.kill_all_processes, self.fence_gateway, self.empty_disk, self.restore_old_disk,
            self.corrupt_disk]

    def inject_faults(self, faults: list[Fault], duration_seconds: float) -> None:
        """Runs shuffled rounds of `faults`, and always completes the first round."""
        deadline = time.monotonic() + duration_seconds
        fault_count = 0
        while fault_count < len(faults) or time.monotonic() < deadline:
            if fault_count % len(faults) == 0:
                self.random.shuffle(faults)
            fault = faults[fault_count % len(faults)]
            fault_count += 1
            self.recorder.record_note(f"fault {fault_count}: {fault.__name__}")
            fault()
            exited = [name for name, pid in self.cluster.get_pids().items() if pid is None]
            assert not exited, f"processes {exited} exited without a signal"
            self.recorder.wait_for_writes()
            self.recorder.raise_task_errors()
            time.sleep(self.random.random())
