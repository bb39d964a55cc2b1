# An increment omitted its trims if its base was replaced

**Found by** an independent tester (a model) of the change that omits an increment's needless holes, before its release.

**How it showed.** The base was deleted with `--force` during an export or backup, and a new snapshot got its name. The command succeeded, and the copy
had old data in place of zeros.

**Cause.** The reader opened the base by name at its first hole. A renewal had given that name to the new snapshot.

**Fix.** It opens the base together with the snapshot. A handle fails once its snapshot is deleted.

**Test.** `test_export_ignores_a_new_snapshot_with_the_name_of_its_base`.
