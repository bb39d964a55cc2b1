"""The API's methods for orchestrators: migration, groups, revert, labels, images and capacity."""

import contextlib

import nbd
import pytest

from conftest import manage_cluster
from support.api_cluster import ApiCluster
from support.cluster import MIB, assert_failure, connect_new_client, wait_until

pytestmark = pytest.mark.xdist_group("api_orchestration")


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("api")) as cluster, contextlib.ExitStack() as stack:
        yield ApiCluster(stack, cluster, "--gateways", 3)


@pytest.fixture(scope="module")
def admin(secure):
    return secure.connect_client("admin", "orchestrator")


def create_connected_volume(client, name, gateway="gateway-0", **fields):
    client.call_method("CreateVolume", name=name, size_bytes=MIB, **fields)
    return attach_and_connect(client, name, gateway)


def attach_and_connect(client, name, gateway="gateway-0"):
    attachment = client.change_volume("AttachVolume", name, gateway=gateway)
    return connect_new_client(attachment.nbd_socket, attachment.nbd_export)


def start_migration(client, name, gateway):
    migration = client.change_volume("StartMigration", name, gateway=gateway)
    volume, = migration.volumes
    assert (volume.state, volume.destination_gateway) == ("migrating", gateway)
    return connect_new_client(migration.nbd_socket, volume.destination_nbd_export)


def test_migration_is_aborted_finished_and_taken_over(secure):
    client = secure.add_tenant("mover")
    secure.cluster.reload_gateway("gateway-1")  # Its successor inherits the NBD socket.
    source = create_connected_volume(client, "mover/db")
    source.pwrite(b"1" * 512, 0)
    destination = start_migration(client, "mover/db", "gateway-1")
    assert destination.pread(512, 0) == b"1" * 512
    old_revision = client.read_revision("mover/db")
    volume, = client.change_volume("AbortMigration", "mover/db").volumes
    assert (volume.gateway, volume.destination_gateway) == ("gateway-0", "")
    source.pwrite(b"2" * 512, 0)
    with pytest.raises(nbd.Error):
        destination.pwrite(b"x" * 512, 0)

    destination = start_migration(client, "mover/db", "gateway-1")
    for method in ("AbortMigration", "FinishMigration"):
        assert client.get_code(method, name="mover/db") == "INVALID_ARGUMENT"
        assert client.get_code(
            method, name="mover/db", expected_revision=old_revision) == "FAILED_PRECONDITION"
    volume, = client.change_volume("FinishMigration", "mover/db").volumes
    assert volume.gateway == "gateway-1"
    with pytest.raises(nbd.Error):
        source.pwrite(b"x" * 512, 0)
    assert destination.pread(512, 0) == b"2" * 512

    start_migration(client, "mover/db", "gateway-0").pwrite(b"3" * 512, 0)
    assert client.get_code("AbortMigration", name="mover/db",
                           expected_revision=client.read_revision("mover/db")
                           ) == "FAILED_PRECONDITION"


def test_group_snapshot_and_revert(secure):
    client = secure.add_tenant("bank")
    names, group = ["bank/data", "bank/log"], dict(consistency_group="bank/db", name="monday")
    handles = [create_connected_volume(client, names[0], consistency_group="bank/db"),
               create_connected_volume(client, names[1])]
    client.change_volume("SetConsistencyGroup", names[1], consistency_group="bank/db")
    for handle in handles:
        handle.pwrite(b"1" * 512, 0)
    snapshots = client.call_method("CreateGroupSnapshot", **group).snapshots
    assert sorted(snapshot.volume for snapshot in snapshots) == names
    for name, handle in zip(names, handles):
        handle.pwrite(b"2" * 512, 0)
        handle.shutdown()
        client.change_volume("DetachVolume", name, force=True)

    def get_code(method, **fields):
        return client.get_code(method, expected_revision=client.read_revision(names[0]), **fields)

    def wait_for_revert(name):
        wait_until(lambda: client.call_method("GetVolume", name=name).state == "detached",
                   "the revert has ended")

    assert client.get_code("CreateGroupSnapshot", name="all") == "INVALID_ARGUMENT"
    assert get_code("DeleteGroupSnapshot", name="monday") == "INVALID_ARGUMENT"
    assert get_code("RevertSnapshot", name="monday") == "INVALID_ARGUMENT"
    assert get_code("RevertSnapshot", volume=names[0], **group) == "INVALID_ARGUMENT"
    assert get_code("AbortRevert", **group) == "FAILED_PRECONDITION"
    assert client.get_code("RevertSnapshot", expected_revision=snapshots[0].revision,
                           **group) == "FAILED_PRECONDITION"
    assert get_code("RevertSnapshot", **group) == "OK"
    for name in names:
        wait_for_revert(name)
    for name in names:
        handle = attach_and_connect(client, name)
        assert handle.pread(512, 0) == b"1" * 512
        handle.pwrite(b"3" * 512, 0)
        client.change_volume("DetachVolume", name, force=True)
    assert get_code("RevertSnapshot", volume=names[1], name="monday") == "OK"
    wait_for_revert(names[1])
    assert [attach_and_connect(client, name).pread(1024, 0)[0] for name in names] == [*b"31"]
    assert get_code("DeleteGroupSnapshot", **group) == "OK"
    assert list(client.list_items("snapshots")) == []


def test_labels_and_limits_survive_a_restart(secure, admin):
    client = secure.add_tenant("labels")
    volume = client.call_method("CreateVolume", name="labels/a", size_bytes=MIB,
                                labels={"owner": "x", "tier": "1"})
    client.change_volume("LabelVolume", volume.name, labels={"owner": "", "zone": "b"})
    for code, labels, revision in [("FAILED_PRECONDITION", {"zone": "a"}, volume.revision),
                                   ("INVALID_ARGUMENT", {"": "a"}, None),
                                   ("INVALID_ARGUMENT", {"long": "a" * 1020}, None)]:
        assert client.get_code("LabelVolume", name=volume.name, labels=labels,
                               expected_revision=revision or client.read_revision(volume.name)
                               ) == code
    assert client.get_code("LimitVolume", name=volume.name, max_iops=1) == "PERMISSION_DENIED"
    admin.change_volume("LimitVolume", volume.name, max_iops=500, max_bytes_per_second=2 * MIB)
    client.change_volume("LabelVolume", volume.name, labels={"zone": "c"})
    secure.cluster.kill_processes("manager-0")
    secure.cluster.start_process("manager-0")
    secure.cluster.wait_until_healthy()
    volume = client.retry_call("GetVolume", name=volume.name)
    assert dict(volume.labels) == {"tier": "1", "zone": "c"}
    assert (volume.max_iops, volume.max_bytes_per_second) == (500, 2 * MIB)


def test_tenant_clones_only_a_shared_image(secure, admin):
    client = secure.add_tenant("guest")
    create_connected_volume(admin, "debian").pwrite(b"image".ljust(512), 0)
    for name in ("v1", "v2"):
        snapshot = admin.call_method("CreateSnapshot", volume="debian", name=name)

    def get_clone_code(name, volume="debian"):
        return client.get_code("CreateVolume", name="guest/root", source_volume=volume,
                               source_snapshot=name)

    assert get_clone_code("v1") == "PERMISSION_DENIED"
    sharing = dict(volume="debian", name="v1", is_shared=True, expected_revision=snapshot.revision)
    assert client.get_code("ShareSnapshot", **sharing) == "PERMISSION_DENIED"
    admin.call_method("ShareSnapshot", **sharing)
    assert client.call_method("GetSnapshot", volume="debian", name="v1").is_shared
    assert admin.get_code("GetSnapshot", volume="debian", name="v0") == "NOT_FOUND"
    for method, fields in [("GetSnapshot", dict(volume="debian", name="v2")),
                           ("ListSnapshots", dict(volume="debian")),
                           ("GetVolume", dict(name="debian")),
                           ("AttachVolume", dict(name="debian@v1", gateway="gateway-0")),
                           ("RevertSnapshot", dict(volume="debian", name="v1")),
                           ("DeleteSnapshot", dict(volume="debian", name="v1"))]:
        assert client.get_code(method, **fields) == "PERMISSION_DENIED", method
    assert {get_clone_code("v2"), get_clone_code("v3"), get_clone_code("v1", "missing")
            } == {"PERMISSION_DENIED"}
    creation = dict(request_id="clone", name="guest/root", source_volume="debian",
                    source_snapshot="v1")
    assert client.get_code("CreateVolume", **creation) == "OK"
    assert attach_and_connect(client, "guest/root", "gateway-1").pread(512, 0).rstrip() == b"image"
    secure.cluster.run_command("snapshot", "unshare", "debian@v1")
    secure.cluster.run_command("snapshot", "share", "debian@v2")
    assert (get_clone_code("v1"), get_clone_code("v2")) == ("PERMISSION_DENIED", "ALREADY_EXISTS")
    assert client.get_code("CreateVolume", **creation) == "OK"
    for change in ({"name": "guest/second"}, {"request_id": "other"}):
        assert client.get_code("CreateVolume", **{**creation, **change}) == "PERMISSION_DENIED"


def test_encrypted_snapshot_cannot_be_shared(make_cluster):
    with contextlib.ExitStack() as stack:
        cluster = ApiCluster(stack, make_cluster(), "--encrypt").cluster
        cluster.run_command("volume", "create", "image", "--size", MIB)
        cluster.run_command("snapshot", "create", "image@v1")
        assert_failure(cluster.run_command("snapshot", "share", "image@v1", check=False),
                       "is encrypted")


def test_capacity_gateways_and_fence(secure, admin):
    client = secure.add_tenant("small", "--max-size", 3 * MIB, "--max-volumes", 2)
    handle = create_connected_volume(client, "small/a", "gateway-2")
    capacity = client.call_method("GetCapacity")
    assert (capacity.available_bytes, capacity.max_volume_bytes) == (2 * MIB, 2 * MIB)
    assert client.get_code("GetCapacity", tenant="other") == "PERMISSION_DENIED"
    assert admin.get_code("GetCapacity", tenant="other") == "NOT_FOUND"
    client.call_method("CreateVolume", name="small/b", size_bytes=MIB)
    assert admin.call_method("GetCapacity", tenant="small").available_bytes == 0
    status, capacity = admin.call_method("GetStatus"), admin.call_method("GetCapacity")
    assert capacity.available_bytes == pytest.approx(
        (0.85 * status.capacity_bytes - status.used_bytes) / 3, abs=MIB)

    listing = client.call_method("ListGateways")
    assert [(gateway.name, gateway.is_up) for gateway in listing.gateways] == [
        (f"gateway-{index}", True) for index in range(3)]
    fence = dict(name="gateway-2", expected_revision=listing.revision)
    assert client.get_code("FenceGateway", **fence) == "PERMISSION_DENIED"
    admin.call_method("FenceGateway", **fence)
    with pytest.raises(nbd.Error):
        handle.pwrite(b"x" * 512, 0)
    attach_and_connect(client, "small/a", "gateway-2")
    assert admin.get_code("FenceGateway", **fence) == "FAILED_PRECONDITION"
    secure.cluster.kill_processes("gateway-2")
    wait_until(lambda: not client.call_method("ListGateways").gateways[2].is_up, "it is down")
    secure.cluster.start_process("gateway-2")
    secure.cluster.wait_until_healthy()
