"""Access to the journal of a stopped node's store. See docs/internals/store-format.md."""

import mmap
import struct
from pathlib import Path

BLOCK_BYTES, SECTOR_BYTES, PIECE_BYTES = 4096, 512, 472
# The record's position, its payload size and the sector's number.
SECTOR_HEADER = struct.Struct("<16xQ8xIH2x")
INLINE_BLOCK_COUNT_OFFSET = 39  # Within a sector.


def get_journal_blocks(block_count: int) -> range:
    return range(32, 32 + min(max(block_count // 128, 64), 32768))


def count_inline_records(store: mmap.mmap) -> int:
    """Counts the records with inline data that the journal's ring holds. The node may run."""
    blocks = get_journal_blocks(len(store) // BLOCK_BYTES)
    record_count = 0
    for ring_index, block in enumerate(blocks):
        position, _, number = SECTOR_HEADER.unpack_from(store, block * BLOCK_BYTES)
        # A garbled sector does not name its own position.
        record_count += (number == 0 and position % len(blocks) == ring_index
                         and store[block * BLOCK_BYTES + INLINE_BLOCK_COUNT_OFFSET] > 0)
    return record_count


def destroy_inline_copies(store_path: Path, data: bytes) -> None:
    """Garbles the data of each record that has `data`, so that no recovery repairs its slots.

    The first 64 bytes of `data` must be unique.
    """
    with store_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        blocks = get_journal_blocks(len(store) // BLOCK_BYTES)
        sectors = {offset: store[offset:offset + SECTOR_BYTES] for offset in range(
            blocks.start * BLOCK_BYTES, blocks.stop * BLOCK_BYTES, SECTOR_BYTES)}
        # A sector boundary can split only one of the halves.
        positions = {SECTOR_HEADER.unpack_from(sector)[0] for sector in sectors.values()
                     if data[:32] in sector or data[32:64] in sector}
        for offset, sector in sectors.items():
            position, payload_size, number = SECTOR_HEADER.unpack_from(sector)
            if position in positions and number >= 2 * -(-payload_size // PIECE_BYTES):
                store[offset] ^= 1
