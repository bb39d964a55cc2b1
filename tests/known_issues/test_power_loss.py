"""Power losses after which intact data is not served."""

import mmap
import os
import time
from pathlib import Path

from known_issues.expectations import expect_replies, fails_sometimes
from known_issues.steps import BLOCK_BYTES, create_disk, get_store_path
from support.cluster import MIB
from support.journal import SECTOR_HEADER, get_journal_blocks
from support.process_cluster import ProcessCluster

# A group waits for up to 15 s for a voter or a doubtful write.
RECOVERY_SECONDS = 25


def garble_next_journal_block(store_path: Path) -> None:
    with store_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        blocks = get_journal_blocks(len(store) // BLOCK_BYTES)

        def get_position(block: int) -> int:
            return int(SECTOR_HEADER.unpack_from(store, block * BLOCK_BYTES)[0])
        end = last = max(position for position in map(get_position, blocks) if position < 1 << 40)
        while get_position(blocks[end % len(blocks)]) == last:
            end += 1
        # One intact block of a record proves that it is torn, and the first may be padding.
        for position in range(end, end + 3):
            store.seek(blocks[position % len(blocks)] * BLOCK_BYTES)
            store.write(os.urandom(BLOCK_BYTES))
        store.flush()


@fails_sometimes
def test_status_is_ok_only_after_a_damaged_journal_is_repaired(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(capacity_bytes=256 * MIB)
    clients = [create_disk(cluster, 32 * MIB, os.urandom(MIB), f"disk-{index}")
               for index in range(8)]
    nodes = cluster.list_names("node")

    def wait_for_first_ok() -> None:
        deadline = time.monotonic() + 180
        while (status := cluster.get_status())["health"] != "ok" or status["degraded_group_count"]:
            assert time.monotonic() < deadline, status["causes"]

    for index in range(6):
        damaged, late, *others = nodes[index % 4:] + nodes[:index % 4]
        cluster.wait_until_healthy()
        time.sleep(1.5)
        cluster.kill_processes(*nodes)
        garble_next_journal_block(get_store_path(cluster, damaged))
        for name in (damaged, *others):
            cluster.start_process(name)
        time.sleep((0.7, 1.0, 1.4)[index % 3])
        cluster.start_process(late)
        wait_for_first_ok()
        cluster.kill_processes(*nodes)
        for name in (damaged, *others):
            cluster.start_process(name)

        with expect_replies():
            for client in clients:
                client.read_range(MIB // 2, 0, RECOVERY_SECONDS)
        cluster.start_process(late)
