# `verify` only warned of the lost commit of an older release's backup

**Found by** a model that reviewed an earlier fix.

**How it showed.** After a prune, a group's backup that 0.3.0 had written lost its commit, and `verify` succeeded with a warning.

**Cause.** Release 0.3.0 writes no confirmation, and a prune ends the catalog's record of a backup.

**Fix.** A prune confirms the commits of the backups that no earlier prune has seen.

**What remains.** A commit that is lost before that prune leaves exactly the objects of an interrupted job, so no check can tell them apart.

**Tests.** `AttemptTest.PruneConfirmsTheCommitsOfAnOlderRelease`.

**Cost.** One read for each new backup of a group.
