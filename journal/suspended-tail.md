# Recovery keeps the suspended tail

## Problem

After a restart, an unreadable entry and its successors are suspended. Two steps removed them from the store, although they can be the last
copies of acknowledged writes: the install of a primary's state, and the substitution of a doubtful write. A third loss was prevented only by a stall.

| Step | Effect | Test |
| --- | --- | --- |
| An install turned committed entries into a gap. | A whole group was unreadable. [Its fix](bug-inherited-gap.md) has its own file. | `SkippedWriteTest` |
| An install removed the entries above its state. | All voters returned older data. | `RemovedSuspendedEntryTest` |
| A substitute or an install left the intact blocks only in memory. | `EIO` or a half applied write after a second restart | `PartialCopiesTest`, `IntactCopyDoubtsTest` |
| A substitute without the previous contents would replace those on every voter. | The whole group waited for a silent voter. | `CorruptWriteWaitTest` |

## Rule 1: an install keeps matching successors

If the stored tail has the state's position, with the same term, the entries above it stay, in the same atomic change. Readable ones rejoin the log.
A member refuses an install while a replacement or an install below kept entries is not yet durable, since the install would skip the acknowledged successors instead of applying them.

**Safety.** Two logs with one position are equal through it, so the result is the log that the member would have after receiving the entries one by one.
The kept entries are not acknowledged until the primary has sent their positions: the match index is the state's.

A voter does not report a damaged position of which it has no suspended entry left, because release 0.1.0 removed torn entries and kept their position. That rule stays, and is now
sound. Suspended entries leave the store in only these ways:

| Way | Why the reported floor still covers each entry that the member has acknowledged and that can have committed |
| --- | --- |
| They are applied, or lie below an installed state. | The last position covers them. |
| A primary, a spare or a committed state has another term at or below their index. | Such an entry was not committed, and neither was a successor. |
| The restart check ends. | The floor has been reached. |

**Format.** The change is a `DefineReplica` with the kept entries and their slots, which 0.2.1 replays correctly, since a replay derives the free slots from the
final state. So the rule also holds at cluster version 2.

## Rule 2: partial copies are durable

From cluster version 4, a member saves each [partial copy](bug-partial-copies.md), its own or a received one, in slots of its store:

- durably before it substitutes an entry, and before an install removes suspended entries;
- when it has applied or skipped the copy's index, and the write's blocks are in a gap or unrepaired.

It releases the copy once the index is applied without a gap and none of its blocks is unrepaired, or once the applied state contradicts its position. A member saves at most 16 MiB of received copies,
outside the store's reserve. It removes no entry with an intact block until its own copy is saved.

**Safety.** No rule for the use of a copy changes. A copy states that its holder once stored that position, and with which hedged position, which stays true. `tails.pml` already
delivered copies at any later time. A saved copy is never applied as an entry, and each block is verified against the original checksum when it is used.

## Rule 3: a member's own copy needs every member's answer

A member A whose own copy is whole, and whose doubt can never be undone, repaired its versions from that copy at once. Voter B could have a different doubt that does not name A, and undo
the write if A restarted meanwhile or was reported as lost.

From cluster version 4, each answer to a repair says whether the source's doubt can be undone without the requester's denial. A uses its copy alone only if, in one pass,
every voter has applied the index, and every voter and retired member has answered no. If one answers yes, or is reported as lost, A durably marks its copy, and never uses it alone.
It then reports its version as corrupt, so that B can undo the write for all. Until A has decided, it answers as busy, as before.

**Safety.** A member's record of a doubt never becomes easier to undo, and a member without one can only copy another's. A never denies the write. So after those answers nobody can ever undo it,
whatever is reported as lost. A restart during the repair repeats the decision from the saved copy.

## Rule 4: a substitute can name its previous versions

From cluster version 4, a member that cannot read the previous contents, or finds them doubtful themselves, records in the doubt the *index* of each block's previous version, or zero for a hole.
Each member whose applied state has that record retains the versions with those indexes, as for a snapshot just below the substitute. They are ordinary retained versions: fills transfer them, and they
are repaired, undone or lost by the existing rules. The undo of the substitute has its existing condition, and copies the named version once that is intact. If that version is lost, so is the substitute's.

A member clears the indexes in its own record after a repair pass that began without a gap at the substitute's index, and left no corrupt version with that index. Its store then frees the versions.

**Safety.**

- The indexes come from the log below the substitute's position, which is the same on every member that has that position. A member with a gap above a block's version does not know the index, and still waits.
- A holder of a previous version learns of the record before or with anything that could replace it: the state precedes the versions when the entry is applied, and an install precedes its fill.
- The undo reads exactly the named index, so a member that lacks that version, because its source had released it, undoes nothing. That source has the resolved version or has replaced it, so an ordinary repair ends the wait.
- The record is bounded by the 256 doubtful writes, and the retained data by the blocks of the entries that they name. A clone's base has one index, so naming it retains as much as a snapshot of the new clone would.

## Rule 5: an install substitutes a suspended entry at a doubtful position

An install stopped at such an entry, because the write may be undone, so its blocks must not become versions. The entry and its intact successors became a gap, which names no blocks.
If the third voter had the same gap and the substitute's holder went silent, every read of the group waited, and the loss of that holder needed a salvage.

Before an install, the member now replaces each suspended write whose position has a doubt in the state with a substitute of its own, unless it is a readable substitute already.
It saves its partial copies first (rule 2), and refuses the install until the replacements are durable. The repeated install then applies all committed entries.

- The substitute has the state's doubt with the member's evidence, which is the record that the install would have stored. A suspended substitute keeps its own doubt, as one in the log does.
- Its data is zeros, so `has_previous_data` is cleared. If that was set, the doubt names the member's previous versions instead (rule 4). If a gap hides them, or below cluster version 4, the member cannot undo the write itself.
- The replacements are stored from the last to the first. Each one returns its readable successors to the log, so after a crash no original is there at a doubtful position.

**Safety.** The position is committed, and the result is the log that the member would have if the primary had sent it a substitute as an entry. The named voters and the lost copy are those of an existing doubt, so the condition for an undo is unchanged.
A doubt that could not be undone, such as a revert's, gets no previous versions. The zeros never pass for previous contents: the member keeps its own record in every install, and a fill transfers only placeholders.
A member that cannot name its previous versions frees them, as the fill of the gap did.

An independent reading (by a model) asked about two cases. A doubt at a position without a write is a doubt notice, which changes no block, so it is applied. A replacement
uses the slots that appends leave free, and releases as many, so a full store only delays it.

**Cost.** One more refused install, which the primary repeats after its next probe.

## Options that were not built

| For | Option | Why not |
| --- | --- | --- |
| Rule 1 | Report every damaged position | It ends the stale read, but leaves the block unreadable, and two tears of 0.1.0 would stall a group for ever. |
| Rule 1 | Append the successors again after the install | It is not atomic, and an unreadable entry cannot be appended. |
| Rule 1 | A new field in `InstallState` | The loss would stay until `upgrade finalize`. |
| Rule 2 | Keep only the removed entry's own slots | A spare drops its entry at the commit, so received copies need a record anyway. |
| Rule 3 | Merge the own copy in one step (`0248261`) | It misses the holder that is reported as lost. Its two cases are now in `NamedIntactCopyTest`. |
| Rule 4 | Each voter puts the previous contents into its own substitute | A silent voter is retired at once, and never receives the entry. |
| Rule 4 | A hidden snapshot of the whole group | It retains up to the group's size for one block, and its release needs a log entry. |
| Rule 5 | Apply only the successors, and keep a gap of one index | Any gap delays the reads of every block with an older version. |
| Rule 5 | Store placeholders at that index | They free the previous contents, so a torn write would become a lost block once the substitute's holder is lost. |

## Independent readings

Two readings (by models), one of the rules and one of the code, found no loss beyond the first row.

| Question | Answer |
| --- | --- |
| The first draft left an own copy in memory if it could not be saved. | The member now waits. |
| Can kept entries of an older term commit? | Commits and acknowledgements end at the match index. `SuspendedTailInstallTest` shows it. |
| Can a spare's offer of a lower term remove suspended entries? | `may_adopt_entry` refuses it. A rolled-back store reports its floor in any case. |
| Does the kept tail fit the journal? | It takes about 100 bytes for each entry, so under 1 MB for the 8,192 requests that a primary admits. The journal has 1/128 of a small device. No test has a longer tail than its journal. |
| Does 0.2.1 replay it? | By the reading of its code, yes. No run has shown it. |
| B has undone the write already. | It then supplies its version, and its record still answers yes. |
| B's doubt is unapplied, or not durable. | The answer covers its log and its suspended substitutes. After a crash, B can only copy a doubt whose holder has answered too. |
| Is a named version visible? | Reads and change queries resolve by index, and it is real history. A record that the list of 256 evicts permits no undo. |
| The previous version is a clone's uncopied base. | The index counts as unknown, so the member waits. |

## Wrong guesses

- A saved copy could travel in an inline batch. Recovery replays such a record even if its data is torn, so saving a copy again could destroy it. `StoreModelTest` found that within 1,000 new seeds. Such a batch is now never inline.
- `tails.pml` was expected to need the condition that each voter has the entry before it answers. It has no counterexample without it, so the condition has no switch.

## Tests

Each rule was disabled by itself.

| Without | These fail |
| --- | --- |
| Rule 1 | `InstallBelowSuspendedEntryTest`, `SuspendedTailInstallTest` |
| Its wait for a sync | Two tests of `SuspendedTailInstallTest` |
| Rule 2 | `NamedIntactCopyTest`, and three tests of partial copies |
| Rule 3 | Three tests of `IntactCopyDoubtsTest` |
| Rule 4 | `PreviousVersionTest`, `CorruptPreviousVersionTest` |
| Its retention | Six of those, and 20 of 81 runs of `RandomOutageTest` with two corrupt writes |
| Rule 5 | `SkippedDoubtfulWriteTest`, and three tests of `SuspendedTailInstallTest` |

`RandomOutageTest` passed 11,011 runs, in which holders of partial copies now also stop. Two cases of `test_corrupt_tail_blocks.py` fail with the processes of 0.2.1.
With rule 5 it passed 33,011 runs, which stored 1,206 of that rule's substitutes. 600 simulator seeds stored none.
`tails.pml` has counterexamples without rules 1, 3 and 5, and `previous_versions.pml` has four for rule 4. The simulator now waives the whole group's wait only in upgrades, and had no liveness failure in
2,000 seeds with corrupt tails, a power loss and a lost host.

## What remains

- Rules 2 to 4 need cluster version 4. Their tests record the old results below it.
- After 256 doubtful writes, a group's list may have dropped the record of a suspended write, so an install still skips that write and its successors. Their blocks stay in partial copies. It is a [known stall](../README.md#stalls-crashes-and-io-errors).
- The proofs for [tears of 0.2.0](bug-write-torn-twice.md#no-fix-exists-for-two-corruptions) and for [a sole corrupt copy](bug-recovery-waits.md#a-loss-that-cannot-be-avoided) still hold, since each compares disks that are equal before this release starts.
  The former need a store that 0.2.0 opened last, or a damaged position from one. `has_legacy_tail` keeps the cluster below version 4 until none is left.
