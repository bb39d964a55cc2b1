"""API calls that outlive their callers, and callers with unusual certificates."""

import contextlib
import shutil
import socket
import time
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.api import ApiClient
from support.api_cluster import ApiCluster
from support.cluster import MIB, Cluster, run_program, wait_until
from support.relay import Relay


@pytest.fixture
def secure(make_cluster: Callable[[], Cluster]) -> Iterator[ApiCluster]:
    with contextlib.ExitStack() as stack:
        yield ApiCluster(stack, make_cluster())


def test_cancelled_call_is_not_sent_after_a_partition(secure: ApiCluster) -> None:
    relay = Relay(secure.stack, secure.manager_address)
    with socket.create_server((secure.host, 0)) as probe:
        address = probe.getsockname()
    secure.start_daemon("second-api", address, "api", "--tls-directory", secure.api_credential,
                        "--managers", relay.address, "--listen", "%s:%d" % address)
    client = ApiClient(address, secure.issue_credential("admin", "platform"))
    secure.stack.callback(client.channel.close)
    volume = client.retry_call("CreateVolume", request_id="1", name="db", size_bytes=MIB)

    relay.start_partition()
    call = client.start_call("DeleteVolume", timeout=0.5, request_id="2", name="db",
                             expected_revision=volume.revision)
    assert call.code().name == "DEADLINE_EXCEEDED"
    time.sleep(0.5)  # The daemon's deadline follows the client's.
    relay.resume_forwarding()
    # The daemon would have sent the deletion before this request.
    client.retry_call("CreateVolume", request_id="3", name="later", size_bytes=MIB)
    assert [volume.name for volume in client.list_items("volumes")] == ["db", "later"]


def test_call_that_is_delayed_before_the_daemon_undoes_no_later_one(secure: ApiCluster) -> None:
    relay = Relay(secure.stack, "%s:%d" % secure.addresses["api"])
    host, port = relay.address.rsplit(":", 1)
    client = ApiClient((host, int(port)), secure.issue_credential("admin", "platform"))
    secure.stack.callback(client.channel.close)
    volume = client.call_method("CreateVolume", name="db", size_bytes=MIB)
    time.sleep(0.5)  # The connection becomes idle, so the next chunk is the call.

    relay.pause_pattern = b"\x17\x03\x03"  # Each TLS record starts with it.
    call = client.start_call("DeleteVolume", timeout=1, request_id="1", name="db",
                             expected_revision=volume.revision)
    assert call.code().name == "DEADLINE_EXCEEDED"
    secure.cluster.run_command("volume", "delete", "db")
    secure.cluster.run_command("volume", "create", "db", "--size", MIB)
    relay.forwarding.set()  # Delivers the call, and holds its cancellation.
    time.sleep(1)
    assert [volume["name"] for volume in secure.cluster.query_json("volume", "list")] == ["db"]


def test_call_with_an_id_acts_only_on_that_object(secure: ApiCluster) -> None:
    client = secure.connect_client("admin", "platform")
    old_volume = client.call_method("CreateVolume", name="db", size_bytes=MIB)
    snapshot = client.call_method("CreateSnapshot", volume="db", name="s")
    client.call_method("DeleteSnapshot", volume="db", name="s", id=snapshot.id,
                       expected_revision=snapshot.revision)
    assert client.get_code("DeleteVolume", name="db", id=old_volume.id) == "INVALID_ARGUMENT"
    client.change_volume("DeleteVolume", name="db", id=old_volume.id)

    volume = client.call_method("CreateVolume", name="db", size_bytes=MIB)
    assert client.get_code("DeleteVolume", name="db", id=old_volume.id,
                           expected_revision=volume.revision) == "NOT_FOUND"
    client.change_volume("DeleteVolume", name="db", id=old_volume.id, if_exists=True)
    client.change_volume("AttachVolume", name="db", gateway="gateway-0")
    attached_volume = client.call_method("GetVolume", name="db")
    assert attached_volume.id == volume.id
    client.change_volume("DetachVolume", name="db", force=True, id=attached_volume.attachment_id)


def test_certificate_name_in_another_encoding_is_converted(secure: ApiCluster,
                                                           tmp_path: Path) -> None:
    # The mask makes the name a T61String, whose bytes are not UTF-8.
    (tmp_path / "request.cnf").write_text(
        "[req]\nprompt = no\nutf8 = yes\nstring_mask = default\ndistinguished_name = subject\n"
        "[subject]\nOU = admin\nCN = José\n", encoding="utf-8")
    (tmp_path / "extensions.cnf").write_text("extendedKeyUsage = clientAuth\n")
    run_program("openssl", "req", "-new", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                "-nodes", "-config", "request.cnf", "-keyout", "key.pem", "-out", "request.pem",
                cwd=tmp_path)
    run_program("openssl", "x509", "-req", "-in", "request.pem", "-set_serial", 4660, "-days", 30,
                "-CA", secure.authority / "ca-cert.pem", "-CAkey", secure.authority / "ca-key.pem",
                "-extfile", "extensions.cnf", "-out", "cert.pem", cwd=tmp_path)
    shutil.copy(secure.authority / "ca-cert.pem", tmp_path)
    client = ApiClient(secure.addresses["api"], tmp_path)
    secure.stack.callback(client.channel.close)
    client.call_method("CreateVolume", request_id="1", name="db", size_bytes=MIB)
    wait_until(lambda: '"name":"José"' in secure.read_log("manager-0"), "the call is audited")
