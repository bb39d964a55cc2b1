# A restarting duplicate made the original gateway exit

**Found by** an independent tester (a model) of gateways.

**Symptom.** A second machine had the gateway's name, and was restarted after each refusal. After a manager failover it
registered first, and the manager refused the original.

**Cause.** The manager admits a gateway before its identity check, and took a series of short processes for one that
stayed alive.

**Fix.** A gateway reports whether it has passed its check, and one that has replaces one that has not. A duplicate that
starts while the original is paused still replaces it: nothing tells that from a restart after a crash, which must not
wait.

**Test.** `StaleGatewayTest.RestartingDuplicateDoesNotEndTheOriginalAtAFailover`.

**Cost.** None.
