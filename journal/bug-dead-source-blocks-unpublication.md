# A dead source blocked the unpublication of a migration's destination

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** ControllerUnpublishVolume of the live destination timed out while the source's gateway was down.

**Cause.** The source's renewal fences the destination, because the manager's fence would end the source's attachment too.

**Rejected.** Succeeding once the destination has dropped its export is not enough: after a forced abort, its first write can still
be on its way to an unfenced group.

**Fix.** A destination that answers the abort's release has never written, and refuses new clients. The abort now records that grant
as `released_grant`. The unpublication succeeds if that is the last standby's grant, the source is down, and the destination has applied
the assignment without the export. The fence stays pending, so no other command treats the abort as finished.

**Test.** `test_destination_is_unpublished_while_the_source_is_down`. The simulator has no CSI driver, and did not check the rule.

**Cost and limits.** None. If both gateways are down, nothing shows that the destination has not written, so the call still waits.
A later independent tester (a model) of the clients reported that case, which stays open. No fix was attempted: it needs a fence of the
destination that keeps the silent source's attachment, which is a new grant rule. Succeeding without a fence could let the destination
write after its unpublication. `test_dead_destination_is_unpublished_while_the_source_is_down` is its expected failure.
