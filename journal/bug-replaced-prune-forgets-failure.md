# Prunes that always failed never fired their alert

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With a schedule of 20 s and credentials that may not delete, `steadydisk_failing_jobs` was 0 for a third of the
time. Prometheus restarted the hour of `SteadydiskBackupJobsFailing` twice in 150 s.

**Cause.** Each run replaces its schedule's waiting job. The new job counted as failing only once it had failed itself.

**Fix.** The new job inherits `last_error`, also in the catalog, and a job with one counts as failing. That holds for backups too.

**Rejected.** Inheriting `failure_count` would lengthen the retry delay and the timeout of a blocked attempt, and make a worker
suspect unreadable objects in a job's first attempt. `max_over_time` in the rule bridges only a fixed gap, but a prune can wait or
run for longer, and unrelated single failures would add up to an alert.

**Test.** `ReplacementOfAFailingPruneIsFailingUntilItSucceeds`.

**Cost.** `backup jobs` can show an error beside a `failure_count` of 0. A manager of 0.3.0 ignores that error.
