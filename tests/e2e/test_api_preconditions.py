"""expected_revision, with calls that a proxy buffers, also beside the previous release."""

import contextlib
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Iterator, NamedTuple

import grpc

import pytest

from support.api import ApiClient
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, MIB, OLD_BINARY, TIMEOUT_SECONDS, wait_until
from support.process_cluster import ProcessCluster

CREATE = f"volume create db --size {MIB}"
DELETE = "volume delete db"
ATTACH = "volume attach db --gateway gateway-0"
DETACH = "volume detach db"
SNAPSHOT = "snapshot create db@s"
RESTART = "restart the manager"


class BufferedCall(NamedTuple):
    earlier_commands: list[str]
    method: str
    fields: dict[str, Any]
    later_commands: list[str]


BUFFERED_CALLS = {
    "attach-detached": BufferedCall([], "AttachVolume", {"gateway": "gateway-0"}, [ATTACH, DETACH]),
    "detach-reattached": BufferedCall([ATTACH], "DetachVolume", {}, [DETACH, ATTACH]),
    "detach-confirmed": BufferedCall([ATTACH], "DetachVolume", {"force": True}, [ATTACH]),
    "resize-recreated": BufferedCall([], "ResizeVolume", {"size_bytes": 2 * MIB}, [DELETE, CREATE]),
    "delete-recreated": BufferedCall([], "DeleteVolume", {}, [DELETE, CREATE]),
    "delete-used": BufferedCall([], "DeleteVolume", {}, [ATTACH, DETACH, RESTART]),
    "delete-snapshot-recreated": BufferedCall(
        [SNAPSHOT], "DeleteSnapshot", {"volume": "db", "name": "s"},
        ["snapshot delete db@s", SNAPSHOT]),
    "attach-withdrawn": BufferedCall([], "AttachVolume", {"gateway": "gateway-0"},
                                     [DETACH, RESTART]),
    "delete-resized": BufferedCall([], "DeleteVolume", {}, [f"volume resize db --size {2 * MIB}"]),
}


def start_api(cluster: ProcessCluster, manager_binary: str = BINARY,
              api_binary: str = BINARY) -> ApiClient:
    """Starts a cluster with the volume `db`, and an API daemon."""
    cluster.binaries.update({"manager-0": manager_binary, "api-0": api_binary})
    cluster.start_cluster(nodes=3)
    cluster.run_command(*CREATE.split())
    client = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(client.channel.close)
    return client


def restart_manager(cluster: ProcessCluster) -> None:
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    cluster.wait_until_joined()


@contextlib.contextmanager
def buffer_call(host: str, client: ApiClient, method: str,
                **fields: Any) -> Iterator[Future[str]]:
    """Cancels the call once a proxy has it. The proxy forwards it at the exit.

    Yields the status code that the proxy gets.
    """
    is_buffered, is_released = threading.Event(), threading.Event()
    code: Future[str] = Future()

    def forward_call(request: bytes, _: Any) -> bytes:
        is_buffered.set()
        is_released.wait(TIMEOUT_SECONDS)
        stub = client.channel.unary_unary(f"/steadydisk.v1.Provisioning/{method}")
        code.set_result(stub.future(request, timeout=TIMEOUT_SECONDS).code().name)
        return b""

    proxy = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler(
        "steadydisk.v1.Provisioning", {method: grpc.unary_unary_rpc_method_handler(forward_call)})])
    port = proxy.add_insecure_port(f"{host}:0")
    proxy.start()
    proxy_client = ApiClient((host, port), None)
    try:
        call = proxy_client.start_call(method, **fields)
        assert is_buffered.wait(TIMEOUT_SECONDS)
        call.cancel()
        yield code
    finally:
        is_released.set()
        code.result(TIMEOUT_SECONDS)
        proxy_client.channel.close()
        proxy.stop(None)


@pytest.mark.parametrize("manager_binary,case", [
    *(pytest.param(BINARY, case, id=name) for name, case in BUFFERED_CALLS.items()),
    *(pytest.param(OLD_BINARY, case, id=f"{name}-old-manager")
      for name, case in BUFFERED_CALLS.items())])
def test_call_that_a_proxy_buffers_undoes_no_later_one(
        process_cluster: ProcessCluster, manager_binary: str, case: BufferedCall) -> None:
    cluster = process_cluster
    client = start_api(cluster, manager_binary)

    def run_commands(commands: list[str]) -> None:
        for command in commands:
            restart_manager(cluster) if command == RESTART else cluster.run_command(
                *command.split())

    def list_objects() -> list[Any]:
        return [*((item.id, item.size_bytes, item.attachment_id)
                  for item in client.list_items("volumes")),
                *(item.id for item in client.list_items("snapshots"))]

    run_commands(case.earlier_commands)
    fields = {"name": "db", **case.fields}
    with buffer_call(cluster.host, client, case.method, request_id="never-repeated",
                     expected_revision=client.read_revision("db"), **fields) as code:
        run_commands(case.later_commands)
        expected_objects = list_objects()

    assert list_objects() == expected_objects
    assert code.result() == "FAILED_PRECONDITION"
    client.call_method(case.method, request_id="new", expected_revision=client.read_revision("db"),
                       **fields)
    assert list_objects() != expected_objects


@pytest.mark.parametrize("manager_binary", [BINARY, OLD_BINARY], ids=["new-manager", "old-manager"])
def test_each_response_has_the_revision_that_the_next_change_needs(
        process_cluster: ProcessCluster, manager_binary: str) -> None:
    client = start_api(process_cluster, manager_binary)
    snapshot = client.call_method("CreateSnapshot", volume="db", name="s")
    client.call_method("DeleteSnapshot", request_id="snapshot", volume="db", name="s",
                       expected_revision=snapshot.revision)
    response = next(client.list_items("volumes"))
    for method, fields in [("AttachVolume", {"gateway": "gateway-0"}),
                           ("DetachVolume", {}), ("ResizeVolume", {"size_bytes": 2 * MIB}),
                           ("DeleteVolume", {})]:
        assert client.get_code(method, request_id=f"{method}-0", name="db",
                               **fields) == "INVALID_ARGUMENT"
        response = client.call_method(method, request_id=method, name="db",
                                      expected_revision=response.revision, **fields)
    assert list(client.list_items("volumes")) == []


def test_revision_from_before_a_catalog_restore_is_refused(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = start_api(cluster)
    cluster.run_command(*ATTACH.split())
    revisions = [client.read_revision("db"), 2**64 - 1]
    backup_path = back_up_catalog(cluster)
    cluster.run_command(*DETACH.split())
    revisions.append(client.read_revision("db"))
    cluster.run_command(*ATTACH.split())
    restore_catalog(cluster, backup_path)
    wait_until(lambda: "merged the catalog" in cluster.read_log("manager-0"), "the merge ends")

    cluster.wait_until_joined()
    for revision in revisions:
        assert client.get_code("DetachVolume", name="db", force=True,
                               expected_revision=revision) == "FAILED_PRECONDITION"
    client.call_method("DetachVolume", name="db", expected_revision=client.read_revision("db"))


def test_previous_api_daemon_serves_changes_across_the_finalization(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = start_api(cluster, OLD_BINARY, OLD_BINARY)
    cluster.binaries["manager-0"] = BINARY
    restart_manager(cluster)
    client.call_method("AttachVolume", name="db", gateway="gateway-0",
                       expected_revision=client.read_revision("db"))
    assert client.get_code("DetachVolume", name="db", force=True) == "INVALID_ARGUMENT"
    client.call_method("DetachVolume", name="db", force=True,
                       expected_revision=client.read_revision("db"))

    cluster.finalize_upgrade()

    client.call_method("DeleteVolume", name="db", expected_revision=client.read_revision("db"))
    assert list(client.list_items("volumes")) == []
