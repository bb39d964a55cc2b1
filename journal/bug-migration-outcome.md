# `--finish` and `--abort` misreported a migration's outcome

**Found by** an independent tester (a model) of clients.

**Symptom.** After a forced detach of a group peer had aborted a migration, `volume migrate --finish` exited with 0
while the source owned the volume. And an `--abort` of a guest's two disks, of which the destination had written one,
failed but aborted the other, so that the guest could run on neither side.

**Cause.** `--finish` took every volume that was not migrating for a finished one. The tasks of one abort were
independent.

**Fix.** The volume's record says whether its attachment's last migration ended in a handover. The tasks of one abort
share their release queries, and none proceeds until every destination has agreed.

The first version was a flag, which a manager of 0.2.0 kept through a handover, so that `--finish` failed after a
completed migration. Another tester found that. The field is now the grant for which it holds.

**Test.** `StaleGatewayTest.FinishSucceedsOnlyAfterAHandover` and `RefusedAbortEndsNoneOfItsMigrations`.

**Cost.** None. An attachment that an older manager began has no such record until its next migration ends.
