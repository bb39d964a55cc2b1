# A prune selected its backups again at each attempt

**Found by** two independent testers (models) of backups.

**How it showed.** A prune that was retried after an outage also removed a newer backup of the same name. One whose
worker was killed removed its backup and then reported "no such backup". A cancelled one removed its backup seconds
after `backup create` had confirmed it. A schedule pruned the source of a running restore.

**Cause.** Each attempt resolved names and the keep count by itself, and the manager did not know whether it had reached
its first tombstone. A restore locked only its target.

**Fix.** The first attempt only selects. The manager stores the job numbers, and clears a selected base so that a
repeated `backup create` writes a new backup. The next attempt removes them, and from then on `backup cancel` warns that
it may finish. A selection omits backups that started after the request, and a keep count omits the sources of restores.
The manager hashes the keep count, the corrupt backups and those sources, and has the job select again if the hash has
changed. A selection of over 10,000 backups is removed in parts.

**Rejected.** Replacing the job's names with ids: a raised `--keep-backups` must still be able to select again. The
stage and the numbers travel in `JobAssignment`, so after a rollback a 0.3.0 manager still has the original job.

**Test.** `JobTest.RetriedPruneRemovesItsStoredSelectionAndClearsTheBaseFirst`,
`PruneThatIsCancelledDuringItsSelectionGetsNoRemoval`, `KeepCountSelectsAgainAfterARiseARestoreOrCorruption`,
`attempt_test.cc` and `retention_test.cc`.

**Cost and limits.** A prune that removes something takes a second attempt: one more marker read, and two more catalog
transactions. A restore that is submitted during the removal's attempt can still lose its source, and then fails.

**Second finding.** A tester (a model) of this fix ran `backup create` while a prune of the same name was waiting to
select. The backup returned its base as its result, and the prune then removed that. Now a repeated backup is full while
an earlier prune names the base or keeps nothing. A copy of the manifest would be cheaper, but a 0.3.0 worker cannot
write one, and prunes wait longest beside such workers. Test:
`JobTest.RepeatedBackupDoesNotReuseABaseThatAnEarlierPruneNames`.
