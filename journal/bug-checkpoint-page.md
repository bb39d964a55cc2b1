# One bad page of the checkpoint log stopped a node for good

## Who found it

An independent tester (a model) of recovery.

## How it showed

One page of the log was unreadable, or had a flipped bit, on each of two nodes. After a power loss both exited at
each start, and 8 of 8 volumes needed a salvage. The scrub reads the log only every 7 days.

## Cause

The log had one copy, and a replay needs all of it. So did the index of an overflowed log.

## Options

| Option | Verdict |
| --- | --- |
| A second log | The geometry has no space for it. |
| A frequent scrub | It only narrows the window. |
| Parity pages between the log's pages | Tried, and rejected by an independent review (a model): a stale parity page near `log_start` passed as valid, and the store opened with a part of its state. It also takes capacity from a full store, and protects old pages only after a whole pass. |
| The parity of the whole live log, beside the superblocks | Chosen. The pages and the capacity are unchanged, and one checkpoint protects an upgraded store. |

## Fix

The store keeps a running XOR of its pages at every version, and its value at each possible start of the log. The XOR of
two such values is the parity of the live pages, so no released page is read again. A replay recomputes them. From
version 5, each checkpoint writes that parity beside its last pages, to the place that the durable superblock does not name.

One superblock sector holds the log's range, its last page's hash and the parity's hash, so stale parity never matches.
Correctness does not rest on the parity anyway. After a failed replay, `PageRebuilder` follows the hash chain backwards
from the superblock, which finds an intact but stale page too. Forwards, either of two neighbors could be the stale one.
It rebuilds the four pages that end there, and compares them with the chain. A second replay then verifies the whole log
from an empty state. The pages are rewritten only after the ownership checks.

There are four parity blocks because a flash page commonly has 16 KiB. Damage that spans more is refused without a write.

The overflow index gets a second chain. If no block is free for it, the checkpoint omits it instead of failing.
The superblocks and the lease claims already had two copies, and a test now damages every block of their area.

## Test

`test_volume_survives_one_bad_checkpoint_page_on_each_of_two_nodes`, `CheckpointDamageTest`, `LongCheckpointLogTest`,
`CheckpointOverflowTest.OverflowPagesAndIndexBlocksAreRepaired` and `ReplayStartsTest`. The damage includes each page's
earlier contents, from previous laps and from interrupted checkpoints.

## Cost

Each checkpoint has one more write of 16 KiB, in parallel with its last pages. Each page is XORed once when it is written
and once in each replay. The parities take up to 4 MiB of memory. For that bound the store keeps at most 256 possible
starts, which lengthens the log by less than 1%. A start that meets damage reads the log up to three times.
