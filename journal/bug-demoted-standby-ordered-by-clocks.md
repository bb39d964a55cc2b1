# A demoted standby ordered the two sites by their clocks

**Found by** an independent tester (a model) of standbys.

**How it showed.** A site that returned and was demoted showed its own outdated contents with lag 0, and ignored the other site's
backups. With a clock that was ahead, a demoted site imported the failed site's stale backup over its own writes. The manual's remedy
for a grown group left members at two snapshots. Each promotion then succeeded.

**Cause.** Until its first import, a demoted standby took any snapshot whose time was not before its demotion, and reported nothing
about the others.

**Fix.** It imports a snapshot only if one of these holds:

1. The source has backed up this site's demotion snapshot, and the epoch is not below that backup's.
2. Otherwise, the epoch exceeds the lineage's highest at the first poll, and the snapshot is no demotion's.
3. The operator has named it, with `promote --at` or `demote --from`.

Any other newest backup is an error, with an unknown lag. `demote` waits for the first poll, and cancels the site's unfinished backups.
`promote` then needs `--at`, unless this site has imported the last common cut, and so has taken over from the source.

Ancestry was rejected as the rule for imports: the backups of a test promotion descend from a common snapshot, as those of a real
failover do. The first version of the fix only warned at the promotion, which still lost backed-up writes with exit status 0.

A job tells a worker of 0.3.0 that the demotion is in the far future, so that it imports nothing. That needed no change of the dispatcher.

A second tester showed that rule 2 orders uploads, not contents: a demoted site's late backup of an old snapshot replaced the other
site's newer contents, which the clocks had prevented. Rule 2 now also requires that the snapshot is not dated before the demotion, so a
clock can delay an import, with an error, but never cause one. A demoted site also refuses such a backup to the standby's repository.
The tests are `DemotedVolumeImportsALateBackup*` and `test_demoted_volume_backs_up_no_earlier_snapshot`.

**Tests.** `StandbyPlanTest.Demoted*`, `BackupOfTheDemotionSnapshotOrdersTheOthers`, `UnimportedBackupConflicts*`,
`ImportJobTest.Demotion*`, and `test_demoted_volume_reports_an_earlier_backup_and_imports_it_on_request`.

**Cost and limits.** A demoted standby waits for an upgraded worker. A site that is not yet demoted can still publish outdated contents
after the other's first poll; only a promotion counter in the manifests would reveal that. The manual gives the order of the demotions.
