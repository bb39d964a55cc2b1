# The API omitted a batch's warnings

**Found by** a review (by a model) of the backups.

**How it showed.** `GetBatch` showed a clean success where `backup wait` warned.

**Cause.** `Batch` had no such field.

**Fix.** `Batch.warnings`.

**Test.** `BackupConversionTest.BatchWithoutFailuresHasItsWarnings`.

**Cost and limits.** A client must be regenerated to see them.
