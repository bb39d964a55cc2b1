"""A Linux guest runs PostgreSQL under pgbench on ext4, on volumes."""

import contextlib
import shutil

import pytest

from support.cluster import run_program, wait_until
from support.guest import Guest, import_disk
from support.guest_image import build_guest_image


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return build_guest_image(tmp_path_factory.mktemp("guest"))


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=5, gateways=2, capacity="384MiB")
    return cluster


@pytest.fixture
def start_guest(image, cluster):
    with contextlib.ExitStack() as stack:
        def start(*exports, gateway="gateway-0", is_incoming=False):
            guest = Guest(image, cluster.get_nbd_socket(gateway), exports, is_incoming)
            stack.callback(guest.close)
            if not is_incoming:
                guest.start_database()
            return guest
        yield start


def assert_file_system_clean(cluster, export, directory):
    """Replays the journal in a copy of `export`. A full check must then find nothing."""
    path = directory / "copy"
    run_program("nbdcopy", cluster.get_nbd_uri(export), path)
    assert "recovering journal" in run_program(
        "/sbin/e2fsck", "-y", "-E", "journal_only", path).stdout
    run_program("/sbin/e2fsck", "-fn", path)
    path.unlink()


def assert_survives_power_loss(guest, start_guest, *exports, **options):
    guest.wait_for_commits()
    guest.assert_no_errors()
    commit_count = guest.count_commits()
    guest.close()
    assert start_guest(*exports, **options).verify_database() >= commit_count


def test_guest_sees_no_error_and_loses_no_commit_through_faults(cluster, image, start_guest):
    import_disk(cluster, image.root_disk, "disk")
    guest = start_guest("disk")
    guest.start_load()
    first_node = cluster.query_json("volume", "show", "disk")["groups"][0]["primary"]

    cluster.run_command("snapshot", "create", "disk@first")
    cluster.kill_processes(first_node)
    guest.wait_for_commits()
    cluster.run_command("snapshot", "create", "disk@second")
    cluster.run_command("snapshot", "delete", "disk@first")
    # The node stays dead, so its copies are rebuilt elsewhere.
    wait_until(lambda: all(first_node not in group["nodes"] and group["complete_copy_count"] == 3
                           for group in cluster.query_json("volume", "show", "disk")["groups"]),
               "the rebuild has ended")

    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    guest.wait_for_commits()

    second_node = cluster.query_json("volume", "show", "disk")["groups"][0]["nodes"][0]
    cluster.kill_processes(second_node)
    guest.wait_for_commits()
    cluster.start_process(second_node)
    assert_survives_power_loss(guest, start_guest, "disk")


@pytest.mark.parametrize("names", [["root"], ["root", "wal"]], ids="+".join)
def test_clone_of_a_snapshot_under_load_recovers(cluster, image, start_guest, tmp_path, names):
    for name, path in zip(names, (image.root_disk, image.wal_disk)):
        import_disk(cluster, path, name, "--consistency-group", "database")
    guest = start_guest(*names)
    guest.start_load()
    guest.wait_for_commits(500)
    lowest_count = guest.count_commits()
    cluster.run_command("snapshot", "create", "--consistency-group", "database", "loaded")
    highest_count = guest.count_commits() + 4  # Each client may have a commit that is not visible.
    guest.wait_for_commits()
    guest.assert_no_errors()
    guest.close()

    clones = [f"{name}-clone" for name in names]
    for name, clone in zip(names, clones):
        cluster.run_command("volume", "create", clone, "--from", f"{name}@loaded")
        cluster.run_command("volume", "attach", clone, "--gateway", "gateway-0")
        assert_file_system_clean(cluster, clone, tmp_path)
    clone_guest = start_guest(*clones)
    clone_guest.run_command("grep 'automatic recovery in progress' /tmp/postgres.log")
    assert lowest_count <= clone_guest.verify_database() <= highest_count


def test_incremental_backup_under_load_recovers_in_a_new_cluster(
        cluster, image, start_guest, tmp_path):
    names = ["root", "wal"]
    (tmp_path / "backups").mkdir()
    repository_addition = ("repository", "add", "offsite", f"file://{tmp_path}/backups")
    cluster.run_command(*repository_addition)
    for name, path in zip(names, (image.root_disk, image.wal_disk)):
        import_disk(cluster, path, name, "--consistency-group", "database")
    guest = start_guest(*names)
    guest.start_load()
    for snapshot in ("full", "incremental"):
        guest.wait_for_commits()
        lowest_count = guest.count_commits()
        cluster.run_command("snapshot", "create", "--all", snapshot)
        highest_count = guest.count_commits() + 4  # Each client may have an invisible commit.
        cluster.run_command("backup", "create", "--all", snapshot, "--repository", "offsite")
    guest.assert_no_errors()
    guest.close()
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)

    cluster.start_cluster(capacity="384MiB")
    cluster.run_command(*repository_addition)
    cluster.run_command("backup", "restore", "--all", "incremental", "--repository", "offsite")
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    restored_guest = start_guest(*names)
    restored_guest.run_command("grep 'automatic recovery in progress' /tmp/postgres.log")
    assert lowest_count <= restored_guest.verify_database() <= highest_count


def test_live_migration_after_an_aborted_one(cluster, image, start_guest):
    import_disk(cluster, image.root_disk, "disk")
    source = start_guest("disk")
    source.start_load()

    def start_migration(bytes_per_second):
        cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
        # The first destination is killed, after which only a token opens the volume there.
        export = cluster.query_json("volume", "show", "disk")["standby_nbd_export"]
        destination = start_guest(export, gateway="gateway-1", is_incoming=True)
        source.execute_monitor_command(
            "migrate-set-parameters", {"max-bandwidth": bytes_per_second, "downtime-limit": 2000})
        source.execute_monitor_command("migrate", {"uri": destination.migration_uri})
        return destination

    destination = start_migration(bytes_per_second=100_000)
    source.wait_for_commits()
    assert source.get_migration_status() == "active"
    source.execute_monitor_command("migrate_cancel")
    wait_until(lambda: source.get_migration_status() == "cancelled", "QEMU has cancelled")
    destination.close()
    cluster.run_command("volume", "migrate", "disk", "--abort")
    source.wait_for_commits()
    source.assert_no_errors()
    assert cluster.query_json("volume", "show", "disk")["gateway"] == "gateway-0"

    destination = start_migration(bytes_per_second=1 << 30)
    wait_until(lambda: source.get_migration_status() == "completed", "QEMU has migrated")
    destination.wait_for_commits()
    source.execute_monitor_command("quit")
    assert source.process.wait() == 0
    wait_until(lambda: cluster.query_json("volume", "show", "disk")["gateway"] == "gateway-1",
               "the manager has recorded the move")
    export = cluster.query_json("volume", "show", "disk")["nbd_export"]
    assert_survives_power_loss(destination, start_guest, export, gateway="gateway-1")
