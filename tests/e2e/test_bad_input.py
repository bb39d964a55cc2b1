"""Bad input gets an error that names the cause. No process exits and no data changes."""

import errno
import socket
import struct

import nbd
import pytest

from support.cluster import MIB, TIMEOUT_SECONDS, Cluster, assert_failure, run_steadydisk
from support.process_cluster import ProcessCluster

CONTENTS = bytes(range(256)) * 4096
NBD_REQUEST_MAGIC = 0x25609513
NBD_COMMAND_WRITE = 1


@pytest.fixture(scope="module")
def populated_cluster(shared_cluster):
    shared_cluster.create_attached_volume("disk", len(CONTENTS))
    shared_cluster.write_export("disk", CONTENTS)
    shared_cluster.run_command("snapshot", "create", "disk@old")
    return shared_cluster


@pytest.fixture
def intact_cluster(populated_cluster):
    """Asserts after the test that the processes, the catalog and the data are unchanged."""
    cluster = populated_cluster
    pids = cluster.get_pids()
    yield cluster
    assert cluster.get_pids() == pids
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["disk"]
    assert [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list")] == ["old"]
    cluster.assert_contents("disk", CONTENTS)
    cluster.assert_contents("disk@old", CONTENTS)


@pytest.mark.parametrize("command, cause", [
    ("volume show missing", "'missing' does not exist"),
    ("volume delete missing", "'missing' does not exist"),
    ("volume detach missing", "'missing' does not exist"),
    ("volume attach missing --gateway gateway-0", "'missing' does not exist"),
    ("volume attach disk --gateway missing", "missing"),
    ("volume attach disk --gateway gateway-1", "gateway-0"),
    ("volume create new disk --size 1M", "'disk' already exists"),
    ("volume create twice twice --size 1M", "twice"),
    ("volume create new", "--size"),
    ("volume create new --sise 1M", "--sise"),
    ("volume delete disk", "detach it first"),
    ("volume frobnicate", "frobnicate"),
    ("snapshot create missing@new", "'missing' does not exist"),
    ("snapshot create disk@old", "already exists"),
    ("snapshot create disk", "VOLUME@SNAPSHOT"),
    ("snapshot create disk@", "VOLUME@SNAPSHOT"),
    ("snapshot create disk@a@b", "a@b"),
    ("snapshot create --all disk@new", "disk@new"),
    ("snapshot create --consistency-group missing new", "'missing' does not exist"),
    ("snapshot delete disk@missing", "does not exist"),
    ("snapshot delete --all missing", "missing"),
    ("snapshot list missing", "'missing' does not exist")])
def test_bad_command(intact_cluster, command, cause):
    assert_failure(intact_cluster.run_command(*command.split(), check=False), cause)


@pytest.mark.parametrize("command", [
    "volume create new", "volume create a@b --size 1M", "volume create new --size 1000",
    "volume limit disk", "volume limit disk --iops many", "snapshot create disk",
    "snapshot create disk@new --resume",
    "snapshot schedule set s --all --every 1d --keep 1 --at 9"])
def test_usage_error_exits_with_2(intact_cluster, command):
    assert intact_cluster.run_command(*command.split(), check=False).returncode == 2


def test_empty_selector_does_not_select_everything(intact_cluster):
    for arguments in (["snapshot", "delete", "--consistency-group", "", "old"],
                      ["snapshot", "delete", "--all", ""], ["volume", "show", ""]):
        assert_failure(intact_cluster.run_command(*arguments, check=False), "invalid name")


@pytest.mark.parametrize("size", ["", "0", "-1G", "1000", "1X", "1,5G", "1e9", "7E", "99999999T"])
def test_bad_size(intact_cluster, size):
    assert_failure(intact_cluster.run_command("volume", "create", "new", "--size", size,
                                              check=False), "size")


@pytest.mark.parametrize("name", ["", "a b", "a/b", "a@b", "..", "é", "\udcff", "x" * 300, "a\nb"],
                         ids=lambda name: ascii(name[:8]))
def test_bad_name(intact_cluster, name):
    assert_failure(intact_cluster.run_command("volume", "create", name, "--size", "1M",
                                              check=False), "invalid", "name")


@pytest.mark.parametrize("name", ["node-0", "gateway-0"])
def test_data_directory_in_use(intact_cluster, name):
    config_path = intact_cluster.directory / f"config/{name}.toml"
    assert_failure(run_steadydisk(name.partition("-")[0], "--config", config_path, check=False),
                   intact_cluster.get_processes()[name]["data_directory"], "in use")


def test_unknown_export(intact_cluster):
    with pytest.raises(nbd.Error), intact_cluster.open_export("missing"):
        pass


@pytest.mark.parametrize("export, send_request, expected_errors", [
    ("disk", lambda handle: handle.pread(4096, MIB), {errno.EINVAL}),
    ("disk", lambda handle: handle.pwrite(bytes(8192), MIB - 4096), {errno.EINVAL, errno.ENOSPC}),
    ("disk", lambda handle: handle.pwrite(bytes(100), 3), {errno.EINVAL}),
    ("disk", lambda handle: handle.trim(4096, 2**64 - 512), {errno.EINVAL}),
    ("disk", lambda handle: handle.pread(33 * MIB, 0), {errno.EINVAL, errno.EOVERFLOW}),
    ("disk@old", lambda handle: handle.pwrite(bytes(4096), 0), {errno.EPERM})],
    ids=["read_past_end", "write_past_end", "unaligned", "overflow", "oversized", "read_only"])
def test_bad_nbd_request(intact_cluster, export, send_request, expected_errors):
    with intact_cluster.open_export(export) as handle:
        handle.set_strict_mode(0)
        with pytest.raises(nbd.Error) as error:
            send_request(handle)
        assert error.value.errnum in expected_errors
        assert handle.pread(512, 0) == CONTENTS[:512]


def pack_write(magic, size):
    return struct.pack(">IHHQQI", magic, 0, NBD_COMMAND_WRITE, 1, 0, size)


@pytest.mark.parametrize("request_bytes", [
    pack_write(0x12345678, 512) + bytes(512),
    pack_write(NBD_REQUEST_MAGIC, 2**32 - 512) + bytes(4096),
    pack_write(NBD_REQUEST_MAGIC, 8192) + bytes(4096)], ids=["magic", "oversized", "truncated"])
def test_malformed_nbd_write(intact_cluster, request_bytes):
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as reader:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect(intact_cluster.get_nbd_socket())
        assert reader.read(18).startswith(b"NBDMAGICIHAVEOPT")
        # The flags FIXED_NEWSTYLE and NO_ZEROES, then the option EXPORT_NAME.
        connection.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"disk"))
        assert struct.unpack(">QH", reader.read(10))[0] == len(CONTENTS)
        connection.sendall(request_bytes)
        connection.shutdown(socket.SHUT_WR)
        assert reader.read()[4:8] != bytes(4), "the write was acknowledged"


@pytest.mark.parametrize("role, contents, cause", [
    ("node", 'name = "a"\ncapasity = "1G"', ':2: key "capasity": unknown key'),
    ("node", "name = 7", "expected a string"),
    ("node", 'capacity = "huge"', 'invalid size "huge"'),
    ("node", "[node]", 'key "node": unknown key'),
    ("node", "name = ", "TOML"),
    ("gateway", 'nbd_sokcet = "a"', "nbd_sokcet"),
    ("gateway", "", "--managers"),
    ("manager", "node_timeout = 5", 'such as "30s"'),
    ("status", 'manager = "a"', 'key "manager": unknown key'),
    ("status", 'managers = "no-port"', "HOST:PORT"),
    ("status", "", '"managers" is missing')])
def test_bad_config_file(tmp_path, role, contents, cause):
    (tmp_path / "config.toml").write_text(contents)
    assert_failure(run_steadydisk(role, "--config", tmp_path / "config.toml", check=False), cause)


def test_missing_config_file(tmp_path):
    assert_failure(run_steadydisk("status", check=False), "--config", "STEADYDISK_CONFIG")
    for path in (tmp_path / "missing.toml", tmp_path):
        assert_failure(run_steadydisk("status", "--config", path, check=False), "cannot read", path)


@pytest.mark.parametrize("role", ["node", "manager"])
def test_non_loopback_listener_needs_tls(tmp_path, role):
    # The address is reserved for documentation, so the daemon could never bind it. The other
    # settings name a socket that does not exist, so it could not connect anywhere either.
    peer = f"unix:{tmp_path}/none"
    settings = {"node": ["--managers", peer, "--data-directory", tmp_path],
                "manager": ["--etcd", peer]}[role]
    assert_failure(run_steadydisk(role, "--listen", "192.0.2.1:7000", *settings, check=False),
                   "192.0.2.1:7000", "requires TLS", "tls_directory")


def test_labels_that_differ_in_whitespace_are_one_host(process_cluster: ProcessCluster) -> None:
    process_cluster.start_cluster(nodes=3)
    names = [process_cluster.add_node(host=host) for host in ("shared", "shared ")]
    process_cluster.wait_until_joined()
    assert [node["host"] for node in process_cluster.get_status()["nodes"]
            if node["name"] in names] == ["shared", "shared"]


def test_leading_zero_is_not_octal(intact_cluster: Cluster) -> None:
    # Octal 04000 is within the option's range.
    assert_failure(
        intact_cluster.run_command("top", "--interval", "04000", "--frames", "x", check=False),
        "4000 not in range")
    intact_cluster.run_command("top", "--interval", "1", "--frames", "1", "--rows", "09")
