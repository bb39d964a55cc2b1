# A prune ignored a name that matched no backup

**Found by** an independent tester (a model) of backups.

**How it showed.** `backup prune db@typo log@a` exited with 0, and did not mention `db@typo`.

**Cause.** Only the command checked for a match, and only in the batch's total.

**Fix.** The selection fails if a `VOLUME@SNAPSHOT` matches nothing, and names it. That volume stays unchanged, and the
other volumes' jobs run. `--all` need not match each volume.

**Test.** `AttemptTest.PruneFailsIfOneNameMatchesNoBackup`.

**Cost and limits.** Such a prune no longer deletes the volume's unused objects. The check is skipped above 10,000 names
for one volume, where an earlier part of the selection may have removed the backup.
