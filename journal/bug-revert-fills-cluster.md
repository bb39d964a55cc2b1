# A revert or a restore took the space of other volumes

**Found by** an independent tester (a model) of the core.

**How it showed.** At 69% use, a revert to an older snapshot needed more space than was free. It ran to 95% and waited there, and every write of another volume
failed with `ENOSPC`, also after an abort. `backup restore` did the same, and its partial volume kept the nodes full.

**Cause.** A revert's writes had the admission of a guest's. Only a standby's import was checked for space.

**Fix.** While a voter that does not lag is at 90% of any resource (for data, 5% below the write limit, which is lower on a tiny store), a primary refuses a revert's write that adds data. A write that replaces only unretained data
continues, so the revert after a guest has overwritten its disk needs no space. A node announces that state in `SpaceNotice::resource`, which earlier releases
ignore at `kAvailable`, so no format changes. The manager admits a restore by the size in its pack indexes, together with the other running imports, and a refused
restore leaves no volume. The progress reports of every import are refused from 90% on, where its snapshot would be refused.

Refusing the revert itself was rejected: the manager does not know which blocks differ, and an upper bound would refuse most reverts of large volumes.
A later attempt confirmed that. It refused a revert from 90% on if the bytes that only snapshots hold exceeded [the budget](bug-small-revert-stalls.md). `LargeRevertIsRefusedOnNearlyFullNodes` then passed, but
`RevertThatAddsNoDataFinishesOnNearlyFullNodes`, `SmallRevertsFinishOnNearlyFullNodes` and `RevertThatOnlyReplacesUnsharedDataFinishesOnFullNodes` were refused too, so it was undone. A fix needs a new
request, with which each primary counts the blocks that the revert would add.

**Tests.** `FullClusterOperationTest.StalledRevertLeavesSpaceForOtherVolumes` and `test_restore_that_does_not_fit_is_refused`.
`RevertThatAddsNoDataFinishesOnNearlyFullNodes` guards the exception. The fixture's stalled revert now starts 1 MiB below that limit, instead of 1 MiB below the write limit.

**Cost and limits.** A revert that would have fitted between 90% and 95% pauses. A standby's import stops at 90% too, so the revert that replaces an unfinished import
is exempt, and can still fill the nodes. [Small reverts and promotions](bug-small-revert-stalls.md) may pass the limit too. A primary of an earlier release does not pause, and a backup of one announces only that it is full. A restore reads each
pack's index twice. A stream has no known size, so its import can pass 90% by what it writes between two reports.

**A failed attempt for the exempt reverts.** They were stopped at [93.5%](bug-paused-revert-grows.md) like the others. The promotions on full nodes still passed, but `test_promotion_leaves_space_for_other_volumes`
still failed: the remaining 1.5% of its small nodes is less than its write. A wider margin would stall more promotions that fit, when the source site may be gone. So the change was undone. A fix must reserve a
promotion's space when the import frees it.
