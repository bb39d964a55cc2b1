"""A local cluster with TLS on every kind of listener, and clients for those listeners."""

import contextlib
import socket
import ssl
import struct
import subprocess
import tomllib
from pathlib import Path
from typing import Iterator, Optional

from support.cluster import BINARY, TIMEOUT_SECONDS, Cluster, run_steadydisk, wait_until

Address = tuple[str, int]
NBD_OPTION_MAGIC = 0x49484156454F5054
NBD_OPT_STARTTLS = 5


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def can_connect(address: Address) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(address) == 0


def receive_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size and (part := connection.recv(size - len(data))):
        data += part
    assert len(data) == size
    return data


def send_nbd_option(connection: socket.socket, option: int, payload: bytes = b"") -> int:
    """Begins the plaintext negotiation, and returns the type of the reply to `option`."""
    receive_exactly(connection, 18)
    connection.sendall(struct.pack(">IQII", 1, NBD_OPTION_MAGIC, option, len(payload)) + payload)
    return int(struct.unpack(">QIII", receive_exactly(connection, 20))[2])


class TlsCluster:
    """Adds credentials and extra daemons to a cluster. `stack` stops those daemons."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, *options: object,
                 node_count: int = 3, capacity: str = "256MiB", is_running: bool = False) -> None:
        if not is_running:
            run_steadydisk("cluster", "up", cluster.directory, "--tls", "--nodes", node_count,
                           "--capacity", capacity, *options)
        self.stack = stack
        self.cluster = cluster
        self.tls_directory = cluster.directory / "tls"
        self.authority = self.tls_directory / "ca"
        manager = tomllib.loads((cluster.directory / "config/manager-0.toml").read_text())
        node = tomllib.loads((cluster.directory / "config/node-0.toml").read_text())
        self.manager_address: str = manager["listen"]
        self.addresses = {"manager": parse_address(manager["listen"]),
                          "node": parse_address(node["listen"]),
                          "etcd": parse_address(manager["etcd"])}
        self.host = self.addresses["manager"][0]

    def issue_credential(self, role: str, name: str, *options: object,
                         authority: Optional[Path] = None) -> Path:
        authority = authority or self.authority
        directory = self.tls_directory / "-".join([authority.name, role, name])
        run_steadydisk("tls", "issue", authority, directory, "--role", role, "--name", name,
                       "--address", self.host, *options)
        return directory

    def write_client_config(self, credential: Optional[Path]) -> Path:
        path = self.cluster.directory / f"client-{credential.name if credential else 'plain'}.toml"
        path.write_text(f'managers = ["{self.manager_address}"]\n'
                        + (f'tls_directory = "{credential}"\n' if credential else ""))
        return path

    def start_daemon(self, log_name: str, address: Address, *arguments: object) -> None:
        with (self.cluster.directory / f"logs/{log_name}.log").open("w") as log:
            process = subprocess.Popen([BINARY, *map(str, arguments)], stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        wait_until(lambda: process.poll() is not None or can_connect(address), "it listens")
        assert process.poll() is None

    def start_listener(self, kind: str, flag: str, *arguments: object) -> None:
        """Runs a daemon that listens on a free port of the cluster's own loopback address."""
        with socket.create_server((self.host, 0)) as probe:
            address = self.addresses[kind] = probe.getsockname()
        managers = tomllib.loads(self.cluster.config_path.read_text())["managers"]
        self.start_daemon(kind, address, *arguments, "--managers", ",".join(managers),
                          flag, f"{address[0]}:{address[1]}")

    def start_tcp_gateway(self, name: str) -> None:
        self.start_listener("nbd", "--nbd-listen", "gateway", "--name", name,
                            "--data-directory", self.cluster.directory / name,
                            "--tls-directory", self.issue_credential("gateway", name))
        wait_until(lambda: name in [gateway["name"] for gateway
                                    in self.cluster.get_status()["gateways"]], f"{name} has joined")

    def start_exporter(self) -> None:
        self.start_listener("metrics", "--listen", "exporter",
                            "--tls-directory", self.issue_credential("read-only", "exporter"))

    def connect_socket(self, kind: str) -> socket.socket:
        return socket.create_connection(self.addresses[kind], TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def connect_tls(self, kind: str, credential: Optional[Path],
                    version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> Iterator[ssl.SSLSocket]:
        authority = self.authority / "etcd" if kind == "etcd" else self.authority
        context = ssl.create_default_context(cafile=authority / "ca-cert.pem")
        context.maximum_version = version
        if credential:
            prefix = "client-" if (credential / "client-key.pem").exists() else ""
            context.load_cert_chain(credential / f"{prefix}cert.pem",
                                    credential / f"{prefix}key.pem")
        with self.connect_socket(kind) as connection:
            if kind == "nbd":
                assert send_nbd_option(connection, NBD_OPT_STARTTLS) == 1
            with context.wrap_socket(connection, server_hostname=self.host) as tls_connection:
                yield tls_connection

    def get_alert(self, kind: str, credential: Optional[Path],
                  version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> Optional[str]:
        """Returns the alert with which the listener refuses `credential`, or None."""
        try:
            with self.connect_tls(kind, credential, version) as connection:
                # In TLS 1.3 the verdict follows the client's handshake. Every listener answers
                # this request, or closes the connection, once it has accepted the certificate.
                with contextlib.suppress(OSError):  # etcd closes right after its alert.
                    connection.sendall(b"GET /version HTTP/1.1\r\nHost: test\r\n\r\n")
                connection.recv(1)
        except ssl.SSLError as error:
            assert "ALERT" in error.reason, error
            return error.reason
        except ConnectionResetError:
            pass
        return None

    def get_nbd_uri(self, export: str, credential: Path) -> str:
        host, port = self.addresses["nbd"]
        return f"nbds://{host}:{port}/{export}?tls-certificates={credential}"

    def get_qemu_options(self, export: str, credential: Path,
                         flag: str = "--image-opts") -> list[str]:
        host, port = self.addresses["nbd"]
        return ["--object", f"tls-creds-x509,id=tls0,endpoint=client,dir={credential}", flag,
                f"driver=nbd,host={host},port={port},export={export},tls-creds=tls0"]

    def read_log(self, name: str) -> str:
        return (self.cluster.directory / f"logs/{name}.log").read_text()
