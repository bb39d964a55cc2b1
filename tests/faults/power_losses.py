"""Cuts the power of a whole cluster under recorded load, and checks the history.

The nodes' devices drop and tear their unflushed sectors. The other daemons are only killed.
Usage: python3 -m faults.power_losses HISTORY_FILE --count COUNT --seed SEED
"""

import argparse
import contextlib
import random
import sys
import time
from pathlib import Path
from typing import Optional, Sequence

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.power import HOST_FATES, cut_power, erase_cached_keys
from faults.recorder import Recorder
from faults.workload import WORKLOADS
from support.cluster import BINARY, MIB, OLD_BINARY, run_steadydisk
from support.journal import count_inline_records
from support.process_cluster import ProcessCluster


class PowerLossInjector:
    def __init__(self, cluster: ProcessCluster, recorder: Recorder, seed: int,
                 damage_unit: Optional[str]) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)
        self.damage_unit = damage_unit
        self.unflushed_block_count = 0
        self.inline_record_count = 0  # In the journals from which the nodes have recovered.

    def start_processes(self, missing_node: Optional[str]) -> None:
        for name in self.cluster.processes.keys() - {missing_node}:
            self.cluster.start_process(name)
        self.recorder.wait_for_writes()

    def run_outage(self, host_fate: str) -> None:
        """`host_fate` says whether one random host is "present", "late" or "destroyed"."""
        missing_node = (None if host_fate == "present"
                        else self.random.choice(list(self.cluster.devices)))
        if host_fate == "destroyed":
            self.recorder.wait_until_healthy()
        time.sleep(self.random.uniform(0, 2))
        self.recorder.record_note(f"power loss: {host_fate=} {missing_node=}")
        self.unflushed_block_count += cut_power(
            self.cluster, list(self.cluster.processes), self.random, self.damage_unit)
        self.inline_record_count += sum(
            count_inline_records(device.image) for device in self.cluster.devices.values())
        self.start_processes(missing_node)
        if missing_node:
            time.sleep(self.random.uniform(0, 2))
            if host_fate == "destroyed":
                self.cluster.devices[missing_node].erase_store()
            self.cluster.start_process(missing_node)
            self.cluster.wait_until_joined()
            self.recorder.wait_until_healthy()
        exited = [name for name in self.cluster.processes if not self.cluster.is_running(name)]
        assert not exited, f"processes {exited} exited without a signal"
        self.recorder.raise_task_errors()


def parse_options(arguments: Sequence[object]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the output file")
    parser.add_argument("--count", type=int, default=50, help="of power losses")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workload", choices=WORKLOADS, default="mixed")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--capacity-mib", type=int, default=384)
    parser.add_argument("--encrypt", action="store_true")
    parser.add_argument("--garble", dest="damage_unit", action="store_const", const="sector",
                        help="a power loss also destroys one sector of each unflushed write")
    parser.add_argument("--damage-blocks", dest="damage_unit", action="store_const", const="block",
                        help="it garbles or zeroes 4 KiB of each, or makes them unreadable")
    parser.add_argument("--upgrade", action="store_true",
                        help="in the first half, each daemon restarts with this or the previous "
                             "release at random; then the upgrade is finalized")
    return parser.parse_args(list(map(str, arguments)))


def run_power_losses(cluster: ProcessCluster, options: argparse.Namespace) -> bool:
    daemons = ["manager-0", "gateway-0", *(f"node-{index}" for index in range(options.nodes))]
    mixed_count = options.count // 2 if options.upgrade else 0
    cluster.binaries = dict.fromkeys(daemons, OLD_BINARY if options.upgrade else BINARY)
    manager_settings = {"key_directory": cluster.directory / "keys"} if options.encrypt else {}
    if options.encrypt:
        run_steadydisk("key", "init", manager_settings["key_directory"])
    cluster.start_cluster(nodes=options.nodes, manager_settings=manager_settings,
                          capacity_bytes=options.capacity_mib * MIB, has_fault_device=True)
    for device in cluster.devices.values():
        device.set_delay(0.0002)  # A store inlines no data on a device that takes under 100 us.
    recorder = make_recorder(cluster, options.history, options.seed, options.workload)
    injector = PowerLossInjector(cluster, recorder, options.seed, options.damage_unit)
    with recorder.record_load():
        for index in range(options.count):
            binaries = (BINARY, OLD_BINARY) if index < mixed_count else (BINARY,)
            cluster.binaries = {name: injector.random.choice(binaries) for name in daemons}
            injector.run_outage(HOST_FATES[index % len(HOST_FATES)])
            if options.upgrade and index == mixed_count:
                cluster.finalize_upgrade()
    erase_cached_keys(cluster.get_pids()["gateway-0"])
    print(f"unflushed_block_count={injector.unflushed_block_count} "
          f"inline_record_count={injector.inline_record_count}")
    return (report_violations(options.history) and injector.unflushed_block_count > 0
            and injector.inline_record_count > 0)


if __name__ == "__main__":
    with contextlib.ExitStack() as stack:
        sys.exit(0 if run_power_losses(ProcessCluster(stack), parse_options(sys.argv[1:])) else 1)
