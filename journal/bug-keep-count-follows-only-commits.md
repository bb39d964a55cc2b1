# A keep count lost a group's cut after one member's second backup

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `backup create --full` repeated one member, and a prune dropped the earlier copy. Once a newer cut had lost a member, `prune --keep 1` left no whole one.

**Cause.** A cut counted as whole only if the exact backups in its commit existed.

**Fix.** If a commit is broken or absent, the prune looks for any intact backup with the cut's identity in each other volume. The commits of the volume's
backups name those volumes.

**A wrong first version** retained only that cut. The same prune then removed the last backup with a commit, and the next one knew no other volume. So one such
backup stays too. If all are pruned by name, nothing links the volumes.

**Tests.** The four tests from `AttemptTest.KeepCountRetainsTheCommittedCopyOfARepeatedBackup` on.

**Cost.** Behind an incomplete backup, a prune reads the volume's commits and the other members' manifests. It keeps at most three backups beyond the count.
