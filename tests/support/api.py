"""A client of the gRPC API, generated from the published schema alone."""

import functools
import importlib
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, Optional

import grpc

from support.cluster import REPOSITORY, TIMEOUT_SECONDS, run_program

SCHEMA = REPOSITORY / "src/api/steadydisk_v1.proto"
RETRYABLE_CODES = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)


@functools.cache
def generate_modules(schema: Path = SCHEMA) -> tuple[Any, Any]:
    """Returns the modules of the messages and of the service."""
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(schema, directory)
        run_program("protoc", "--python_out=.", "--grpc_python_out=.", schema.name,
                    f"--plugin=protoc-gen-grpc_python={shutil.which('grpc_python_plugin')}",
                    cwd=directory)
        sys.path.append(directory)
        return (importlib.import_module(f"{schema.stem}_pb2"),
                importlib.import_module(f"{schema.stem}_pb2_grpc"))


class ApiClient:
    def __init__(self, address: tuple[str, int], credential: Optional[Path],
                 *channel_options: tuple[str, object]) -> None:
        self.messages, service = generate_modules()
        target, options = "%s:%d" % address, [("grpc.enable_http_proxy", 0), *channel_options]
        if credential:
            credentials = grpc.ssl_channel_credentials(*(
                (credential / name).read_bytes()
                for name in ("ca-cert.pem", "key.pem", "cert.pem")))
            self.channel = grpc.secure_channel(target, credentials, options)
        else:
            self.channel = grpc.insecure_channel(target, options)
        self.stub = service.ProvisioningStub(self.channel)
        self.retry_count = 0

    def start_call(self, method: str, timeout: float = TIMEOUT_SECONDS, **fields: Any) -> Any:
        """Returns a future."""
        request = getattr(self.messages, f"{method}Request")(**fields)
        return getattr(self.stub, method).future(request, timeout=timeout)

    def call_method(self, method: str, **fields: Any) -> Any:
        return self.start_call(method, **fields).result()

    def get_code(self, method: str, **fields: Any) -> str:
        return str(self.start_call(method, **fields).code().name)

    def retry_call(self, method: str, **fields: Any) -> Any:
        """Repeats the call without checking whether an earlier attempt has taken effect."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (call := self.start_call(method, timeout=1, **fields)).code() in RETRYABLE_CODES:
            assert time.monotonic() < deadline, f"{method}({fields}): {call.details()}"
            self.retry_count += 1
            time.sleep(0.05)
        return call.result()

    def read_revision(self, volume: str) -> int:
        return int(self.retry_call("GetVolume", name=volume).revision)

    def change_volume(self, method: str, name: str, **fields: Any) -> Any:
        """Calls `method` with the current revision."""
        return self.call_method(method, name=name, expected_revision=self.read_revision(name),
                                **fields)

    def list_items(self, kind: str, **fields: Any) -> Iterator[Any]:
        """Yields all "volumes" or "snapshots", page by page."""
        token = ""
        while True:
            page = self.retry_call(f"List{kind.capitalize()}", page_token=token, **fields)
            assert len(getattr(page, kind)) <= fields.get("page_size", 1000)
            yield from getattr(page, kind)
            if not (token := page.next_page_token):
                return
