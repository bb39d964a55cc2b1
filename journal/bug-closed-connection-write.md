# A closed NBD connection's write replaced a later one

**Found by** an independent tester (a model) of the gateway.

**How it showed.** An NBD client's first write waited for an older connection, and the client was killed. A vhost-user client
wrote that block and read it back. Seven seconds later the block had the dead client's data.

**Cause.** The NBD server ordered only its own connections. A blocked session also pauses its socket, so it saw no close, and
resumed without a check.

**Fix.** Each export has a `WriterOrder`, in which both front ends register. A guest registers at each start of its device,
since a tool may have written while it was paused. A blocked NBD session also checks for a close before its next mutation, which
covers a writer that was already open. An older connection now keeps at most two checkpoints of its unread input, instead of one
for each newer connection. A first attempt transferred whether a guest still had a pending predecessor, but a reload removes the
NBD sessions first, so that was always false. It transfers whether the guest has written.

**Test.** `SessionTest.FirstWriteOfEachStartFollowsOlderConnections`, `TransferTest.FirstWriteStillFollowsOlderConnections`, and
`NbdServerTest.WriteOfBlockedAndClosedConnectionNeverFollowsThatOfAnOpenOne`.

**Cost and limits.** A guest's first write after a start waits for the unread writes of the volume's NBD connections, and up to
10 s for a stalled one. An NBD connection at its limit makes one `poll` call for each resumption.
