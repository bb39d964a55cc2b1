# A dead source blocks the unpublication of a migration's destination (open)

**Found by** an independent tester (a model) of the CSI driver.

**How it shows.** ControllerUnpublishVolume of the live destination times out while the source's gateway is down.

**Cause.** The source's renewal fences the destination, because the manager's fence would end the source's attachment too.

**Considered, and not built.** Succeeding once the destination has dropped its export is not enough: after a forced abort, its
first write can still be on its way to an unfenced group. The destination's release excludes that, but the catalog does not
record it, so a repeated call cannot tell the two cases apart. A fix needs that record, and the simulator's check.

**Test.** `test_destination_is_unpublished_while_the_source_is_down`, an expected failure.
