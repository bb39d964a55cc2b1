# Small reverts and promotions stalled at 90%

**Found by** an independent reviewer (a model), by reading [the fix that pauses reverts](bug-revert-fills-cluster.md). Release 0.3.0 has neither stall.

**How it showed.** The manager accepts a revert below 95%, but its first write that added data paused from 90% on, however little the revert needed. A consistency
group's promotion paused too, if one volume had imported a trim that the promotion had to undo.

**Cause.** The pause ignored the revert's size. Its exemption covered only an unfinished import, but a promotion reverts the volume whose import has finished.

**Fix.** A primary lets a revert add a budget of data beyond the limit: 0.5% of its store's capacity, divided by the volume's group count, and at most 16 MiB.
A volume whose mark has `kStandbyImportEpoch` is exempt, like one with an unfinished import. The next attach clears that mark.

Two options were rejected without being built. A refusal from 90% on would also refuse reverts that add nothing. An exemption for reverts that start above the limit
would let a large one fill the nodes, and would include any group that starts after its volume's other groups have reached the limit.

**Tests.** `FullClusterOperationTest.SmallRevertsFinishOnNearlyFullNodes` and `test_standby_with_imported_trims_is_promoted_on_nearly_full_nodes`.

**Cost and limits.** A paused revert leaves other volumes 4.5% instead of 5%. The budget was at first in the primary's memory, which [let it grow](bug-paused-revert-grows.md). A revert that exceeds the budget is still accepted between 90 and 95%, and pauses. A manager of 0.3.0 does not send the
standby's mark, so a promotion has only the budget until a newer manager has run an import.
