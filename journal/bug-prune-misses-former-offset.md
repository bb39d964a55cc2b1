# A waiting prune could remove a newer backup after the job numbers had risen

**Found by** a model that reviewed an earlier fix.

**How it showed.** By reading: after a catalog restore, a prune waited while a backup succeeded, and only then did a listing show the lost catalog's higher job numbers.

**Cause.** The prune's limit used the raised offset, so that backup counted as older than the command.

**Fix.** The lineage's record keeps each former offset while an older job is unfinished. The prune gets the ranges of numbers that followed its request.

**Tests.** `JobTest.PruneKeepsALaterBackupAfterTheOffsetHasRisen`, and `AttemptTest.PruneOmitsTheNewerBackupsOfAFormerOffset`.

**Cost.** One optional field in the catalog.
