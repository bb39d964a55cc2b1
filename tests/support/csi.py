"""The controller service of `steadydisk csi`, and a client for both services."""

import contextlib
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator

import grpc

from support.api import generate_modules
from support.cluster import BINARY, MIB, REPOSITORY, TIMEOUT_SECONDS, wait_until

SCHEMA = REPOSITORY / "src/csi/csi.proto"
MIGRATION = {"vmMigration": "true"}


def make_capability(mode: str = "SINGLE_NODE_WRITER", **access_type: Any) -> dict[str, Any]:
    return {"access_mode": {"mode": mode}, **(access_type or {"block": {}})}


BLOCK = make_capability()
FILE_SYSTEM = make_capability(mount={})
SHARED_BLOCK = make_capability("MULTI_NODE_MULTI_WRITER")


def get_object_name(object_id: str) -> str:
    """Returns the name that the CLI has for a volume's or snapshot's id."""
    return object_id.partition("~")[0]


class CsiClient:
    def __init__(self, socket_path: Path) -> None:
        self.messages, _ = generate_modules(SCHEMA)
        self.channel = grpc.insecure_channel(f"unix:{socket_path}", [
            ("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 100)])
        self.methods = {method.name: method
                        for service in self.messages.DESCRIPTOR.services_by_name.values()
                        for method in service.methods}

    def start_call(self, method: str, timeout: float = TIMEOUT_SECONDS, **fields: Any) -> Any:
        """Returns a future."""
        descriptor = self.methods[method]
        request = getattr(self.messages, descriptor.input_type.name)(**fields)
        return self.channel.unary_unary(
            f"/{descriptor.containing_service.full_name}/{method}", type(request).SerializeToString,
            getattr(self.messages, descriptor.output_type.name).FromString,
        ).future(request, timeout=timeout, wait_for_ready=True)

    def call_method(self, method: str, **fields: Any) -> Any:
        return self.start_call(method, **fields).result()

    def get_code(self, method: str, **fields: Any) -> str:
        return str(self.start_call(method, **fields).code().name)

    def call_twice(self, method: str, **fields: Any) -> Any:
        """Asserts that a repetition has the same answer."""
        response = self.call_method(method, **fields)
        assert self.call_method(method, **fields) == response
        return response

    def create_volume(self, name: str, size_bytes: int = MIB, capability: Any = BLOCK,
                      **fields: Any) -> str:
        """Returns its id."""
        return str(self.call_twice(
            "CreateVolume", name=name, capacity_range={"required_bytes": size_bytes},
            volume_capabilities=[capability], **fields).volume.volume_id)

    def publish_volume(self, volume_id: str, node_id: str, capability: Any = BLOCK,
                       **fields: Any) -> str:
        """Returns the NBD export."""
        return str(self.call_twice(
            "ControllerPublishVolume", volume_id=volume_id, node_id=node_id,
            volume_capability=capability, **fields).publish_context["export"])

    def unpublish_volume(self, volume_id: str, node_id: str) -> None:
        self.call_twice("ControllerUnpublishVolume", volume_id=volume_id, node_id=node_id)


class Controller(CsiClient):
    def __init__(self, socket_path: Path, config_path: Path) -> None:
        super().__init__(socket_path)
        self.command = [BINARY, "csi", "--endpoint", f"unix://{socket_path}"]
        self.environment = {"STEADYDISK_CONFIG": str(config_path)}
        self.process = subprocess.Popen(self.command, env=self.environment)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        self.kill_process()
        self.process = subprocess.Popen(self.command, env=self.environment)
        wait_until(lambda: self.get_code("Probe") == "OK", "the client has reconnected")


@contextlib.contextmanager
def make_socket_directory() -> Iterator[Path]:
    """A socket's path is limited to 107 bytes, which pytest's directories can exceed."""
    directory = Path(tempfile.mkdtemp())
    try:
        yield directory
    finally:
        shutil.rmtree(directory)


@contextlib.contextmanager
def run_controller(config_path: Path) -> Iterator[Controller]:
    with make_socket_directory() as directory:
        controller = Controller(directory / "csi.sock", config_path)
        try:
            yield controller
        finally:
            controller.channel.close()
            controller.kill_process()
