# A keep count removed a group's repaired backup

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** A member of a group's backup was damaged, and `backup create --full` repaired it. After newer backups of single members, `prune --keep 1`
left no whole cut, without a warning.

**Cause.** The search for a whole cut saw only the counted backups, which omit the damaged one and the rest of its attempt. So it never read the commit that names the
other volumes. And one member's prune relied on the other's intact but uncounted backup, which that member's prune removed.

**Fix.** Any backup's commit names the volumes, and a damaged one is retained if no other has such a commit. A second search includes the uncounted backups, and both results are
retained. The second alone would trust a member whose damage only the catalog records.

**Tests.** `AttemptTest.KeepCountRetainsARepairedMemberAndTheDamagedOneWithItsCommit`, `KeepCountRetainsAnUncountedMemberOfARepairedCut` and
`KeepCountRetainsACutBehindDamageThatOnlyTheCatalogRecords`.

**Cost.** Until a newer whole backup exists, a volume can keep up to three more backups.
