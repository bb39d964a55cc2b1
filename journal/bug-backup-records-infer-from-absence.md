# The catalog's backup records still inferred from absence

**Found by** an independent tester (a model) of the prune fixes, before their release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a rollback to 0.3.0 and a second upgrade, a scheduled prune deleted a confirmed group backup whose commit was lost. | A member counted as failed if the catalog had *no* record of its success. | `LineageRecord.failed_job_numbers` has the attempts that the manager saw fail, and only those members are removed. | `test_prune_after_a_rollback_keeps_a_backup_whose_commit_is_missing` |
| After the directories of the 8 newest volumes were removed, `repository add` dropped the records of all volumes, and `verify` missed a lost backup. A lost marker alone did the same. | A sample decided for every lineage. | The sample only triggers a listing. The manager keeps each lineage that still has its oldest expected job, or an older one. | `test_verify_reports_a_lost_backup_after_newer_lineages_are_erased`, `AttemptTest.InitializationAfterALostMarkerReportsTheRemainingLineages` |
| After `prune --keep 0` and the removal of the directory, later prunes missed a tombstone. | The record expected a tombstone that names no backup. | A prune that leaves no backup leaves no expected object. | `test_prune_succeeds_after_a_repository_without_backups_is_emptied` |
| One short listing failed a group's backup for good. | The commit took an unlisted member for a lost one. | That error is transient. | `test_group_backup_retries_a_short_listing` |

**Cost.** `repository add` lists the whole repository if the marker or the sample is missing. The members of a cancelled attempt, or of one that
failed under 0.3.0, stay until a keep count passes them.
