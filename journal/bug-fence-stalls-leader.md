# The fence of a large gateway stalled each manager in turn

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** `gateway fence` of a gateway with 4,000 volumes held the leader's event loop for 11 s. It was deposed with 126
volumes detached, and the next leader did the same.

**Cause.** The task detached all volumes in one step, and each ended export encodes the gateway's record again.

**Fix.** A step ends 32 attachments, or the rest of a consistency group. Pending grants are cancelled before the first step, and the
request's timeout runs from the last one.

An independent tester (a model) then showed that a later step could end an attachment that was made between two steps. So the gateway
gets no export until the last step.

Encoding the record once for each transaction was rejected. The writer needs its size at each change, to keep a transaction
under etcd's limit, and computing that size is linear in the marks too.

**Test.** `ExportScaleTest.GatewayFenceDetachesInBoundedSteps` and `ExportScaleTest.GatewayGetsNoAttachmentBetweenTheStepsOfItsFence`.

**Cost.** Up to 50 ms more for each 32 volumes.
