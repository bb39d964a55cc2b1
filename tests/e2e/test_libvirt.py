"""Runs the libvirt recipes of docs/operations/qemu.md as written, with PostgreSQL in the guest."""

import concurrent.futures
import contextlib
import os
import tempfile
from pathlib import Path
from typing import Callable, Iterator, NamedTuple

import pytest

from support.cluster import MIB, Cluster, wait_until
from support.guest import import_disk
from support.guest_image import GuestImage, build_guest_image
from support.hypervisor import Hypervisor, LibvirtGuest, create_network
from support.manual import read_script

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


class Fleet(NamedTuple):
    cluster: Cluster
    hypervisors: list[Hypervisor]
    guest: LibvirtGuest


def read_recipe(heading: str) -> str:
    return read_script("operations/qemu.md", heading)


def boot_guest(hypervisor: Hypervisor, guest: LibvirtGuest) -> None:
    hypervisor.run_script("virsh start guest --paused")
    guest.connect_console()
    hypervisor.run_script("virsh resume guest")
    guest.read_console_until("guest-is-ready")
    guest.start_database()


def assert_survives_power_loss(hypervisor: Hypervisor, guest: LibvirtGuest) -> None:
    guest.assert_no_errors()
    commit_count = guest.count_commits()
    hypervisor.run_script("virsh destroy guest")
    boot_guest(hypervisor, guest)
    assert guest.verify_database() >= commit_count


@pytest.fixture(scope="module")
def image(tmp_path_factory: pytest.TempPathFactory) -> GuestImage:
    return build_guest_image(tmp_path_factory.mktemp("guest"))


@pytest.fixture
def fleet(make_cluster: Callable[[], Cluster], image: GuestImage) -> Iterator[Fleet]:
    """The guest runs pgbench on the first of two hypervisors."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=5, gateways=2, capacity="384MiB")
    import_disk(cluster, image.root_disk, "disk")
    sockets = Path(cluster.query_json("volume", "show", "disk")["vhost_user_socket"]).parent
    with contextlib.ExitStack() as stack:
        # A socket's path is limited to 107 bytes, which pytest's directories can exceed.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = create_network(stack)
        hypervisors = [
            Hypervisor(stack, directory / name, cluster.config_path, network,
                       socket_directory=sockets.with_name(f"{name}.vhost"), mount_point=sockets)
            for name in ("gateway-0", "gateway-1")]
        guest = LibvirtGuest(directory)
        stack.callback(lambda: print(guest.transcript))
        (directory / "guest.xml").write_text(guest.make_domain_xml(image, read_recipe("libvirt")))
        hypervisors[0].run_script(f"virsh define {directory}/guest.xml")
        hypervisors[0].run_script(read_recipe("Add a disk"), VOLUME="disk", TARGET="vda")
        boot_guest(hypervisors[0], guest)
        guest.start_load()
        yield Fleet(cluster, hypervisors, guest)


def test_guest_survives_gateway_kills_a_node_death_and_disk_changes(fleet: Fleet) -> None:
    cluster, (hypervisor, _), guest = fleet
    for _ in range(10):
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")
        guest.wait_for_commits(20)

    cluster.run_command("snapshot", "create", "disk@first")
    cluster.kill_processes(cluster.query_json("volume", "show", "disk")["groups"][0]["primary"])
    guest.wait_for_commits()
    cluster.run_command("snapshot", "create", "disk@second")

    cluster.create_attached_volume("extra", MIB)
    hypervisor.run_script(read_recipe("Add a disk"), VOLUME="extra", TARGET="vdb")
    guest.run_command(f"until blockdev --getsize64 /dev/vdb | grep {MIB}; do sleep 0.1; done")
    cluster.run_command("volume", "resize", "extra", "--size", 2 * MIB)
    guest.run_command(f"until blockdev --getsize64 /dev/vdb | grep {2 * MIB}; do sleep 0.1; done")
    guest.run_command("yes | dd of=/dev/vdb bs=1M count=2 iflag=fullblock conv=fsync")
    hypervisor.run_script("virsh detach-device guest vdb.xml --persistent")
    cluster.assert_contents("extra", b"y\n" * MIB)
    wait_until(lambda: cluster.run_command("volume", "detach", "extra", check=False).stderr == "",
               "QEMU has closed the socket")
    assert "--forget-clients" not in cluster.run_command(
        "volume", "attach", "extra", "--gateway", "gateway-0").stderr
    guest.wait_for_commits()
    assert_survives_power_loss(hypervisor, guest)


def test_guest_migrates_three_times_after_a_cancelled_migration(fleet: Fleet) -> None:
    cluster, (source, destination), guest = fleet
    cluster.create_attached_volume("extra", MIB)
    cluster.run_command("volume", "join", "disk", "extra", "--consistency-group", "guest")
    source.run_script(read_recipe("Add a disk"), VOLUME="extra", TARGET="vdb")
    guest.run_command(f"until blockdev --getsize64 /dev/vdb | grep {MIB}; do sleep 0.1; done")

    def run_migration() -> str:
        source.run_script(read_recipe("Migrate a guest"), DESTINATION=destination.directory.name,
                          DESTINATION_URI=destination.uri)
        return cluster.query_json("volume", "show", "disk")["gateway"]

    source.run_script("virsh migrate-setspeed guest 1")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        migration = executor.submit(run_migration)
        wait_until(lambda: migration.done() or "Memory processed" in source.run_script(
            "virsh domjobinfo guest").stdout, "the migration is active")
        guest.wait_for_commits(20)
        source.run_script("virsh domjobabort guest")
        assert migration.result() == "gateway-0"
    guest.wait_for_commits()

    for index in range(3):
        source.run_script("virsh migrate-setspeed guest 1000\n"
                          "virsh migrate-setmaxdowntime guest 2000")
        assert run_migration() == destination.directory.name
        source, destination = destination, source
        guest.connect_console()
        guest.wait_for_commits()
        guest.run_command(f"yes {index} | dd of=/dev/vdb bs=1M count=1 iflag=fullblock conv=fsync")
        export = cluster.query_json("volume", "show", "extra")["nbd_export"]
        cluster.assert_contents(export, b"%d\n" % index * (MIB // 2), source.directory.name)
    # The next boot would try to mount it.
    source.run_script("virsh detach-disk guest vdb --persistent")
    assert_survives_power_loss(source, guest)
