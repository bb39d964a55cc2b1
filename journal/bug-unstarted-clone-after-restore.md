# After a catalog restore, an unstarted clone of a deleted snapshot stayed unavailable

**Found by** the simulator, with seed 410000151 and `--feature catalog_restores`.

**How it showed.** The backup had a clone as unfinished, which was deleted later with its origin. After a restore with silent nodes, the volume was
listed as unavailable for good, and its unforced deletion timed out.

**Cause.** The leader had placed the unused groups again, so the last merge took the lack of members for a creation in progress. It then found the
origin gone, and presumed that the groups had served.

**Fix.** The merge drops an unfinished clone that has neither an origin nor a copy, since nothing can complete it.

**Test.** `CatalogMergeTest.UnstartedCloneOfADeletedSnapshotIsDropped`.

**Cost and limits.** None. While a node is silent the record stays, like that of any deleted volume.
