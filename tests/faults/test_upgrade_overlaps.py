"""Operations that begin under one release, cluster version or catalog, and end under another."""

import random
import signal
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from faults.test_upgrade import start_unfinished_import
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, MIB, OLD_BINARY, assert_failure, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

VOLUME_NAMES = ("data", "log")
VOLUME_BYTES = 4 * MIB
SOURCE, DESTINATION = "gateway-0", "gateway-1"
SOURCE_BLOCK, DESTINATION_BLOCK, LATE_BLOCK = (byte * 4096 for byte in (b"s", b"d", b"l"))


class Transition:
    """A change of the leader's release, the cluster version or the catalog. It restarts no gateway.

    `steps` are separated by dashes. The manager first runs 0.4.0 if the first step is `upgrade`.
    """

    def __init__(self, cluster: ProcessCluster, steps: str) -> None:
        self.cluster = cluster
        self.steps = steps.split("-")
        cluster.binaries["manager-0"] = OLD_BINARY
        cluster.start_cluster(nodes=3, gateways=2, capacity_bytes=128 * MIB)
        if self.steps[0] != "upgrade":
            self.replace_manager(BINARY)

    def replace_manager(self, binary: str) -> None:
        self.cluster.kill_processes("manager-0", signal_number=signal.SIGTERM)
        self.cluster.binaries["manager-0"] = binary
        self.cluster.start_process("manager-0")
        self.cluster.wait_until_joined()

    def run_steps(self) -> None:
        backup_path = back_up_catalog(self.cluster)
        actions: dict[str, Callable[[], None]] = {
            "upgrade": lambda: self.replace_manager(BINARY),
            "rollback": lambda: self.replace_manager(OLD_BINARY),
            "finalize": self.cluster.finalize_upgrade,
            "restore": lambda: restore_catalog(self.cluster, backup_path)}
        for step in self.steps:
            actions[step]()
            self.cluster.wait_until_joined()


@pytest.fixture(params=["upgrade", "rollback", "upgrade-finalize", "finalize-restore"])
def transition(process_cluster: ProcessCluster, request: pytest.FixtureRequest) -> Transition:
    return Transition(process_cluster, request.param)


def start_migration(cluster: ProcessCluster) -> tuple[NbdClient, NbdClient]:
    """Returns a client of the volume `data` on the source, and one on the destination."""
    cluster.run_command("volume", "create", *VOLUME_NAMES, "--size", VOLUME_BYTES,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", *VOLUME_NAMES, "--gateway", SOURCE)
    source = NbdClient(cluster, "data", SOURCE)
    cluster.run_command("volume", "migrate", "data", "--to", DESTINATION)
    source.write_range(SOURCE_BLOCK)
    return source, NbdClient(cluster, "data", DESTINATION)


def assert_single_writer(cluster: ProcessCluster, gateway: str, owner: NbdClient,
                         fenced_client: NbdClient, expected_block: bytes) -> None:
    with pytest.raises(nbd.Error):
        fenced_client.write_range(LATE_BLOCK)
    assert owner.read_range(len(expected_block)) == expected_block
    owner.write_range(LATE_BLOCK)
    wait_until(lambda: [volume["gateway"] for volume in cluster.query_json("volume", "list")]
               == [gateway] * len(VOLUME_NAMES), f"both volumes are listed on {gateway}")


def test_migration_is_aborted_after_the_transition(transition: Transition) -> None:
    cluster = transition.cluster
    source, destination = start_migration(cluster)
    transition.run_steps()
    assert destination.read_range(len(SOURCE_BLOCK)) == SOURCE_BLOCK
    cluster.run_command("volume", "migrate", "data", "--abort")
    assert_failure(cluster.run_command("volume", "migrate", "data", "--finish", check=False))
    assert_single_writer(cluster, SOURCE, source, destination, SOURCE_BLOCK)


def test_migration_is_finished_after_the_transition(transition: Transition) -> None:
    cluster = transition.cluster
    source, destination = start_migration(cluster)
    transition.run_steps()
    source.write_range(SOURCE_BLOCK)
    cluster.run_command("volume", "migrate", "data", "--finish")
    assert_single_writer(cluster, DESTINATION, destination, source, SOURCE_BLOCK)


def test_aborted_migration_stays_aborted(transition: Transition) -> None:
    cluster = transition.cluster
    source, destination = start_migration(cluster)
    cluster.run_command("volume", "migrate", "data", "--abort")
    transition.run_steps()
    assert_failure(cluster.run_command("volume", "migrate", "data", "--finish", check=False))
    cluster.run_command("volume", "migrate", "data", "--abort")
    assert_single_writer(cluster, SOURCE, source, destination, SOURCE_BLOCK)


def test_handover_stays_final(transition: Transition) -> None:
    cluster = transition.cluster
    source, destination = start_migration(cluster)
    destination.write_range(DESTINATION_BLOCK)
    transition.run_steps()
    assert_failure(cluster.run_command("volume", "migrate", "data", "--abort", check=False))
    cluster.run_command("volume", "migrate", "data", "--finish")
    assert_single_writer(cluster, DESTINATION, destination, source, DESTINATION_BLOCK)


def test_unfinished_import_is_hidden_until_it_is_repeated(transition: Transition,
                                                          tmp_path: Path) -> None:
    cluster = transition.cluster
    image, stream_path = random.Random(1).randbytes(VOLUME_BYTES), tmp_path / "monday.sdb"
    cluster.create_attached_volume("data", VOLUME_BYTES)
    cluster.write_export("data", image)
    cluster.run_command("snapshot", "create", "data@monday")
    cluster.run_command("snapshot", "export", "data@monday", stream_path)
    start_unfinished_import(cluster, stream_path.read_bytes(), "copy")
    transition.run_steps()
    attach_command = ["volume", "attach", "copy", "--gateway", SOURCE]
    assert_failure(cluster.run_command(*attach_command, check=False), "import")
    cluster.run_command("snapshot", "import", stream_path, "copy")
    cluster.run_command(*attach_command)
    for export in ("copy", "copy@monday"):
        cluster.assert_contents(export, image)


def test_client_reconnects_by_the_name_that_it_has_used(transition: Transition) -> None:
    cluster = transition.cluster
    cluster.create_attached_volume("data", VOLUME_BYTES)
    client = NbdClient(cluster, "data")
    client.write_range(SOURCE_BLOCK)
    cluster.run_command("snapshot", "create", "data@monday")
    snapshot_client = NbdClient(cluster, "data@monday")
    transition.run_steps()
    client.write_range(LATE_BLOCK)
    assert snapshot_client.read_range(len(SOURCE_BLOCK)) == SOURCE_BLOCK
    cluster.kill_processes(SOURCE)
    cluster.start_process(SOURCE)
    cluster.wait_until_joined()
    for export, block in (("data", LATE_BLOCK), ("data@monday", SOURCE_BLOCK)):
        assert NbdClient(cluster, export).read_range(len(block)) == block


@pytest.mark.parametrize("is_detached_first", [True, False], ids=["detached", "attached"])
def test_former_client_cannot_reach_the_next_attachment(transition: Transition,
                                                        is_detached_first: bool) -> None:
    cluster = transition.cluster
    cluster.create_attached_volume("data", VOLUME_BYTES)
    former_client = NbdClient(cluster, "data")
    former_client.write_range(SOURCE_BLOCK)
    if is_detached_first:
        cluster.run_command("volume", "detach", "data", "--force")
    transition.run_steps()
    cluster.kill_processes(SOURCE)
    cluster.run_command("volume", "detach", "data", "--force")
    cluster.start_process(SOURCE)
    cluster.wait_until_joined()
    cluster.run_command("volume", "attach", "data", "--gateway", SOURCE)
    # Not open_export(), which adds the new attachment's token if the plain name is refused.
    handle = nbd.NBD()
    handle.set_export_name("data")
    with pytest.raises(nbd.Error):
        handle.connect_unix(cluster.get_nbd_socket(SOURCE))
