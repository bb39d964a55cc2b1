# A prune without names skips a volume that becomes known while it waits

**Found by** an independent tester (a model) of the backup tools.

**How it shows.** After `repository remove` and `add`, a prune waits for a worker, and a backup of a volume is submitted. The prune succeeds, and keeps that volume's older backups.

**Cause.** The request covers the lineages that are known then, and its discovery job those that are unknown at its assignment.

**Not fixed, and no fix was built.** The discovery could report that lineage too. But its prune would get a new job id, which bounds the backups that it may remove, so it could remove the backup
that was submitted after the command. A fix needs the request's id in that job, and a record of the lineages that the request has covered. Skipping only keeps too much.

**Test.** `test_prune_covers_a_volume_that_becomes_known_while_it_waits`, an expected failure.
