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
A member refuses an install while the replacement of an entry is not yet durable, since the install would skip the acknowledged successors of that entry instead of applying them.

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

It releases the copy once the index is applied without a gap and none of its blocks is unrepaired, or once the applied state contradicts its position. A member saves at most 16 MiB, and
never uses the store's reserve. Other copies stay in memory.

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
