# An expired ControllerPublishVolume left a volume attached

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** The call expired at one controller, and another unpublished the volume. The first then attached it, so it
could be neither published elsewhere nor deleted.

**Cause.** As for [the expired unpublication](bug-expired-csi-unpublish.md), the revision was read after the caller had left.

**Fix.** The same.

**Test.** `test_expired_calls_do_not_undo_those_of_another_controller`.

**Cost and limits.** The same.
