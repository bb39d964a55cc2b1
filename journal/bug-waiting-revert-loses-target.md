# The snapshot of a waiting revert could be deleted

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** While a revert waited for a quorum, `snapshot delete` removed its target without `--force`. By reading, a resize did not cancel the revert.

**Cause.** The deletion looked only at the volume's record, and a waiting revert is only a `PendingChange`. Only changes of the attachment cancelled it.

**Fix.** The deletion and retention refuse that snapshot, and a resize cancels the revert. A snapshot does not: it changes nothing that the revert would
discard, and a schedule would cancel an operator's reverts.

**Tests.** `WaitingRequestTest.TargetOfTheRevertCannotBeDeleted` and `ResizeCancelsTheRevert`.

**Cost.** None.
