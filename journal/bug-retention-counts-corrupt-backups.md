# A keep count kept corrupt backups, and removed the intact one

**Found by** an independent tester (a model) of backups.

**How it showed.** `verify` reported the two newest backups as unusable. `prune --keep 2` then removed the third.

**Cause.** The result only cleared the base. Retention took every backup whose objects have the right sizes as usable.

**Fix.** The lineage's record has the numbers of damaged backups. A keep count counts neither them nor the increments
that follow from them, since a restore reports only the one that it read.

**Test.** `RetentionTest.CorruptBackupsAndTheirIncrementsDisplaceNone`.

**Cost and limits.** A repaired backup stays uncounted until it expires, which only keeps more. Damage that another
cluster finds is not recorded here.
