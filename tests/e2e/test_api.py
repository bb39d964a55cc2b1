"""The gRPC API, tenants, quotas and the roles provisioner and backup."""

import contextlib
import ssl
from collections import Counter

import pytest

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import MIB, assert_failure, run_program, run_steadydisk, wait_until
from support.process_cluster import ProcessCluster


@pytest.fixture
def secure(make_cluster):
    with contextlib.ExitStack() as stack:
        yield ApiCluster(stack, make_cluster())


def count_codes(calls):
    return Counter(call.code().name for call in calls)


def restart_manager(cluster):
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    cluster.wait_until_healthy()


def test_volume_lifecycle_with_typed_errors_and_pages(secure):
    cluster, client = secure.cluster, secure.add_tenant("red")
    volume = client.call_method("CreateVolume", name="red/a", size_bytes=MIB)
    assert (volume.name, volume.size_bytes, volume.state) == ("red/a", MIB, "detached")
    export = client.change_volume("AttachVolume", name="red/a", gateway="gateway-0").nbd_export
    assert export.startswith("red/a:")
    assert client.call_method("GetVolume", name="red/a").nbd_export == export
    cluster.write_export(export, b"1" * MIB)
    snapshot = client.call_method("CreateSnapshot", volume="red/a", name="s")
    assert snapshot.is_ready
    cluster.write_export("red/a", b"2" * MIB)
    cluster.assert_contents(snapshot.nbd_export, b"1" * MIB)
    client.call_method("CreateVolume", name="red/a-clone", source_volume="red/a",
                       source_snapshot="s")
    client.change_volume("AttachVolume", name="red/a-clone", gateway="gateway-0")
    cluster.assert_contents("red/a-clone", b"1" * MIB)
    client.change_volume("ResizeVolume", name="red/a", size_bytes=2 * MIB)
    volume = client.call_method("GetVolume", name="red/a")
    assert (volume.size_bytes, volume.gateway, volume.snapshot_count) == (2 * MIB, "gateway-0", 1)

    for code, method, fields in [
        ("ALREADY_EXISTS", "CreateVolume", dict(name="red/a", size_bytes=2 * MIB)),
        ("OK", "CreateVolume", dict(name="red/a", size_bytes=2 * MIB, if_not_exists=True)),
        ("ALREADY_EXISTS", "CreateVolume", dict(name="red/a", size_bytes=MIB, if_not_exists=True)),
        ("INVALID_ARGUMENT", "CreateVolume", dict(name="red/b", size_bytes=1)),
        ("INVALID_ARGUMENT", "CreateVolume", dict(name="red/b/c", size_bytes=MIB)),
        ("INVALID_ARGUMENT", "GetVolume", dict(name="")),
        ("NOT_FOUND", "GetVolume", dict(name="red/b")),
        ("NOT_FOUND", "DeleteVolume", dict(request_id="1", name="red/b")),
        ("OK", "DeleteVolume", dict(request_id="2", name="red/b", if_exists=True)),
        ("FAILED_PRECONDITION", "DeleteVolume",
         dict(request_id="3", name="red/a", expected_revision=volume.revision)),
        ("ALREADY_EXISTS", "CreateSnapshot", dict(volume="red/a", name="s")),
        ("OK", "CreateSnapshot", dict(volume="red/a", name="s", if_not_exists=True)),
        ("NOT_FOUND", "DeleteSnapshot", dict(request_id="4", volume="red/a", name="t")),
        ("OK", "DeleteSnapshot", dict(request_id="5", volume="red/a", name="t", if_exists=True)),
    ]:
        assert client.get_code(method, **fields) == code, (method, fields)

    cluster.run_command("volume", "create", "red/b", "red/c", "red", "red0", "--size", MIB)
    cluster.run_command("snapshot", "create", "--all", "r")
    names = ["red/a", "red/a-clone", "red/b", "red/c"]
    for page_size in (1, 3, 4):
        assert [item.name for item in client.list_items("volumes", page_size=page_size)] == names
        snapshots = [(item.volume, item.name)
                     for item in client.list_items("snapshots", page_size=page_size)]
        assert snapshots == sorted([(name, "r") for name in names] + [("red/a", "s")])
    snapshots = client.list_items("snapshots", volume="red/a", page_size=1)
    assert [item.name for item in snapshots] == ["r", "s"]

    status = secure.connect_client("read-only", "viewer").call_method("GetStatus")
    assert (status.volume_count, status.provisioned_bytes) == (6, 7 * MIB)
    wait_until(lambda: client.call_method("ListTenants").tenants[0].used_bytes == 3 * MIB,
               "the tenant's used_bytes is current")
    tenant, = cluster.get_status()["tenants"]
    assert (tenant["provisioned_bytes"], tenant["snapshot_count"]) == (5 * MIB, 5)
    secure.start_exporter()
    with secure.connect_tls("metrics", secure.tls_directory / "admin") as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        metrics = connection.makefile().read()
    assert f'steadydisk_tenant_provisioned_bytes{{tenant="red"}} {5 * MIB}\n' in metrics
    assert "steadydisk_cluster_version 6\n" in metrics
    assert 'steadydisk_supported_version{role="node",name="node-0",release=' in metrics


def test_backups_and_the_roles_that_may_use_them(secure, tmp_path):
    cluster = secure.cluster
    provisioner = secure.add_tenant("red")
    admin, operator, worker = (
        secure.connect_client(role, f"api-{role}") for role in ("admin", "backup", "worker"))
    cluster.create_attached_volume("red/a", MIB)
    cluster.write_export("red/a", b"a" * MIB)
    cluster.run_command("snapshot", "create", "red/a@s")
    cluster.run_command("repository", "add", "r", f"file://{tmp_path}")

    def run_jobs(client, method, **fields):
        batch = client.call_method(method, repository="r", **fields)
        wait_until(lambda: client.call_method("GetBatch", id=batch.id).is_finished, "it finishes")
        return client.call_method("GetBatch", id=batch.id)

    creation = dict(request_id="1", volumes=["red/a"], snapshot="s")
    batch = run_jobs(operator, "CreateBackups", **creation)
    assert (batch.failed_count, batch.backup_count, batch.data_bytes) == (0, 1, MIB)
    assert run_jobs(operator, "CreateBackups", **creation).id == batch.id
    assert run_jobs(operator, "VerifyBackups", volume="red/a").data_bytes == MIB
    backup, = operator.list_items("backups", repository="r")
    assert (backup.volume, backup.snapshot, backup.size_bytes) == ("red/a", "s", MIB)
    restore = dict(volume="red/a", snapshot="s", target="red/b")
    for client, code, method, fields in [
        (provisioner, "PERMISSION_DENIED", "ListBackups", {}),
        (provisioner, "PERMISSION_DENIED", "RestoreBackup", restore),
        (worker, "PERMISSION_DENIED", "RestoreBackup", restore),
        (operator, "PERMISSION_DENIED", "PruneBackups", dict(volumes=["red/a"], snapshot="s")),
        (admin, "INVALID_ARGUMENT", "PruneBackups", dict(volumes=["red/a"])),
        (admin, "INVALID_ARGUMENT", "PruneBackups", dict(volumes=[""], snapshot="s")),
        (admin, "INVALID_ARGUMENT", "PruneBackups", dict(snapshot="s")),
    ]:
        assert client.get_code(method, repository="r", **fields) == code, (method, fields)
    assert run_jobs(admin, "RestoreBackup", **restore).failed_count == 0
    cluster.run_command("volume", "attach", "red/b", "--gateway", "gateway-0")
    cluster.assert_contents("red/b", b"a" * MIB)
    assert run_jobs(admin, "PruneBackups", volumes=["red/a"], snapshot="s").backup_count == 1
    assert "no backup" in run_jobs(admin, "VerifyBackups", volume="red/a").errors[0]


def test_repeated_request_has_one_effect_and_the_same_answer(secure):
    cluster, client = secure.cluster, secure.add_tenant("red")
    requests = [
        ("DeleteVolume", dict(name="red/a")),
        ("CreateVolume", dict(name="red/a", size_bytes=MIB)),
        ("AttachVolume", dict(name="red/a", gateway="gateway-0")),
        ("CreateSnapshot", dict(volume="red/a", name="s")),
        ("DeleteSnapshot", dict(volume="red/a", name="s")),
        ("DetachVolume", dict(name="red/a")),
        ("ResizeVolume", dict(name="red/a", size_bytes=4 * MIB)),
        ("DeleteVolume", dict(name="red/a")),
    ]

    def send_request(index):
        method, fields = requests[index]
        if not method.startswith("Create"):
            # A repetition gets the first answer, although its revision is newer.
            revisions = [volume.revision for volume in client.list_items("volumes")]
            fields = dict(fields, expected_revision=max(revisions, default=0))
        call = client.start_call(method, request_id=str(index), **fields)
        return call.code().name, call.details() if call.exception() else call.result()
    answers = [send_request(index) for index in range(len(requests))]
    assert [code for code, _ in answers] == ["NOT_FOUND"] + ["OK"] * 7

    # The ids of another caller are independent.
    creation = ("volume", "create", "red/a", "--size", 2 * MIB, "--request-id", 1)
    assert cluster.query_json(*creation) == {"created": ["red/a"]}
    restart_manager(cluster)
    assert cluster.query_json(*creation) == {"created": ["red/a"]}
    volumes = cluster.query_json("volume", "list")
    for index, answer in enumerate(answers):
        assert send_request(index) == answer
        assert cluster.query_json("volume", "list") == volumes
    assert client.get_code("DeleteVolume", request_id="1", name="red/a") == "INVALID_ARGUMENT"
    assert client.get_code("DeleteVolume", request_id="x" * 129, name="red/a") == "INVALID_ARGUMENT"


def test_tenant_cannot_see_or_change_the_volumes_of_others(secure, tmp_path):
    cluster, client = secure.cluster, secure.add_tenant("red")
    run_as_tenant = secure.make_command_runner("provisioner", "red")
    cluster.run_command("tenant", "set", "red2")
    cluster.run_command("volume", "create", "red/own", "plain", "--size", MIB)
    cluster.run_command("volume", "create", "red2/v", "--size", MIB,
                        "--consistency-group", "red2/group")
    cluster.run_command("snapshot", "create", "--all", "s")

    def list_catalog():
        return [cluster.query_json(kind, "list") for kind in ("volume", "snapshot", "tenant")]
    catalog = list_catalog()

    for other in ("red2/v", "red2/missing", "plain"):
        for method, fields in [
            ("GetVolume", dict(name=other)),
            ("CreateVolume", dict(name=other, size_bytes=MIB, if_not_exists=True)),
            ("CreateVolume", dict(name="red/new", source_volume=other, source_snapshot="s")),
            ("CreateVolume", dict(name="red/new", size_bytes=MIB, consistency_group="red2/group")),
            ("ResizeVolume", dict(name=other, size_bytes=2 * MIB)),
            ("DeleteVolume", dict(name=other)),
            ("AttachVolume", dict(name=other, gateway="gateway-0")),
            ("AttachVolume", dict(name=f"{other}@s", gateway="gateway-0")),
            ("DetachVolume", dict(name=other, force=True)),
            ("CreateSnapshot", dict(volume=other, name="t")),
            ("DeleteSnapshot", dict(volume=other, name="s")),
            ("ListSnapshots", dict(volume=other)),
            ("ListVolumes", dict(tenant="red2")),
            ("GetStatus", {}),
        ]:
            assert client.get_code(method, **fields) == "PERMISSION_DENIED", (method, fields)
    for command in [
        "volume show red2/v", "volume create red/new --from red2/v@s",
        "volume delete red/own plain",
        "volume attach red2/v --gateway gateway-0", "volume migrate red2/v --to gateway-0",
        "volume join red/own --consistency-group red2/group", "volume leave red2/v",
        "volume limit red/own --iops 0", f"volume salvage red2/v --output {tmp_path}/image",
        "snapshot create --all t", "snapshot delete --all s", "snapshot revert red2/v@s",
        "snapshot create --consistency-group red2/group t", "snapshot protect red2/v@s",
        f"snapshot export red2/v@s {tmp_path}/stream", "snapshot usage red2/v",
        "snapshot schedule list", "gateway fence gateway-0", "node drain node-0", "status",
        "tenant set red --max-volumes 0", "upgrade finalize",
    ]:
        assert run_as_tenant(*command.split())["error"]["code"] == "PERMISSION_DENIED", command
    assert list_catalog() == catalog

    assert [volume["name"] for volume in run_as_tenant("volume", "list")] == ["red/own"]
    assert [snapshot["volume"] for snapshot in run_as_tenant("snapshot", "list")] == ["red/own"]
    assert [tenant["name"] for tenant in run_as_tenant("tenant", "list")] == ["red"]
    for token, expected in (("a", ["red/own"]), ("red0", [])):
        volumes = client.call_method("ListVolumes", page_token=token).volumes
        assert [volume.name for volume in volumes] == expected
        snapshots = client.call_method("ListSnapshots", page_token=token).snapshots
        assert [snapshot.volume for snapshot in snapshots] == expected
    assert '"event":"denied","action":"delete_volumes","role":"provisioner","name":"red"' in (
        secure.read_log("manager-0"))

    # An operation on a consistency group reaches all its volumes, so no group spans tenants.
    assert_failure(cluster.run_command("volume", "join", "plain", "--consistency-group",
                                       "red2/group", check=False), "tenant")
    assert secure.get_alert("node", secure.issue_credential("provisioner", "red"))
    secure.start_tcp_gateway("tcp")
    cluster.run_command("volume", "attach", "red/own", "red2/v", "--gateway", "tcp")
    credential = secure.issue_credential("nbd-client", "red/own")
    run_program("nbdinfo", secure.get_nbd_uri("red/own", credential))
    assert run_program("nbdinfo", secure.get_nbd_uri("red2/v", credential), check=False).returncode


def test_concurrent_requests_cannot_exceed_a_quota(secure):
    cluster = secure.cluster
    client = secure.add_tenant(
        "red", "--max-volumes", 10, "--max-size", "13M", "--max-snapshots", 4)
    calls = [client.start_call("CreateVolume", name=f"red/{index}", size_bytes=MIB)
             for index in range(30)]
    assert count_codes(calls) == {"OK": 10, "RESOURCE_EXHAUSTED": 20}
    names = [volume.name for volume in client.list_items("volumes")]
    revision = client.read_revision(names[0])
    calls = [client.start_call("ResizeVolume", name=name, size_bytes=2 * MIB,
                               expected_revision=revision) for name in names]
    assert count_codes(calls) == {"OK": 3, "RESOURCE_EXHAUSTED": 7}
    calls = [client.start_call("CreateSnapshot", volume=name, name="s") for name in names]
    assert count_codes(calls) == {"OK": 4, "RESOURCE_EXHAUSTED": 6}

    restart_manager(cluster)
    source = next(client.list_items("snapshots")).volume
    clone = dict(name="red/clone", source_volume=source, source_snapshot="s")
    assert client.get_code("CreateSnapshot", volume=source, name="t") == "RESOURCE_EXHAUSTED"
    cluster.run_command("tenant", "set", "red", "--max-volumes", 11)
    assert "provisioned_bytes" in client.start_call("CreateVolume", **clone).details()
    cluster.run_command("tenant", "set", "red", "--max-size", 0)
    client.call_method("CreateVolume", **clone)

    assert_failure(cluster.run_command("tenant", "delete", "red", check=False), "11 volumes")
    cluster.run_command("volume", "delete", "red/clone")
    cluster.run_command("snapshot", "delete", "--all", "s")
    cluster.run_command("volume", "delete", *names)
    tenant, = client.call_method("ListTenants").tenants
    assert (tenant.provisioned_bytes, tenant.volume_count, tenant.snapshot_count) == (0, 0, 0)
    cluster.run_command("tenant", "delete", "red")
    assert client.get_code("CreateVolume", name="red/a", size_bytes=MIB) == "NOT_FOUND"


def test_backup_role_snapshots_and_exports_but_destroys_nothing(secure, tmp_path):
    cluster, run_as_backup = secure.cluster, secure.make_command_runner("backup", "nightly")
    cluster.create_attached_volume("disk", MIB)
    for snapshot, options in (("1", []), ("2", ["--from", "1"])):
        cluster.write_export("disk", snapshot.encode() * MIB)
        assert run_as_backup("snapshot", "create", f"disk@{snapshot}") == {
            "created": [f"disk@{snapshot}"]}
        stream = tmp_path / snapshot
        assert "error" not in run_as_backup("snapshot", "export", f"disk@{snapshot}", stream,
                                            *options)
        cluster.run_command("snapshot", "import", stream, "copy")
    cluster.run_command("volume", "attach", "copy", "--gateway", "gateway-0")
    cluster.assert_contents("copy", b"2" * MIB)
    for command in ["volume delete disk", "volume detach disk --force", "snapshot delete disk@1",
                    "snapshot revert disk@1", f"snapshot import {tmp_path}/1 disk"]:
        assert run_as_backup(*command.split())["error"]["code"] == "PERMISSION_DENIED", command


def test_listener_needs_tls_1_3_and_a_valid_certificate(secure):
    client = secure.connect_client("admin", "alice")
    assert client.get_code("GetStatus") == "OK"
    for role in ("gateway", "node", "api"):
        assert secure.connect_client(role, "other").get_code("GetStatus") == "PERMISSION_DENIED"

    def is_accepted(version, credential):
        context = ssl.create_default_context(cafile=secure.authority / "ca-cert.pem")
        context.maximum_version = version
        context.set_alpn_protocols(["h2"])
        if credential:
            context.load_cert_chain(credential / "cert.pem", credential / "key.pem")
        with contextlib.suppress(ssl.SSLError, ConnectionError), context.wrap_socket(
                secure.connect_socket("api"), server_hostname=secure.host) as connection:
            return bool(connection.recv(1))  # An HTTP/2 server sends its settings first.
    assert is_accepted(ssl.TLSVersion.TLSv1_3, secure.tls_directory / "admin")
    assert not is_accepted(ssl.TLSVersion.TLSv1_2, secure.tls_directory / "admin")
    assert not is_accepted(ssl.TLSVersion.TLSv1_3, None)
    other_authority = secure.tls_directory / "other"
    run_steadydisk("tls", "init", other_authority)
    assert not is_accepted(ssl.TLSVersion.TLSv1_3,
                           secure.issue_credential("admin", "eve", authority=other_authority))

    run_steadydisk("tls", "revoke", secure.authority, secure.api_credential, "--role", "admin",
                   "--name", "alice")
    wait_until(lambda: client.get_code("GetStatus") == "UNAUTHENTICATED", "alice is refused")


def test_flood_is_refused_without_the_manager_and_spares_other_callers(secure):
    flooder, other = secure.add_tenant("red"), secure.add_tenant("blue")
    secure.cluster.run_command("volume", "create", "red/a", "--size", MIB)
    # Without a quorum, each admitted snapshot request stays in the manager.
    secure.cluster.kill_processes("node-0", "node-1")
    calls = [flooder.start_call("CreateSnapshot", volume="red/a", name=f"s{index}")
             for index in range(500)]
    wait_until(lambda: sum(call.done() for call in calls) >= 500 - 32, "the excess is refused")
    assert sum(call.done() and call.code().name == "UNAVAILABLE"
               and "too many concurrent requests" in call.details() for call in calls) == 500 - 32
    assert other.get_code("ListVolumes") == "OK"


def test_request_id_is_not_reused_with_another_revision(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    api = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(api.channel.close)
    cluster.create_attached_volume("db", MIB)
    api.change_volume("DetachVolume", "db", request_id="detach", force=True)
    # A client that has lost the reply reads the volume again.
    api.change_volume("DetachVolume", "db", request_id="detach", force=True)
    api.change_volume("AttachVolume", "db", request_id="attach", gateway="gateway-0")

    code = api.get_code("DetachVolume", name="db", request_id="detach", force=True,
                        expected_revision=api.read_revision("db"))
    assert code == "INVALID_ARGUMENT"

    def send_change(method: str, name: str, request_id: str, **fields: object) -> str:
        return api.get_code(method, name=name, request_id=request_id,
                            expected_revision=api.read_revision("db"), **fields)

    # The recorded reply has the export of an attachment that has ended.
    assert send_change("AttachVolume", "db", "attach", gateway="gateway-0") == "OK"
    assert send_change("DetachVolume", "db", "detach-2") == "OK"
    assert send_change("AttachVolume", "db", "attach-2", gateway="gateway-0") == "OK"
    assert send_change("AttachVolume", "db", "attach", gateway="gateway-0") == "INVALID_ARGUMENT"

    cluster.run_command("snapshot", "create", "db@s")
    cluster.run_command("volume", "detach", "db")
    assert send_change("AttachVolume", "db@s", "open", gateway="gateway-0") == "OK"
    assert send_change("DetachVolume", "db@s", "close", force=True) == "OK"
    assert send_change("AttachVolume", "db@s", "open", gateway="gateway-0") == "INVALID_ARGUMENT"
    assert send_change("AttachVolume", "db@s", "open-2", gateway="gateway-0") == "OK"
    assert send_change("DetachVolume", "db@s", "close", force=True) == "INVALID_ARGUMENT"


def test_repetition_succeeds_after_a_change_that_did_not_undo_it(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    api = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(api.channel.close)
    cluster.create_attached_volume("db", MIB)
    cluster.run_command("snapshot", "create", "db@monday")
    requests = [
        ("DetachVolume", dict(request_id="detach", name="db")),
        ("RevertSnapshot", dict(request_id="revert", volume="db", name="monday")),
        ("SetConsistencyGroup", dict(request_id="join", name="db", consistency_group="vm")),
        ("LimitVolume", dict(request_id="iops", name="db", max_iops=100)),
        ("LabelVolume", dict(request_id="owner", name="db", labels={"owner": "red"})),
        ("LabelVolume", dict(request_id="tier", name="db", labels={"tier": "gold"})),
    ]

    def send_request(method: str, **fields: object) -> str:
        code = api.get_code(method, expected_revision=api.read_revision("db"), **fields)
        # RevertSnapshot returns at the revert's start, and a reverting volume cannot join a group.
        wait_until(lambda: cluster.query_json("volume", "show", "db")["state"] != "reverting",
                   "the revert has ended")
        return code

    def list_refused_ids() -> list[str]:
        return [fields["request_id"] for method, fields in requests
                if send_request(method, **fields) != "OK"]
    assert list_refused_ids() == []
    assert list_refused_ids() == []
    cluster.run_command("volume", "limit", "db", "--iops", 200)
    api.change_volume("LabelVolume", "db", request_id="other", labels={"tier": ""})
    assert list_refused_ids() == ["iops", "tier"]


def test_new_leader_reports_no_partial_tenant_usage(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.run_command("tenant", "set", "red")
    cluster.create_attached_volume("red/db", MIB)
    cluster.write_export("red/db", b"1" * MIB)

    def get_usage() -> tuple[int, bool]:
        tenant, = cluster.query_json("tenant", "list")
        return tenant["used_bytes"], tenant.get("is_used_bytes_incomplete", False)
    wait_until(lambda: get_usage() == (MIB, False), "the nodes have reported the write")
    nodes = cluster.list_names("node")
    cluster.kill_processes("manager-0", *nodes)
    cluster.start_process("manager-0")
    assert get_usage() == (0, True)
    for node in nodes:
        cluster.start_process(node)
    wait_until(lambda: get_usage() == (MIB, False), "the nodes have returned")
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    assert get_usage() == (MIB, False)


def test_unwritable_audit_log_changes_no_answer(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    (log_path := cluster.directory / "audit.log").write_text('{"audit_ver')
    cluster.start_cluster(nodes=3, manager_settings={"audit_log": log_path})
    assert log_path.read_text() == '{"audit_ver', "a start must need no free space"
    api = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(api.channel.close)
    creation = dict(request_id="first", name="db", size_bytes=MIB)
    volume = api.call_method("CreateVolume", **creation)
    cluster.run_command("snapshot", "create", "db@monday")
    wait_until(lambda: log_path.read_text().count('"succeeded"') == 2, "the outcomes are audited")
    log_path.unlink()
    log_path.mkdir()

    assert api.call_method("CreateVolume", **creation) == volume
    assert api.get_code("CreateVolume", request_id="second", name="log",
                        size_bytes=MIB) == "UNAVAILABLE"
    assert [volume.name for volume in api.list_items("volumes")] == ["db"]
    assert any("audit" in cause for cause in cluster.get_status()["causes"])
    # A running export renews its access with the same request, and outlasts only this answer.
    export = cluster.run_command("snapshot", "export", "db@monday", "-", check=False)
    assert_failure(export, "this attempt was not run")
