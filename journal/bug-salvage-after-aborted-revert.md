# A salvage omitted an unfinished revert after a failed abort

**Found by** an independent tester (a model), by reading. A test of the manager among fake nodes then showed it.

**Symptom.** With two copies lost, `snapshot revert --abort` timed out. The volume's location then had no `inexact_cause`.

**Cause.** The abort changes the record without a quorum, so that the volume can be deleted, and the cause depended on the record's revert alone.

**Fix.** An aborted revert counts as unfinished while the volume's fence is pending.

**Tests.** `SalvageIsNotExactAfterAnAbortWithoutAQuorum` in `unfinished_operation_test.cc`.

**Cost.** A later pending fence of a volume whose last revert was aborted also gives that cause.
