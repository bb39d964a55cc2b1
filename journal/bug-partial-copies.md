# Two copies that were corrupt in different blocks lost the whole write

Found by an independent tester (a model) of device faults.

**Symptom.** After a power loss, each holder of an acknowledged write had one corrupt block, and not the same one. Every block of
the write gave `EIO`. So did an intact write behind a corrupt one on a late holder, if the other copy was corrupt.

**Cause.** One corrupt block makes the whole entry unreadable. Repairs use only applied versions, and a substitute or an installed state
then frees the suspended entry with its intact blocks.

**Fix.** A restarted member reads its suspended writes block by block, and keeps them in memory until those blocks are applied and intact.
It sends them to each member that probes or seals it.

| Use | Why it is safe |
| --- | --- |
| An unreadable entry is restored once each block has a copy, on the last row's condition | The result is the entry that the member had stored, as after a transient read error. The position identifies the write, and substitutes are never sent. |
| A corrupt version of the original is repaired | The version has that position and checksum. |
| A block of a doubtful write is repaired, if two voters have sent a copy, or the spare and a voter whose hedged position covers it | Such a write may have been acknowledged, so [no member undoes it](bug-unreadable-copies.md). It cannot end up partly undone, and the voters cannot diverge. |

The first version accepted any two holders. An independent reading (by a model) found that voters then diverged: a write on the spare and on a
voter without a hedged position was never secured, so one voter undid it while another restored it. Its random test is now in `RandomOutageTest`.

A member denies an entry that [an older release may have torn](bug-write-torn-twice.md), so it does not send that. The copy travels as a
`SpareOffer` with a zero last position, which 0.2.0 ignores. No format changes.

| Option that was not built | Why not |
| --- | --- |
| Fetch from the suspended tail before the substitution | Misses a late holder, and a holder that has applied the write. A fetch names no term. |
| Keep the intact blocks in the substitute | It needs the previous contents for the undo, and a block has one version at an index. |
| Wait for a silent holder if any block is intact | One flipped bit and one dead host would stall the group. |
| Use a copy whenever the version would be declared lost | A member that was reported as lost can return and deny the write. Other voters would then undo it. |

**Tests.** The 11 of `PartialCopiesTest` and `DifferentCorruptBlocksTest` fail without it. So did 80 of 80 runs of `RandomOutageTest` with
different corrupt blocks, of which 5,000 now pass. `test_corrupt_tail_blocks.py` uses real processes. `tails.pml` has a counterexample
without the second holder, and one without the hedged position.

**Cost.** Only after a restart with an unreadable entry: one read for each of its blocks, and the suspended writes in memory and in the
answers to probes.

**What remains.** A holder is silent for 15 s, so the other stores a substitute. If that one and the third voter restart before the first returns, its intact
blocks are gone, and those that the first has corrupt give `EIO`.

## An attempt to keep the copies on the device

The substitute's slots must hold the previous contents, so the intact blocks need a record of their own. A prototype of 170 lines appended each member's copies, its own and the
received ones, to the node's metadata record, up to 256 KiB for a store. It changed no rule. The expected failure in `PartialCopiesTest` passed, and so did 2,000 runs of
`RandomOutageTest` with different corrupt blocks in which members also stop.

It is not in the product:

- The suffix changes a stored record, so a store that has one needs format version 3, which 0.2.0 refuses.
- A member cannot know whether the late holder's copy is corrupt too. So one corrupt block and one silent host put the suffix on both survivors, where it
  stayed for the ten minutes of the test, and would stay until that host returned. One ordinary fault would thus prevent a rollback, to save blocks from two corruptions and a second restart.
- Writes beyond the bound would still be lost.

| Option that was not built | Why not |
| --- | --- |
| Use the late holder's copy alone for the blocks that it has intact | A voter with a [different doubt](bug-different-doubts.md) could undo the other blocks, which tears the write. |
| One survivor keeps the intact blocks in its substitute, and the other the previous contents | The saved data then has one copy. |

Version 4 [gives these copies a record](suspended-tail.md#rule-2-partial-copies-are-durable).
