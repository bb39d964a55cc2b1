"""The identity and controller services of `steadydisk csi`, through a gRPC client."""

import contextlib
import random
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import grpc
import nbd
import pytest

from conftest import manage_cluster
from support.cluster import MIB, assert_failure, connect_new_client, run_steadydisk, wait_until
from support.csi import (BLOCK, FILE_SYSTEM, MIGRATION, SHARED_BLOCK, get_object_name,
                         make_capability, run_controller)
from support.relay import Relay
from support.tls import TlsCluster

pytestmark = pytest.mark.xdist_group("csi_controller")


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    with manage_cluster(tmp_path_factory.mktemp("csi")) as cluster, contextlib.ExitStack() as stack:
        yield TlsCluster(stack, cluster, "--gateways", 3)


@pytest.fixture
def tenant(secure):
    name = f"tenant-{random.getrandbits(32):08x}"
    secure.cluster.run_command("tenant", "set", name)
    return name


@pytest.fixture
def tenant_config(secure, tenant):
    """One for each tenant: a second credential would replace the files under a starting reader."""
    return secure.write_client_config(secure.issue_credential("provisioner", tenant))


@pytest.fixture
def plugin(tenant_config):
    """A controller with the credential of a new tenant."""
    with run_controller(tenant_config) as plugin:
        yield plugin


@pytest.fixture
def connect_node(secure, plugin):
    """Returns a function that publishes a volume, and returns an NBD connection to it."""
    def publish_and_connect(volume_id, node_id="gateway-0", *capability, **fields):
        export = plugin.publish_volume(volume_id, node_id, *capability, **fields)
        return connect_new_client(secure.cluster.get_nbd_socket(node_id), export)
    return publish_and_connect


def list_cluster_volumes(cluster, tenant):
    return [volume["name"] for volume in cluster.query_json("volume", "list")
            if volume["name"].startswith(tenant)]


def list_ids(plugin, kind, **fields):
    """Returns the ids of each "volume" or "snapshot", page by page."""
    ids, token = [], ""
    while True:
        page = plugin.call_method(f"List{kind.capitalize()}s", starting_token=token, **fields)
        assert len(page.entries) <= fields.get("max_entries", 1000)
        ids += [getattr(getattr(entry, kind), f"{kind}_id") for entry in page.entries]
        if not (token := page.next_token):
            return ids


def create_snapshot(plugin, volume_id, name):
    snapshot = plugin.call_twice("CreateSnapshot", source_volume_id=volume_id, name=name).snapshot
    assert snapshot.ready_to_use and abs(snapshot.creation_time.seconds - time.time()) < 3600
    return snapshot.snapshot_id


def from_snapshot(snapshot_id):
    return {"volume_content_source": {"snapshot": {"snapshot_id": snapshot_id}}}


def from_volume(volume_id):
    return {"volume_content_source": {"volume": {"volume_id": volume_id}}}


def assert_fenced(handle):
    with pytest.raises(nbd.Error):
        handle.pwrite(b"x" * 512, 0)


def delete_when_unused(plugin, snapshot_id):
    wait_until(lambda: plugin.get_code("DeleteSnapshot", snapshot_id=snapshot_id) == "OK",
               "no clone copies from the snapshot")


def test_error_codes_of_the_specification(secure, tenant, plugin):
    volume, other = plugin.create_volume("a", 2 * MIB), plugin.create_volume("b")
    snapshot = create_snapshot(plugin, volume, "s")
    plugin.publish_volume(volume, "gateway-0")
    secure.cluster.run_command("snapshot", "protect", get_object_name(snapshot))
    secure.cluster.run_command("tenant", "set", tenant, "--max-size", 8 * MIB, "--max-snapshots", 2)
    missing = f"{tenant}/missing"
    creation = dict(name="c", volume_capabilities=[BLOCK], capacity_range={"required_bytes": MIB})
    repetition = dict(creation, name="a")
    publication = dict(volume_id=volume, node_id="gateway-0", volume_capability=BLOCK)
    expansion = dict(volume_id=volume, capacity_range={"required_bytes": 3 * MIB})
    validation = dict(volume_id=volume, volume_capabilities=[BLOCK])
    cases = [
        ("CreateVolume", creation, "INVALID_ARGUMENT", [
            dict(name=""), dict(volume_capabilities=[]), dict(volume_capabilities=[{"block": {}}]),
            dict(volume_capabilities=[{"access_mode": BLOCK["access_mode"]}]),
            dict(volume_capabilities=[BLOCK, SHARED_BLOCK]),
            dict(volume_capabilities=[make_capability("MULTI_NODE_READER_ONLY")]),
            dict(volume_capabilities=[make_capability(mount={"fs_type": "vfat"})]),
            dict(volume_capabilities=[FILE_SYSTEM], parameters=MIGRATION),
            dict(parameters={"vmMigration": "yes"}), dict(parameters={"x" * 9000: "1"}),
            dict(capacity_range={"required_bytes": -1}), dict(volume_content_source={}),
            from_snapshot(""), from_volume("")]),
        ("CreateVolume", creation, "NOT_FOUND", [
            from_volume(missing), from_snapshot(f"{get_object_name(volume)}@missing"),
            from_snapshot("missing")]),
        ("CreateVolume", repetition, "ALREADY_EXISTS", [
            dict(capacity_range={"required_bytes": 3 * MIB}),
            dict(capacity_range={"limit_bytes": MIB}), dict(parameters=MIGRATION),
            from_snapshot(snapshot), from_volume(other)]),
        ("CreateVolume", repetition, "OK", [{}, dict(parameters={"csi.storage.k8s.io/x": "y"})]),
        ("CreateVolume", creation, "OUT_OF_RANGE", [
            dict(capacity_range={"required_bytes": 2 ** 63 - 1}),
            dict(capacity_range={"required_bytes": 1, "limit_bytes": 4095}),
            dict(capacity_range={"limit_bytes": MIB}, **from_snapshot(snapshot)),
            dict(capacity_range={"limit_bytes": MIB}, **from_volume(volume))]),
        ("CreateVolume", creation, "RESOURCE_EXHAUSTED", [
            dict(capacity_range={"required_bytes": 6 * MIB}, **from_volume(volume))]),
        ("CreateSnapshot", dict(source_volume_id=other, name="t"), "INVALID_ARGUMENT", [
            dict(name=""), dict(source_volume_id=""), dict(parameters=MIGRATION)]),
        ("CreateSnapshot", dict(source_volume_id=missing, name="t"), "NOT_FOUND", [{}]),
        ("CreateSnapshot", dict(source_volume_id=other, name="s"), "ALREADY_EXISTS", [{}]),
        # The refused clones have left no snapshot that would use up the quota.
        ("CreateSnapshot", dict(source_volume_id=other, name="t"), "OK", [{}]),
        ("CreateSnapshot", dict(source_volume_id=other, name="u"), "RESOURCE_EXHAUSTED", [{}]),
        ("DeleteSnapshot", {}, "INVALID_ARGUMENT", [{}]),
        ("DeleteSnapshot", {}, "FAILED_PRECONDITION", [dict(snapshot_id=snapshot)]),
        ("DeleteSnapshot", {}, "OK", [
            dict(snapshot_id=name)
            for name in ("x", volume, f"{get_object_name(volume)}@x", f"{missing}@x")]),
        ("DeleteVolume", {}, "INVALID_ARGUMENT", [{}]),
        ("DeleteVolume", {}, "FAILED_PRECONDITION", [dict(volume_id=volume)]),
        ("DeleteVolume", {}, "PERMISSION_DENIED", [dict(volume_id="other/a.0")]),
        ("DeleteVolume", {}, "OK", [dict(volume_id=missing)]),
        ("ControllerPublishVolume", publication, "INVALID_ARGUMENT", [
            dict(volume_id=""), dict(node_id=""), dict(volume_capability=None),
            dict(node_id="gateway-1", volume_capability=SHARED_BLOCK)]),
        ("ControllerPublishVolume", publication, "NOT_FOUND", [
            dict(volume_id=missing), dict(node_id="missing"), dict(volume_id=snapshot)]),
        ("ControllerPublishVolume", publication, "FAILED_PRECONDITION", [
            dict(node_id="gateway-1"), dict(node_id="gateway-1", volume_context=MIGRATION)]),
        ("ControllerUnpublishVolume", {}, "INVALID_ARGUMENT", [{}]),
        ("ControllerUnpublishVolume", {}, "OK", [
            dict(volume_id=missing), dict(volume_id=volume, node_id="missing")]),
        ("ControllerExpandVolume", expansion, "INVALID_ARGUMENT", [
            dict(volume_id=""), dict(capacity_range=None),
            dict(volume_capability=make_capability(mount={"fs_type": "vfat"}))]),
        ("ControllerExpandVolume", expansion, "NOT_FOUND", [dict(volume_id=missing)]),
        ("ControllerExpandVolume", expansion, "OUT_OF_RANGE", [
            dict(capacity_range={"limit_bytes": MIB}),
            dict(capacity_range={"required_bytes": 65 << 40})]),
        ("ValidateVolumeCapabilities", validation, "INVALID_ARGUMENT", [
            dict(volume_id=""), dict(volume_capabilities=[])]),
        ("ValidateVolumeCapabilities", validation, "NOT_FOUND", [dict(volume_id=missing)]),
        *((method, {}, code, [fields]) for method in ("ListVolumes", "ListSnapshots")
          for code, fields in [("ABORTED", dict(starting_token="7")),
                               ("INVALID_ARGUMENT", dict(max_entries=-1))]),
        ("NodeGetInfo", {}, "UNIMPLEMENTED", [{}]),
    ]
    for method, fields, code, variants in cases:
        for variant in variants:
            call = plugin.start_call(method, **{**fields, **variant})
            assert call.code().name == code, (method, variant, call.details())
    assert "gateway-0" in plugin.start_call(
        "ControllerPublishVolume", **dict(publication, node_id="gateway-1")).details()
    assert plugin.call_method("ValidateVolumeCapabilities", **validation).HasField("confirmed")
    refusal = plugin.call_method("ValidateVolumeCapabilities", volume_id=volume,
                                 volume_capabilities=[SHARED_BLOCK])
    assert not refusal.HasField("confirmed") and "one writer" in refusal.message
    assert plugin.call_method("GetCapacity").available_capacity == 5 * MIB
    assert list_ids(plugin, "volume") == [volume, other]


def test_call_is_aborted_while_an_abandoned_one_runs(secure, plugin):
    volume = plugin.create_volume("a")
    publication = dict(volume_id=volume, node_id="gateway-0", volume_capability=BLOCK)
    calls = [("ControllerPublishVolume", publication),
             ("CreateSnapshot", dict(source_volume_id=volume, name="s")),
             ("DeleteSnapshot", dict(snapshot_id=f"{get_object_name(volume)}@t"))]
    secure.cluster.signal_process("manager-0", signal.SIGSTOP)
    try:
        for method, fields in calls:
            wait_until(lambda: plugin.get_code(method, timeout=0.2, **fields) == "ABORTED",
                       f"{method} is refused")
    finally:
        secure.cluster.signal_process("manager-0", signal.SIGCONT)
    for method, fields in calls:
        wait_until(lambda: plugin.get_code(method, **fields) == "OK", f"{method} succeeds")
    secure.cluster.wait_until_healthy()


@pytest.fixture
def relayed_controller(secure, tenant_config):
    """A second controller of the tenant, and the relay between it and the manager."""
    with contextlib.ExitStack() as stack:
        relay = Relay(stack, secure.manager_address)
        relayed_path = tenant_config.with_suffix(".relayed.toml")
        relayed_path.write_text(
            tenant_config.read_text().replace(secure.manager_address, relay.address))
        controller = stack.enter_context(run_controller(relayed_path))
        controller.call_method("ListVolumes")
        yield controller, relay


def test_expired_calls_do_not_undo_those_of_another_controller(
        secure, plugin, connect_node, relayed_controller):
    delayed, relay = relayed_controller
    attached, detached = plugin.create_volume("a"), plugin.create_volume("b")
    plugin.publish_volume(attached, "gateway-0")
    relay.pause_forwarding()
    for method, fields in [
            ("ControllerUnpublishVolume", dict(volume_id=attached)),
            ("ControllerPublishVolume", dict(volume_id=detached, volume_capability=BLOCK))]:
        assert delayed.get_code(method, timeout=0.3, node_id="gateway-0",
                                **fields) == "DEADLINE_EXCEEDED"
    for volume in (attached, detached):
        plugin.unpublish_volume(volume, "gateway-0")
    handle = connect_node(attached)
    relay.resume_forwarding()
    for volume in (attached, detached):
        wait_until(lambda: delayed.get_code(
            "ControllerExpandVolume", volume_id=volume,
            capacity_range={"required_bytes": MIB}) == "OK", "the expired call has ended")
    handle.pwrite(bytes(512), 0)
    assert not secure.cluster.query_json("volume", "show", get_object_name(detached))["gateway"]


def test_delayed_unpublication_keeps_a_newer_attachment(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster()
    with contextlib.ExitStack() as stack:
        manager_address, = tomllib.loads(cluster.config_path.read_text())["managers"]
        relay = Relay(stack, manager_address)
        relayed_path = cluster.directory / "relayed.toml"
        relayed_path.write_text(f'managers = ["{relay.address}"]\n')
        delayed, plugin = (stack.enter_context(run_controller(path))
                           for path in (relayed_path, cluster.config_path))
        volume = plugin.create_volume("a")
        plugin.publish_volume(volume, "gateway-0")
        relay.pause_pattern = b"a.0\x10\x01"  # DetachVolumes with force=true.
        call = delayed.start_call("ControllerUnpublishVolume", volume_id=volume,
                                  node_id="gateway-0")
        wait_until(relay.is_paused, "the relay holds the detach")
        plugin.unpublish_volume(volume, "gateway-0")
        handle = connect_new_client(cluster.get_nbd_socket(),
                                    plugin.publish_volume(volume, "gateway-0"))
        relay.resume_forwarding()
        assert call.code().name in ("ABORTED", "UNAVAILABLE")
        handle.pwrite(bytes(512), 0)


def test_expansion_during_a_migration_can_be_repeated(plugin):
    volume = plugin.create_volume("vm", parameters=MIGRATION)
    for node_id in ("gateway-0", "gateway-1"):
        plugin.publish_volume(volume, node_id, SHARED_BLOCK, volume_context=MIGRATION)
    expansion = dict(volume_id=volume, capacity_range={"required_bytes": 2 * MIB})
    assert plugin.get_code("ControllerExpandVolume", **expansion) == "ABORTED"
    plugin.unpublish_volume(volume, "gateway-0")
    assert plugin.get_code("ControllerExpandVolume", **expansion) == "OK"


def test_file_system_volume_has_space_for_a_journal(plugin):
    for name, capability, limit_bytes, expected_bytes in [
            ("a", FILE_SYSTEM, 0, 8 * MIB), ("c", BLOCK, 0, MIB)]:
        assert plugin.call_twice(
            "CreateVolume", name=name, volume_capabilities=[capability],
            capacity_range={"required_bytes": MIB, "limit_bytes": limit_bytes},
        ).volume.capacity_bytes == expected_bytes
    assert plugin.get_code(
        "CreateVolume", name="b", volume_capabilities=[FILE_SYSTEM],
        capacity_range={"required_bytes": MIB, "limit_bytes": 4 * MIB}) == "OUT_OF_RANGE"


def test_clones_expansion_and_pages(secure, plugin, connect_node):
    volume = plugin.create_volume("a name / with ünusual characters", 1000)
    assert plugin.call_twice("ControllerExpandVolume", volume_id=volume,
                             capacity_range={"required_bytes": MIB}).capacity_bytes == MIB
    handle = connect_node(volume)
    handle.pwrite(b"1" * 512, 0)
    snapshots = [create_snapshot(plugin, volume, name) for name in ("s", "t", "u")]
    # An interrupted clone leaves such a snapshot, which lacks the next write.
    secure.cluster.run_command("snapshot", "create", f"{get_object_name(volume)}@csi-clone.copy")
    assert list_ids(plugin, "snapshot", max_entries=2) == snapshots
    handle.pwrite(b"2" * 512, 0)
    restored = plugin.create_volume("restored", 4096, **from_snapshot(snapshots[0]))
    copy = plugin.create_volume("copy", 2 * MIB, **from_volume(volume))
    for clone, expected in [(restored, (MIB, b"1" * 512)), (copy, (2 * MIB, b"2" * 512))]:
        clone_handle = connect_node(clone, "gateway-1")
        assert (clone_handle.get_size(), clone_handle.pread(512, 0)) == expected
    assert len(secure.cluster.query_json("snapshot", "list", get_object_name(volume))) == 3

    # Linux's driver keeps its connection through an expansion.
    plugin.call_twice("ControllerExpandVolume", volume_id=volume,
                      capacity_range={"required_bytes": 2 * MIB})
    handle.set_strict_mode(0)
    handle.pwrite(b"3" * 512, 2 * MIB - 512)
    with pytest.raises(nbd.Error):
        handle.pwrite(b"3" * 512, 2 * MIB)
    assert connect_node(volume).pread(512, 2 * MIB - 512) == b"3" * 512

    assert list_ids(plugin, "volume", max_entries=1) == sorted([volume, restored, copy])
    assert list_ids(plugin, "snapshot", snapshot_id=snapshots[1]) == snapshots[1:2]
    assert list_ids(plugin, "snapshot", snapshot_id=snapshots[1], source_volume_id=copy) == []
    assert list_ids(plugin, "snapshot", source_volume_id=get_object_name(volume) + "-missing") == []


def test_shared_image_is_a_source(secure, plugin, connect_node):
    secure.cluster.create_attached_volume("image", MIB)
    secure.cluster.write_export("image", b"i" * MIB)
    secure.cluster.run_command("snapshot", "create", "image@v1")
    assert plugin.get_code("ListSnapshots", snapshot_id="image@v1") == "PERMISSION_DENIED"
    secure.cluster.run_command("snapshot", "share", "image@v1")
    [image] = list_ids(plugin, "snapshot", snapshot_id="image@v1")
    assert get_object_name(image) == "image@v1"
    assert list_ids(plugin, "snapshot", snapshot_id=image) == [image]
    volume = plugin.create_volume("root", **from_snapshot("image@v1"))
    assert connect_node(volume).pread(MIB, 0) == b"i" * MIB


def test_volume_and_snapshots_are_deleted_in_either_order(secure, tenant, plugin, connect_node):
    cluster = secure.cluster
    old = plugin.create_volume("db")
    connect_node(old).pwrite(b"1" * 512, 0)
    first, last = (create_snapshot(plugin, old, name) for name in ("s", "t"))
    plugin.unpublish_volume(old, "gateway-0")
    plugin.call_twice("DeleteVolume", volume_id=old)
    plugin.restart_process()
    assert (list_ids(plugin, "volume"), list_ids(plugin, "snapshot")) == ([], [first, last])
    assert plugin.get_code("ControllerPublishVolume", volume_id=old, node_id="gateway-0",
                           volume_capability=BLOCK) == "NOT_FOUND"
    assert plugin.get_code("CreateSnapshot", source_volume_id=old, name="u") == "NOT_FOUND"
    new = plugin.create_volume("db", **from_snapshot(last))
    plugin.call_twice("DeleteSnapshot", snapshot_id=first)
    assert list_cluster_volumes(cluster, tenant) == [get_object_name(old), get_object_name(new)]
    delete_when_unused(plugin, last)
    assert list_cluster_volumes(cluster, tenant) == [get_object_name(new)]
    assert plugin.create_volume("db", **from_snapshot(last)) == new
    assert connect_node(new).pread(512, 0) == b"1" * 512

    plugin.unpublish_volume(new, "")
    plugin.call_twice("DeleteSnapshot", snapshot_id=create_snapshot(plugin, new, "s"))
    cluster.run_command("snapshot", "create", f"{get_object_name(new)}@nightly")
    call = plugin.start_call("DeleteVolume", volume_id=new)
    assert call.code() == grpc.StatusCode.FAILED_PRECONDITION and "nightly" in call.details()
    cluster.run_command("snapshot", "delete", f"{get_object_name(new)}@nightly")
    plugin.call_twice("DeleteVolume", volume_id=new)

    volumes = [plugin.create_volume(f"concurrent-{index}") for index in range(20)]
    snapshots = [create_snapshot(plugin, volume, volume) for volume in volumes]
    calls = [(method, fields, plugin.start_call(method, **fields))
             for volume, snapshot in zip(volumes, snapshots)
             for method, fields in [("DeleteVolume", dict(volume_id=volume)),
                                    ("DeleteSnapshot", dict(snapshot_id=snapshot))]]
    for method, fields, call in calls:
        if call.exception():
            plugin.call_method(method, **fields)
    assert list_cluster_volumes(cluster, tenant) == []


def test_id_of_a_deleted_volume_does_not_reach_its_successor(plugin, connect_node):
    old = plugin.create_volume("db")
    plugin.call_twice("DeleteVolume", volume_id=old)
    plugin.restart_process()
    new = plugin.create_volume("db")
    plugin.call_twice("DeleteVolume", volume_id=old)
    assert list_ids(plugin, "volume") == [new] != [old]

    handle = connect_node(new)
    plugin.unpublish_volume(old, "gateway-0")
    handle.pwrite(b"1" * 512, 0)
    snapshot = create_snapshot(plugin, new, "s")
    for method, fields in [
        ("ControllerPublishVolume",
         dict(volume_id=old, node_id="gateway-0", volume_capability=BLOCK)),
        ("ControllerExpandVolume", dict(volume_id=old, capacity_range={"required_bytes": 2 * MIB})),
        ("ValidateVolumeCapabilities", dict(volume_id=old, volume_capabilities=[BLOCK])),
        ("CreateVolume", dict(name="copy", volume_capabilities=[BLOCK], **from_volume(old))),
        ("CreateSnapshot", dict(source_volume_id=old, name="s")),
        ("CreateSnapshot", dict(source_volume_id=old, name="t")),
    ]:
        assert plugin.get_code(method, **fields) == "NOT_FOUND", method
    assert list_ids(plugin, "snapshot", source_volume_id=old) == []
    assert list_ids(plugin, "snapshot", source_volume_id=old, snapshot_id=snapshot) == []
    [entry] = plugin.call_method("ListSnapshots").entries
    assert (entry.snapshot.snapshot_id, entry.snapshot.source_volume_id) == (snapshot, new)


@pytest.mark.parametrize("name_length", [1, 45])
def test_id_of_a_deleted_snapshot_does_not_reach_its_successor(secure, name_length):
    tenant = f"t{name_length}".ljust(28, "t")
    secure.cluster.run_command("tenant", "set", tenant)
    with run_controller(
            secure.write_client_config(secure.issue_credential("provisioner", tenant))) as plugin:
        name = "n" * name_length
        volume = plugin.create_volume(name)
        old = create_snapshot(plugin, volume, name)
        plugin.call_twice("DeleteSnapshot", snapshot_id=old)
        new = create_snapshot(plugin, volume, name)
        plugin.call_twice("DeleteSnapshot", snapshot_id=old)
        assert list_ids(plugin, "snapshot") == [new] != [old]
        assert len(new) <= 128
        assert list_ids(plugin, "snapshot", snapshot_id=old) == []
        assert plugin.get_code("CreateVolume", name="copy", volume_capabilities=[BLOCK],
                               **from_snapshot(old)) == "NOT_FOUND"
        plugin.create_volume("copy", **from_snapshot(new))
        delete_when_unused(plugin, new)
        assert list_ids(plugin, "snapshot") == []


def test_scheduled_snapshots_are_deleted_with_their_volume(secure, tenant, plugin):
    cluster = secure.cluster
    volume = plugin.create_volume("db")
    snapshot = create_snapshot(plugin, volume, "s")
    cluster.run_command("snapshot", "schedule", "set", "often", "--volume", get_object_name(volume),
                        "--every", "1s", "--keep", 100)
    wait_until(lambda: len(list_ids(plugin, "snapshot")) > 2, "the schedule has run twice")
    cluster.run_command("snapshot", "schedule", "delete", "often")
    protected, scheduled = [name for name in list_ids(plugin, "snapshot") if name != snapshot][:2]
    plugin.call_twice("DeleteVolume", volume_id=volume)
    cluster.run_command("snapshot", "protect", get_object_name(protected))
    assert plugin.get_code("DeleteSnapshot", snapshot_id=snapshot) == "FAILED_PRECONDITION"
    assert {protected, scheduled} <= set(list_ids(plugin, "snapshot"))
    cluster.run_command("snapshot", "unprotect", get_object_name(protected))
    plugin.call_twice("DeleteSnapshot", snapshot_id=snapshot)
    assert list_cluster_volumes(cluster, tenant) == []


def test_second_node_is_the_destination_of_a_migration(plugin, connect_node):
    volume = plugin.call_method("CreateVolume", name="vm", volume_capabilities=[SHARED_BLOCK],
                                parameters=MIGRATION).volume
    assert volume.capacity_bytes == 1 << 30

    def connect_shared(node_id):
        return connect_node(volume.volume_id, node_id, SHARED_BLOCK,
                            volume_context=volume.volume_context)

    source = connect_shared("gateway-0")
    destination = connect_shared("gateway-1")
    connect_shared("gateway-0").pwrite(b"1" * 512, 0)
    assert destination.pread(512, 0) == b"1" * 512
    for code, node_id, capability in [("FAILED_PRECONDITION", "gateway-2", SHARED_BLOCK),
                                      ("ALREADY_EXISTS", "gateway-1", BLOCK)]:
        assert plugin.get_code("ControllerPublishVolume", volume_id=volume.volume_id,
                               node_id=node_id, volume_capability=capability,
                               volume_context=volume.volume_context) == code
    plugin.unpublish_volume(volume.volume_id, "gateway-2")
    assert destination.pread(512, 0) == b"1" * 512
    plugin.unpublish_volume(volume.volume_id, "gateway-1")  # Aborts.
    assert_fenced(destination)
    source.pwrite(b"2" * 512, 0)

    destination = connect_shared("gateway-1")
    plugin.unpublish_volume(volume.volume_id, "gateway-0")  # Finishes.
    assert_fenced(source)
    assert destination.pread(512, 0) == b"2" * 512

    source, destination = destination, connect_shared("gateway-0")
    destination.pwrite(b"3" * 512, 0)
    assert_fenced(source)
    plugin.unpublish_volume(volume.volume_id, "gateway-1")
    destination.pwrite(b"4" * 512, 0)

    # After its first write the destination has the volume, so no node has it afterwards.
    source, destination = destination, connect_shared("gateway-1")
    destination.pwrite(b"5" * 512, 0)
    plugin.unpublish_volume(volume.volume_id, "gateway-1")
    assert_fenced(source)
    assert_fenced(destination)
    source, destination = connect_shared("gateway-2"), connect_shared("gateway-0")
    assert source.pread(512, 0) == b"5" * 512
    plugin.unpublish_volume(volume.volume_id, "")
    assert_fenced(source)
    assert_fenced(destination)


def test_unpublishing_cancels_the_migration_of_a_killed_plugin(secure, plugin, connect_node):
    cluster = secure.cluster
    volume = plugin.create_volume("vm", parameters=MIGRATION)
    source = connect_node(volume, "gateway-0", SHARED_BLOCK, volume_context=MIGRATION)
    publication = dict(volume_id=volume, volume_capability=SHARED_BLOCK, volume_context=MIGRATION)
    # Without a quorum, the manager keeps the migration pending.
    stalled_nodes = ["node-0", "node-1"]
    for name in stalled_nodes:
        cluster.signal_process(name, signal.SIGSTOP)
    try:
        calls = [plugin.start_call("ControllerPublishVolume", node_id="gateway-1", **publication)]
        wait_until(lambda: any("migrate_volumes" in line and get_object_name(volume) in line
                               for line in (
            cluster.directory / "logs/manager-0.log").read_text().splitlines()),
            "the manager has the request")
        plugin.restart_process()
        calls.append(plugin.start_call("ControllerUnpublishVolume", volume_id=volume,
                                       node_id="gateway-1"))
        calls[-1].code()
    finally:
        for name in stalled_nodes:
            cluster.signal_process(name, signal.SIGCONT)
    if calls[-1].exception():
        plugin.unpublish_volume(volume, "gateway-1")
    cluster.wait_until_healthy()
    source.pwrite(b"1" * 512, 0)
    third = connect_node(volume, "gateway-2", SHARED_BLOCK, volume_context=MIGRATION)
    assert third.pread(512, 0) == b"1" * 512


def test_migration_that_starts_after_the_unpublication_adds_no_writer(secure, plugin, connect_node):
    """The CLI sends what a killed plugin's delayed request would."""
    cluster = secure.cluster
    volume = plugin.create_volume("vm", parameters=MIGRATION)
    source = connect_node(volume, "gateway-0", SHARED_BLOCK, volume_context=MIGRATION)
    old_export = plugin.publish_volume(volume, "gateway-1", SHARED_BLOCK, volume_context=MIGRATION)
    plugin.unpublish_volume(volume, "gateway-1")
    cluster.run_command("volume", "migrate", get_object_name(volume), "--to", "gateway-1")
    with pytest.raises(nbd.Error):
        connect_new_client(cluster.get_nbd_socket("gateway-1"), old_export)
    source.pwrite(b"1" * 512, 0)
    plugin.unpublish_volume(volume, "gateway-0")
    assert_fenced(source)
    assert plugin.get_code("ControllerPublishVolume", volume_id=volume, node_id="gateway-2",
                           volume_capability=BLOCK) == "FAILED_PRECONDITION"
    cluster.run_command("volume", "detach", get_object_name(volume))
    assert connect_node(volume, "gateway-2").pread(512, 0) == b"1" * 512


def test_silent_node_loses_only_the_unpublished_volumes(secure, plugin, connect_node):
    moved, kept = plugin.create_volume("moved"), plugin.create_volume("kept")
    migrating = plugin.create_volume("vm", parameters=MIGRATION)
    moved_handle, kept_handle = (connect_node(volume, "gateway-2") for volume in (moved, kept))
    source, destination = (connect_node(migrating, node_id, SHARED_BLOCK, volume_context=MIGRATION)
                           for node_id in ("gateway-0", "gateway-2"))
    leaving = plugin.create_volume("leaving", parameters=MIGRATION)
    silent_source = connect_node(leaving, "gateway-2", SHARED_BLOCK, volume_context=MIGRATION)
    for handle in (moved_handle, silent_source):
        handle.pwrite(b"1" * 512, 0)
    secure.cluster.signal_process("gateway-2", signal.SIGSTOP)
    try:
        late_write = moved_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 512)), 0)
        new_owner = connect_node(leaving, "gateway-1", SHARED_BLOCK, volume_context=MIGRATION)
        for volume in (moved, migrating, leaving):
            plugin.unpublish_volume(volume, "gateway-2")
        successor = connect_node(moved, "gateway-1")
    finally:
        secure.cluster.signal_process("gateway-2", signal.SIGCONT)
    with pytest.raises(nbd.Error):
        while not moved_handle.aio_command_completed(late_write):
            moved_handle.poll(-1)
    for handle in (destination, silent_source):
        assert_fenced(handle)
    assert successor.pread(512, 0) == new_owner.pread(512, 0) == b"1" * 512
    for handle in (source, kept_handle):
        handle.pwrite(b"2" * 512, 0)
    secure.cluster.wait_until_healthy()


def test_calls_are_repeated_through_kills_of_the_plugin(secure, tenant, plugin):
    def repeat_call(method, **fields):
        calls = []

        def try_call():
            calls.append(plugin.start_call(method, **fields))
            return calls[-1].code().name not in ("UNAVAILABLE", "ABORTED", "FAILED_PRECONDITION")
        wait_until(try_call, f"{method}({fields}) has ended")
        return calls[-1].result()

    def run_lifecycle(index):
        creation = dict(volume_capabilities=[BLOCK], capacity_range={"required_bytes": MIB})
        data = bytes([index]) * 512
        volume = repeat_call("CreateVolume", name=f"v{index}", **creation).volume.volume_id
        snapshot = repeat_call("CreateSnapshot", source_volume_id=volume, name=f"s{index}").snapshot
        for is_clone in (False, True):
            target = repeat_call("CreateVolume", name=f"c{index}", **creation,
                                 **from_volume(volume)).volume.volume_id if is_clone else volume
            export = repeat_call("ControllerPublishVolume", volume_id=target, node_id="gateway-0",
                                 volume_capability=BLOCK).publish_context["export"]
            handle = connect_new_client(nbd_socket, export)
            assert handle.pread(512, 0) == (data if is_clone else bytes(512))
            handle.pwrite(data, 0)
            repeat_call("ControllerUnpublishVolume", volume_id=target, node_id="gateway-0")
        for name in (volume, target):
            repeat_call("DeleteVolume", volume_id=name)
        repeat_call("DeleteSnapshot", snapshot_id=snapshot.snapshot_id)

    nbd_socket = secure.cluster.get_nbd_socket()
    with ThreadPoolExecutor(8) as executor:
        futures = [executor.submit(run_lifecycle, index) for index in range(1, 41)]
        for future in futures[::2]:
            future.result()
            plugin.restart_process()
        for future in futures:
            future.result()
    assert list_cluster_volumes(secure.cluster, tenant) == []


def test_two_controllers_clone_the_same_volume(secure, tenant, plugin):
    """A former leader's abandoned call overlaps with its repetition."""
    source = plugin.create_volume("source")
    with run_controller(plugin.environment["STEADYDISK_CONFIG"]) as other:
        assert other.get_code("Probe") == "OK"
        for index in range(10):
            creation = dict(name=f"clone-{index}", volume_capabilities=[BLOCK],
                            **from_volume(source))
            calls = [plugin.start_call("CreateVolume", **creation)]
            time.sleep(index * 0.002)
            calls.append(other.start_call("CreateVolume", **creation))
            for call in calls:
                assert call.code().name in ("OK", "ABORTED", "UNAVAILABLE"), call.details()
            if all(call.exception() for call in calls):
                plugin.call_method("CreateVolume", **creation)
    assert len(list_cluster_volumes(secure.cluster, tenant)) == 11
    assert secure.cluster.query_json("snapshot", "list", get_object_name(source)) == []


def test_bad_settings_are_named(secure, tmp_path):
    endpoint = f"unix://{tmp_path}/missing/csi.sock"
    managers = ["--managers", secure.manager_address, "--tls-directory"]
    administrator = secure.tls_directory / "admin"
    for fragment, arguments in [
        ("is not unix:///PATH", ["tcp://127.0.0.1:1", *managers, administrator]),
        ("set managers", [endpoint]),
        ("cannot listen", [endpoint, *managers, administrator]),
        ("read-only", [endpoint, *managers, secure.issue_credential("read-only", "csi")]),
    ]:
        assert_failure(run_steadydisk("csi", "--endpoint", *arguments, check=False), fragment)
