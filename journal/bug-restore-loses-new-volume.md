# A catalog restore lost volumes that were being created

**Found by** the simulator (seeds 96000001, 96000741 and 96001382 with `catalog_restores`), and then shown on real processes by an
independent tester (a model).

**How it showed.** The catalog's backup fell into a `volume create`, which then succeeded. The restore ran with two nodes down.
When those returned 2 s apart, 6 of 20 volumes were gone, and `health` was `ok`. They had never been written.

**Cause.** The first node's report let the leader place the unused groups again, and also started a second merge. That found
no member of the new groups, since none had been created yet, and took the absence for a deletion.

**Fix.** An unfinished volume with a group that was placed since the last merge is kept, unless the catalog has just been
installed from a backup. Its creation then continues.

Stopping the reconciler when a merge is requested would leave the same state after a crash of the leader. Keeping the volume
while a former member exists fails once those have been deleted, which precedes the creation of the new ones.

**Test.** `CatalogMergeTest.UnfinishedVolumeThatWasPlacedSinceTheLastMergeIsKept`, and the three seeds.

**Cost.** If etcd is restored without `catalog restore`, from within the creation of a volume that was deleted later, that volume
is listed again, empty.
