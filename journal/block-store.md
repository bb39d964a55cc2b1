# Block store: checkpoints, torn records and tombstones

The alternatives below were rejected on paper. [log-structured-store.md](log-structured-store.md) has
the one that was built, and [large-stores.md](large-stores.md) the later work on memory and restart.

## Checkpoints

A 4 TB store has a 16 GB block map, and a lone write uses a 4 KiB journal block for about 90 bytes
of changes. The journal must be recycled without rewriting the map.

| Option | Assessment |
| --- | --- |
| Write dirty extents in place | A random 8 KiB write dirties a 16 KiB array: up to 2 more bytes per client byte, against a budget of 0.1. |
| Images inside the journal | Batches complete in order, so a 128 KiB image would delay foreground writes. |
| Metadata pages in data slots | The budget is elastic, but a full, fragmented store needs slots to free slots, and recovery needs a page directory. |
| Dense deltas, and a full image started by a timer or threshold | Can deadlock. An image shows changes that are not yet durable; those wait for journal space, which waits for log space, which waits for the image. |
| **Dense deltas with four image bytes per change byte, in one log** | Chosen. The ratio holds in log order, so the space bound does not depend on how the writes are paced. |

Measured with lone 8 KiB writes on a simulated 2 GiB disk: 1.511 device bytes per client byte, and
1.519 in a second round after a snapshot. The floor for this design is 1.5.

Images are encoded when a batch is sealed, because only then does the state match a position in the
log. That CPU work is not paced, but is proportional to the batch, which is limited to 15 KiB of
changes. Only the writes go through the scheduler.

## Torn or damaged

`kUnknownPosition` stalls a group while a peer is dead, so an ordinary power loss must not produce
it. One hash for each record cannot tell a torn write from decay. With one for each sector, a sector
with intact older contents proves that the write never completed. Formatting stamps the whole
journal so that this holds on the first cycle too.

The padding of a small record was free, so it holds copies of the payload. One damaged sector then
loses nothing.

Records are chained by generation and position instead of by the previous record's hash. A sector
beyond a gap can then be validated alone, which the proof of corruption needs.

## Tombstones

Retaining a whole-extent trim block by block would cost 16 KiB for each extent and snapshot. It is
therefore a separate list of indexes for each extent, and scans return it whole so that it stays one
index on the receiver. Storing all trims as ranges was rejected: a snapshot read would search them.

Trims can add metadata without using slots, so no fixed area holds every sequence of them. The store
refuses a trim when its metadata is at the limit. A store whose slots are full still trims.

## Restart time of the first version

A 128 GiB simulated store was filled to 94%, then restarted after each of four rounds of 800,000
random writes. The times are CPU seconds on a busy machine, and include the simulated disk. Each
restart read 0.8 to 1.1 GB.

| Variant | Restart, s |
| --- | --- |
| Words decoded and loaded one at a time | 4.6, 3.3, 5.1, 5.2 |
| Word vectors copied whole, arrays loaded and slots collected in plain loops | 3.1, 3.1, 3.8, 2.9 |

The guess was that decoding dominated. At 32 GiB the faster copy alone made no difference above the
noise (0.6 to 1.4 s before, 0.8 to 1.5 s after). A profile of the whole run, writes included, is led
by `insert_version`. That extrapolated to 100 s for 4 TB.

## Allocation

In the same runs, a batch of eight 8 KiB writes was 2.0 device writes on fresh space and 8.5 on the
aged store: the allocator keeps each write contiguous, but not the batch.
[slot-allocation.md](slot-allocation.md) has its replacement.

## Latent damage

Only a restart read the journal and the checkpoint log, which is the one time when the state is not
in memory to repair them from. [One simulator seed](bugs.md) stalled on a damaged block in the part
of the journal that was not in use.

| Repair | Assessment |
| --- | --- |
| Rewrite the damaged block in place | A checkpoint page cannot be reproduced, and the write of an unused journal block races with the journal's head. |
| Take the store out of service | A rebuild of 4 TB for one sector. |
| **Write padding records until the damage is behind** | Chosen. It adds no write path: the journal overwrites its own block, and a forced pass releases the page. |

The price is up to one cycle of the journal, 128 MiB, or one pass, 12 GB on 4 TB, as paced work. The
padding also brings the journal's head to a damaged block. A power loss during that one write gives
`kUnknownPosition`, as it would have when client writes got there.

The scrub reads while the journal writes, so it skips the blocks written during a read, and the pages
released during one. A live journal block must be current, not merely intact, which finds lost writes.
The first 300 simulator seeds found 125 damaged blocks.

## Tests

The reference model passed its 2,000 seeds on the first run, so three faults were injected. Ignoring
the generation, and keeping a superseded version after a merge, each failed it. Checkpointing
batches that are not yet durable did not: a crash may preserve those, and their data is verified as
part of a tail.
