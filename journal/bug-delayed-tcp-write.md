# A killed TCP client's write replaced a guest's later one

**Found by** an independent tester (a model) of the gateway.

**How it showed.** A remote tool wrote while its link dropped packets, and was killed. A vhost-user client wrote the block. The
link returned, and the dead client's kernel retransmitted.

**Cause.** Only an NBD connection's first write closed the older TCP connections.

**Fix.** The export's `WriterOrder` closes them for a writer of either front end; see [the closed connection's
write](bug-closed-connection-write.md).

**Test.** `SessionTest.FirstWriteOfEachStartFollowsOlderConnections`.

**Cost and limits.** A guest's first write after a start or a resumption closes the TCP connections to its volume, also a
reader's. A TCP connection that opens beside a running guest has no order with it, as with any open connection.
