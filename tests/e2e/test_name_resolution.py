"""Host names, with a name server that is slow, silent or failing. It needs root."""

import contextlib
import random
import socket
import struct
import subprocess
import threading

import nbd
import pytest

from support.cluster import BINARY, MIB, TIMEOUT_SECONDS, assert_failure, run_program, wait_until

RESOLVER_FILES = ("resolv.conf", "hosts", "nsswitch.conf")
ADDRESS_RECORD_TYPE = b"\0\1"
SERVER_FAILURE = 2


class NameServer:
    """Answers every name with `address`, on port 53 of that address."""

    def __init__(self, address):
        self.address = address
        self.delay_seconds = 0
        self.response_code = 0
        self.query_count = 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.receive_queries, daemon=True).start()

    def receive_queries(self):
        with contextlib.suppress(OSError):
            while True:
                query, client = self.socket.recvfrom(512)
                self.query_count += 1
                threading.Timer(self.delay_seconds, self.send_answer, (query, client)).start()

    def send_answer(self, query, client):
        question = query[12:query.index(0, 12) + 5]
        has_record = question[-4:-2] == ADDRESS_RECORD_TYPE and self.response_code == 0
        header = query[:2] + struct.pack(">5H", 0x8180 | self.response_code, 1, has_record, 0, 0)
        record = struct.pack(">3HIH", 0xc00c, 1, 1, 0, 4) + socket.inet_aton(self.address)
        with contextlib.suppress(OSError):
            self.socket.sendto(header + question + (record if has_record else b""), client)


class NamedCluster:
    """Each process has a mount namespace, in which it resolves names through `name_server`."""

    def __init__(self, stack, directory):
        self.stack = stack
        self.directory = directory
        self.address = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
        self.name_server = NameServer(self.address)
        stack.enter_context(self.name_server.socket)
        (directory / "resolv.conf").write_text(f"nameserver {self.address}\noptions timeout:30\n")
        (directory / "hosts").write_text(f"{self.address} etcd.test\n")
        (directory / "nsswitch.conf").write_text("hosts: files dns\n")
        (directory / "client.toml").write_text('managers = ["manager.test:7001"]\n'
                                               'tls_directory = "admin"\n')
        run_program(BINARY, "tls", "init", directory / "ca")
        self.issue_credential("admin", "admin")

    def issue_credential(self, role, name):
        if not (self.directory / name).exists():
            run_program(BINARY, "tls", "issue", self.directory / "ca", self.directory / name,
                        "--role", role, "--name", name, "--address", f"{name}.test")
        return self.directory / name

    def wrap_command(self, *arguments):
        mounts = "".join(f'mount --bind "$0/{name}" /etc/{name}; ' for name in RESOLVER_FILES)
        return ["unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', self.directory, BINARY,
                *arguments]

    def start_process(self, name, *command):
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(list(map(str, command)), stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_daemon(self, role, name, *arguments):
        return self.start_process(name, *self.wrap_command(
            role, "--name", name, "--tls-directory", self.issue_credential(role, name), *arguments))

    def start_manager(self):
        url = f"http://{self.address}"
        self.start_process("etcd", "etcd", "--data-dir", self.directory / "etcd",
                           "--listen-client-urls", f"{url}:7379", "--advertise-client-urls",
                           f"{url}:7379", "--listen-peer-urls", f"{url}:7380")
        self.start_daemon("manager", "manager", "--etcd", "http://etcd.test:7379",
                          "--listen", f"{self.address}:7001")
        self.wait_for_log_line("manager", "is the leader")

    def start_member(self, role, name, *arguments):
        return self.start_daemon(role, name, "--managers", "manager.test:7001", "--data-directory",
                                 self.directory / f"{name}.data", *arguments)

    def start_node(self, index):
        return self.start_member("node", f"node-{index}", "--host", f"host-{index}",
                                 "--capacity", "64MiB", "--listen", f"{self.address}:710{index}",
                                 "--advertise", f"node-{index}.test:710{index}")

    def start_gateway(self):
        return self.start_member("gateway", "gateway", "--nbd-socket", self.directory / "s")

    def run_command(self, *arguments):
        return run_program(*self.wrap_command("--config", self.directory / "client.toml",
                                              *arguments), check=False)

    def wait_for_log_line(self, name, text):
        wait_until(lambda: text in (self.directory / f"{name}.log").read_text(),
                   f"{name} logs '{text}'")

    def verify_io(self):
        self.wait_for_log_line("gateway", "starting gateway")

        def has_written():
            with contextlib.suppress(nbd.Error):
                handle = nbd.NBD()
                handle.connect_uri(f"nbd+unix:///disk?socket={self.directory}/s")
                data = random.randbytes(4096)
                cookie = handle.aio_pwrite(data, 0)
                while not handle.aio_command_completed(cookie):
                    assert handle.poll(TIMEOUT_SECONDS * 1000), "the write has no reply"
                assert handle.pread(4096, 0) == data
                return True
        wait_until(has_written, "the gateway exports the volume")


@pytest.fixture
def named(tmp_path):
    with contextlib.ExitStack() as stack:
        yield NamedCluster(stack, tmp_path)


def stop_process(process):
    process.terminate()
    process.wait(TIMEOUT_SECONDS)


def test_etcd_in_the_hosts_file_needs_no_name_server(named):
    named.start_manager()
    assert named.name_server.query_count == 0


def test_cluster_works_with_a_slow_and_then_a_failing_name_server(named):
    named.name_server.delay_seconds = 1.2
    named.start_manager()
    nodes = [named.start_node(index) for index in range(3)]
    gateway = named.start_gateway()
    wait_until(lambda: named.run_command("status", "--json").stdout.count('"state": "up"') == 5,
               "the nodes, the gateway and etcd are up")
    for arguments in (["create", "--size", MIB], ["attach", "--gateway", "gateway"]):
        assert named.run_command("volume", *arguments, "disk").stderr == ""
    stop_process(gateway)
    gateway = named.start_gateway()
    named.verify_io()

    named.name_server.delay_seconds = 5.5  # Above a command's timeout for finding the leader.
    assert named.run_command("status").returncode == 0

    # The gateway needs its known addresses to reach the restarted nodes.
    named.name_server.delay_seconds = 0
    for node in nodes:
        stop_process(node)
    named.name_server.response_code = SERVER_FAILURE
    assert_failure(named.run_command("status"), "manager.test", "DNS")
    # The running processes keep the former file, which is mounted.
    (named.directory / "hosts").rename(named.directory / "hosts.old")
    (named.directory / "hosts").write_text(
        f"{named.address} manager.test node-0.test node-1.test node-2.test\n")
    for index in range(3):
        named.start_node(index)
    named.verify_io()


def test_gateway_restarts_without_a_name_server(named):
    named.start_manager()
    for index in range(3):
        named.start_node(index)
    gateway = named.start_gateway()
    wait_until(lambda: named.run_command("status", "--json").stdout.count('"state": "up"') == 5,
               "the nodes, the gateway and etcd are up")
    for arguments in (["create", "--size", MIB], ["attach", "--gateway", "gateway"]):
        assert named.run_command("volume", *arguments, "disk").stderr == ""
    cache_path = named.directory / "gateway.data/addresses.cache"
    wait_until(lambda: cache_path.exists() and len(cache_path.read_text().splitlines()) == 4,
               "the gateway has stored the addresses of the manager and the nodes")
    stop_process(gateway)
    named.name_server.response_code = SERVER_FAILURE
    named.start_gateway()
    named.verify_io()


@pytest.mark.parametrize("silent_address_count", [1, 15])
def test_node_joins_although_the_first_addresses_drop_packets(
        named: NamedCluster, silent_address_count: int) -> None:
    named.start_manager()
    # The resolver prefers the longest prefix in common with the source address, 127.0.0.1.
    prefix = f"127.0.{random.randint(1, 254)}"
    silent_addresses = [f"{prefix}.{index + 1}" for index in range(silent_address_count)]
    for address in silent_addresses:
        # The kernel drops each SYN for a listener whose queue is full.
        named.stack.enter_context(socket.create_server((address, 7001), backlog=0))
        named.stack.enter_context(socket.create_connection((address, 7001)))
    (named.directory / "hosts").write_text(f"{named.address} etcd.test\n" + "".join(
        f"{address} manager.test\n" for address in [*silent_addresses, named.address]))
    named.start_node(0)
    named.wait_for_log_line("node-0", "joined the cluster")
