"""A real Vault, with the transit key "disks"."""

import contextlib
import json
import os
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any, Iterator

import pytest

from support.cluster import Cluster, wait_until

VAULT_TOKEN = "test-token-5d1e0c"
VAULT_URL = "https://127.0.0.1:8200/v1"


class Vault:
    def __init__(self, directory: Path, process: subprocess.Popen[bytes]) -> None:
        self.ca_file = directory / "vault-ca.pem"
        self.process = process

    def post_request(self, path: str, **body: object) -> Any:
        request = urllib.request.Request(
            f"{VAULT_URL}/{path}", json.dumps(body).encode(), {"X-Vault-Token": VAULT_TOKEN})
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_file)))
        with opener.open(request) as response:
            return json.loads(response.read() or "{}")

    def try_mount_engine(self) -> bool:
        assert self.process.poll() is None
        with contextlib.suppress(OSError):
            self.post_request("sys/mounts/transit", type="transit")
            return True
        return False


@contextlib.contextmanager
def run_vault(directory: Path) -> Iterator[Vault]:
    """Call it inside a network namespace."""
    binary = os.environ.get("STEADYDISK_VAULT_BINARY")
    if not binary:
        pytest.skip("this test needs STEADYDISK_VAULT_BINARY")
    command = [binary, "server", "-dev-tls", f"-dev-tls-cert-dir={directory}",
               "-dev-no-store-token", "-dev-listen-address=127.0.0.1:8200",
               f"-dev-root-token-id={VAULT_TOKEN}"]
    environment = {"HOME": str(directory), "AWS_EC2_METADATA_DISABLED": "true"}
    with subprocess.Popen(command, env=environment) as process:
        try:
            server = Vault(directory, process)
            wait_until(server.try_mount_engine, "Vault answers")
            server.post_request("transit/keys/disks")
            yield server
        finally:
            process.kill()


def set_manager_settings(cluster: Cluster, name: str, **settings: object) -> None:
    """Restarts one manager. The others keep their settings while they run."""
    path = cluster.directory / "cluster.json"
    manifest = json.loads(path.read_text())
    manifest["manager_settings"] = {key: str(value) for key, value in settings.items()}
    path.write_text(json.dumps(manifest))
    cluster.kill_processes(name)
    cluster.start_process(name)
