"""A damaged state file counts as a lost one."""

from pathlib import Path

from support.cluster import MIB, Cluster
from support.nbd_client import NbdClient

HEADER_VERSION_OFFSET = 6


def test_gateway_starts_with_a_corrupt_header_version(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", b"a" * 4096)
    path = Path(cluster.get_processes()["gateway-0"]["data_directory"]) / "gateway.state"
    cluster.kill_processes("gateway-0")
    contents = bytearray(path.read_bytes())
    contents[HEADER_VERSION_OFFSET] ^= 0x10
    path.write_bytes(contents)
    cluster.start_process("gateway-0")
    assert NbdClient(cluster, "disk").read_range(4096) == b"a" * 4096
