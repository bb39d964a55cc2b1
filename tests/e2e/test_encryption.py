"""Encrypted volumes, with a key file and with a real Vault."""

import base64
import json
import os
import random
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.cluster import MIB, Cluster, assert_failure, run_steadydisk, wait_until
from support.s3 import enter_network_namespace
from support.vault import VAULT_URL, Vault, run_vault, set_manager_settings

MARKER = b"card=4111111111111111;"
# Its last block is partial.
SIZE_BYTES = MIB + 1536
ClusterFactory = Callable[..., Cluster]


def start_encrypted_cluster(cluster: Cluster, *options: object) -> None:
    run_steadydisk("cluster", "up", cluster.directory, "--nodes", 3, "--capacity", "128MiB",
                   "--encrypt", *options)


def create_volume(cluster: Cluster, name: str) -> bytearray:
    cluster.run_command("volume", "create", name, "--size", SIZE_BYTES, "--stripe-size", "64K")
    attach_volume(cluster, name)
    image = bytearray(SIZE_BYTES)
    change_contents(cluster, name, image, seed=0)
    return image


def attach_volume(cluster: Cluster, name: str) -> None:
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")


def change_contents(cluster: Cluster, name: str, image: bytearray, seed: int) -> None:
    """Writes and zeroes ranges of sectors, the last sector included."""
    generator = random.Random(seed)
    with cluster.open_export(name) as handle:
        for index in range(30):
            offset = generator.randrange(0, SIZE_BYTES, 512) if index < 29 else SIZE_BYTES - 512
            size = min(generator.randrange(512, 80_000, 512), SIZE_BYTES - offset)
            if index % 4 == 2:
                data = bytes(size)
                handle.zero(size, offset)
            else:
                data = b"".join(MARKER + generator.randbytes(10) for _ in range(size // 32))
                handle.pwrite(data, offset)
            image[offset:offset + size] = data


def find_files_with(directory: Path, *patterns: bytes) -> list[Path]:
    contents = ((path, path.read_bytes()) for path in directory.rglob("*") if path.is_file())
    return [path for path, data in contents if any(pattern in data for pattern in patterns)]


def read_wrapped_key(stream_path: Path) -> bytes:
    return re.findall(rb"file:[0-9a-f]{16}:([A-Za-z0-9+/]{96})", stream_path.read_bytes())[0]


def unwrap_key(wrapped_key: bytes, wrapping_key: str) -> bytes:
    return subprocess.run(
        ["openssl", "enc", "-d", "-id-aes256-wrap", "-iv", "A6" * 8, "-K", wrapping_key],
        input=base64.b64decode(wrapped_key), capture_output=True, check=True).stdout


def test_no_file_has_plaintext_or_a_key(make_cluster: ClusterFactory, tmp_path: Path) -> None:
    cluster = make_cluster()
    start_encrypted_cluster(cluster, "--tls")
    run = cluster.run_command
    image = create_volume(cluster, "db")
    first_image = bytes(image)
    run("snapshot", "create", "db@first")
    change_contents(cluster, "db", image, seed=1)
    run("snapshot", "create", "db@second")
    run("snapshot", "export", "db@first", tmp_path / "first.sdb")
    (tmp_path / "backups").mkdir()
    run("repository", "add", "offsite", f"file://{tmp_path}/backups")
    run("backup", "create", "db@first", "--repository", "offsite")

    old_id = cluster.query_json("key", "status")["current_wrapping_key"]
    status = cluster.query_json("key", "rotate")
    assert status["current_wrapping_key"] != old_id
    assert status["wrapping_keys"] == [{"id": status["current_wrapping_key"], "volume_count": 1}]

    run("snapshot", "export", "db@second", tmp_path / "second.sdb", "--from", "first")
    run("backup", "create", "db@second", "--repository", "offsite")
    run("backup", "verify", "--repository", "offsite")
    run("backup", "restore", "db@second", "restored", "--repository", "offsite")
    run("volume", "create", "clone", "--from", "db@second")
    run("tenant", "set", "other")
    assert_failure(run("volume", "create", "other/db", "--from", "db@second", check=False),
                   "another tenant")
    run("volume", "create", "existing", "--size", SIZE_BYTES)
    for name in ("adopted", "existing", "other/db"):
        for stream in ("first.sdb", "second.sdb"):
            run("snapshot", "import", tmp_path / stream, name)
    for name in ("restored", "clone", "adopted", "existing", "other/db"):
        assert cluster.query_json("volume", "show", name)["is_encrypted"]
        attach_volume(cluster, name)
        cluster.assert_contents(name, image)
    run("snapshot", "export", "other/db@second", tmp_path / "other.sdb")
    run("volume", "salvage", "db", "--output", tmp_path / "salvaged")
    assert (tmp_path / "salvaged").read_bytes() == image
    run("volume", "resize", "clone", "--size", 2 * MIB)
    cluster.assert_contents("clone", image.ljust(2 * MIB, b"\0"))
    run("volume", "detach", "db")
    run("snapshot", "revert", "db@first")
    attach_volume(cluster, "db")
    cluster.assert_contents("db", first_image)

    cluster.kill_processes("manager-0")
    with cluster.open_export("db") as handle:
        cluster.reload_gateway()
        handle.pwrite(first_image, 0)
    cluster.assert_contents("db", first_image)
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    cluster.assert_contents("db@second", image)
    cluster.stop_cluster()

    key_files = sorted(cluster.directory.glob("keys/*.key"))
    old_key, new_key = (path.read_text().strip() for path in key_files)
    wrapped_key = read_wrapped_key(tmp_path / "first.sdb")
    volume_key = unwrap_key(wrapped_key, old_key)
    other_key = unwrap_key(read_wrapped_key(tmp_path / "other.sdb"), new_key)
    assert unwrap_key(read_wrapped_key(tmp_path / "second.sdb"), new_key) == volume_key != other_key
    secrets = [encode(key[:24]) for encode in (bytes, base64.b64encode, lambda x: x.hex().encode())
               for key in (volume_key, other_key, bytes.fromhex(old_key), bytes.fromhex(new_key))]
    assert set(find_files_with(tmp_path, MARKER, *secrets)) == {*key_files, tmp_path / "salvaged"}
    for name in ("node-0", "node-1", "node-2", "etcd-0"):
        assert find_files_with(cluster.directory / name, wrapped_key)
    assert not find_files_with(cluster.directory / "logs", wrapped_key)

    log_lines = (cluster.directory / "logs/gateway-0.log").read_text().splitlines()
    records = [json.loads(line) for line in log_lines if line.startswith('{"audit_version"')]
    assert (records[-1]["action"], records[-1]["parameters"]) == (
        "open_nbd", {"export": "db@second", "process_id": os.getpid(), "host": ""})


def test_wrong_key_files_lose_nothing(make_cluster: ClusterFactory, tmp_path: Path) -> None:
    cluster = make_cluster()
    start_encrypted_cluster(cluster, "--managers", 2)
    run = cluster.run_command
    image = create_volume(cluster, "db")
    run("snapshot", "create", "db@s")
    run("snapshot", "export", "db@s", tmp_path / "s.sdb")
    (tmp_path / "backups").mkdir()
    run("repository", "add", "offsite", f"file://{tmp_path}/backups")
    run("backup", "create", "db@s", "--repository", "offsite")
    keys = cluster.directory / "keys"
    assert_failure(run("key", "init", keys, check=False), "exists")
    key_copy = keys.rename(tmp_path / "copied-keys")
    run("key", "init", keys)
    for command in (["volume", "create", "new", "--size", MIB], ["key", "rotate"],
                    ["snapshot", "import", tmp_path / "s.sdb", "new"],
                    ["volume", "salvage", "db", "--output", tmp_path / "image"]):
        assert_failure(run(*command, "--json", check=False), "lacks the wrapping key")
    # The one JSON document of a finished batch is its summary.
    for command in (["backup", "verify"], ["backup", "restore", "db@s", "new"]):
        result = run(*command, "--repository", "offsite", "--json", check=False)
        batch = json.loads(result.stdout)
        error, = batch["errors"]
        assert result.returncode == 1 and "lacks the wrapping key" in error
        assert error in result.stderr
        assert (batch["failed_count"], batch["totals"]["backup_count"]) == (1, 0)
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["db"]
    shutil.rmtree(keys)
    shutil.copytree(key_copy, keys)

    set_manager_settings(cluster, "manager-1", key_directory=key_copy)
    old_id = cluster.query_json("key", "status")["current_wrapping_key"]
    assert_failure(run("key", "rotate", check=False), "manager-0", "manager-1", "copy")
    assert cluster.query_json("key", "status")["wrapping_keys"][0]["id"] == old_id
    shutil.copytree(keys, key_copy, dirs_exist_ok=True)
    shutil.copytree(key_copy, keys, dirs_exist_ok=True)
    assert cluster.query_json("key", "rotate")["wrapping_keys"][0]["id"] != old_id
    # Both managers now use the copied files, and the gateway loses its key.
    cluster.stop_cluster()
    shutil.rmtree(keys)
    cluster.resume_cluster()
    cluster.assert_contents("db", image)

    cluster.stop_cluster()
    key_copy.rename(keys)
    for name in ("etcd-0", "manager-0", "node-0", "node-1", "node-2", "gateway-0"):
        cluster.start_process(name)

    def try_reload() -> bool:
        """Returns False while the new gateway is starting."""
        result = run("cluster", "reload", cluster.directory, "gateway-0", check=False)
        has_started = "not ready" in result.stderr
        assert_failure(result, "not ready" if has_started else "gateway refuses the reload")
        return has_started
    wait_until(try_reload, "a reload has failed for lack of the key")
    wait_until(lambda: "key of volume db is missing" in str(cluster.get_status()["gateways"]),
               "the gateway has registered again, with its alarm")
    keys.rename(key_copy)
    cluster.assert_contents("db", image)


def test_init_gives_every_manager_one_key_file(tmp_path: Path) -> None:
    hosts = [argument for host in "abc" for argument in ("--control", f"{host}.example")]
    run_steadydisk("init", tmp_path / "site", "--encrypt", *hosts)
    paths = list(tmp_path.glob("site/hosts/*/keys/*.key"))
    assert len(paths) == 3 and len({path.read_text() for path in paths}) == 1
    assert all("key_directory" in (path.parents[1] / "manager.toml").read_text()
               for path in paths)


@pytest.fixture
def vault(tmp_path: Path) -> Iterator[Vault]:
    """The test runs in its network namespace."""
    with enter_network_namespace(), run_vault(tmp_path) as server:
        yield server


def test_vault_encrypts_an_existing_cluster(vault: Vault, cluster: Cluster, tmp_path: Path) -> None:
    run = cluster.run_command
    image = create_volume(cluster, "plain")
    run("snapshot", "create", "plain@s")
    run("snapshot", "export", "plain@s", tmp_path / "plain.sdb")
    run("volume", "create", "empty", "--size", SIZE_BYTES)

    # The policy of docs/operations/encryption.md.
    vault.post_request("sys/policies/acl/disks", policy="\n".join(
        f'path "transit/{path}" {{ capabilities = ["update"] }}'
        for path in ("encrypt/disks", "decrypt/disks", "keys/disks/rotate")))
    token = vault.post_request("auth/token/create", policies=["disks"])["auth"]["client_token"]
    token_file = tmp_path / "token"
    token_file.write_text("expired\n")
    set_manager_settings(cluster, "manager-0", vault_key_url=f"{VAULT_URL}/transit/keys/disks",
                         vault_token_file=token_file, vault_ca_file=vault.ca_file)
    assert_failure(run("volume", "create", "db", "--size", MIB, check=False), "status=403")
    token_file.write_text(token + "\n")

    run("snapshot", "import", tmp_path / "plain.sdb", "db")
    run("snapshot", "export", "db@s", tmp_path / "db.sdb")
    assert MARKER not in (tmp_path / "db.sdb").read_bytes()
    assert_failure(run("snapshot", "import", tmp_path / "db.sdb", "empty", check=False),
                   "the volume is not")
    run("volume", "create", "plain-clone", "--from", "plain@s")
    status = cluster.query_json("key", "rotate")
    assert status["wrapping_keys"] == [{"id": "vault:v2", "volume_count": 1}]
    assert status["unencrypted_volume_count"] == 3
    run("snapshot", "import", tmp_path / "db.sdb", "adopted")
    for name in ("db", "adopted", "plain-clone"):
        attach_volume(cluster, name)
        cluster.assert_contents(name, image)

    vault.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(run, "volume", "create", "new", "--size", MIB, check=False)
        while not creation.done():
            assert cluster.get_status()["unavailable_volume_count"] == 0
            change_contents(cluster, "db", image, seed=1)
    assert_failure(creation.result(), "cannot reach Vault")
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    cluster.assert_contents("db", image)
    assert not find_files_with(cluster.directory / "logs", token.encode())
