# A keep count kept corrupt backups, and removed the intact one

**Found by** an independent tester (a model) of backups.

**How it showed.** `verify` reported the two newest backups as unusable. `prune --keep 2` then removed the third.

**Cause.** The result only cleared the base. Retention took every backup whose objects have the right sizes as usable.

**Fix.** The lineage's record has the numbers of damaged backups. A keep count counts neither them nor the increments
that follow from them, since a restore reports only the one that it read.

**Test.** `RetentionTest.CorruptBackupsAndTheirIncrementsDisplaceNone`.

**Cost and limits.** A repaired backup stays uncounted until it expires, which only keeps more. Damage that another
cluster finds is not recorded here.

**Second finding.** A tester (a model) of this fix lost the intact backup in two more ways. `verify` reads only the
newest copy of a snapshot's backup, so the original still counted. And once the corrupt backup was pruned, nothing linked
its increments to the damage. The cause was that the record named the backup that was read, although the damage is in a
pack. Now a verification or a restore reports every backup whose manifest references the pack that its error names,
including older ones (`shared_damage.cc`). Suspecting the whole chain was rejected: backups that are known to be intact
would not count. It costs one listing and one read of each manifest, only after damage. If those fail, the job warns,
and only the increments are suspected. Test: `AttemptTest.VerificationReportsEveryBackupThatReferencesTheCorruptPack`.
