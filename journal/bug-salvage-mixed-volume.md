# Salvage called a mixed or truncated image exact

**Found by** independent testers (models) of catalog restores and of the operator's tools.

**How it showed.** `volume salvage` exited 0 during a revert, after an interrupted import, and with a restored catalog that
lacked the groups of a resize.

**Cause.** Exactness was judged for each group, and nothing considered the volume's record.

**Fix.** The manager's location of the volume names such a state, and the report is then inexact. A refusal was rejected: without
a quorum the state cannot end, and the image may be all that remains.

**Tests.** `UnfinishedOperationTest.SalvageIsNotExact`, and `tests/e2e/test_unfinished_operations.py`.

**Cost and limits.** A new field in the JSON. The command locates the volume again at its end, because a revert or import can run during it, so it is inexact if no manager answers then.
