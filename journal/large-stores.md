# Large stores: memory, restart and latency at 4 TB

The goals were 4 GiB of memory per TiB with a week of nightly snapshots, a restart within 30 s, and a
p99 within 1.25× of a small store's during checkpoints and a snapshot deletion. The first version had
16 bytes for each newest version, a B-tree for the retained ones, and a restart that extrapolated to
100 s. [earlier-figures.md](earlier-figures.md#large-stores) has the figures.

All runs below are `steadydisk_store_benchmark metadata`, on a shared VM whose other cores were
compiling. A cache miss cost several hundred nanoseconds there. Single runs, so only large
differences count.

## The benchmark

Writing a week of history would take hours, so a generator writes the checkpoint log of such a store
directly, with random slots. The real store recovers it, and takes client writes until its own
checkpoints have replaced that log: 23 million writes at 4 TB. Only then is it crashed and timed. A
restart from the generated log alone has no changes to replay, and would have hidden the main cost.

Each stage is a new process, because a restart into the previous heap takes no page faults.

## Memory

| Design | Bytes per version | Result |
| --- | --- | --- |
| Newest: a 64-bit index in every entry | 16 | The whole budget, before any snapshot. |
| **Newest: 32 bits, and a second array for the upper halves once one is needed** | 12 | Chosen. A group at 1,000 writes a second needs that array after 50 days, the average one after 13 years. |
| Retained: a B-tree | About 24, calculated | Over the budget once a third of the slots are retained. |
| Retained: sorted vectors with exact capacity (`84d9d65`) | 17, plus the heap's fragments | `malloc` was 18% of the write path's CPU. Loading them on several threads would also have stranded them in other threads' arenas. |
| **Retained: pooled chunks of 1 KiB that share with two neighbors before they split** | About 18 | Chosen. One size cannot fragment. |
| Retained versions on disk | | Not built. The budget holds without it, and a snapshot read stays one lookup. |

The pool did not remove the time in `malloc`, which stayed at 13 to 15%. That was a wrong guess: it is
probably cache misses on small blocks. Huge pages were no clear gain on this VM either. The host takes
free huge pages back, so the first touch of 2 GB cost 2.5 s in one run and 0.1 s in another.

A journal of full records queued seven times its size as checkpoint frames, about 0.6 GiB after an
overload. Batches now wait at 64 MiB. That alone took a 512 GiB store from 2.66 to 1.89 GiB, and
shortened the serial replay of its journal.

## Restart

| Change | Its own effect |
| --- | --- |
| The log starts at the previous image of the replica in progress, not at the previous pass | It holds one pass instead of one to two. At 4 TB that is 14 GB instead of up to 28, by calculation. |
| Dense images, which are the array's bytes | A quarter less to read for the newest versions. |
| With both, on one thread | 7.3 to 8.6 s for 256 GiB, and 15.6 s for 512 GiB: still about 110 s for 4 TB. |
| Eight threads, and six image bytes per change byte instead of four | 9.7 s for 512 GiB, most of it the journal's replay. The ratio cuts the changes by a third, and costs 0.024 device bytes per client byte. |
| The bound on queued frames | 3.2 s for 512 GiB, and 17.6 s for 4 TB. These two ran on reserved cores, which explains part of the gain. |

The expectation was that reading less would suffice. The profile showed otherwise: a replayed write
costs about five dependent cache misses, and claiming a slot costs one more. An estimate for one
thread with software prefetching came to 29 to 45 s, so that was not built.

Replicas are independent, so the replay splits each 128 MiB of the log by replica, and applies the
parts as parallel tasks while the next window is read. The simulator runs the same tasks in sequence.
The restart is now near the device's limit: 13.9 GB at the `nvme` profile's 1 GB/s.

## Latency

The first 4 TB run missed its goal. The reclaimer's steps only compute, so no device operation ever
overlapped one, the scheduler saw no harm, and it let them fill the thread. The scan after a restart
did the same.

| Reclaimer | Store | Write p99 during a deletion, ms | Freed, GB/s |
| --- | --- | --- | --- |
| | 6 GiB, no deletion | 0.66 | |
| Steps of 1,024 versions, paced only by the scheduler | 4 TB | 1.39 | 16 |
| Steps of 256, each followed by a pause of seven times its duration | 4 TB | 0.66 | 1.7 |

A nightly deletion on a full 4 TB store frees about 240 GB, so it now takes about two and a half minutes, by calculation. An
idle node does not pause.
