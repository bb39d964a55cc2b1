"""API calls that a proxy delays."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

import grpc

from known_issues.expectations import expect_true, fails_always
from support.api_cluster import ApiCluster
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster


@fails_always
def test_call_that_a_proxy_buffers_undoes_no_later_one(make_cluster: Callable[[], Cluster]) -> None:
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        client = secure.connect_client("admin", "platform")
        is_buffered, is_released, is_forwarded = (threading.Event() for _ in range(3))

        def forward_call(request: bytes, _: Any) -> bytes:
            is_buffered.set()
            is_released.wait(TIMEOUT_SECONDS)
            method = client.channel.unary_unary("/steadydisk.v1.Provisioning/CreateVolume")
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
        request = client.messages.CreateVolumeRequest(name="db", size_bytes=MIB)
        call = channel.unary_unary("/proxy/Call").future(request.SerializeToString())
        assert is_buffered.wait(TIMEOUT_SECONDS)
        call.cancel()
        secure.cluster.run_command("volume", "delete", "db", "--if-exists")
        is_released.set()
        assert is_forwarded.wait(TIMEOUT_SECONDS)

        expect_true(not secure.cluster.query_json("volume", "list"),
                    "the cancelled call has created the volume after its deletion")
