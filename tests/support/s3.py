"""Real S3 servers, in a network namespace that has only a loopback interface."""

import contextlib
import ctypes
import json
import os
import socket
import subprocess
import threading
from pathlib import Path
from typing import Iterator

import pytest

from support.cluster import TIMEOUT_SECONDS, Cluster, run_program, wait_until

CLONE_NEWNET = 0x40000000
ACCESS_KEY = "testaccesskey"
SECRET_KEY = "testsecret4f9c1b7e"
SERVER_ADDRESS = ("127.0.0.1", 9000)
BUCKET = "backups"
# SeaweedFS has fixed socket paths in /tmp, so each server gets its own.
PRIVATE_TMP_SCRIPT = 'mount --no-canonicalize --bind . /tmp && cd /tmp && exec /proc/self/fd/3 "$@"'
SERVER_ARGUMENTS = {
    "minio": "server --quiet --address 127.0.0.1:9000 data",
    "seaweedfs": "server -dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false "
                 "-master.volumeSizeLimitMB=64 -volume.max=200 -volume.minFreeSpace=0 -s3 "
                 "-s3.port=9000 -s3.config=s3.json",
}


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Applies to this thread, and to the threads and processes that it starts in the body."""
    library = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        if library.unshare(CLONE_NEWNET) != 0:
            pytest.skip("a network namespace needs root")
        try:
            run_program("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert library.setns(original.fileno(), CLONE_NEWNET) == 0


class StallingRelay:
    """Forwards connections to the server, and can stall them in the middle of a transfer."""

    def __init__(self) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.remaining_bytes = float("inf")
        self.is_stalled = threading.Event()
        self.may_continue = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.relay_connection, args=self.listener.accept()[:1],
                                 daemon=True).start()

    def relay_connection(self, client: socket.socket) -> None:
        with (contextlib.suppress(OSError), client,
              socket.create_connection(SERVER_ADDRESS) as server):
            upload = threading.Thread(target=self.copy_bytes, args=(client, server), daemon=True)
            upload.start()
            self.copy_bytes(server, client)
            upload.join()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.remaining_bytes -= len(data)
                if self.remaining_bytes < 0:
                    self.is_stalled.set()
                    self.may_continue.wait()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def stall_after(self, size_bytes: int) -> Iterator[None]:
        self.is_stalled.clear()
        self.may_continue.clear()
        self.remaining_bytes = size_bytes
        try:
            yield
        finally:
            self.remaining_bytes = float("inf")
            self.may_continue.set()

    def wait_until_stalled(self) -> None:
        assert self.is_stalled.wait(TIMEOUT_SECONDS), "no transfer has reached the stall"


class S3Server:
    """Has one bucket with object lock. `stack` ends it."""

    def __init__(self, stack: contextlib.ExitStack, kind: str, directory: Path) -> None:
        variable = f"STEADYDISK_{kind.upper()}_BINARY"
        if variable not in os.environ:
            pytest.skip(f"this test needs {variable}")
        self.stack = stack
        self.directory = directory
        self.command = ["unshare", "--mount", "sh", "-c", f'exec 3<"$0"; {PRIVATE_TMP_SCRIPT}',
                        os.environ[variable], *SERVER_ARGUMENTS[kind].split()]
        (directory / "data").mkdir(parents=True)
        (directory / "s3.json").write_text(json.dumps({"identities": [{
            "name": "test", "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]}]}))
        stack.enter_context(enter_network_namespace())
        self.relay = stack.enter_context(contextlib.closing(StallingRelay()))
        self.start_server()
        wait_until(self.try_create_bucket, f"{kind} has created the bucket")

    def start_server(self) -> None:
        with (self.directory / "server.log").open("a") as log:
            self.process = self.stack.enter_context(subprocess.Popen(
                self.command, cwd=self.directory, stdout=log, stderr=log, env={
                    "PATH": os.environ["PATH"], "HOME": "/tmp", "AWS_EC2_METADATA_DISABLED": "true",
                    "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off",
                    "MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}))
        self.stack.callback(self.process.kill)

    def try_create_bucket(self) -> bool:
        assert self.process.poll() is None, (self.directory / "server.log").read_text()
        return run_program(
            "curl", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user",
            f"{ACCESS_KEY}:{SECRET_KEY}", "--header", "x-amz-bucket-object-lock-enabled: true",
            "--request", "PUT", "http://%s:%d/%s" % (*SERVER_ADDRESS, BUCKET),
            check=False).returncode == 0

    def add_repository(self, cluster: Cluster, name: str, *options: object,
                       secret_key: str = SECRET_KEY, uses_relay: bool = True,
                       check: bool = True) -> subprocess.CompletedProcess[str]:
        path = cluster.directory / "repositories" / f"{name}.toml"
        path.parent.mkdir(exist_ok=True)
        path.write_text(f'access_key_id = "{ACCESS_KEY}"\nsecret_access_key = "{secret_key}"\n')
        return cluster.run_command(
            "repository", "add", name, f"s3://{BUCKET}/site", "--endpoint",
            "http://%s:%d" % (self.relay.listener.getsockname() if uses_relay else SERVER_ADDRESS),
            *options, check=check)
