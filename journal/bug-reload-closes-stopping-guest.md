# A reload closed the connection of a guest that was stopping

**Found by** an independent tester (a model) of vhost-user guests.

**How it showed.** Without a quorum, QEMU waited for `GET_VRING_BASE` at a migration's switchover. A reload closed the
connection, QEMU completed the migration, and the destination refused the disk.

**Cause.** A session with a pending stop could not be transferred.

**Fix.** The predecessor undoes the stop's beginning, and transfers the request as the deferred message. The successor starts
the queue, resubmits from the inflight region, and answers. Transferring only the stopping queue's index would lose requests,
because a queue without its kick descriptor gets no inflight log. Release 0.3.0 understands this form too.

**Test.** `TransferTest.SuccessorAnswersAStopAfterItsRequests`.

**Cost and limits.** A connection is still closed if a message has been incomplete for 5 s, or if it has pending requests and no
inflight region. Its client stays a user.
