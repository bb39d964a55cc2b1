"""API calls that a proxy delays."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, NamedTuple

import grpc
import pytest

from known_issues.expectations import expect_true, fails_always
from support.api_cluster import ApiCluster
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster

CREATE = f"volume create db --size {MIB}"
DELETE = "volume delete db --if-exists"
ATTACH = "volume attach db --gateway gateway-0"
DETACH = "volume detach db"


class BufferedCall(NamedTuple):
    earlier_commands: list[str]
    method: str
    fields: dict[str, Any]
    later_commands: list[str]


def list_volumes(cluster: Cluster) -> list[tuple[str, int, str]]:
    return [(volume["name"], volume["size_bytes"], volume["gateway"])
            for volume in cluster.query_json("volume", "list")]


@fails_always
@pytest.mark.parametrize("case", [
    BufferedCall([], "CreateVolume", {"size_bytes": MIB}, [DELETE]),
    BufferedCall([CREATE], "AttachVolume", {"gateway": "gateway-0"}, [ATTACH, DETACH]),
    BufferedCall([CREATE, ATTACH], "DetachVolume", {}, [DETACH, ATTACH]),
    BufferedCall([CREATE], "ResizeVolume", {"size_bytes": 2 * MIB}, [DELETE, CREATE]),
    BufferedCall([CREATE], "DeleteVolume", {"request_id": "never-repeated"}, [DELETE, CREATE]),
], ids=lambda case: case.method)
def test_call_that_a_proxy_buffers_undoes_no_later_one(make_cluster: Callable[[], Cluster],
                                                       case: BufferedCall) -> None:
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        client = secure.connect_client("admin", "platform")
        for command in case.earlier_commands:
            secure.cluster.run_command(*command.split())
        is_buffered, is_released, is_forwarded = (threading.Event() for _ in range(3))

        def forward_call(request: bytes, _: Any) -> bytes:
            is_buffered.set()
            is_released.wait(TIMEOUT_SECONDS)
            method = client.channel.unary_unary(f"/steadydisk.v1.Provisioning/{case.method}")
            method.future(request, timeout=TIMEOUT_SECONDS).code()
            is_forwarded.set()
            return b""

        proxy = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler(
            "proxy", {"Call": grpc.unary_unary_rpc_method_handler(forward_call)})])
        port = proxy.add_insecure_port(f"{secure.host}:0")
        proxy.start()
        stack.callback(proxy.stop, None)
        channel = stack.enter_context(
            grpc.insecure_channel(f"{secure.host}:{port}", [("grpc.enable_http_proxy", 0)]))
        request = getattr(client.messages, f"{case.method}Request")(name="db", **case.fields)
        call = channel.unary_unary("/proxy/Call").future(request.SerializeToString())
        assert is_buffered.wait(TIMEOUT_SECONDS)
        call.cancel()
        for command in case.later_commands:
            secure.cluster.run_command(*command.split())
        expected_volumes = list_volumes(secure.cluster)
        is_released.set()
        assert is_forwarded.wait(TIMEOUT_SECONDS)

        volumes = list_volumes(secure.cluster)
        expect_true(volumes == expected_volumes,
                    f"the cancelled call has changed {expected_volumes=} to {volumes=}")
