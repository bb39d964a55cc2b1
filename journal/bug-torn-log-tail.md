# A power loss and a missing host stalled a group and lost saved blocks

Found by an independent tester (a model) of the block store.

**Symptom.** A power loss tore two writes to the end of a database's log on one backup, and another host did not
return. The whole group waited, and after `node remove --force` an acknowledged write gave `EIO`. One torn write that
was never acknowledged, and an empty disk in another host, also made saved blocks unreadable. A flushed slot that a
device had reverted was taken for a tear, and reads returned older data.

**Cause.** A batch wrote its record in parallel with its data. Recovery had to guess whether unreadable data was torn
or corrupt, and [could prove only most tears](torn-writes.md). The simulator accepted every loss and stall that
followed from an unproven one.

**Fix.** The record is written once its data is durable. With a shared flush, the order is the plain writes, the
flush, and then the durable record. An inline batch needs no order: a sector of its record that was never written is
proof of the tear. So an unreadable entry now means a device fault.

The proof by a slot's previous contents is unsound, and no longer needed for new records. Dropping it for all
records would turn the tears of a power loss just before an upgrade into doubts. Older releases set bit 1 of each
journal generation, so new ones clear it, and recovery uses that proof only where it is set. No format changes.

The simulator now allows a lost block or a stall only for a write that `tail_rot` has corrupted, and only at that
write's offset in the volume.

**Tests.** The three of `WriteOrderTest` fail without it. `TornWriteTest` now converts its store to the older
release's generation.

**Cost.** An ordinary batch takes two durable writes in sequence instead of in parallel, so the device's part of a
write's latency doubles. Inline batches, which are small writes below 25 MB/s for each store on a device that needs
100 µs, are unchanged. A batch with a shared flush has one more durable write.

`bench storm` with TLS, in three alternating runs on a quiet EPYC of 32 cores:

| | 0.2.0 | With this fix |
| --- | --- | --- |
| Idle write p50, ms | 0.70, 0.65, 0.81 | 1.00, 1.02, 1.15 |
| Idle write p99, ms | 1.49, 1.41, 1.78 | 1.78, 1.79, 2.14 |
| Write p99 in the storm, ms | 1.64, 1.25, 1.73 | 1.77, 2.06, 2.45 |
| Write p99 during the rebuild, ms | 2.09, 1.47, 2.07 | 2.08, 2.33, 2.86 |
| Its ratio to idle, which P5 limits to 3 | 1.40, 1.04, 1.17 | 1.17, 1.31, 1.34 |
| Writes above 10 ms in the storm, per million | 51, 2, 10 | 57, 103, 67 |
| Writes above 10 ms that waited for a takeover, per run | 12, 5, 7 | 40, 51, 42 |
| Rebuild, s | 6.6, 5.8, 8.0 | 6.3, 7.9, 8.8 |

A write also passes a busy device's queue twice. Beside a bulk writer, the simulated latency of another gateway's small
writes is 1% above its target, and yielding gains 0.3 ms instead of 0.4. Those targets of `FairnessTest`, and that of
a congested device's wait, remain as expected failures. A congested device now gets eight batches instead of four, which
are as many writes as before.

**What remains.** A device that garbles a sector during a power loss can still leave an inline entry unreadable.
