# The marker proved too little, and could block a locked repository

**Found by** an independent tester (a model) who tried the failures that other systems' users report.

**How it showed.** `repository add --lock` succeeded on a server that ignores the lock headers. An empty new version of
the marker failed every command.

**Cause.** The marker's retention was never read back, and an empty object counted as an error.

**Fix.** `repository add` reads the retention back. An empty marker exists.

**Test.** `AttemptTest.IgnoredLockIsRefusedAndAnEmptyMarkerCounts`.

**Cost and limits.** `--lock` needs the permission `s3:GetObjectRetention`.
