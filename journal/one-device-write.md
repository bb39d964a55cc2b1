# One device write before an acknowledgement

## Problem

A batch wrote its data and then its record, [so that no tear needs a proof](bug-torn-log-tail.md). On a device that needs 5 ms, those two writes exceed the
limit of 10 ms by themselves, and after a failure a group can depend on that device. [Inline records](inline-data.md) avoided the second write only up to 16 KiB and 25 MB/s.

## Options

| Option | Verdict |
| --- | --- |
| Inline on a device that needs 2 ms | Built in `e000ff8`. It adds wear only there, but leaves the median, and four times the late writes. |
| **Inline on every device that needs 100 µs** | Chosen, in `2f42a66`. |
| The record beside its data, with fingerprints of the slots' old sectors | Not built. It writes the data once, but needs a read before each write, and takes a reverted slot for a tear. |
| Keep the data in its record for good | Not built. Sector headers displace the data, so a block would span two slots, and a ring would need compaction. |
| Stamp free slots, so that an unwritten one is recognized | Not built. The stamp is the second write. |

I found no design with one write, one copy of the bytes and a sound proof of a tear.

## What each change gains

These are virtual times from `DeviceStallFixture` with stores of 6 GiB, devices of 0.2 to 0.42 ms that stall for 20 ms every 4 s, and one with 5 ms more. Ten nodes were each paused for 250 ms, at 30,000 writes a
second. Each row is one seed with 121,000 writes, and elections still waited for a device.

| Policy | Idle p50 / p99, ms | Late writes | Longest, ms |
| --- | --- | --- | --- |
| The former limits | 1.02 / 1.26 | 165 | 88 |
| Only the slow device, 128 blocks | 1.02 / 1.26 | 32 | 27 |
| All devices, 16 blocks | 0.71 / 0.90 | 82 | 17 |
| All devices, 128 blocks, checkpoints paced until 3/4 of the journal | 0.71 / 0.90 | 9 | 13 |
| **The same, paced until 1/2** | 0.71 / 0.90 | 7 | 13 |
| That, with 32 instead of 8 batches on a congested device; not kept | 0.71 / 0.90 | 6 | 15 |

The pacing has no measurable gain here. It changed because inlining used to end at 5/8, before checkpoints lost their pacing.

**The journal did not need to grow.** I expected to need 128 MiB. A simulated store with a device of 5.3 ms stayed inline for 2 s at 160 MB/s with 48 MiB, and at 62 MB/s with 12 MiB. It had one small replica, so its
checkpoints were short. A journal that is too full gets ordinary records in its last quarter. Unpaced checkpoint steps of 512 KiB gained nothing, and were not kept.

## `storm`

Three alternating pairs ran on 32 cores, with TLS. The new build also has elections that wait for no device, so the late writes show both changes. The third pair, in parentheses, had
0.6 and 1.3 to 3.8 stolen cores, and does not count. A phase has 900,000 writes.

| | `99677c7` | `6af4679` |
| --- | --- | --- |
| Idle p50, ms | 1.06, 0.98 (1.40) | 0.69, 0.72 (1.22) |
| Idle p99 | 1.85, 1.62 (5.00) | 1.52, 1.56 (13.6) |
| Idle p99.99 | 5.47, 3.66 (23.4) | 3.45, 4.42 (35.3) |
| Storm p50 | 1.12, 1.03 (1.49) | 0.74, 0.76 (4.01) |
| Storm p99 | 2.35, 1.77 (4.66) | 1.70, 1.93 (935) |
| Storm p99.99 | 10.1, 6.19 (14.7) | 4.73, 4.70 (1,045) |
| Rebuild p50 | 1.28, 1.11 (1.62) | 0.82, 0.86 (4.86) |
| Rebuild p99 | 2.97, 2.10 (5.21) | 2.02, 2.22 (1,004) |
| Rebuild p99.99 | 13.4, 13.0 (16.4) | 5.91, 5.94 (1,047) |
| Late writes per million, idle | 19, 20 (630) | 0, 0 (23,552) |
| Late writes per million, storm | 105, 79 (718) | 0, 1.1 (182,095) |
| Their causes at the gateways, in both counted storms | 118 `gateway_stall`, 81 `election`, 34 `device`, 2 others | 1 `device` |
| Device bytes per byte of a copy, idle | 1.44, 1.45 | 2.46, 2.45 |
| Rebuild, MB/s for each survivor | 33, 41 | 35, 31 |

The storm p99 is 0.88 times the old one on average, and misses the target of 0.7. The change removes 0.3 ms from every write. The other 1 ms between p50 and p99 is 0.2 ms in the simulator, which has no CPU cost,
so it is probably queueing for threads.

`aged` ran once, with the new build. Its storm p99 was 0.99 times the fresh idle p99. It had 22 idle and 18 storm late writes, and the gateways blamed no device: 21 `primary_stall`, 14 `silent_primary`, 11 `gateway_stall` and 3 `election`.
The stalls were not traced.

## Costs

- **Wear** rises from 1.9 to 3.2 drive writes a day at 5,000 IOPS on 4 TB. A drive with power-loss protection is faster than 100 µs, and is unaffected.
- **The peak** was not compared between the policies, because the shared disk was too noisy. Above 200 MB/s inlining pauses: a saturated store on `nvme` wrote 1.06 device bytes for each byte. A device with less than 500 MB/s
  saturates before that, and relies on its batches growing beyond 128 blocks.
- **CPU.** In one profile, encoding and hashing a lone write's record took 2.6 µs, and no other function of the store over 1 µs. Removing a copy and four allocations changed nothing measurable
  (26, 20 and 21 µs of user time for a write and a read before; 25, 20 and 22 after), and was not kept. The `storm` build above included it.
- **Bulk data** above 25 MB/s is not inline, and batches complete in order. So a small write beside a bulk writer still waits for two device writes, and `LargeWriteFairnessTest` still misses its targets.
