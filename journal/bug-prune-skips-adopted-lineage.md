# A prune without names skipped a volume that became known while it waited

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** After `repository remove` and `add`, a prune waits for a worker, and a backup of a volume is submitted. The prune succeeds, and keeps that volume's older backups.

**Cause.** The request covers the lineages that are known then, and its discovery job those that are unknown at its assignment.

**Fix.** Whoever records a lineage, whether a backup, a listing or another prune, also adds its prune to the batch of each unfinished discovery, in the same transaction. A job's id
bounds the backups that it may remove, and this one precedes the lineage's first attempt. A request submits its jobs in steps, and its discovery last. So that step also adds the
lineages that were recorded since the plan. No format changes.

**Rejected.** The discovery could report that lineage too. But its prune's id would follow the backup that was submitted after the command, so it could remove that. It would need the
request's id in that job, and a record of the lineages that the request has covered.

**Cost.** A volume whose first backup is submitted while such a prune waits gets a prune job that removes nothing.

**Tests.** `test_prune_covers_a_volume_that_becomes_known_while_it_waits`, `JobTest.WaitingPruneCoversALineageThatABackupAdds`,
`WaitingPrunesCoverALineageThatAListingOrAnotherPruneAdopts` and `PruneCoversALineageThatIsAdoptedDuringItsSubmission`.
