# Why `storm-disk` was slower idle than in the storm

In the [baseline](baseline.md), the idle write p99 was 2.6 to 4.5 ms and the storm's 2.3 to 2.6. The
target for idle is 1.95 ms. The suspects were checkpoints, the scrub, the first write to pre-written
space, the number of flushes, and after-effects of the initial fill.

## The cause is the virtual disk

fio reproduces it without the product, on an otherwise idle VM. Six files were zero-filled with
30 GiB and then written with 18 GiB, as the scenario does. Then each received 750 durable 8 KiB
writes and 750 durable 4 KiB writes a second, as a store does, in windows of 4 s.

| Seconds after the fill | 0 | 5 | 9 | 13 | 18 | 22 | 26 | 31 | 35 | 39 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of one write, ms | 4.95 | 1.11 | 3.78 | 1.84 | 4.23 | 0.95 | 0.79 | 0.72 | 0.81 | 0.78 |

For about 22 s the disk is slow in bursts, presumably while its host writes the 48 GiB back. The idle
phase runs from 10 to 40 s after the fill, so it includes 12 s of that. The storm comes afterwards.

The slow windows happened to be those that wrote to zero-filled space, so the first guess was that the
host had made holes of the zeros. But the later windows of that kind were fast. A separate test found
no difference between the first write to a zero-filled file, to a file of random bytes, and a second
write: p99 0.26, 0.28 and 0.25 ms.

The scenario is fixed, so its warm-up was not lengthened. The product cannot write less beforehand
either, since space that is not pre-written makes a durable write 2.5 times slower.

## What a durable write costs there

The disk has a write cache and no FUA, and its ext4 has no journal. A durable write is the data, then
the inode's block whenever the modification time has changed, then a flush. Once the disk has settled:

| Writes of one batch | p50, ms | p99, ms | Disk writes per batch | Flushes per batch |
| --- | --- | --- | --- | --- |
| Data and record, each with `O_DSYNC`; latency of one | 0.33 | 0.79 | 2.8 | 1.5 |
| One write of 12 KiB with `O_DSYNC` | 0.30 | 0.73 | 1.4 | 0.9 |
| One write that is not durable | 0.11 | 0.27 | 1.0 | 0 |

Durability costs two thirds of the time however the batch is written. Two plain writes and one shared
`fdatasync` were not adopted. With a lone batch they averaged 348 µs against 369, and in the store
benchmark on a busy disk they had the higher median in two pairs of three. On a device with FUA or
power-loss protection they would add a second round trip to every write.

Flushing through another file would skip the inode's block, but is correct only on some file systems.
A block device has no inode to write.

## Later runs on a shared disk

Two full runs at commit `5a71e35` shared the disk with builds, which wrote up to 800 MB/s. The idle
write p99 was 5.7 ms in the first, and 1.87 ms in the second, whose idle phase was mostly undisturbed.
Their storms had a p99 of 1,456 and 565 ms, and their rebuild intervals 1,460 and 34 ms. The foreign
writes overlap those phases, so the runs neither show nor exclude a regression.

A third run had twice the product's own disk writes in every phase, and an idle p99 of 142 ms. The
scenario needs a disk to itself.

## A probe beside the run

After [inline data](inline-data.md), `storm-disk` ran once on each of two idle machines. A separate
process made about 230 durable 12 KiB writes a second to its own file. The table has its p99 in each
window of 5 s, and the median over that window's 100 ms intervals of the product's write p99, in ms.
The idle phase starts at 0 and the storm at 30.

| Second | -10 | -5 | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e18c0de`, probe | 1.1 | 1.0 | 0.9 | 0.9 | 1.0 | 0.9 | 0.9 | 0.9 | 1.3 | 1.5 | 1.3 | 1.0 | **6.7** | 1.5 |
| Product | 1.7 | 1.6 | 1.5 | 1.5 | 1.4 | 1.4 | 1.3 | 1.4 | 1.5 | 2.0 | 1.5 | 1.5 | **5.9** | 1.4 |
| `2d7390f`, probe | **5.6** | **5.5** | **5.5** | **4.5** | 0.7 | 0.7 | 0.8 | 0.7 | 1.1 | 1.1 | 0.9 | 0.8 | 0.7 | 0.8 |
| Product | **5.8** | **5.4** | **5.8** | **4.0** | 1.1 | 1.1 | 1.1 | 1.1 | 1.4 | 1.3 | 1.1 | 1.1 | 1.0 | 1.1 |

| | Idle p50 / p99 | Storm p50 / p99 | p99 in the rebuild | Rebuild, MB/s |
| --- | --- | --- | --- | --- |
| Before, median of three | 0.82 / 2.56 | 0.84 / 2.26 | 2.70 | 224 |
| `e18c0de` | 0.66 / 1.49 | 0.71 / **4.98** | 1.81 | 220 |
| `2d7390f` | 0.59 / **4.27** | 0.62 / 1.26 | 1.40 | 341 |

Each run missed a target, and each miss is a window in which the probe was as slow as the product. The
product's load was the same in those windows as in the fast ones: the first came after the rebuild had
ended, and the second is the 20 s after the fill. Otherwise the product is 0.2 to 0.7 ms above one bare
write. The second run also has other changes, among them to the pacing of rebuilds.

## The disk has a sustained rate

The kernel's counters during a `bench speed` at `2d7390f` show a limit of about 520 MB/s after each burst:

| Work | MB/s written to the disk |
| --- | --- |
| Zero-filling the files: the first 6 s, then 24 s | 2,060, then about 520 |
| The volumes' first write: about 10 s, then 18 s | 1,000 to 1,840, then about 500 |
| Sequential writes: 6 s, then 2 s | 1,440 to 2,070, then 590 |

Zero-filling is plain writes of 4 MiB, so the limit is not the store's. The sequential phase averaged
440 MB/s for the clients, and 570 before the limit. The target of 510 derives from the burst rate. At
`e18c0de` the phase averaged 328 MB/s, with a similar drop, and at `--scale 0.01` 590.
