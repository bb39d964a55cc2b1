# An unreadable tombstone stopped a volume's backups, verifications and prunes

**Found by** an independent tester (a model) of backups.

**How it showed.** They failed for good while its reads gave I/O errors, as a corrupt file's do on btrfs.

**Cause.** Such an error looks like an outage.

**Fix.** From a job's fourth attempt on, a tombstone counts as corrupt if two reads fail while the marker is readable. A prune then replaces it.

**Tests.** `AttemptTest.TombstoneThatStaysUnreadableIsReplacedByAPrune`.

**Cost.** Each job needs four attempts until that prune.
