# A demoted standby was promoted on the absence of a conflict

**Found by** an independent tester (a model) of the fix in [bug-demoted-standby-ordered-by-clocks.md](bug-demoted-standby-ordered-by-clocks.md).

**How it showed.** A plain `standby promote` attached the contents from before a failover, although the repository had the other site's
writes. In one case the returning site's schedule had deleted the common snapshot, and the standby also followed nothing. In another,
the sites had changed roles twice.

**Cause.** An empty `conflicting_snapshot` meant both "no conflict" and "no poll has found the source". And the last snapshot that both
sites still had was taken for the point of the last takeover.

**Fix.** At its demotion, a standby is promoted without `--at` only if its latest poll has reported no conflict, the next poll is at most
10 s late, and no import has begun since. The evidence is in the leader's memory, so a failover discards it. That this site has
imported the last common cut counts only if it has backed up no other snapshot at which the source could have been promoted, and the
source has backed up no demotion since. The site's own backups now also relate it to a source, since they outlive its snapshots.

Requiring `--at` for every unimported backup was rejected: a site that has taken over, and whose failed peer has only published stale
contents since, can call its demotion off as before.

**Tests.** `ImportJobTest.PromotionAtADemotion*`, `UnimportedBackupConflictsIfTheSourceMayHaveTakenOverAgain`,
`test_promotion_is_refused_after_a_second_takeover`, and `test_demoted_volume_follows_a_site_with_which_it_shares_only_a_backup`.

**Cost and limits.** Until the first import, each poll also reads the site's own manifests. A test promotion without a backup looks like
a takeover, so after its demotion, and until the source's next backup, `promote` keeps the test's contents with only a warning.
