# A timed-out API call deleted a newer volume

[Preconditions](api-preconditions.md) have since replaced the stream window and the relay.

**Found by** an independent tester (a model) of the API.

**How it showed.** `DeleteVolume(if_exists)` timed out on one API daemon and succeeded on another. The client created and
wrote a volume of that name. Seconds later the first call deleted it.

**Cause.** The daemon reads the catalog's clock on the caller's behalf, so a call is ordered by that moment. After a delay
between daemon and manager, it read the clock for a caller that had left. A delay between client and daemon is invisible
to it: gRPC's deadline is relative, and its server has no way to ask whether the client is still waiting.

**Fix.** `AdminClient` checks for cancellation after the clock has arrived and before each send. A call that has been
sent keeps its admission until the reply, or cancelling would bypass the limit. For the other link, the manager refuses an
API deletion, forced detach or `forget_clients` that has no request id. A deletion may name its object's id instead, which also holds if the
client never repeats the call. The check is in the manager, so it follows authorization and covers older API daemons. The
client does not send a call by id to a manager that would ignore the id.

At first a detach had no id. A tester (a model) of this fix found that it could then not be forced at all at cluster version 1,
which has no request ids. Exempting that version would have kept the bug there, so attachments got an id too.

**Ordering the call itself.** That left calls without an id, and those that were never repeated. HTTP/2's flow control gives the missing round trip. The daemon
announces a stream window of 5 bytes, gRPC's minimum and the size of a message's prefix, and registers each change as a streamed method. Its handler reads the
catalog's clock, and only then the message, which opens the window. So the client has sent the message after that clock was read. Keep-alive pings were rejected: they
only bound the delay, and would close idle clients.

**A call before `SETTINGS`.** A tester (a model) showed that the window applies only once the client has the daemon's `SETTINGS`. HTTP/2 lets it send
65,535 bytes before that. The daemon now ends TLS itself, and relays each connection to gRPC through a socket pair. For a stream that was opened before the
client acknowledged the `SETTINGS`, it passes on only 5 bytes. It adds a `PING` to the handler's first window update, and passes on the rest after the answer.
The first version passed on nothing, and a lone change hung: gRPC sent no window update for a stream that had used none of its window.

These designs were rejected on paper:

| Design | Failure |
| --- | --- |
| A `PING` after the clock | gRPC 1.51 lets a handler neither send one nor see its answer. |
| Order a connection's first call from its start | A handler cannot tell an early call from the first of an idle connection, which would be refused for conflicts that it has seen. |
| A short handshake timeout | It bounds only a delay that begins before the client's first frame, and fails clients under load. |
| Refuse early streams | A client that opens a connection for each call would never succeed. |

**Tests.** `test_api_callers.py` and `test_early_calls.py` in `tests/e2e`, `EarlyStreamFilterTest` and `RequestOrderTest`. `tests/known_issues/test_api_calls.py` shows what remains.

**Cost and limits.** Clients that sent these calls without an id must add one. A change takes two more round trips, and a query one. Each connection has
two more descriptors, and its bytes pass through the event loop. The daemon listens only on the first address of a host name, and on `0.0.0.0` only for IPv4. A proxy that
buffers whole calls completes the round trip in its client's place. What it delivers later equals a new call byte for byte, so no server can refuse one and accept the other.
