# A restore allowed the deletion of an unlisted clone's origin

**Found by** a code review.

**How it showed.** A snapshot was cloned while its volume had no quorum, or by release 0.2.0. After an etcd restore with all the clone's nodes down, `snapshot delete` removed the origin, and with it
the blocks that the clone had yet to copy.

**Cause.** Deletions wait for silent nodes only after a merge, and only a commit in the origin's groups started one. Nothing waited for that commit, and 0.2.0 makes none.

**Fix.** A clone is acknowledged, and attached, only once one group of its origin has that commit, or its copy has ended. The commit follows the clone's record, so a backup that equals the groups has the clone.
For clones of 0.2.0, an unforced deletion of a snapshot is refused while nodes on three hosts have not registered since that release has led.

Refusing a clone whose origin has no quorum was rejected, because it rescues a snapshot's only copy. Refusing deletions whenever a leader has not heard three hosts was rejected, because the loss of a rack with
the leader would stop all retention.

**Tests.** `RestoreCloneTest`.

**Cost.** One more catalog change for each clone. If the origin has no quorum and the copy outlasts the request, the creation reports a timeout, and the clone is usable after `volume wait`.

**After a rollback.** If the managers were rolled back after the backup, a clone of 0.2.0 changes only the lost catalog and its own, silent nodes. The backup and every report then equal those of a failover with
three nodes down, so no rule can refuse the one deletion and allow the other (`FailoverWithThreeNodesDownStopsNoDeletion`). The operator knows of the rollback, so the restore procedure now deletes the leader's
key in that case. The leader then counts every node as not registered since an older release led, and refuses the deletion. Without that step the clone is still missed.
