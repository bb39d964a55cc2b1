# `backup create` reported a schedule's or an unlocked backup as its own

**Found by** an independent tester (a model) of backups.

**How it showed.** For the snapshot of the newest backup, the command wrote nothing. The schedule later pruned that
backup. After `repository add --lock`, it had no lock.

**Cause.** `is_backed_up` compared only the identities.

**Fix.** The base counts only if no other schedule owns it, and its lock lasts as long as a new one. Otherwise
`copy_backup` writes a manifest with the same layers and `base_identity`, so a standby can apply either. An increment
without changes would have depended on the original for that.

**Test.** `test_manual_backup_of_a_scheduled_snapshot_outlives_the_schedules_own`,
`test_repeated_backup_gets_the_new_lock` and `FaultTest.CopyOutlivesItsOriginal`.

**Cost and limits.** Under `--lock`, each repetition of the command writes a manifest.
