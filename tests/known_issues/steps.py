"""Steps that several tests share."""

import contextlib
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Optional

import nbd

from known_issues.expectations import STALL_SECONDS
from support.cluster import BINARY, MIB, Cluster, run_program, run_steadydisk, wait_until
from support.journal import destroy_inline_copies
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay
from support.spares import list_groups, wait_for_spares

BLOCK_BYTES = 4096
EXTENT_BYTES = 4 * MIB
STRIPE_BYTES = 8 * EXTENT_BYTES  # Its first extent belongs to the volume's first group.
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_BYTES, b"n" * BLOCK_BYTES


def create_disk(cluster: ProcessCluster, size_bytes: int, data: bytes = b"",
                name: str = "disk") -> NbdClient:
    cluster.create_attached_volume(name, size_bytes)
    client = NbdClient(cluster, name)
    client.write_range(data)
    return client


def create_disk_with_spare(cluster: ProcessCluster) -> NbdClient:
    """Starts four nodes, whose devices hang on SIGUSR1."""
    cluster.start_cluster(device_profile="nvme")
    client = create_disk(cluster, EXTENT_BYTES)
    wait_for_spares(cluster, "disk")
    for _ in range(200):  # The hedge delay and the hedge budget follow earlier commits.
        client.write_range(OLD_BLOCK)
    return client


def create_filled_volumes(cluster: ProcessCluster, volume_count: int) -> list[NbdClient]:
    """Each volume is one group, with data in its first 3 MiB."""
    names = [f"disk-{index}" for index in range(volume_count)]
    cluster.run_command("volume", "create", *names, "--size", EXTENT_BYTES)
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    clients = [NbdClient(cluster, name) for name in names]
    for client in clients:
        client.write_range(os.urandom(3 * MIB))
    return clients


def fill_first_group(client: NbdClient, extent_count: int) -> None:
    for index in range(extent_count):
        client.write_range(b"o" * EXTENT_BYTES, index * STRIPE_BYTES)


def get_first_group(cluster: ProcessCluster) -> Any:
    return list_groups(cluster, "disk")[0]


def find_primary(cluster: ProcessCluster) -> tuple[str, list[str]]:
    """Returns the primary of the first group, and its other voters."""
    group: dict[str, Any] = {}

    def has_primary() -> bool:
        group.update(get_first_group(cluster))
        return group["primary"] in group["nodes"]
    wait_until(has_primary, "the first group has a primary")
    return group["primary"], [name for name in group["nodes"] if name != group["primary"]]


def find_busiest_primary(cluster: ProcessCluster) -> str:
    return str(max(cluster.get_status()["nodes"], key=lambda node: node["primary_count"])["name"])


def list_statistics(cluster: ProcessCluster, key: str) -> list[int]:
    """Returns a value for each node, in the order of their names."""
    return [node["statistics"][key] for node in cluster.get_status()["nodes"]]


def wait_until_stored(cluster: ProcessCluster, size_bytes: int) -> None:
    """For a cluster of three nodes."""
    wait_until(lambda: min(list_statistics(cluster, "used_bytes")) >= size_bytes,
               f"every node stores {size_bytes=}")
    cluster.wait_until_healthy()


def wait_until_down(cluster: ProcessCluster, *names: str) -> None:
    wait_until(lambda: all(cluster.get_node_state(name) == "down" for name in names),
               f"{names} are down")


def restart_daemon(cluster: ProcessCluster, name: str, binary: str = BINARY) -> None:
    cluster.kill_processes(name, signal_number=signal.SIGTERM)
    cluster.binaries[name] = binary
    cluster.start_process(name)
    cluster.wait_until_joined()


def try_read(client: NbdClient, size: int, offset: int = 0,
             timeout_seconds: float = STALL_SECONDS) -> Optional[bytes]:
    """Returns None if the read fails or stalls."""
    try:
        return client.read_range(size, offset, timeout_seconds)
    except (nbd.Error, TimeoutError):
        return None


def get_store_path(cluster: ProcessCluster, name: str) -> Path:
    settings = cluster.settings[name]
    if name in cluster.devices:
        return Path(settings["device"]).with_suffix(".image")
    return Path(settings["data_directory"]) / "store.data"


def corrupt_data(cluster: ProcessCluster, name: str, prefix: bytes) -> int:
    """Flips a bit after each occurrence of `prefix` in the node's store, and returns the count."""
    destroy_inline_copies(get_store_path(cluster, name), prefix)
    count = 0
    with get_store_path(cluster, name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        while (offset := store.find(prefix)) >= 0:
            store[offset + len(prefix)] ^= 1
            store.seek(offset + len(prefix))
            count += 1
        store.flush()
    return count


def get_highest_usage(cluster: ProcessCluster, used_key: str, limit_key: str) -> float:
    return float(max(node["statistics"][used_key] / max(node["statistics"][limit_key], 1)
                     for node in cluster.get_status()["nodes"]))


def start_cluster_with_little_memory(cluster: ProcessCluster) -> None:
    """The block maps of its three nodes have memory for about 39,000 extents."""
    cluster.start_cluster(nodes=0)
    for index in range(3):
        path = cluster.directory / f"sparse-{index}.image"
        with path.open("wb") as file:
            file.truncate(2048 * MIB)
        run_steadydisk("format", path)
        cluster.add_node(device=path, memory_budget="283MiB")
    cluster.wait_until_joined()


def write_extents(clients: list[NbdClient], extent_count: int) -> None:
    """Writes one block of each extent, alternating between the clients."""
    for first_index in range(0, extent_count, 8):
        for client, cookie in [(client, client.start_write(NEW_BLOCK, index * EXTENT_BYTES))
                               for client in clients
                               for index in range(first_index, first_index + 8)]:
            client.wait_for_reply(cookie)


def run_with_timeout(cluster: Cluster, *arguments: object, timeout_seconds: int = STALL_SECONDS,
                     config_path: Optional[Path] = None) -> subprocess.CompletedProcess[str]:
    """The result has returncode=124 after the timeout."""
    return run_program("timeout", timeout_seconds, BINARY, "--config",
                       config_path or cluster.config_path, *arguments, check=False)


def start_program(cluster: ProcessCluster, *command: object) -> subprocess.Popen[str]:
    """The process ends with the cluster. Its standard error is a pipe."""
    process = cluster.stack.enter_context(subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
    cluster.stack.callback(process.kill)
    return process


def start_relayed_command(cluster: ProcessCluster, relay: Relay,
                          *arguments: object) -> subprocess.Popen[str]:
    path = cluster.directory / f"relay-{relay.address}.toml"
    path.write_text(f'managers = ["{relay.address}"]\n')
    return start_program(cluster, BINARY, "--config", path, *arguments)


def restart_manager(cluster: ProcessCluster, **settings: object) -> None:
    """Lets a test shorten a timeout after its set-up, which needs the default under load."""
    cluster.settings["manager-0"].update(settings)
    restart_daemon(cluster, "manager-0")


def find_manager(cluster: Cluster, state: str) -> str:
    """Waits until a manager is "leader" or "standby", and returns its name."""
    names: list[str] = []

    def has_manager() -> bool:
        names.extend(manager["name"] for manager in cluster.get_status()["managers"]
                     if manager["state"] == state)
        return bool(names)
    wait_until(has_manager, f"a manager has {state=}")
    return names[0]


def is_ok(cluster: Cluster) -> bool:
    return bool(cluster.get_status()["health"] == "ok")


def get_node(cluster: Cluster, name: str) -> Any:
    return next(node for node in cluster.get_status()["nodes"] if node["name"] == name)


def list_volume_names(cluster: Cluster) -> list[str]:
    return sorted(volume["name"] for volume in cluster.query_json("volume", "list"))


def create_volumes(cluster: Cluster, volume_count: int, size_bytes: int = MIB,
                   *options: object) -> list[str]:
    names = [f"disk-{index}" for index in range(volume_count)]
    cluster.run_command("volume", "create", *names, "--size", size_bytes, *options)
    return names


def attach_volume(cluster: Cluster, name: str) -> str:
    """Returns the export name with its token, which needs a finalized cluster."""
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    return str(cluster.query_json("volume", "show", name)["nbd_export"] or name)


def try_restore_catalog(cluster: ProcessCluster, backup_path: Path,
                        quote: str = "") -> subprocess.CompletedProcess[str]:
    """Runs `catalog restore` as on a control host. `quote` encloses the values of etcd.env."""
    cluster.kill_processes("etcd-0", "manager-0")
    directory, peer_url = cluster.directory / "config", f"http://{cluster.host}:7380"
    (directory / "manager.toml").write_text(f'listen = "{cluster.manager_addresses[0]}"\n')
    (directory / "etcd.env").write_text(
        f"ETCD_KEY_FILE=manager.toml\nETCD_DATA_DIR={cluster.directory / 'etcd-0'}\n"
        f"ETCD_NAME={quote}default{quote}\nETCD_INITIAL_CLUSTER={quote}default={peer_url}{quote}\n"
        f"ETCD_INITIAL_ADVERTISE_PEER_URLS={quote}{peer_url}{quote}\n")
    return cluster.run_command("catalog", "restore", backup_path, "--host-directory", directory,
                               check=False)


def run_catalog_restore(cluster: ProcessCluster, backup_path: Path) -> None:
    result = try_restore_catalog(cluster, backup_path)
    assert result.returncode == 0, result.stderr
    for name in ("etcd-0", "manager-0"):
        cluster.start_process(name)
    cluster.wait_until_joined()


def add_relayed_gateway(cluster: ProcessCluster) -> Relay:
    """Returns the relay of its connection to the manager."""
    relay = Relay(cluster.resource_stack, cluster.manager_addresses[0])
    cluster.add_gateway(managers=[relay.address])
    cluster.wait_until_joined()
    return relay


class DelayingRelay(Relay):
    """Delays each chunk from a client that contains `pattern`."""

    def __init__(self, stack: contextlib.ExitStack, target: str, pattern: bytes,
                 delay_seconds: float) -> None:
        super().__init__(stack, target)
        self.pause_pattern, self.delay_seconds = pattern, delay_seconds

    def pause_forwarding(self) -> None:
        time.sleep(self.delay_seconds)
