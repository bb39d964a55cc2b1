# Prunes could not reach the backups that the catalog lacked

**Found by** an independent tester (a model) of backups.

**How it showed.** After `repository remove` and `add`, a prune without names removed nothing. After a catalog restore had renamed a volume, its earlier backups could never be pruned.

**Cause.** A prune had a job only for each recorded lineage, and a volume id had at most one record.

**Fix.** The last job of a prune without names reports the cluster's unrecorded lineages, and the manager adds their prunes to the batch. A former name's
lineage keeps a record under an id that no volume has, which 0.3.0 treats like that of a deleted volume.

**Tests.** `JobTest.LineageOfAFormerVolumeNameIsAdoptedOnceAndPruned`, `AttemptTest.PruneWithoutVolumesReportsOnlyTheUnknownLineagesOfItsCluster`, and
`test_prune_without_names_covers_a_repository_that_was_added_again`.

**Cost.** Such a prune lists the whole repository, in at least 256 requests.
