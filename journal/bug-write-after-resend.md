# A write on an open connection landed after its resend

**Found by** an independent reader (a model) of the promises.

**Symptom.** A client gave up on a write, connected again without closing the old socket, repeated the write, and then
wrote newer data. The old write, which was incomplete or unread at a limit, replaced that.

**Cause.** The server dropped only closed connections, and those over TCP. QEMU was never affected: in its `block/nbd.c`,
`nbd_channel_error_locked` shuts the socket down before the state that permits a reconnection. The kernel's driver is
offered one connection.

**Fix.** The old connection may be another client's, or one of several, so it is not dropped. If it is paused or inside
a request when a connection opens, the new one's first write waits until that input has been submitted. Overlapping
writes then keep their order. An old client that stalls this for 10 s is disconnected. A multi-connection client opens
its connections before it writes, and never waits.

An independent tester (a model) then showed that a reader which stays at its limit blocked the new connection without a bound,
because only 16 MiB of input ended the wait. Now 1,024 requests do too, and a connection that has only read is not awaited
(`FirstWriteWaitsForABoundedNumberOfReads`). A waiting write also counted as a stalled client (`WaitingFirstWriteIsNoStalledClient`).

Those two bounds let an old write slip through that had already arrived. So the server now also inspects the old socket with `MSG_PEEK`, and
waits exactly until its last write has been submitted. A socket with a receive in flight cannot be inspected, so the server pauses it for
an iteration or two of its event loop. The first version waited for a pause instead, and an independent tester (a model) saw a fast reader delay a
first write by 1.3 s (`ReaderThatPausesOnlyBrieflyDelaysNoFirstWrite`). Reading ahead into memory was rejected: it would
reach the end of the stream early, and cancel the requests before a `DISC`.

**What cannot be fixed.** Take a write of which no byte has arrived when the other connection's writes are acknowledged.
Either a proxy or the client's library has delayed it, or a multi-connection client has just issued it. The server
receives the same bytes at the same times, since a cookie is valid only within its connection, and must apply the second. For
a resend on a connection that was already open, every write would have to wait for the input of all others, so one
connection at its limit would stop them all.

**Test.** `NbdServerTest.UnreadWriteOfOpenConnectionNeverFollowsItsResend` and `IncompleteWriteOfOpenConnectionNeverFollowsItsResend`;
`UndetectedResendTest`, whose remaining cases now test [the manual's rule](kernel-client.md#resends).

**Cost.** The first write of a connection that opens beside a busy writer waits 10 ms or more.
