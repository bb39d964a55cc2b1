# `restore --all` missed a volume that had joined after the snapshot

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** A volume was created in a promoted group. The backup of the promoted snapshot then restored with the error that the group was incomplete.

**Cause.** Members import a cut one by one, so an imported snapshot counted every current member.

**Fix.** A later member counts only if it shows a sign of an import.

**Tests.** `ImportJobTest.GroupSizeOfAnImportedSnapshotOmitsOnlyTheLaterVolumesWithoutAnImport`.

**Cost.** None. A later member that was restored from another snapshot still counts.
