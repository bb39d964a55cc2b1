# A switch back never ended during a rolling upgrade

**Found by** an independent tester (a model) of the fix in [bug-demoted-standby-ordered-by-clocks.md](bug-demoted-standby-ordered-by-clocks.md).

**How it showed.** `standby promote --at demoted-...` waited without end, with both sites demoted, if the command, the leader or the worker
was of release 0.3.0.

**Cause.** A demoted standby imports another demotion only on request. The old command sends no request, the old leader keeps neither a
request nor a baseline, and the old worker understands neither.

**Fix.** The manager takes the snapshot that a listing expects for a request. The old command sends that, and so does `--at --no-wait`.
A worker applies the rule of 0.3.0 to the job of an old leader, which it recognizes by the real time in `cut_unix_seconds`. With an old
worker, the command fails after one poll, and names the remedy.

**Tests.** `test_refused_promotion_imports_the_other_demotion_only_for_an_old_admin`, `JobOfAnOldLeaderFollowsTheBackupsAfterTheTimeOfItsDemotion`,
and `test_promotion_at_a_snapshot_fails_with_an_old_worker`.

**Cost and limits.** Under an old leader, clocks order the sites as they did. An old command with an old worker and a new leader prints
"upgrade the workers", and waits until that is done.
