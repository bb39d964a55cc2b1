# An intact entry behind a tear of 0.2.0 gave EIO

Found by a code review of the fix for [a write that 0.2.0 has torn twice](bug-write-torn-twice.md).

**Symptom.** A power loss under 0.2.0 tore two pipelined writes on voter B, and only the first on voter A. The hosts started this release, A over 15 s late.
The blocks of the second write gave `EIO`, although no device had a fault and A had the write intact.

**Cause.** A's copy was suspended behind its torn predecessor. A cannot deny a write that it has intact, so B's substitute was never undone. A then
installed a state, which removed the entry. Its [partial copy](bug-partial-copies.md) was not used either, since B's torn entry is no second copy.

**Fix.** A member repairs its versions of a doubtful write from its own copy, if that is whole and its record of the doubt has a lost copy. The others
repair theirs from it. That is the result that the group already had if A received appends instead of an install: the entry then rejoins A's log.

Another voter may have a [different doubt](bug-different-doubts.md), which does not name A. Its undo needs each voter to report the version as corrupt. So A
answers as busy until it has repaired the version. A's record never changes, so it cannot first give that answer and later use its copy.
A copy with a corrupt block is not used this way, because the other voter could undo that block alone.

**Tests.** `OlderReleaseTearTest` has the case. `RandomOutageTest` now tears random blocks of two writes on up to three members: 12 of 1,200 runs failed before,
and none of 6,000 now. `tails.pml` has a counterexample without the busy answer.

**Cost.** A fill from A waits for that repair, at most one pass of about two seconds.

**Limit.** The copy is in memory between the install and the repair. A second stop of A in those seconds still gives `EIO`.
An independent reading (by a model) found two more executions. Both need an unacknowledged write with two different doubts, of which B's does not name A:

- A stops in the middle of the repair. B fetched the repaired blocks and undid the others, so the write was partly applied. In commit `0248261`, A merges all blocks
  in one record, and refuses their reads and fetches until that is durable, which costs one sync. Two tests of `IntactCopyDoubtsTest` fail without that, and `tails.pml` has a counterexample.
  It was removed, because it changes a recovery rule and had no complete independent reading, so this case is open.
- B undoes the write while A is reported as lost. A returns, fills from the third voter while B is silent, and uses its copy. A and B then differ. This is open.

## Two failed attempts for the holder that is reported as lost

| Attempt | The expected failure | What it broke |
| --- | --- | --- |
| A uses its copy only once every voter has answered. | Passed | The copy stays in memory while any voter is silent. A restart of A a minute later made the saved block unreadable, with only one doubt. |
| B undoes nothing while a voter is reported as lost. | Failed, since it requires the undo | A corrupt sole copy, and the loss of a voter that never had the write, made the saved block unreadable. |

The first is also incomplete. The voters still differed if A was reported as lost after its repair, and before another had fetched it. Any rule by which A
adopts its copy first has that interval, and B cannot tell whether A will return. Each attempt loses saved data after fewer faults than the divergence takes, so neither is in the product.
A record for [partial copies](bug-partial-copies.md#an-attempt-to-keep-the-copies-on-the-device) would let A wait until the others have the write.

From cluster version 4, [both executions are fixed](suspended-tail.md#rule-3-a-members-own-copy-needs-every-members-answer).
