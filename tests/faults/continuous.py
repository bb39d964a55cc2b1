"""Injects random faults into a new local cluster under recorded load, and checks the history.

Usage: python3 -m faults.continuous DIRECTORY --duration SECONDS --seed SEED
"""

import argparse
import contextlib
import sys
from pathlib import Path
from typing import Collection

from faults.checker import report_violations
from faults.history import ANY_GATEWAY_PID, BLOCK_MAGIC, OK, Request, load_history
from faults.overlaps import OverlapInjector
from faults.recorder import Recorder
from faults.workload import WORKLOADS
from support.cluster import BINARY, Cluster
from support.fault_device_cluster import manage_fault_device_cluster

KINDS = ("faults", "operations", "overlaps")


def make_recorder(cluster: Cluster, history_path: Path, seed: int = 0,
                  workload: str = "mixed") -> Recorder:
    sockets = {name: process["nbd_socket"] for name, process in cluster.get_processes().items()
               if process["role"] == "gateway"}
    return Recorder([BINARY, "--config", cluster.config_path], sockets, history_path, seed,
                    workload=workload)


def run_continuous_faults(cluster: Cluster, duration_seconds: float, seed: int,
                          kinds: Collection[str], profile: str = "none", tls: bool = False,
                          workload: str = "mixed", uses_vhost_user: bool = False,
                          is_encrypted: bool = False, power_loss_count: int = 0) -> bool:
    """`kinds` is a subset of KINDS. A device can hang only with a `profile` other than "none".

    Each round has `power_loss_count` power losses, which need a FaultDeviceCluster.
    """
    cluster.start_cluster(nodes=5, gateways=2, managers=2, capacity="384MiB", profile=profile,
                          tls=tls, is_encrypted=is_encrypted)
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed, workload)
    if uses_vhost_user:
        for name in recorder.sockets:
            process = cluster.get_processes()[name]
            recorder.vhost_user_directories[name] = process["vhost_user_directory"]
    injector = OverlapInjector(cluster, recorder, seed)
    injector.is_encrypted = is_encrypted
    faults = injector.list_faults() if "faults" in kinds else []
    if "operations" in kinds:
        faults += injector.list_operations()
    if "overlaps" in kinds:
        faults += injector.list_overlaps()
    if profile != "none":
        faults.append(injector.hang_device)
    faults += [injector.lose_site_power] * power_loss_count
    with recorder.record_load():
        injector.inject_faults(faults, duration_seconds)
    if uses_vhost_user:
        vhost_user_reply_count = sum(
            isinstance(event, Request) and event.gateway_pid == ANY_GATEWAY_PID
            and event.outcome == OK for event in load_history(history_path))
        print(f"{vhost_user_reply_count=}")
        assert vhost_user_reply_count > 0
    if power_loss_count > 0:
        print(f"{injector.power_loss_count=} {injector.unflushed_block_count=}")
        assert injector.unflushed_block_count > 0
    if is_encrypted:
        for pattern in ("**/node-*/store.data", "repository/**/*.pack"):
            for path in cluster.directory.glob(pattern):
                assert BLOCK_MAGIC not in path.read_bytes(), f"{path} has plaintext"
    return report_violations(history_path)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the data, logs and history.jsonl")
    parser.add_argument("--duration", type=float, default=1800, help="seconds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--device-profile", default="none", help="with nvme, devices also hang")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--encrypt", action="store_true")
    parser.add_argument("--workload", choices=WORKLOADS, default="mixed")
    parser.add_argument("--vhost-user", action="store_true", help="for half of the clients")
    parser.add_argument("--power-losses", type=int, default=0, metavar="COUNT",
                        help="of the whole site in each round; others strike during operations")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        if options.power_losses > 0:
            cluster = stack.enter_context(manage_fault_device_cluster(options.directory))
        else:
            cluster = Cluster(options.directory)
            stack.callback(cluster.stop_cluster)
        try:
            return 0 if run_continuous_faults(
                cluster, options.duration, options.seed, options.kinds, options.device_profile,
                options.tls, options.workload, options.vhost_user, options.encrypt,
                options.power_losses) else 1
        except Exception:
            print(cluster.run_command("status", "--json", check=False).stdout)
            raise


if __name__ == "__main__":
    sys.exit(main())
