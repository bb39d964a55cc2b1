# A catalog restore shared a snapshot again

**Found by** an independent tester (a model) of keys and tenants.

**How it showed.** After `snapshot unshare` and a restore of an earlier catalog, every tenant could clone the snapshot.

**Cause.** The merge kept `is_shared`, which no inventory confirms.

**Fix.** The merge clears it. The recovery procedure has a step that shares again.

**Test.** `CatalogMergeTest.SnapshotIsNoLongerShared`.

**Cost.** Tenants cannot clone shared images until that step.
