# A prune deleted the backups that one listing omitted

**Found by** two independent testers (models) of backups.

**How it showed.** SeaweedFS's filer restarted during a prune, which then deleted every backup of the volume and
reported one. With two workers on rclone mounts that cache listings, `prune --keep 30` deleted three of four verified
backups, without any fault.

**Cause.** The cumulative tombstone covered every older job that one listing did not show. The prune even saw that the
base was absent, and reported it as damaged.

**Fix.** A backup is gone only if a tombstone says so. Before it selects, and again before the cumulative tombstone, a
prune requires:

- the last successful prune's cumulative tombstone or a later one, and a manifest in each gap of such a tombstone;
- the base, and the successful backups since that prune, which `LineageRecord` now has;
- its own first tombstone, and the manifests of its earlier listings.

If something is missing, a second listing and a GET tell an incomplete listing, which is retried, from a lost object,
which the error names. `prune --id` accepts that id. A `repository add` that has to create the marker resets the record.

The record is complete only from `first_tracked_attempt_id` on. Tracking restarts for a new record, after a catalog
restore (`next_id_after_merge` is higher), after the repository has shown higher job numbers, and when release 0.3.0 has
changed the newest backup. For an hour from then, the cumulative tombstone starts at that attempt, and no older pack is
deleted. A tombstone's first number shows where its gaps begin to mean backups, so the format is unchanged. A new
lineage has nothing older, and loses nothing by this.

**Rejected.** Tombstoning only the listed jobs: an unlisted backup would still lose its inherited packs. Trusting the
second prune after a restart of tracking: the same mount answers it from the same cache. Restarting the tracking at each
failover, which needs no detection: frequent failovers would then free nothing.

**Test.** `FaultTest.PruneLosesNoKnownBackupWhicheverObjectsAreUnlisted` tries every subset of a lineage. Also
`PruneLosesNoBackupThatItsSecondListingOmits`, `PruneKeepsWhatAnUntrackedBackupMayNeed`,
`LostManifestStopsPrunesUntilOneNamesIt` and `JobTest.PruneExpectsEachBackupUntilATombstoneNamesIt`.
Those pass if only one requirement is removed, since another notices the same omission. So each has a test in which it is
the only evidence: `RepositoryFaultTest.Prune*` and `JobSafeguardTest.HigherJobNumberInTheRepositoryRestartsTheTracking`.

**Cost and limits.** A lineage's record grows by up to 1,000 numbers. One lost manifest stops its prunes until an
operator names it. Prunes wait for a worker that is newer than 0.3.0. A backup can still be lost if all three listings
of a prune omit it, no tombstone has a gap for it, and:

- it preceded the tracking, which began over an hour ago, or over 1,000 later backups had no prune; or
- a 0.3.0 leader recorded it without changing the newest backup, because its snapshot was older.

**Further findings**, by a tester (a model) of this fix:

- *The removal ignored its selection's listing*, which another attempt had made. So two short listings lost an untracked
  backup. A selection now returns the newest 1,000 usable backups that the record lacks, and the manager adds them.
  Tests: `AttemptTest.SelectionReportsTheBackupsThatTheCatalogDoesNotExpect` and
  `JobTest.RemovalExpectsTheBackupsThatItsSelectionHasListed`.
- *One short listing erased earlier removals.* In the first hour of tracking, a prune copies them from its first listing
  to its own tombstone, and it deleted the older tombstone regardless. Later prunes took the removed backups for lost. A
  prune now deletes tombstones only if its own cover all that it lists. Test:
  `FaultTest.PruneKeepsEarlierRemovalsThatItsFirstListingOmits`.
- *An emptied repository reset only the cluster that wrote the new marker.* `repository add` now also resets the record if
  each of the 8 oldest lineages has lost its oldest expected object, as a GET shows, and all earlier ones. An id in the
  marker would need a new catalog field, and would miss a marker that was kept. It costs one GET. If a volume's first
  backup follows the erasure and is among those 8, `repository remove` is needed. Tests:
  `test_added_again_repository_forgets_erased_backups_despite_its_marker` and `AttemptTest.InitializationTakes*`.
