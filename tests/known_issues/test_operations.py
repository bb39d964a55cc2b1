"""Administrative operations that stall, or that disturb a client."""

import contextlib
import json
import os
import signal
import subprocess
import time

import nbd

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_usually, poll_until)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, STRIPE_BYTES, create_disk, wait_until_down)
from support.cluster import BINARY, MIB, OLD_BINARY, TIMEOUT_SECONDS, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay
from support.spares import list_groups


@fails_usually
def test_groups_without_a_quorum_block_no_other_group(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(16 * BLOCK_BYTES)
    cluster.start_cluster(capacity_bytes=256 * MIB, manager_settings={"node_timeout": "3s"})
    names = [f"disk-{index}" for index in range(48)]
    clients = {name: create_disk(cluster, EXTENT_BYTES, data, name) for name in names}
    cluster.wait_until_healthy()
    healthy_names = [name for name in names
                     if {"node-0", "node-1"} <= set(list_groups(cluster, name)[0]["nodes"])]
    # The replacement of node-2 starts after 1 s, while the manager still counts node-3 as voting.
    cluster.signal_process("node-2", signal.SIGSTOP)
    time.sleep(0.75)
    cluster.signal_process("node-3", signal.SIGSTOP)
    wait_until_down(cluster, "node-2", "node-3")
    cluster.kill_processes("node-2", "node-3")
    for name in set(names) - set(healthy_names):
        for index in range(4):
            clients[name].poll_reply(clients[name].start_write(data, index * len(data)), 0.02)

    with expect_replies():
        for name in healthy_names:
            clients[name].write_range(data, 0, STALL_SECONDS)


@fails_usually
def test_resize_ends_although_one_device_hangs(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=5, device_profile="nvme",
                          manager_settings={"member_timeout": "5s", "request_timeout": "10s"})
    cluster.run_command("volume", "create", "disk", "--size", EXTENT_BYTES)
    voters = list_groups(cluster, "disk")[0]["nodes"]
    cluster.signal_process(min(set(cluster.list_names("node")) - set(voters)), signal.SIGUSR1)
    cluster.run_command("volume", "resize", "disk", "--size", STRIPE_BYTES, check=False)

    expect_true(poll_until(
        lambda: cluster.query_json("volume", "show", "disk")["state"] != "resizing"),
        "the resize does not end")


@fails_usually
def test_restarting_manager_of_the_old_release_blocks_no_election(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.kill_processes("manager-0")
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_process("manager-0")
    wait_until(lambda: not cluster.is_running("manager-0"), "it has won an election and exited")
    address = f"{cluster.host}:7002"
    cluster.settings["manager-1"] = {**cluster.settings["manager-0"], "listen": address}
    cluster.start_process("manager-1")
    cluster.config_path.write_text(f'managers = "{address}"\n')

    with subprocess.Popen([BINARY, "--config", cluster.config_path, "status"]) as command:
        while command.poll() is None:  # As the packaged systemd unit does.
            if not cluster.is_running("manager-0"):
                cluster.start_process("manager-0")
            time.sleep(1)
    expect_true(command.returncode == 0, "no manager leads")


@fails_usually
def test_salvage_of_a_copying_clone_reads_its_origin(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(4 * EXTENT_BYTES)
    cluster.start_cluster(nodes=3, pacing_mode="fixed", pacing_rate=1_000_000)
    create_disk(cluster, len(data), data)
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "create", "clone", "--from", "disk@first")

    image_path = cluster.directory / "salvaged.raw"
    result = cluster.run_command("volume", "salvage", "clone", "--output", image_path, "--json",
                                 check=False)
    expect_true(not json.loads(result.stdout).get("damaged_ranges"),
                "blocks of an intact origin are reported as damaged")


@fails_usually
def test_failed_migration_abort_stalls_no_write(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    destination = cluster.add_gateway(managers=relay.address)
    cluster.wait_until_joined()
    cluster.run_command("volume", "create", "data", "log", "--size", EXTENT_BYTES,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", "data", "log", "--gateway", "gateway-0")
    cluster.run_command("volume", "migrate", "log", "--to", destination)
    client = NbdClient(cluster, "data", destination)
    relay.pause_forwarding()
    with subprocess.Popen([BINARY, "--config", cluster.config_path, "volume", "migrate", "log",
                           "--abort"]):
        time.sleep(0.5)  # The destination releases `log`, and its reply is delayed.
        cookie = client.start_write(NEW_BLOCK, 0)
    relay.resume_forwarding()

    with contextlib.suppress(nbd.Error):
        expect_true(client.poll_reply(cookie, STALL_SECONDS), "the write gets no reply")


@fails_usually
def test_unforced_detach_after_a_migration_respects_a_client(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=2, capacity_bytes=512 * MIB)
    large_names = [f"large-{index}" for index in range(4)]
    cluster.run_command("volume", "create", *large_names, "--size", "4TiB")

    def start_command(*arguments: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([BINARY, "--config", cluster.config_path, "volume", *arguments])
        time.sleep(0.008)
        return process
    for attempt in range(10):
        name = f"disk-{attempt}"
        cluster.create_attached_volume(name, EXTENT_BYTES)
        cluster.run_command("volume", "migrate", name, "--to", "gateway-1")
        client = NbdClient(cluster, name, "gateway-1")
        processes = [start_command("attach", *large_names, "--gateway", "gateway-1"),
                     start_command("migrate", name, "--finish"),
                     *(start_command("detach", name) for _ in range(6))]
        returncodes = [process.wait(TIMEOUT_SECONDS) for process in processes]
        expect_true(0 not in returncodes[2:], "the volume is detached under its client")
        client.close_connection()
        cluster.run_command("volume", "detach", *large_names, check=False)


@fails_usually
def test_unforced_detach_keeps_the_base_of_a_selected_bitmap(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", EXTENT_BYTES)
    for name in ("disk@first", "disk@second"):
        cluster.run_command("snapshot", "create", name)
    cluster.run_command("volume", "attach", "disk@second", "--gateway", "gateway-0")
    handle = nbd.NBD()
    handle.add_meta_context("qemu:dirty-bitmap:first")
    handle.connect_uri(cluster.get_nbd_uri("disk@second"))
    handle.block_status(MIB, 0, lambda *_: 0)
    cluster.run_command("volume", "detach", "disk", check=False)

    with expect_replies():
        handle.block_status(MIB, 0, lambda *_: 0)
