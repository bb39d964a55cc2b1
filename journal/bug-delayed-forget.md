# A delayed `--forget-clients` forgot a client that was fenced later

**Found by** an independent tester (a model) of clients.

**Symptom.** `volume attach --forget-clients` got no answer from a paused gateway. The gateway was then fenced, and resumed. When the
volume returned to it, the fenced QEMU reconnected and overwrote newer data.

**Cause.** The manager repeated the name in every update until one was applied, so also in the one that ended the attachment. The gateway
forgets all ended clients of that name.

**Fix.** The manager keeps the volume's exports on that gateway with the request, and withdraws the request as soon as one of them has
ended or has a new grant. An update that carries the name thus ends no export that was current since the request.

**Test.** `FormerClientTest.DelayedConfirmationCoversNoClientOfALaterFence` and `DelayedConfirmationCoversNoReaderOfALaterDeletion`.

**Cost.** A request that races with a resize or a snapshot's deletion can leave the former clients refused, until it is repeated.
