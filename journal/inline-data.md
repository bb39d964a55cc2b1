# One device write for a lone write

## Problem

On the VM's disk an 8 KiB write at queue depth 1 took 0.64 ms, against a target of 0.45. Each copy
made two durable writes, data and record. The disk has a write cache and no FUA, so each of them is a
write followed by a flush, and the kernel runs one flush at a time.

## Options

A throwaway program wrote to three files from three polling threads, as three nodes do, and
alternated between the variants every 50 writes. The figure is the median time in µs until two of the
three files were durable. The machine was shared, but its disk was quiet.

| One copy's operations | Run 1 | Run 2 | One file alone |
| --- | --- | --- | --- |
| Data and record with `RWF_DSYNC`, as before | 316 | 320 | 196 |
| The same, adjacent on the disk | 311 | | 198 |
| Two plain writes, then `fdatasync` through io_uring | 362 | 393 | 230 |
| Two plain writes, then a blocking `fdatasync` | 307 | 324 | 146 |
| One 12 KiB write with `RWF_DSYNC` | 247 | 225 | 134 |
| That, with a plain 8 KiB write beside it | | 258 | |
| **That, with the plain write afterwards** | | **228** | |
| One plain write, which is not durable | 101 | 94 | 68 |

The expected winner was two plain writes and one flush. It lost: io_uring hands `fdatasync` to a
worker thread, which is woken twice, at about 45 µs each. `RWF_DSYNC` starts its flush on the core that
took the interrupt. A blocking call cannot be made on the event loop, and gains nothing with three files.

That leaves one durable write for each copy, in one of two places:

| Place | Assessment |
| --- | --- |
| The record beside its data, among the slots | Not built. It needs a free run of three slots and leaves a hole of one. Recovery would have to tell records from client data, and could no longer tell a torn record from a damaged one by the older contents. |
| **The data inside the record** | Chosen. The data is written twice. |

## Design

- **The data is cut into the journal's self-validating sectors.** Raw blocks would make the ring's next
  cycle look damaged. 8 KiB needs 18 sectors, which leaves six copies of a small payload in 12 KiB, the
  size that data and record had together.
- **Missing inline data does not invalidate a record.** It equals a torn data write, which recovery
  already handles. One damaged sector therefore still cannot cost the store.
- **Slots are written at once after the record, without a flush.** Writing them beside the record would
  need no reads from memory, but loses a third of the gain. Collecting them into large writes was not
  built: they go to [scattered holes](slot-allocation.md), so they would be a burst of small ones.
- **It applies under 25 MB/s for each store**, about 3,000 writes a second, and where a durable write
  takes at least 100 µs. A storm node receives 61 MB/s, so the limit of 1.6 device bytes per client byte
  holds there. Below the threshold the figure is 2.55, and the added wear is at most 25 MB/s. A rule of
  "no batch in flight" was rejected on paper: it is true for 7% of a storm node's writes, and for most
  on a drive with power-loss protection, which gains nothing.

A mistake: the first version also inlined into a nearly full journal. In 2,000 simulator seeds, whose
journals are as small as 64 blocks, a batch found the journal full 11,672 times instead of 145. With
inlining only below 5/8 of the ring, it was 1,404.

The simulator's durability checker had to learn to find client sectors inside a record. Its first
version noted one volume block for each device block, and falsely failed 887 of 2,000 seeds. It still
catches the three seeded bugs that acknowledge too early, on the first seed.

## Gain

Four clusters on the disk of a shared machine, driven by fio in turn, seven rounds of 0.3 s. Medians of
the rounds, in µs. "Before" also lacks the new allocator.

| | Write at depth 1, p50 / mean | Write at 1,000 IOPS, p50 / mean | Read at depth 1, p50 |
| --- | --- | --- | --- |
| Before | 610 / 645 | 651 / 696 | 185 |
| **Inline** | **485 / 511** | **552 / 617** | 177 |
| Inline, polling for 1 ms | 489 / 514 | 552 / 619 | 185 |
| Inline, polling for 2 ms | 460 / 483 | 561 / 616 | 181 |

The end of the poll window was a suspect, and explains at most 30 µs. The default stays at 500 µs.

On an idle machine at `e18c0de`, `bench speed` had a median of 0.486 ms and a mean of 0.51. At `2d7390f`
they were 0.466 and 0.60, with a p99 of 3.7 ms just after the disk had throttled the initial fill.
[virtual-disk.md](virtual-disk.md) has `storm-disk`.

## What is left

| Part of a write | µs | Source |
| --- | --- | --- |
| Three durable writes, until two are done | 230 to 260 | The throwaway program |
| The file's modification time | About 25 | 110 µs for each file's first write in a 4 ms tick, about a quarter of them |
| Primary to backup and back | 65 to 80 | The gateway's stage histograms |
| Gateway to primary and back | 50 to 65 | The same |
| NBD socket, and waking the load generator | About 60 | The client's median less the gateway's |
| Sum | 430 to 490 | The measured median is 486 |

The modification time sends the write to an io_uring worker, and this ext4, which has no journal,
writes the inode before the flush. A block device has neither cost. The target of 0.45 ms lies inside
that range, and two of [three small runs](slot-allocation.md#what-is-left) met it. The store has no
operation left to remove.

A read is 65 µs of device, at most 50 µs of network and daemons, and 60 µs of NBD socket and client.
Its target of 0.13 ms leaves nothing for the daemons while the client sleeps.
