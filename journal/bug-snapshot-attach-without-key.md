# A snapshot's attach succeeded without its key

**Found by** an independent tester (a model) of keys.

**How it showed.** With Vault sealed, `volume attach db@monday` exited with 0, each read waited, and `status` was `ok`.

**Cause.** A volume's attach waits for its fence, which needs the key. A snapshot has no fence, so its attach waited only until the gateway
had the assignment. Only a volume's own export reported a fault.

**Fix.** The attach also waits until the gateway no longer asks for the key. A gateway's alarm about a missing key makes `status` `degraded`.

**Test.** `RequestOrderTest.SnapshotAttachWaitsUntilTheGatewayHasTheKey`.

**Cost.** The attach of an encrypted snapshot takes one more round trip to the key provider.
