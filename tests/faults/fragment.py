"""Fragments the free space of a running cluster, so that a burst needs many device writes.

Usage: python3 -m faults.fragment --config FILE --gateway NAME=SOCKET --size-mib COUNT
"""

import argparse

from faults.connection import Connection
from faults.history import BLOCK_SIZE
from support.cluster import MIB, run_steadydisk

VOLUME_COUNT = 5  # Enough replica groups to fill a few nodes evenly.
QUEUE_DEPTH = 128


def fragment_volume(connection: Connection, size: int) -> None:
    """Trims two of every three blocks."""
    offsets = range(0, size - BLOCK_SIZE, 3 * BLOCK_SIZE)
    for start in range(0, len(offsets), QUEUE_DEPTH):
        pending = [connection.submit_request("trim", offset, bytes(2 * BLOCK_SIZE), index)
                   for index, offset in enumerate(offsets[start:start + QUEUE_DEPTH])]
        for wait_for_reply in pending:
            wait_for_reply()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="the client file")
    parser.add_argument("--gateway", required=True, metavar="NAME=SOCKET")
    parser.add_argument("--size-mib", type=int, required=True,
                        help="to write before trimming; about 29%% of the nodes' total capacity")
    options = parser.parse_args()
    gateway, socket_path = options.gateway.split("=", 1)
    names = [f"filler-{index}" for index in range(VOLUME_COUNT)]
    size = options.size_mib // VOLUME_COUNT * MIB
    run_steadydisk("--config", options.config, "volume", "create", *names, "--size", size)
    run_steadydisk("--config", options.config, "volume", "attach", *names, "--gateway", gateway)
    connections = [Connection(socket_path, name, lambda: False) for name in names]
    for offset in range(0, size, MIB):
        for connection in connections:
            connection.write_bytes(offset, b"x" * MIB)
    for connection in connections:
        fragment_volume(connection, size)


if __name__ == "__main__":
    main()
