# After a catalog restore, backups inherited known damage

**Found by** an independent tester (a model) of the catalog restore.

**How it showed.** `backup verify` found a flipped bit, and a full backup repaired the lineage. After `catalog restore`, the next
backup was built on the damaged one and succeeded. A prune then removed the only intact backup.

**Cause.** Only the lineage's record knew of the damage, and the restore brought back its earlier state.

**Fix.** A merge sets `needs_full_backup` in each lineage, and the next successful full backup clears it.

Two other fixes were considered. Refusing a base that is older than a listed full backup misses damage that was found but not
yet repaired. Clearing `newest_backup` would make `status` say that no volume has a backup.

**Test.** `test_backup_inherits_no_damage_that_a_lost_catalog_knew`, in which no full backup precedes the restore. Only its case
without the repository's damage mark depends on `needs_full_backup`. Also `CatalogMergeTest.EveryRecordKindHasARule`.

**Cost.** One full backup of each volume after a merge, which a standby then imports whole. With a daily catalog backup, most
bases have been deleted by then anyway.
