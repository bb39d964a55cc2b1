# A power loss that destroyed one 4 KiB sector stopped every volume

Found by an independent tester (a model) of restarts after a power loss.

**Symptom.** A power loss garbled or zeroed the 4 KiB sector that each drive was writing, or made it unreadable. If that was the
first block of a journal record on two nodes, every volume stopped until a salvage, idle ones too. If it was the last block of an
inline record, the saved contents of the write's blocks gave `EIO`.

**Cause.** [Parity](bug-torn-log-tail.md#a-sector-that-the-power-loss-garbles) covered 512 bytes, and most records were one block. A destroyed
block could thus be a whole acknowledged record, so recovery had to report unknown damage. The simulated disk garbled only 512 bytes too.

## Fix

From format version 5, the loss of any one block leaves a record readable, or provably unacknowledged.

- A record has at least eight parity sectors. Sector n is in class n mod P, so the sectors of a block are in different classes, and any block can be rebuilt.
- A record thus has at least two blocks. The header comes from either, and older contents in either prove that the write never completed.
- Padding is empty records of two blocks. No record starts in the ring's last block, which recovery skips whatever it holds.
- A recovery rewrites the whole ring, so repeated power losses can destroy adjacent blocks. Its generation is marked and has no record, so its end counts as clean.
- The tear proof is wrong for an older record of one block, so recovery must know each position's layout. At the rise, the journal seals its open batch in the old layout.
  Only the checkpoint that reaches the end of that batch stores version 5, and later batches wait until both superblocks have it.
  So a superblock's version is that of all its live records, and an older release refuses the store before it can meet a new one.

| Rejected | Because |
| --- | --- |
| The new layout's first position in the superblock | The journal advances while that superblock is written, so the position needs the same wait, or a second checkpoint with unprotected records before it. |
| Padding records of one block, skipped if the next block starts a record | The padding and the record are two device writes, and each can lose a block. |
| All spare sectors as parity, as in version 4 | A small payload would have two copies instead of nine. |
| No inlining | It leaves records of one block, whose loss stops every volume. |
| A mirrored ring, or a commit record | Each needs a second device write. |

## Tests

The simulated disk and the FUSE device now damage one block of each unfinished write. Before the fix, 3 of 100 simulator seeds, every shard of
`StoreModelTest`, and the first power loss of `faults.power_losses --damage-blocks` failed.

`JournalBlockLossTest` combines six kinds of record, their distance from the ring's end, the overwritten contents, each damaged block, three
kinds of damage, and each subset of unwritten blocks. The other tests of its file cover record sizes, double damage and the rise. Each of eight
mutations of the rules above fails one of them. `test_interrupted_records.py` has the tester's two cases.

After the fix, 1,000 seeds passed, as did 200 power losses of five real nodes with `--damage-blocks`: 100 of the `mixed` workload, and 50 each of
`lone` and `bursts`. In a third of them one host was late, and in a third one was destroyed.

A first run of the 100 ended after 36, with full stores. The restarted gateway counted the recorder as the reader of a snapshot, which it had
probably closed just before the power loss, and so every deletion was refused. The 200 power losses then ran with forced deletions, which the harness does not keep.

## Cost

Device KiB for each of 20,000 lone writes to a simulated store of 6 GiB, with checkpoints:

| Write | Version 4 | Version 5 |
| --- | --- | --- |
| 4 KiB, inline | 12.1 | 16.1 |
| 8 KiB, inline | 20.1 | 24.1 |
| 4 KiB | 8.1 | 12.1 |
| 8 KiB | 12.1 | 16.1 |

The number of device writes for a batch is unchanged. The ring holds half as many small records, so checkpoints are up to twice as frequent.

A store's writes wait once for the checkpoint of the rise. At 7,500 writes a second on a simulated device of 300 µs, the longest wait was 3.2 ms instead of 0.35.

The smallest store's ring always takes a change of 234,112 bytes, instead of 241,192.

`OverloadTest.DeepQueuesKeepTheThroughputAndStarveNoVolume` needs 75% of the peak, and its default seed now has 74.5%. Over 20 draws of the disks' latencies,
it has 73 to 81% at version 4 and 73 to 78% at version 5, with a mean of 76% in both, so the layout is not the cause. Halving the gateway's smallest batch made it far worse.

Stores below version 5 keep the bug. Two destroyed blocks of one record still count as a device fault.

**Review.** An independent reader (a model) of this rule and of the checkpoint log's found three gaps:

- On a store below about 150 MiB, an inline record above half the ring wrapped as two writes, and each could lose a block. Such a record is no
  longer inline (`JournalDamageTest.WriteOfHalfTheRingCanLoseABlockOfEachDeviceWrite`). A record of metadata alone can still be that large.
- The ring's reset had up to 128 writes in flight, but a start tolerates only 32 unreadable blocks. It now has 16. An independent tester (a model) had meanwhile stopped three nodes with 16 GiB devices for good that way;
  its script passes with the fix, and so does `LargeJournalTest.RecoveryHasFewUnflushedWrites`.
- A checkpoint page that failed only its first reads made the store refuse to open. The log is now replayed once more. This has no test.
