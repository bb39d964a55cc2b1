"""The request mixes of the recorder. Each reaches a different write path."""

import random
from typing import NamedTuple

from faults.history import BLOCK_SIZE, EXTENT_BLOCK_COUNT

SECTOR_SIZE = 512


class Workload(NamedTuple):
    block_size: int = BLOCK_SIZE  # The unit that the history addresses and checks.
    clients_per_volume: int = 6
    queue_depth: int = 1  # Requests that a client submits before it waits for the replies.
    mean_think_seconds: float = 0.003
    block_counts: tuple[int, ...] = (1, 1, 2, 2, 2, 2, 4, 8)
    mixes_stripe_sizes: bool = False  # Otherwise every volume has the default.

    def draw_blocks(self, generator: random.Random, volume_block_count: int) -> range:
        """Half of the requests contend for the blocks around a boundary between stripe units."""
        block = generator.randrange(volume_block_count)
        if generator.random() < 0.5:
            block = max(0, block - block % EXTENT_BLOCK_COUNT + generator.randrange(-2, 4))
        return range(block, min(block + generator.choice(self.block_counts), volume_block_count))


WORKLOADS = {
    "mixed": Workload(),
    # Each write is a batch of its own.
    "lone": Workload(clients_per_volume=1, mean_think_seconds=0.01, block_counts=(1, 2, 2, 4)),
    # Ten or more device writes share a flush.
    "bursts": Workload(clients_per_volume=1, queue_depth=128, mean_think_seconds=0.05),
    # A gateway completes partial blocks, and coalesces the queued writes to one block.
    "sectors": Workload(block_size=SECTOR_SIZE, clients_per_volume=3, queue_depth=8,
                        mean_think_seconds=0.02, mixes_stripe_sizes=True,
                        block_counts=(1, 1, 1, 2, 3, 7, 8, 17) * 2 + (61, 128)),
    # A gateway splits a write above 64 KiB, and limits it as bulk traffic.
    "large": Workload(clients_per_volume=2, mean_think_seconds=0.1, mixes_stripe_sizes=True,
                      block_counts=(1, 2, 16, 16, 33, 64, 256)),
}
