# A lost or a leftover lineage record kept backups from being pruned

**Found by** an independent tester (a model) of backups, and one of the operator's tools.

**How it showed.** After `repository remove` or a catalog restore, a deleted volume's backups could never be pruned.
After a volume's name was reused, `prune VOLUME@SNAPSHOT` was refused as ambiguous, although the predecessor had no
backup left.

**Cause.** Prunes were planned from the records alone, which only a backup created, and nothing marked as empty.

**Fix.** The manager adopts each lineage in a listing whose name has this cluster's id, and the command lists when the
manager does not know a name. A prune that leaves no backup marks the record as empty.

**Test.** `test_added_again_repository_prunes_the_backups_of_a_deleted_volume`.

**Cost and limits.** A prune without names, or through the API, adopts nothing by itself. A volume that a catalog
restore has renamed has only its new lineage's record.
