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
