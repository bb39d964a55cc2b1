"""The power loss of a cluster whose nodes have fault devices."""

import random
import signal
import time
from pathlib import Path
from typing import Collection, Optional

from support.cluster import run_program
from support.fault_device_cluster import FaultDeviceCluster
from support.process_cluster import ProcessCluster

# What becomes of one random host after a power loss.
HOST_FATES = ("late", "present", "destroyed")


def erase_cached_keys(gateway_pid: int) -> None:
    """Removes the running gateway's System V segments, which a reboot would lose."""
    for line in Path(f"/proc/{gateway_pid}/maps").read_text().splitlines():
        if "/SYSV" in line:
            run_program("ipcrm", "-m", line.split()[4], check=False)  # A detach can remove it.


def cut_power(cluster: FaultDeviceCluster | ProcessCluster, names: Collection[str],
              generator: random.Random, damage_unit: Optional[str] = None) -> int:
    """Kills `names`, which include every node, and returns the number of unflushed blocks.

    The devices hang first, in random order, so that each has commands in flight. Half of the time
    one node is paused just before, so that takeovers are in progress too.
    """
    for name, pid in cluster.get_pids().items():
        if name.startswith("gateway") and name in names:
            erase_cached_keys(pid)
    if generator.random() < 0.5:
        cluster.signal_process(generator.choice(list(cluster.devices)), signal.SIGSTOP)
    devices = generator.sample(list(cluster.devices.values()), len(cluster.devices))
    for device in devices:
        for operation in ("write", "flush"):
            device.add_rule("hang", operation, device.all_blocks)
        time.sleep(generator.choice((0, 0, 0.005, 0.03)))
    cluster.kill_processes(*names)
    unflushed_block_count = 0
    for device in devices:
        unflushed_block_count += device.tear_unflushed_writes(generator.random(), damage_unit)
        device.clear_rules()
    return unflushed_block_count
