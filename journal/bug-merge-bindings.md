# A merge kept references and settings that had ended

**Found by** an independent tester (a model) of restores.

| Symptom | Cause | Fix | Test in `restore_evidence_test.cc` |
| --- | --- | --- | --- |
| The manager crashed at every start | A finished clone's origin was bound by name to a newer, larger snapshot, and indexed past the clone's groups | The merge binds origins, reverts and import bases by epoch, and writes cleared references before any snapshot. The loader clears an origin that cannot be right. | `RestoreOriginTest` |
| A finished revert never ended | Groups that a later resize had added have the revert's grant, but never report a revert | Such a group proves that the revert has ended | `RevertThatPrecededAResizeHasEnded` |
| An attached volume got its old limit | Limits were adopted only with a higher grant, and were no evidence | An assignment has the id of the request that set its limits | `AttachedVolumeKeepsItsNewLimit` |
| A recovered volume could not be snapshotted | Its tenant had no record | The merge adds the tenant, without a quota | `RecoveredVolumeGetsItsTenant` |

A revert that 0.2.0 has already left unfinished in this way ends with `snapshot revert --abort`, and the volume
then has the snapshot's contents.

The stamps of two catalogs have no order, so a tester made a late gateway undo a limit from after the restore. A limit
that is set before the gateway has registered with the leader now always wins
(`LateGatewayDoesNotUndoALimitFromAfterTheRestore`). If the backup itself had such a limit, it won over a later one. Assignments therefore carry that limit's stamp as
`overriding_limit_stamp_id`. A gateway that reports it has received that limit, so its own is no older (`RestorePendingLimitTest`).

**Cost.** None.
