# A restarted gateway exported the size from before a finished resize

**Found by** an independent tester (a model) of clients.

**Symptom.** `volume resize` succeeded while the gateway was stopped. A client that connected right after its start got
the old size, and kept it.

**Cause.** The resize did not wait for a gateway that was down, and a gateway opens exports from its state file.

**Fix.** The resize waits for the gateway's renewal, which follows the save of the new size. Delaying handshakes until
the manager's first update was rejected, because it does nothing while no manager runs.

**Test.** `StaleGatewayTest.ResizeSucceedsOnlyOnceTheGatewayHasTheSize`.

**Cost.** The command times out while the gateway is down. The resize itself continues.
