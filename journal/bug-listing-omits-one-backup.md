# A listing that kept omitting one backup went unnoticed

**Found by** an independent tester (a model) of backups.

**How it showed.** `backup restore --all` succeeded without a volume whose manifest was unlisted. A prune removed such a backup if the catalog had no record of it.

**Cause.** The repository's index named only each volume, and its last key. The catalog keeps 1,000 job numbers, and loses them in a restore.

**Fix.** Before it writes its manifest, a backup stores its volume's job numbers in the older of two objects, `backups/LINEAGE/slot-N`. Prunes, listings and
verifications read the manifest of each number that their listing lacks, and fail if it exists. A number without a manifest means nothing, so an
outdated, damaged or unwritable slot fails no job. Releases 0.3.0 and 0.2.1 list no such prefix.

**What remains.** No slot has a backup of 0.3.0 that no listing has shown since the upgrade. [Another entry](bug-unindexed-backups.md) describes that.

**Tests.** `AttemptTest.IndexedBackupThatEveryListingOmitsStopsPrunesAndListings`, `IndexKeepsMoreBackupsThanTheCatalogAndStopsAnOlderJob`, and `test_restore_of_all_volumes_notices_an_unlisted_manifest`.

**Cost.** A backup makes two reads, two listings, a deletion and a write more for each volume. Other jobs make two more reads for each volume. The slots, of at least
1 KiB each, outlast the volume's backups. Under a bucket's default retention, each backup leaves a version of one until that ends.
