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

## A sector that the power loss garbles

An inline record whose sectors are all new, except for a garbled one, has no older contents to prove its tear. The disk equals one on which an acknowledged record
has lost that sector before its slots were flushed. No rule can separate the two, so the record must be readable in both.

**Rule.** From format version 4, an inline record is two copies of its payload, its data, and P parity sectors, which fill its last block. P is at least 1, and one more for each
64 data sectors. Sector n belongs to class n mod P, and the pieces of each class XOR to zero. Recovery rebuilds a piece that is not current if all others of its class are. Below version 4 nothing is inline,
because 0.2.1 cannot read the parity.

**Safety.** The proof of a tear is unchanged: only a sector with intact older contents shows that a record never completed. Parity only turns unreadable records into readable ones.
Each sector that it uses validates its own generation, position and number, and a position is written once in a generation, so a rebuilt piece is the one that was written. The entry's
block checksums verify it again. A record that was never acknowledged may thus take effect, which it also could before.

| The record's sectors | Result |
| --- | --- |
| At most one of each class is not current, as with any one sector or any P adjacent ones | Readable |
| Otherwise, and one has older contents | Torn, and removed |
| Otherwise | Damaged, like a device fault. The entry stays and is repaired, or is in doubt. Older data is never returned. |

A lone 8 KiB write has P = 4 in the same 12 KiB as before, in place of four of the payload's six copies.

The simulated disk now garbles a sector in half of its power losses. The store's model test then showed the same fault in ordinary records: a payload of over four pieces has no second copy, so one
garbled sector gave every replica of the store an unknown damaged position. Those records get parity too.

**A record at the end of the ring** was two device writes. `faults.power_losses --garble` garbles a sector of each write, and in one of 56 power losses, with a destroyed host, three saved blocks under two unacknowledged writes
gave `EIO`. The disks were not kept, so that cause is inferred; a unit test reproduces it. Empty records now pad the ring's end. They are written beside the record, and replay like any others. Every other record is one buffer in one request, unless it
exceeds half of the ring. The kernel may still split a request above the device's maximum transfer size, and two garbled sectors in it can count as a device fault.

| Rejected | Because |
| --- | --- |
| Call a garbled last record torn | It drops an acknowledged write whose sector has rotted. |
| Eight parity sectors, for a garbled block of 4 KiB | A lone write would cost 3 device bytes per byte instead of 2.5. An ordinary record of one block does not survive that either. |
| Reed-Solomon | It would cover any P sectors, but needs a library, and a power loss interrupts a write at one place. |
