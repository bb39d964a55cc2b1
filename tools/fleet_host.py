#!/usr/bin/env python3
"""Runs one host's part of a benchmark on many hosts, without systemd.

See docs/reference/benchmarks.md.
"""

import argparse
import collections
import datetime
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

NODE_COUNTERS = ("rebuild_received_bytes", "device_written_bytes", "takeover_count",
                 "hedged_entry_count")
STATUS_FIELDS = ("health", "degraded_group_count", "single_copy_group_count",
                 "unavailable_group_count", "unavailable_volume_count", "rebuild_remaining_bytes",
                 "rebuild_limit", "used_bytes", "causes")
LATE_REQUEST_PATTERN = re.compile(r"(\S+)Z info late (read|write): (.*)")


def run_admin_command(arguments: argparse.Namespace, *command: str) -> Any:
    return json.loads(subprocess.check_output(
        ["steadydisk", "--config", arguments.deployment / "client.toml", "--json", *command]))


def start_daemon(arguments: argparse.Namespace, name: str, command: list[str],
                 environment: dict[str, str]) -> None:
    with (arguments.log_directory / f"{name}.log").open("a") as log:
        process = subprocess.Popen(
            command, cwd=arguments.deployment / "hosts" / arguments.host,
            env=os.environ | environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
            start_new_session=True)
    (arguments.log_directory / f"{name}.pid").write_text(f"{process.pid}\n")


def start_daemons(arguments: argparse.Namespace) -> None:
    host_directory = arguments.deployment / "hosts" / arguments.host
    data_directory = arguments.data_directory
    for directory in data_directory, arguments.log_directory:
        directory.mkdir(parents=True, exist_ok=True)
    for path in sorted(host_directory.iterdir()):
        role = path.stem.split("-")[0]
        data_path = data_directory / path.stem
        if role == "etcd":
            environment = dict(line.split("=", 1) for line in path.read_text().splitlines())
            start_daemon(arguments, role, ["etcd"], environment | {"ETCD_DATA_DIR": str(data_path)})
        path_options = {"manager": "audit-log", "node": "device", "gateway": "data-directory"}
        if role not in path_options:
            continue
        if role == "node" and not data_path.exists():
            subprocess.run(["steadydisk", "format", data_path, "--size", arguments.capacity],
                           check=True, stdout=subprocess.DEVNULL)
        settings = [f"--{setting.split('.', 1)[1]}" for setting in arguments.setting
                    if setting.startswith(f"{role}.")]
        start_daemon(arguments, path.stem, ["steadydisk", role, f"--config={path}",
                                            f"--{path_options[role]}={data_path}", *settings], {})


def list_volumes(arguments: argparse.Namespace) -> list[str]:
    return [f"{arguments.host}-{index}" for index in range(arguments.disks)]


def create_volumes(arguments: argparse.Namespace) -> None:
    volumes = list_volumes(arguments)
    run_admin_command(arguments, "volume", "create", *volumes, "--size", arguments.size,
                      "--if-not-exists")
    run_admin_command(arguments, "volume", "attach", *volumes, "--gateway", arguments.host)


def print_uris(arguments: argparse.Namespace) -> None:
    suffix = f"@{arguments.snapshot}" if arguments.snapshot else ""
    for volume in list_volumes(arguments):
        print(f"nbd+unix:///{volume}{suffix}?socket={arguments.data_directory}/gateway/nbd.sock")


def summarize_status(status: dict[str, Any], previous_counters: dict[tuple[str, str], int]
                     ) -> dict[str, Any]:
    """`increases` sums the daemons' counters since `previous_counters`, which it updates."""
    counters: dict[tuple[str, str], int] = {}
    for node in status["nodes"]:
        if node["statistics"]:
            counters |= {(node["name"], name): node["statistics"][name] for name in NODE_COUNTERS}
    for gateway in status["gateways"]:
        for late in (gateway["statistics"] or {}).get("late_write_counts", []):
            counters[gateway["name"], f"late_writes.{late['cause']}"] = late["count"]
    increases: collections.Counter[str] = collections.Counter()
    for key, value in counters.items():
        previous_value = previous_counters.get(key, 0 if previous_counters else value)
        # A restart resets a daemon's counters.
        increases[key[1]] += value - previous_value if value >= previous_value else value
    previous_counters.update(counters)
    return {
        "unix_seconds": time.time(),
        **{field: status[field] for field in STATUS_FIELDS},
        "down_nodes": [node["name"] for node in status["nodes"] if node["state"] != "up"],
        "absent_voter_count": sum(
            node["replica_count"] for node in status["nodes"] if node["state"] != "up"),
        "slow_node_count": sum(node["is_slow"] for node in status["nodes"]),
        "increases": increases,
    }


def record_status(arguments: argparse.Namespace) -> None:
    counters: dict[tuple[str, str], int] = {}
    while True:
        try:
            status = run_admin_command(arguments, "status")
            print(json.dumps(summarize_status(status, counters)), flush=True)
        except subprocess.CalledProcessError:
            pass  # The command has printed the cause, such as a failover in progress.
        time.sleep(arguments.interval)


def print_slow_requests(arguments: argparse.Namespace) -> None:
    """The gateway logs the slowest late request of each second, volume and cause."""
    with (arguments.log_directory / "gateway.log").open(errors="replace") as log:
        for match in filter(None, map(LATE_REQUEST_PATTERN.match, log)):
            fields = dict(re.findall(r"(\w+)=(\S+)", match[3]))
            if int(fields.get("latency_us", 0)) >= 1000 * arguments.min_latency_ms:
                end_time = datetime.datetime.fromisoformat(f"{match[1]}+00:00").timestamp()
                print(json.dumps({"unix_seconds": int(end_time), "host": arguments.host,
                                  "operation": match[2], **fields}))


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deployment", type=parse_path, required=True,
                        help="the directory of `steadydisk init` and `join`")
    parser.add_argument("--host", required=True, help="this host's name in the deployment")
    parser.add_argument("--data-directory", type=parse_path, required=True)
    parser.add_argument("--disks", type=int, default=30, help="volumes of this host's gateway")
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("start", help="start this host's daemons in the background")
    command.set_defaults(run=start_daemons)
    command.add_argument("--log-directory", type=parse_path, required=True,
                         help="gets each daemon's log and pid file")
    command.add_argument("--capacity", default="6GiB", help="of a store that does not exist yet")
    command.add_argument("--setting", action="append", default=[], metavar="ROLE.FLAG=VALUE")
    command = commands.add_parser("create-volumes", help="create and attach this host's volumes")
    command.set_defaults(run=create_volumes)
    command.add_argument("--size", default="32MiB")
    command = commands.add_parser("print-uris", help="print the NBD URIs of this host's volumes")
    command.set_defaults(run=print_uris)
    command.add_argument("--snapshot")
    command = commands.add_parser("record-status", help="print status summaries until killed")
    command.set_defaults(run=record_status)
    command.add_argument("--interval", type=float, default=1, metavar="SECONDS")
    command = commands.add_parser("print-slow-requests", help="print the gateway's, with causes")
    command.set_defaults(run=print_slow_requests)
    command.add_argument("--log-directory", type=parse_path, required=True)
    command.add_argument("--min-latency-ms", type=float, default=10)
    arguments = parser.parse_args()
    try:
        arguments.run(arguments)
    except subprocess.CalledProcessError as error:
        return error.returncode
    return 0


if __name__ == "__main__":
    sys.exit(main())
