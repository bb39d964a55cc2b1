# A waiting migration started after its destination's unpublication

**Found by** an independent tester (a model) of the clients. It was a regression of [another fix](bug-dead-source-blocks-unpublication.md).

**How it showed.** The source's gateway was down. The destination was unpublished, published again by a controller that then died, and unpublished with success.
When the source returned, a migration without a client began.

**Cause.** The driver returned at once for a destination that had released its attachment, so nothing cancelled the request that waited in the manager.

**Fix.** It sends the forced abort in that case too. The manager answers that without the source.

**Test.** `test_unpublication_cancels_a_migration_that_waits_for_its_dead_source`.

**Cost.** One more request for each repeated unpublication.
