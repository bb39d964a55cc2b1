"""Faults while a gateway's requests use its request loops."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Callable, Iterator

import pytest

from faults.checker import report_violations
from faults.continuous import make_recorder
from support.cluster import MIB, Cluster, wait_until

VOLUME_BYTES = 32 * MIB

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4,
                                reason="no request loop by default")


def get_request_loop_ticks(pid: int) -> int:
    """Returns the CPU time of the request loops of the process `pid`, in clock ticks."""
    rows = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    return sum(int(row[13]) + int(row[14]) for row in rows if row[1] == "(requests)")


@contextlib.contextmanager
def run_bulk_load(cluster: Cluster) -> Iterator[Callable[[], None]]:
    """Yields a function that waits until the request loops of gateway-0 carry requests."""
    is_stopped = Event()
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    pid = cluster.get_processes()["gateway-0"]["pid"]

    def write_and_verify() -> None:
        while not is_stopped.is_set():
            data = os.urandom(VOLUME_BYTES)
            cluster.write_export("disk", data)
            cluster.assert_contents("disk", data)

    def wait_for_offloading() -> None:
        expected_ticks = get_request_loop_ticks(pid) + 30

        def deschedule_gateway() -> bool:
            # A descheduled loop counts as busy, so this also works on a fast machine.
            # The long pauses start the offloading of requests and of replies, and the rest keep it.
            for pause_seconds in [0.2] * 2 + [0.03] * 10:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(pause_seconds)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.004)
            return load.done() or get_request_loop_ticks(pid) >= expected_ticks

        wait_until(deschedule_gateway, "the request loops to carry requests")

    with ThreadPoolExecutor() as executor:
        load = executor.submit(write_and_verify)
        try:
            yield wait_for_offloading
        finally:
            is_stopped.set()
        load.result()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_reads_return_acknowledged_writes_through_a_node_failure(
        make_cluster: Callable[[], Cluster], signal_number: int) -> None:
    cluster = make_cluster()
    cluster.start_cluster(capacity="384MiB", tls=True)
    history_path = cluster.directory / "history.jsonl"
    with make_recorder(cluster, history_path).record_load():
        with run_bulk_load(cluster) as wait_for_offloading:
            wait_for_offloading()
            cluster.signal_process("node-0", signal_number)
            wait_for_offloading()
        if signal_number == signal.SIGKILL:
            cluster.start_process("node-0")
        else:
            cluster.signal_process("node-0", signal.SIGCONT)
    assert report_violations(history_path)
