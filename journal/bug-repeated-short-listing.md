# Two short listings made `restore --all` omit a volume

**Found by** an independent tester (a model) of backups.

**How it showed.** While its filer restarts, SeaweedFS answers listings with status 200 and no keys. `backup restore
--all` on a new cluster omitted a volume, and succeeded. `backup list` and `verify` had the same gap.

**Cause.** Only listings said which lineages exist, and a new cluster has nothing to compare them with.

**Fix.** Each backup enters its lineage in an index that is read by GET: `index/SHARD-0`, `-1` and so on, until a key is
absent. It also writes `lineages/LINEAGE/end`, which sorts after the lineage's other keys. A shard's listing must have
that key for each indexed lineage, unless a GET shows that it is erased. That detects an empty listing, a truncated one
and an omitted directory. The worker lists three times, and then fails. After an empty listing it reads the marker
again, since such a server may also answer 404. Release 0.3.0 ignores both keys.

Not every server has a conditional PUT, so two jobs can write one slot. Each reads its slot back, and checks it again
after its transfer and at each later backup. A damaged slot is skipped, so that the index never prevents a restore.

**Rejected.** One object for each run, at a key derived from the snapshot's name. Names are reused and shared by
clusters, so it would need overwriting. Deleting it needs the state of all the run's lineages at each prune. A marker at
the end of each shard, without an index, misses an omitted directory.

**Test.** `test_restore_of_all_volumes_notices_short_listings`,
`AttemptTest.ListingOfAShardFailsIfItOmitsOrTruncatesAnIndexedLineage` and `IndexGetsOneEntry*`.

**Cost and limits.** Two objects of 64 bytes for each lineage, which stay like its tombstones. Four GETs for each volume
of a backup. A whole listing has up to 512 more GETs, and one for each lineage. Still undetected: a listing that omits a
manifest from the middle of a lineage before any prune has recorded it, and a lineage that only 0.3.0 has written.

## A lost group commit

After a prune, the catalog no longer has a backup's number, so `verify` could not tell a lost commit from an interrupted
job, and only warned. The job now writes a copy of the commit to `confirmations/ID`. If a GET finds the copy and then no
commit, the backup is damaged. A prune deletes the copy before the commit. It costs one PUT for each group backup, and one
listing for each commit that a prune examines. Backups of 0.3.0 have no copy. Test:
`test_verify_reports_a_group_commit_that_is_lost_after_a_prune` and
`AttemptTest.VerificationReportsALostCommitByItsConfirmationUntilAPruneDeletesThat`.
