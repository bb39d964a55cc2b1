# After a catalog restore, a failed clone could be deleted only by force

**Found by** the simulator, in seed 410000151 with `catalog_restores`.

**How it showed.** The backup had an unfinished clone, and the clone and its snapshot were deleted afterwards. While nodes were silent, the restored manager placed the clone's groups again. Once all nodes had
returned, the cluster stayed `unavailable`, and each `volume delete` timed out with "too few copies".

**Cause.** The merge that misses the origin presumes the groups ready, since the clone may have finished. It kept their members' start counts, so the manager took the missing members for new ones, and
created them empty. They counted as copies whose state was still to come.

**Fix.** `presume_groups_ready` clears the start counts, as a merge does for every member that it adopts. A missing member is then lost.

**Test.** `CatalogMergeTest.MissingMembersOfACloneOfADeletedSnapshotAreNotCreated`. The seed fails just before the fix, and passes with it.

**Cost.** None.
