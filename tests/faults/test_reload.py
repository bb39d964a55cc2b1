"""Reloads of a gateway under verified load, with failures and commands at each step."""

import contextlib
import itertools
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator, Union

import nbd
import pytest

from faults.connection import Connection, RequestError
from faults.history import BLOCK_SIZE, DISCONNECTED
from faults.injector import pause_processes
from faults.vhost_user_connection import VhostUserConnection
from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, poll_until)
from support.cluster import (BINARY, MIB, TIMEOUT_SECONDS, Cluster, assert_failure,
                             connect_new_client, run_program, run_steadydisk, wait_until)
from support.nbd_client import NbdClient
from support.relay import Relay
from support.stepped_reload import SteppedReload
from support.tls import TlsCluster

VOLUME_BYTES = 2 * MIB
SLOT_BYTES = 128 << 10
QUEUE_DEPTH = 8
HANGING_FSYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

static int synchronize_file(long call_number, int descriptor) {
  while (access(HANG_PATH, F_OK) == 0) usleep(10000);
  return syscall(call_number, descriptor);
}
extern "C" int fsync(int descriptor) { return synchronize_file(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return synchronize_file(SYS_fdatasync, descriptor); }
"""


class Client:
    """The only writer of a volume. Like QEMU, it repeats its requests after a disconnection."""

    def __init__(self, cluster: Cluster, name: str, uses_vhost_user: bool) -> None:
        self.name = name
        self.uses_vhost_user = uses_vhost_user
        self.path = (cluster.query_json("volume", "show", name)["plain_vhost_user_socket"]
                     if uses_vhost_user else cluster.get_nbd_socket())
        self.expected = bytearray(VOLUME_BYTES)
        self.is_stopped = threading.Event()
        self.round_count = 0
        self.connections: set[object] = set()

    def open_connection(self) -> Union[Connection, VhostUserConnection]:
        if self.uses_vhost_user:
            return VhostUserConnection(self.path, self.is_stopped.is_set)
        return Connection(self.path, self.name, self.is_stopped.is_set)

    def run_requests(self, kind: str, requests: dict[int, bytes]) -> list[bytes]:
        while True:
            try:
                waits = [self.connection.submit_request(kind, offset, data, index)
                         for index, (offset, data) in enumerate(requests.items())]
                replies = [wait_for_reply() for wait_for_reply in waits]
                self.connections.add(getattr(self.connection, "socket", self.connection))
                return replies
            except RequestError as error:
                if error.args != (DISCONNECTED,) or self.is_stopped.is_set():
                    raise
            time.sleep(0.02)
            with contextlib.suppress(RequestError):
                self.connection = self.open_connection()

    def run_load(self) -> None:
        self.connection = self.open_connection()
        generator = random.Random(self.name)
        slots = range(0, VOLUME_BYTES, SLOT_BYTES)
        while not self.is_stopped.is_set():
            writes = {slot + 512 * generator.randrange(16):
                      generator.randbytes(generator.choice([512, 4096, 8192, 8192, 96 << 10]))
                      for slot in generator.sample(slots, generator.randint(1, QUEUE_DEPTH))}
            self.run_requests("write", writes)
            for offset, data in writes.items():
                self.expected[offset:offset + len(data)] = data
            reads = {slot: bytes(self.expected[slot:slot + SLOT_BYTES])
                     for slot in [generator.choice(slots), *(
                         offset - offset % SLOT_BYTES for offset in writes)]}
            is_correct = self.run_requests("read", reads) == list(reads.values())
            assert is_correct, f"volume={self.name} differs at one of offsets={list(reads)}"
            self.round_count += 1


class Load:
    """Three consistency groups, of which the first has a client of each front end."""

    def __init__(self, cluster: Cluster, executor: ThreadPoolExecutor) -> None:
        cluster.run_command("volume", "create", "data", "log", "--size", VOLUME_BYTES,
                            "--consistency-group", "database")
        cluster.run_command("volume", "create", "nbd", "vhost", "--size", VOLUME_BYTES)
        names = ["data", "log", "nbd", "vhost"]
        cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
        self.clients = [Client(cluster, name, name in ("log", "vhost")) for name in names]
        self.futures = [executor.submit(client.run_load) for client in self.clients]

    def wait_for_rounds(self) -> None:
        def has_advanced() -> bool:
            for future in self.futures:
                assert not future.done() or future.result()
            return all(client.round_count >= target
                       for client, target in zip(self.clients, targets))
        targets = [client.round_count + 3 for client in self.clients]
        wait_until(has_advanced, "each client has finished more rounds")

    def count_reconnections(self) -> int:
        self.wait_for_rounds()
        return sum(len(client.connections) - 1 for client in self.clients)


@pytest.fixture
def cluster(make_cluster: Callable[[], Cluster]) -> Cluster:
    cluster = make_cluster()
    cluster.start_cluster(nodes=4, gateways=2, capacity="64MiB", tls=True)
    return cluster


@pytest.fixture
def load(cluster: Cluster) -> Iterator[Load]:
    with ThreadPoolExecutor(4) as executor:
        load = Load(cluster, executor)
        try:
            load.wait_for_rounds()
            yield load
        finally:
            for client in load.clients:
                client.is_stopped.set()


def is_plain_name_clean(cluster: Cluster, name: str) -> bool:
    wait_until(lambda: cluster.run_command("volume", "detach", name, check=False).returncode == 0,
               "the volume has no user")
    return cluster.run_command("volume", "attach", name, "--gateway", "gateway-0").stderr == ""


def test_no_client_reconnects_despite_a_failed_node_or_manager(
        cluster: Cluster, load: Load) -> None:
    pids = {cluster.get_pids()["gateway-0"]}

    def reload_twice() -> None:
        for _ in range(2):
            cluster.reload_gateway()
            pids.add(cluster.get_pids()["gateway-0"])
            assert load.count_reconnections() == 0

    reload_twice()
    cluster.wait_until_healthy()
    assert cluster.get_status()["duplicate_processes"] == []
    with pause_processes(cluster, "node-0"):
        reload_twice()
    cluster.wait_until_healthy()
    reload = SteppedReload(cluster)
    reload.run_until("transfer")
    cluster.kill_processes("node-1", "manager-0")
    assert reload.finish_reload() == ""
    reload_twice()
    assert len(pids) == 7


@pytest.mark.parametrize("victim", ["predecessor", "successor"])
def test_kill_at_each_step_loses_no_write(cluster: Cluster, load: Load, victim: str) -> None:
    for step_count in itertools.count(1):
        reconnection_count = load.count_reconnections()
        reload = SteppedReload(cluster)
        kinds = [reload.run_step() for _ in range(step_count)]
        reload.signal_process(victim, signal.SIGKILL)
        has_survivor = kinds[-1] != ("hello" if victim == "predecessor" else "finish")
        assert (reload.finish_reload() == "") == (has_survivor and victim == "predecessor")
        assert (cluster.get_pids()["gateway-0"] is not None) == has_survivor, kinds
        cluster.start_process("gateway-0")
        # A client reconnects only if the victim has owned its volume.
        moved_count = sum(reload.has_moved_client(client.name) for client in load.clients)
        assert load.count_reconnections() - reconnection_count == (
            moved_count if victim == "successor" else 4 - moved_count), kinds
        if kinds[-1] == "finish":
            break
    assert step_count == 12
    cluster.wait_until_healthy()


@pytest.mark.parametrize("victim", ["predecessor", "successor"])
def test_paused_process_is_killed(cluster: Cluster, load: Load, victim: str) -> None:
    cluster.create_attached_volume("idle", MIB)
    old_pid = cluster.get_pids()["gateway-0"]
    reload = SteppedReload(cluster)
    reload.run_until("transfer")
    reload.run_until("ready")
    reload.signal_process(victim, signal.SIGSTOP)
    reload.finish_reload()
    assert load.count_reconnections() > 0
    assert (cluster.get_pids()["gateway-0"] == old_pid) == (victim == "successor")
    assert not is_plain_name_clean(cluster, "idle")


def test_commands_that_overlap_a_reload_finish_after_it(cluster: Cluster, load: Load) -> None:
    for name in ("unused", "forced"):
        cluster.create_attached_volume(name, MIB)
    former_client = NbdClient(cluster, "forced")
    former_client.write_range(b"a" * MIB)
    reload = SteppedReload(cluster)
    reload.run_until("transfer")
    with ThreadPoolExecutor(5) as executor:
        futures = [executor.submit(cluster.run_command, *command.split(), check=False)
                   for command in ["volume detach nbd", "volume detach unused",
                                   "volume detach forced --force", "volume resize log --size 8M",
                                   "snapshot create --all during"]]
        while reload.run_step() != "finish":
            time.sleep(0.05)
        assert reload.finish_reload() == ""
        refusal, *results = [future.result() for future in futures]
    assert_failure(refusal, "--force")
    assert [result.stderr for result in results if result.returncode != 0] == []
    cluster.run_command("volume", "attach", "forced", "--gateway", "gateway-0")
    cluster.reload_gateway()
    with pytest.raises(nbd.Error, match="Input/output error"):
        former_client.write_range(b"b" * BLOCK_SIZE)
    former_client.handle.flush()
    cluster.assert_contents(cluster.query_json("volume", "show", "forced")["nbd_export"],
                            b"a" * MIB)
    cluster.write_export("log", b"c" * MIB, 7 * MIB)
    assert load.count_reconnections() == 0


def test_both_gateways_of_a_migration_reload(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    source = NbdClient(cluster, "disk")
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    destination = NbdClient(cluster, "disk", "gateway-1")
    for gateway, data in [("gateway-0", b"a" * MIB), ("gateway-1", b"b" * MIB)]:
        cluster.reload_gateway(gateway)
        source.write_range(data)
        assert destination.read_range(MIB) == data

    # The destination's first write follows the last save of its state file.
    cluster.kill_processes("manager-0")
    reload = SteppedReload(cluster, "gateway-1")
    reload.run_until("ready")
    destination.write_range(b"c" * MIB)
    assert reload.finish_reload() == ""
    destination.write_range(b"d" * BLOCK_SIZE)
    for _ in range(2):
        cluster.reload_gateway()
        with pytest.raises(nbd.Error, match="Input/output error"):
            source.write_range(b"e" * MIB)
    cluster.start_process("manager-0")
    wait_until(lambda: cluster.query_json("volume", "show", "disk")["gateway"] == "gateway-1",
               "the manager has learned of the promotion")
    assert destination.read_range(MIB) == b"d" * BLOCK_SIZE + b"c" * (MIB - BLOCK_SIZE)


def test_volumes_without_a_quorum_move_after_the_timeout(cluster: Cluster, load: Load) -> None:
    with pause_processes(cluster, "node-0", "node-1", "node-2"):
        cluster.reload_gateway()
    assert load.count_reconnections() == 2
    assert all(len(client.connections) == 1 for client in load.clients if client.uses_vhost_user)


def test_stalled_reader_and_rate_limit_pause_no_writer(cluster: Cluster, load: Load) -> None:
    cluster.run_command("snapshot", "create", "--all", "base")
    reader = NbdClient(cluster, "data@base")
    for _ in range(4):
        reader.handle.aio_pread(bytearray(VOLUME_BYTES), 0)
    cluster.create_attached_volume("limited", MIB)
    cluster.run_command("volume", "limit", "limited", "--iops", 1)
    limited = NbdClient(cluster, "limited")
    cookies = [limited.start_write(b"a" * 512, 0) for _ in range(100)]
    reload = SteppedReload(cluster)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(reload.finish_reload)
        # That unit's long drain starts together with the reader's.
        wait_until(lambda: reload.has_moved_client("limited") or result.done(), "it has moved")
        load.wait_for_rounds()
        assert not reload.has_moved_client("data")
        assert result.result() == ""
    for cookie in cookies:
        limited.wait_for_reply(cookie)
    assert load.count_reconnections() == 0


def test_partial_requests_bitmaps_and_plain_names_survive(cluster: Cluster) -> None:
    for name in ("clean", "unclean"):
        cluster.create_attached_volume(name, MIB)
    NbdClient(cluster, "unclean").close_connection()
    cluster.run_command("snapshot", "create", "clean@base")
    cluster.run_command("volume", "create", "detached", "--size", MIB)
    cluster.run_command("snapshot", "create", "detached@base")
    cluster.run_command("volume", "attach", "detached@base", "--gateway", "gateway-0")
    bitmap_reader = nbd.NBD()
    bitmap_reader.add_meta_context("qemu:dirty-bitmap:base")
    bitmap_reader.connect_uri(cluster.get_nbd_uri("clean"))
    snapshot_reader = NbdClient(cluster, "clean@base")
    data = random.Random(1).randbytes(2 * BLOCK_SIZE)
    request = struct.pack(">IHHQQI", 0x25609513, 0, 1, 7, 0, len(data)) + data
    with cluster.open_export("clean") as handle, socket.fromfd(
            handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.settimeout(60)
        for part in (request[:10], request[10:28], request[28:5000]):
            connection.sendall(part)
            cluster.reload_gateway()
        connection.sendall(request[5000:])
        assert connection.recv(100) == struct.pack(">IIQ", 0x67446698, 0, 7)
        assert handle.pread(len(data), 0) == data
    extents: list[int] = []
    bitmap_reader.block_status(MIB, 0, lambda _name, _offset, found, _error: extents.extend(found))
    assert extents[:2] == [len(data), 1]
    assert snapshot_reader.read_range(MIB) == bytes(MIB)
    assert_failure(cluster.run_command("snapshot", "delete", "clean@base", check=False), "--force")
    bitmap_reader.shutdown()
    snapshot_reader.handle.shutdown()
    assert is_plain_name_clean(cluster, "clean")
    assert not is_plain_name_clean(cluster, "unclean")


def test_idle_clients_stay_users_after_a_failed_reload(cluster: Cluster) -> None:
    for name in ("nbd", "vhost"):
        cluster.create_attached_volume(name, MIB)
    clients = [Client(cluster, name, name == "vhost") for name in ("nbd", "vhost")]
    for client in clients:
        client.connection = client.open_connection()
    reload = SteppedReload(cluster)
    while not all(reload.has_moved_client(client.name) for client in clients):
        reload.run_step()
    reload.signal_process("successor", signal.SIGKILL)
    assert reload.finish_reload() != ""
    cluster.wait_until_healthy()
    for client in clients:
        assert_failure(cluster.run_command("volume", "detach", client.name, check=False), "in use")


def test_failed_reload_delays_no_write_while_fsync_hangs(
        cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    hang_path = tmp_path / "hang"
    (tmp_path / "fsync.cc").write_text(HANGING_FSYNC_SOURCE)
    run_program("g++", "-shared", "-fPIC", f'-DHANG_PATH="{hang_path}"', "-o",
                tmp_path / "fsync.so", tmp_path / "fsync.cc")
    cluster.kill_processes("gateway-0")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "fsync.so"))
        cluster.start_process("gateway-0")
    assert "fsync.so" in Path(f"/proc/{cluster.get_pids()['gateway-0']}/maps").read_text()
    cluster.create_attached_volume("disk", MIB)
    client = NbdClient(cluster, "disk")
    client.write_range(b"a" * BLOCK_SIZE)
    stamp_path = cluster.directory / "gateway-0/process.stamp"
    stamp = stamp_path.read_text()

    reload = SteppedReload(cluster)
    reload.run_until("ready")
    assert stamp_path.read_text() != stamp
    hang_path.touch()
    reload.signal_process("successor", signal.SIGKILL)
    assert reload.finish_reload() != ""
    wait_until(lambda: stamp_path.read_text() == stamp, "the gateway has restored its stamp")
    client.write_range(b"b" * BLOCK_SIZE)
    hang_path.unlink()


def test_failed_reload_delays_no_write_while_the_stamp_file_hangs(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    client = NbdClient(cluster, "disk")
    stamp_path = cluster.directory / "gateway-0/process.stamp"
    stamp = stamp_path.read_text()
    reload = SteppedReload(cluster)
    reload.run_until("ready")
    stamp_path.unlink()
    os.mkfifo(stamp_path)  # A writer's open() blocks until the test reads.
    reload.signal_process("successor", signal.SIGKILL)
    assert reload.finish_reload() != ""
    client.write_range(b"a" * BLOCK_SIZE)

    # The delayed write would replace the next successor's stamp.
    assert_failure(run_steadydisk("cluster", "reload", cluster.directory, "gateway-0", check=False),
                   "has not saved")
    assert stamp_path.read_text() == stamp
    stamp_path.unlink()
    cluster.reload_gateway()
    client.write_range(b"b" * BLOCK_SIZE)


@fails_always
def test_gateway_accepts_clients_while_its_killed_successor_cannot_exit(cluster: Cluster) -> None:
    """The relay withholds the close, as a successor that is blocked on a hung disk does."""
    cluster.create_attached_volume("disk", MIB)
    uri = cluster.get_nbd_uri("disk")
    reload = SteppedReload(cluster)
    reload.run_until("offer")
    reload.signal_process("successor", signal.SIGKILL)
    with subprocess.Popen(["qemu-io", "--format", "raw", "-c", "read 0 4k", uri]) as reader:
        is_served = poll_until(lambda: reader.poll() is not None)
        assert reload.finish_reload() != ""
        assert reader.wait(TIMEOUT_SECONDS) == 0

    expect_true(is_served, "a new client waits for the successor's exit")


def test_failed_reload_is_logged_only_after_the_stamp_write_or_a_timeout(cluster: Cluster) -> None:
    stamp_path = cluster.directory / "gateway-0/process.stamp"
    log_path = cluster.directory / "logs/gateway-0.log"
    reload = SteppedReload(cluster)
    reload.run_until("ready")
    stamp_path.unlink()
    os.mkfifo(stamp_path)
    start_time = time.monotonic()
    reload.signal_process("successor", signal.SIGKILL)
    assert reload.finish_reload() != ""
    wait_until(lambda: "reload: failed" in log_path.read_text(), "the gateway has logged it")
    elapsed_seconds = time.monotonic() - start_time
    stamp_path.read_text()  # Ends the writer's open().
    assert elapsed_seconds >= 1


def start_tcp_successor(secure: TlsCluster) -> None:
    secure.start_daemon(
        "successor", secure.addresses["nbd"], "gateway", "--take-over", "--name", "tcp",
        "--data-directory", secure.cluster.directory / "tcp", "--managers", secure.manager_address,
        "--tls-directory", secure.issue_credential("gateway", "tcp"),
        "--nbd-listen", "%s:%d" % secure.addresses["nbd"])


def test_idle_tcp_client_stays_a_user_after_a_reload(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster)
        secure.start_tcp_gateway("tcp")
        cluster.create_attached_volume("disk", MIB, "tcp")
        uri = secure.get_nbd_uri("disk", secure.issue_credential("nbd-client", "disk"))

        def connect_client() -> nbd.NBD:
            handle = nbd.NBD()
            handle.set_uri_allow_local_file(True)
            handle.connect_uri(uri)
            return handle

        idle_client = connect_client()
        start_tcp_successor(secure)
        assert select.select([idle_client.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]
        connect_new_client(cluster.directory / "tcp/nbd.sock", "disk").shutdown()
        assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "in use")
        connect_client().shutdown()
        assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "in use")
        other_client = connect_client()
        other_client.pwrite(bytes(4096), 0)
        other_client.shutdown()
        assert_failure(cluster.run_command("volume", "detach", "disk", check=False), "in use")
        del idle_client  # It closes its socket.
        reconnected_client = connect_client()
        reconnected_client.pwrite(bytes(4096), 0)
        reconnected_client.shutdown()
        wait_until(lambda: cluster.run_command("volume", "detach", "disk",
                                               check=False).returncode == 0, "it has no user")


def test_client_of_an_ended_export_can_end_cleanly_after_reloads(cluster: Cluster) -> None:
    names = ["clean", "connected", "unclean", "vhost"]
    for name in names:
        cluster.create_attached_volume(name, MIB)
    clients = {name: NbdClient(cluster, name) for name in names[:3]}
    path = cluster.query_json("volume", "show", "vhost")["plain_vhost_user_socket"]
    with subprocess.Popen(
            [sys.executable, "-c", "import socket, sys; client = socket.socket(socket.AF_UNIX); "
             "client.connect(sys.argv[1]); client.send(bytes([1, 0, 0, 0] * 2 + [0] * 4)); "
             "client.recv(20); print(flush=True); sys.stdin.read()", path],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
        assert guest.stdout is not None and guest.stdout.readline()
        cluster.run_command("volume", "detach", *names, "--force")
        for _ in range(2):
            cluster.reload_gateway()
    clients["unclean"].close_connection()
    clients["clean"].handle.shutdown()
    for name in ("clean", "vhost"):
        wait_until(lambda: is_plain_name_clean(cluster, name), f"{name} is clean")
    for name in ("connected", "unclean"):
        assert not is_plain_name_clean(cluster, name)


def test_reload_waits_for_the_key_of_a_new_attachment(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(capacity="64MiB", tls=True, is_encrypted=True)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster, is_running=True)
        relay = Relay(stack, secure.manager_address)
        log_path = cluster.directory / "logs/relayed.log"
        log = stack.enter_context(log_path.open("a"))
        command = [BINARY, "gateway", "--name", "relayed", "--managers", relay.address,
                   "--data-directory", cluster.directory / "relayed",
                   "--tls-directory", secure.issue_credential("gateway", "relayed")]

        def start_gateway(*options: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([*command, *options], stderr=log))
            stack.callback(process.kill)
            return process

        predecessor = start_gateway()
        wait_until(lambda: len(cluster.get_status()["gateways"]) == 2, "the gateway has joined")
        cluster.wait_until_healthy()
        relay.pause_forwarding()
        attach = executor.submit(cluster.run_command, "volume", "attach", "disk",
                                 "--gateway", "relayed", check=False)
        wait_until(lambda: attach.done()
                   or b"disk" in (cluster.directory / "relayed/gateway.state").read_bytes(),
                   "the gateway has the assignment")
        successor = start_gateway("--take-over")
        wait_until(lambda: "handing over" in log_path.read_text(), "the reload has begun")
        relay.resume_forwarding()
        wait_until(lambda: predecessor.poll() is not None or successor.poll() is not None,
                   "the reload has ended")
        assert predecessor.poll() == 0
        attach.result()
        cluster.run_command("volume", "detach", "disk", "--force")  # Erases the cached key.


def test_refused_reload_names_its_cause(cluster: Cluster, load: Load) -> None:
    def assert_refusal(name: str, cause: str) -> None:
        assert_failure(run_steadydisk("cluster", "reload", cluster.directory, name, check=False),
                       cause)

    pids = cluster.get_pids()
    assert_refusal("node-0", "not a running gateway")
    for option, cause in [(f"--nbd-socket={cluster.directory}/other", "requires a restart"),
                          (f"--vhost-user-directory={cluster.directory}/other", "a restart"),
                          (f"--data-directory={cluster.directory}", "reach a running gateway")]:
        assert_failure(run_steadydisk(
            "gateway", "--config", cluster.directory / "config/gateway-0.toml", "--take-over",
            "--detach", option, check=False), cause)

    reload = SteppedReload(cluster)
    reload.run_until("hello")
    assert reload.held_message
    (hello, descriptors), = reload.held_message.packets
    assert hello[3:7] == b"\x08\x01\x10\x01"  # min_version and max_version.
    reload.held_message.packets[0] = hello[:3] + b"\x08\x63\x10\x64" + hello[7:], descriptors
    assert "its successor 99 to 100" in reload.finish_reload()

    state_path = cluster.directory / "gateway-0/gateway.state"
    with pause_processes(cluster, "gateway-0"):
        state_path.unlink()
        (state_path / "obstacle").mkdir(parents=True)
    assert_refusal("gateway-0", "it cannot save its state file")
    assert cluster.get_pids() == pids
    shutil.rmtree(state_path)
    cluster.create_attached_volume("later", MIB)
    cluster.write_export("later", b"a" * MIB)
    cluster.reload_gateway()
    assert load.count_reconnections() == 0


def test_reload_keeps_a_reader_with_unread_replies(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", os.urandom(MIB))
    cluster.run_command("volume", "limit", "disk", "--bandwidth", "1MiB")
    client = NbdClient(cluster, "disk")
    cookies = [client.handle.aio_pread(nbd.Buffer(MIB), 0) for _ in range(64)]
    client.poll_reply(cookies[-1], 1)
    cluster.reload_gateway()
    cluster.run_command("volume", "limit", "disk", "--bandwidth", "0")

    with expect_replies():
        for cookie in cookies:
            client.wait_for_reply(cookie, STALL_SECONDS)


def test_guest_that_has_closed_its_socket_can_exit_cleanly_after_reloads(cluster: Cluster) -> None:
    names = ["attached", "detached"]
    for name in names:
        cluster.create_attached_volume(name, MIB)
    paths = [cluster.query_json("volume", "show", name)["plain_vhost_user_socket"]
             for name in names]
    with subprocess.Popen(
            [sys.executable, "-c", "import socket, sys\nfor path in sys.argv[1:]: "
             "client = socket.socket(socket.AF_UNIX); client.connect(path); "
             "client.send(bytes([1, 0, 0, 0] * 2 + [0] * 4)); client.recv(20); client.close()\n"
             "print(flush=True); sys.stdin.read()", *paths],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
        assert guest.stdout is not None and guest.stdout.readline()
        cluster.run_command("volume", "detach", "detached", "--force")
        for _ in range(2):
            cluster.reload_gateway()
        assert not is_plain_name_clean(cluster, "detached")
    for name in names:
        wait_until(lambda: is_plain_name_clean(cluster, name), f"{name} is clean")


@pytest.mark.parametrize("is_recreated", [False, True])
def test_connection_with_a_deleted_base_survives(cluster: Cluster, is_recreated: bool) -> None:
    for name in ("disk", "other"):
        cluster.create_attached_volume(name, MIB)
    cluster.run_command("snapshot", "create", "disk@base")
    handle = nbd.NBD()
    handle.add_meta_context("qemu:dirty-bitmap:base")
    handle.connect_uri(cluster.get_nbd_uri("disk"))
    cluster.run_command("snapshot", "delete", "disk@base", "--force")
    if is_recreated:
        cluster.run_command("snapshot", "create", "disk@base")

    for _ in range(2):
        cluster.reload_gateway()
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    if not is_recreated:
        cluster.run_command("snapshot", "create", "disk@base")
    assert is_plain_name_clean(cluster, "other")
    with pytest.raises(nbd.Error, match="block-status: command failed"):
        handle.block_status(MIB, 0, lambda *_: 0)
    with pytest.raises(nbd.Error):
        connect_new_client(cluster.get_nbd_socket(), "disk@base")
    handle.shutdown()
    NbdClient(cluster, "disk@base").handle.shutdown()
    assert is_plain_name_clean(cluster, "disk")


def test_base_with_two_names_survives(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    cluster.run_command("snapshot", "create", "disk@base")
    export = cluster.query_json("snapshot", "list", "disk")[0]["nbd_export"]
    handle = nbd.NBD()
    for name in ("base", export.partition("@")[2]):
        handle.add_meta_context(f"qemu:dirty-bitmap:{name}")
    handle.connect_uri(cluster.get_nbd_uri("disk"))
    cluster.reload_gateway()

    contexts: set[str] = set()
    handle.block_status(MIB, 0, lambda name, *_: contexts.add(name))
    assert len(contexts) == 2


def test_tcp_client_is_served_while_another_volume_delays_a_reload(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, cluster)
        secure.start_tcp_gateway("tcp")
        for name in ("disk", "other"):
            cluster.create_attached_volume(name, 8 * MIB, "tcp")
        writer = nbd.NBD()
        writer.set_uri_allow_local_file(True)
        writer.connect_uri(
            secure.get_nbd_uri("disk", secure.issue_credential("nbd-client", "disk")))
        reader = connect_new_client(cluster.directory / "tcp/nbd.sock", "other")
        reader.pwrite(b"a" * 8 * MIB, 0)
        reader.aio_pread(nbd.Buffer(8 * MIB), 0)
        assert select.select([reader.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]

        start_time = time.monotonic()
        start_tcp_successor(secure)
        with pytest.raises(nbd.Error):
            while time.monotonic() < start_time + TIMEOUT_SECONDS:
                writer.pwrite(bytes(BLOCK_SIZE), 0)
                time.sleep(0.05)
        # The unread reply moves after 4 s. A slow machine only raises this duration.
        assert time.monotonic() - start_time >= 4


@pytest.mark.parametrize("has_disconnected", [False, True])
def test_unread_replies_are_copied_before_a_writer_pauses(
        cluster: Cluster, has_disconnected: bool) -> None:
    data = os.urandom(16 * MIB)
    cluster.create_attached_volume("disk", len(data))
    writer = NbdClient(cluster, "disk")
    writer.write_range(data)
    cluster.run_command("snapshot", "create", "disk@base")
    reader = NbdClient(cluster, "disk@base")
    buffer = nbd.Buffer(len(data))
    cookie = reader.handle.aio_pread(buffer, 0)
    if has_disconnected:
        reader.handle.aio_disconnect()
    assert select.select([reader.handle.aio_get_fd()], [], [], TIMEOUT_SECONDS)[0]

    for is_killed in (True, False):
        reload = SteppedReload(cluster)
        while len(reload.relayed_bytes) < MIB:
            assert reload.run_step() != "exit"
        assert not reload.has_moved_client("disk")
        writer.write_range(bytes(BLOCK_SIZE))
        if is_killed:
            reload.signal_process("successor", signal.SIGKILL)
        assert (reload.finish_reload() != "") == is_killed
    reader.wait_for_reply(cookie)
    assert buffer.to_bytearray() == data
