# A clone after a restore hid its origin's import or protection

## Who found it

An independent tester (a model) of the fix in [bug-deletion-after-restore.md](bug-deletion-after-restore.md).

## How it showed

etcd was restored while a volume's nodes were down, and one of its snapshots was cloned. When the nodes
returned, a half-imported volume could be attached. In another case a schedule deleted a protected snapshot.

## Cause

That fix made each clone raise its origin's `import_version`, as evidence for a later restore. Raising it in
an old record matched the groups' version, so no merge ran.

## Fix

A clone raises the version only if a quorum of each of the origin's groups has reported to this leader.

## Test

`RestoreImportTest.CloneOfTheSilentVolumeDoesNotHideItsImport`.

## Cost

A clone whose origin is silent [waits for that evidence](bug-unlisted-clone.md).
