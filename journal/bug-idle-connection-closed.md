# A new writer closed an idle NBD connection

**Found by** an independent tester (a model) of the gateway.

**How it showed.** A client had no request for 10 s. Another opened the volume and wrote at once, and the gateway closed the
first as stalled.

**Cause.** The new write waited only because the inspection of the older socket had not ended. Any connection that was awaited,
and had made no progress for 10 s, counted as stalled.

**Fix.** A connection is stalled only after its inspection, and only while a request has begun to arrive. The first condition
alone would still close one whose first request after a long pause is in its socket. Counting the 10 s from the new connection
would delay each writer behind a client that stalled long ago.

**Test.** `NbdServerTest.NewWriterKeepsIdleConnections`.

**Cost and limits.** None.
