# Two unreadable copies of a saved write gave older data

Found by an independent tester (a model) of device faults. The late holders and the spare were found by a code review.

**Symptom.** After a power loss, both holders of an acknowledged write had one flipped bit, or one had a flipped bit and
the other an old disk. Reads returned the previous data, and the health was `ok`. That also happened to two writes that
each kept an intact copy. Before `upgrade finalize`, one corrupt copy and a removed node were enough.

**Cause.** Five rules took "no member can read the entry" for "no two members stored it". That was the likely reading while
[a power loss tore entries](bug-torn-log-tail.md), and it was never a proof.

## The fix

The invariant: an unreadable entry is dropped or undone only if no second member can have stored it.

| Rule | Before | Now |
| --- | --- | --- |
| The vote floor once every voter has answered | Fell to the best readable log | For a damaged or rolled-back member, it also covers the other voters' floors, and waits for those |
| A doubtful write | Needed a silent voter, and named only those | Also names each voter whose log or floor reaches beyond the member's log |
| Its undo | Took a corrupt or missing version for "never stored" | Needs each named member to deny that it stored the original |
| R6 of the hedge floor | The highest readable position, also with a damaged spare | The highest last or hedged position, and only with an unverified spare |
| A loss report at cluster version 1 | Dropped the suspended entries | Drops nothing. The group waits for `upgrade finalize`. |

### Why the floor is safe

Call the higher of a voter's last position and its vote floor its *bound*. Claim: the bound of a voter that can vote
covers each committed entry that it has acknowledged. It holds for an intact log, and for a floor at the damaged position.
A floor becomes lower than that, or exists at all for an old disk or a damaged journal, only as the highest bound of all
other voters in the second round. One of those acknowledged the entry too, so its bound covered it, by induction over
time. Two holders therefore keep each other's floors up, and every election quorum includes one of them.

The probe reply already has the floor, so no message changes. A voter whose damaged position is known gets that
position as its floor without waiting, so only two voters with unknown losses wait for each other.

A store without the manager's record may be rolled back, so its floor covers all others too. It cannot wait for them,
since all three may lack the record. So a voter reports its damaged position even before it has a floor.

The floor is reached as before: a holder stores a substitute at the entry's position, now only for entries through its floor.
Ordinary repairs then fetch each write from a member that has it intact, or find it lost.

### Why the undo is safe

The first copy is that of the substitute's creator, or of the spare if the creator adopts the spare's entry. A voter
that is not named had a bound below the entry, so it had not stored it. It can get the original later only from another holder,
which is named. So the write had no second copy if each named member denies it.

A member denies it in two cases (`find_write_evidence`):

- Its log ends below the index or has an entry of another term there, and it has no restart record that is unverified, rolled back or damaged at that index.
  A holder keeps that record until its log reaches the index, because the substitute's holders keep its floor up.
- Its own record of the doubt names it. Before a member stores a doubt, by an append or an install, it replaces its id
  with 0 unless it can deny the write at that moment. So the answer is durable with the entry, and later installs keep it. A member
  with the original or with its own substitute has no such record.

A spare denies it unless it holds the entry, is not intact, or has dropped its entries through that index. The answer travels in a combination of the fetch reply's flags
that older peers never send and ignore. No member has id 0, so they never undo such a doubt either.

### Options that were not built

| Option | Why not |
| --- | --- |
| Never drop or undo an unreadable entry | One flipped bit in an unacknowledged write would destroy saved blocks. |
| Report suspended entries in a new field | Needs format version 3, so it protects nobody before another `upgrade finalize`. It also misses old disks. |
| A former holder refuses the substitute until it is replaced | Costs a rebuild, and misses two holders that each stored their own substitute. |
| Tell the original from the substitute by its checksum | Misses the same case. |

### What the first version got wrong

An independent reading (by a model) found six faults that the simulator and `tails.pml` had missed. Each has a test.

| Fault | Fix |
| --- | --- |
| A voter that substituted the spare's entry denied the write, the spare dropped it, and the other holder undid it. | A spare denies no index that it has dropped. (A voter that never denies such a write lost unacknowledged ones.) |
| With the manager 5 s late, an old disk took its floor before the corrupt holder had one, which then trusted it. | A voter reports its damaged position at once. |
| Release 0.1.0 removes a torn entry and keeps its position. Two such voters kept each other's floors up for ever. | A voter that starts without the entries of its damaged position does not report it. |
| A power loss under 0.1.0 or 0.2.0 tore one write on two voters, which then started this release. The saved blocks gave `EIO`. | Nor does a voter whose unreadable entries are of such a release. A bit of the journal's generation keeps that across restarts. |
| An old disk ended its restart check when the spare had dropped the entry, and then denied the write. | A store that is not vouched for ends it only above the floors of all other voters. |
| With the manager 15 s late, one corrupt copy was substituted on the answers of unverified members, and lost. | The 15 s start with the manager's record. |

It also compared only indexes. The simulator found within 1,000 seeds that the barrier of a failed takeover then
counted as a copy, and made an unacknowledged write a lost block (`ConflictingEntryTest`). Another seed lost blocks
when a silent member returned: its first answer ended the wait of a substitute without previous data, before the floors had fallen.

## Tests

`UnreadableCopiesTest`, `SecondFaultTest`, `SecuredCopiesTest` and `UnreadableCopyAtVersion1Test` fail without it. The
simulator's `tail_rot` now also corrupts the lost host's copy, and 9 of 1,000 seeds returned older data before the fix.
`RandomOutageTest` adds outages, partitions, late managers and replacements, and found faults that the simulator did not. No
acknowledged write gave older data in 6,000 of its runs.
`tails.pml` checks both arguments for three voters, with a counterexample for each of eight rules. It passes with up to six
faults (545,465 states). It has no terms, no spare and no membership change.

## Cost

- A group in which two voters may have lost unknown records now waits, and needs a salvage. That includes two journals
  that end in an unreadable record, even if the primary is still running. So does a damaged spare beside such a voter.
- A write that two members stored but never acknowledged, and that neither can read, gives `EIO` instead of the previous data.
- Without a manager, a group waits if one voter has an unreadable entry that no other has, or a damaged journal.
- At cluster version 1, a group that needs a substitute waits for `upgrade finalize`.

## What remains

- A device that ignores flushes, while the write's other holder is down. The store is then byte for byte one that lost power
  before the write, and a group must serve after that. Only a manager's record that is newer than the write detects it.
- While a named spare is damaged, reads of the blocks wait instead of failing.
- A corrupt holder whose suspended entries a primary has removed, and that restarts before it has them again, no longer
  keeps up the floor of a second corrupt holder. That [can give older data](bug-removed-suspended-entry.md).
- Members of 0.2.0 keep their old rules, and so do the unreadable entries that such a release has written.

Later fixes cover [intact blocks of unreadable entries](bug-partial-copies.md), [the spare's sole copy](bug-spare-sole-copy.md) and
[a write that 0.2.0 has torn twice](bug-write-torn-twice.md).
