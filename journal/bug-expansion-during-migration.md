# An expansion during a migration was reported as needing an offline volume

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** ControllerExpandVolume failed with FAILED_PRECONDITION while the volume was published to two nodes. For this
call, the specification gives that code the meaning that the volume must be unpublished first.

**Cause.** The driver passed on the manager's code.

**Fix.** It answers ABORTED, which the orchestrator repeats.

**Test.** `test_expansion_during_a_migration_can_be_repeated`.

**Cost and limits.** None.
