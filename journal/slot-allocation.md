# Keeping free space contiguous

## Problem

`bench speed` wrote 1 MiB requests to the disk at 156 to 194 MB/s, against a target of 510 and 435 to
625 on a fresh store. The random writes that run first had taken the next-fit cursor once around the
device. From then on a 128 KiB entry filled whatever holes came next, and became about ten durable
writes.

Long free runs did exist. Every sequential overwrite frees one, unless its holes have been filled in
the meantime. The allocator searched only 64 words from its cursor, and filled exactly those holes.

One second of fio for each case, at depth 96 on a shared machine, gave the disk's prices:

| Operations a second | 8 KiB | 32 KiB | 128 KiB |
| --- | --- | --- | --- |
| `O_DSYNC` write | 41,000 | 32,000 | 15,700 |
| Plain write | 78,500 | 62,500 | 31,400 |

So there were two remedies: fewer writes, and plain ones.

## Policies

A throwaway program drove the real allocator with 1.3 million slots. The figures are the mean data
write in KiB, with writes limited to 256 KiB.

- *Speed* imitates that scenario on a store that is 62% full: deep random writes, then sequential ones.
- *Aged* is 85% full after three capacities of random 8 KiB writes, in batches of about 1 or 20. Then 5%
  of the data is overwritten with 128 KiB entries.
- *Healed* is the store aged in batches of 20, after one more capacity of lone writes.

| Policy | Speed: random | Speed: sequential | Aged by lone writes | Aged by deep queues | Its own small writes | Healed |
| --- | --- | --- | --- | --- | --- | --- |
| Next fit | 160 | 49 | 11 | 11 | 11 | 11 |
| Best fit for the batch | 160 | 221 | 256 | 12 | 13 | 68 |
| **That, and small writes spare the last 3% in long runs** | 160 | 212 | 256 | 55 | 12 | 161 |
| That, and they fill only the smallest holes once 3% is left | 160 | 170 | 256 | 207 | 8 | 240 |

With twice as many random writes before the sequential ones, the first column became 36, 67, 56 and 18,
and the second 18, 57, 61 and 67. The last policy thus pays for its large writes with the peak of small
ones, which is the product's main load. Best fit for each write instead of each batch was rejected on
paper for the same reason: every write of a deep queue would be its own operation.

The surprise was the last column. A lone write takes the smallest hole, and what it frees sometimes
adjoins a longer run, which it leaves alone. Ordinary load therefore defragments free space, at no cost.
That needs batches of mostly one write, as a storm node has: with two on average, only the 3% remained.

Slots are chosen as entries arrive, so a batch's size is predicted: the previous batch's, or its own so
far if that is larger. The index is one byte for each 64 slots, in a tree of at most five levels. An
allocation and a release together took 0.2 to 0.5 µs in that program, against 0.1 to 0.3 before.

## One flush for scattered writes

Under the `nvme` profile, the slowest of ten durable writes takes about 440 µs by calculation, and ten
plain writes and a flush about 450. From ten writes on, a batch therefore uses one flush. On the disk a
lone batch [would lose](inline-data.md) by it.

`steadydisk_store_benchmark traffic --capacity 512MiB --profile none --fullness 0.85 --overwrites 3`: one
store on the disk of a shared machine, aged by deep queues. Both of two alternating runs.

| | Next fit | Best fit | Best fit and one flush |
| --- | --- | --- | --- |
| Peak IOPS | 51,100, 55,000 | 41,300, 38,500 | **71,700, 78,500** |
| 128 KiB writes to the first 2% of the data, MB/s | 329, 231 | 698, 575 | **808, 1,049** |
| To the rest, MB/s | 327, 341 | 406, 439 | **744, 1,005** |
| To all of it again, MB/s | 345, 351 | 696, 785 | **934, 1,469** |
| KiB per device write in those three phases | 11, 13, 14 | 221, 19, 42 | 221, 18, 41 |

The allocator alone lowered that peak by a quarter, though it made only 6% more device writes. The
cause was not found; the flush more than repays it.

Under `nvme`, on 1 GiB at a storm node's load, the write p50 and p99 stayed at 0.40 and 0.64 ms, fresh
and aged. The peak went from 79,100 to 81,600 IOPS when fresh, and from 57,600 to 54,200 when aged.

## Larger device writes

1 MiB writes through one gateway to fresh clusters on the disk, in seven alternating rounds of 0.7 s:

| Variant | Median, MB/s |
| --- | --- |
| Device writes of up to 256 KiB | 427 |
| **Up to 1 MiB** | **476** |
| One flush for every batch of 128 KiB or more | 442 |
| Two batches in flight under congestion, not four | 429 |
| All three | 451 |

## What is left

Overwriting scattered data frees scattered holes. Once the long runs are gone, no allocator can make
large writes contiguous without moving live data, and compaction is what
[this design avoids](log-structured-store.md). The first such pass has device writes of 18 KiB, and each
further pass about doubles them.

On idle machines, `bench speed` read 1,510 and 1,660 MB/s, against 1,070 and 1,220 before and a target of
1,460. It wrote 328 and 440 MB/s, which still misses 510. In the second run the mean device write was about
120 KiB, and [the disk fell to its sustained rate](virtual-disk.md#the-disk-has-a-sustained-rate) near
the end of the phase. The peaks were 48,700 and 65,300 IOPS, where other machines had given 75,000.

To exclude a loss there, `bench speed --scale 0.1` ran on the disk of a shared machine, alternating between
two builds that differed only in the store. The new one still limited device writes to 256 KiB.

| | Before | Best fit, one flush and inline data |
| --- | --- | --- |
| Sequential writes, MB/s | 166, 143, 197 | 446, 442, 506 |
| Sequential reads, MB/s | 1,180, 1,090, 1,320 | 1,720, 1,710, 1,960 |
| Peak IOPS | 39,200, 39,200, 39,600 | 49,100, 47,200, 49,900 |
| One disk alone, IOPS | 42,100, 41,400, 34,700 | 43,800, 42,300, 44,800 |
| Write at queue depth 1, mean, ms | 0.51, 0.60, 0.54 | 0.42, 0.44, 0.58 |
