# A revert reported the wrong outcome

**Found by** independent testers (models) of clients, of the operator's tools and of upgrades.

**How it showed.** `snapshot revert` printed "reverted" after another revert had replaced it. After a manager's rollback to
0.1.0 and its upgrade, a completed revert was reported as aborted.

**Cause.** The command waited until the volume had no copy, whichever that was. Release 0.1.0 keeps `is_revert_aborted` as an
unknown field when it starts a revert.

**Fix.** The volume records the request and the snapshot of its latest revert, and the command compares the snapshot's id. The
record is outdated once another release has changed `revert_request_id`. A field of the volume could not tell a revert by 0.1.0
from a revert and an abort by 0.2.0, and would have reported the second as complete. It is therefore in the attachment's stamp,
which 0.2.0 overwrites and 0.1.0 keeps.

**Tests.** `UnfinishedOperationTest`, and `tests/e2e/test_unfinished_operations.py`.

**Cost and limits.** 17 bytes in a reverted volume's record. A command also fails if its revert ended, and another began, between
two of its polls. A flag that 0.2.0 set and 0.1.0 outdated stays until the next revert. That record equals one in which 0.2.0 has aborted the
later revert, and the groups cannot separate the two either: the next attach replaces the fence that records a revert, and its writer can produce the same contents in
both histories. So no fix exists. Reporting an abort costs a repeated revert, whereas reporting success would pass a mixed volume as restored.
