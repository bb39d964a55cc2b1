# A repeated expansion succeeded before the gateway had the size

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** The gateway was cut off from the manager. The first ControllerExpandVolume timed out, the second
succeeded, and NodeExpandVolume found the old size.

**Cause.** The driver compared only the catalog's size.

**Fix.** While the volume has a pending fence or renewal, it repeats the resize, which waits for the gateway.

**Test.** `test_repeated_expansion_succeeds_only_once_the_gateway_has_the_size`.

**Cost and limits.** The call fails until the gateway returns or the volume is unpublished. It needs a manager that
reports `has_pending_fence`.
