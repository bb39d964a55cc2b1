# A paused worker blocked other workers' first backups

**Found by** an independent tester (a model) of backups.

**How it showed.** They failed with "another export or salvage is writing", in a directory repository.

**Cause.** All writers of an index entry locked the same temporary file.

**Fix.** A writer that finds it locked takes the next of 64 temporary names. The first publication wins.

**Tests.** `DirectoryStoreTest.PausedWriterNeitherBlocksNorReplacesAnObject`, and `test_paused_worker_blocks_no_first_backup`.

**Cost.** A crash can leave such a small file.
