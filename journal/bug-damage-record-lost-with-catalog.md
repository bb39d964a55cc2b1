# A keep count forgot a backup's damage

**Found by** an independent tester (a model) of backups.

**How it showed.** `verify` reported the newest backup as unusable. After a catalog restore, or `repository remove` and `add`, `prune --keep 1` kept it and removed the intact one.
Another `verify` did not help while the catalog lacked the volume.

**Cause.** Only the catalog's record of the lineage had the damage.

**Fix.** The job that finds damage in its own cluster's backup also writes `backups/LINEAGE/damaged-JOB`. A prune's selection lists these marks, gives them back
to the manager, and reads those of a group's other members. The backup's removal deletes its mark.

**Tests.** `AttemptTest.DamageOutlastsTheCatalogUntilItsBackupIsPruned`.

**Cost.** Two listings for each pruned volume. If the repository refuses the mark, the job warns. A repaired backup stays uncounted, so a keep count keeps one more.
