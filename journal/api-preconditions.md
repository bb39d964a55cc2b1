# Preconditions for API changes, and one table of requests

## Problem

The API daemon read the catalog's clock when a call arrived. A 5-byte stream window and a filter of HTTP/2 frames proved that the client was
still waiting then. A proxy that buffers whole calls defeats that: five tests showed a cancelled call undoing later ones. The filter also buffered
16 MiB for each connection with an incomplete frame, without a timeout or a limit on connections.

## What a revision is

| Option | Verdict |
| --- | --- |
| Require the existing `id` | It does not change when a volume is used, so a delayed deletion would destroy later writes. A repeated attach keeps the `attachment_id`, so a delayed detach would end it. |
| A counter in each record, compared for equality | A manager of 0.2.1 neither reports nor checks it, so the API would be unprotected during every upgrade. A repetition would conflict with its own first attempt. |
| The catalog's clock at the read | Chosen. The client carries the value that the command line has always read for itself, so there is one mechanism, and 0.2.1 enforces it unchanged. |

The price is that two reads of an unchanged volume can differ in `revision`. The daemon passes a missing revision on as 0, which precedes every object.
So the refusal follows authorization and auditing, and 0.2.1 refuses too.

A clock of the command line lives for seconds, and a revision for any time. That exposed three gaps:

- A request without an effect stamped its volume only in memory. A detach that withdrew a delayed attach was forgotten at the next failover. Up to 64
  volumes are now saved with their stamp. A larger request that changes nothing still orders others only until a failover.
- A resize left no stamp, and a deletion ignored that of the limits. A deletion now checks all three.
- A merge changes attachments without a stamp, and a lost catalog's ids can exceed the new ones. A revision from before the last merge, or one that this catalog did not issue, is refused.

Creations have no precondition, so the network can now delay one past a deletion of its name. It leaves an unused object.

## What was deleted, and what was not

The filter, the relay, the streamed methods, a thread and a round trip for each change, and the fallbacks for programs before 0.2.1 are gone. Stamps stay, because
they implement the precondition. `RecentDeletions` and the tombstones stay: they order the command line's creations, which no precondition covers. `subject_id` is a published field.

## Bounded connections

The plan was to let gRPC listen, and to bound it by its resource quota. That guess was wrong: gRPC 1.51 charges neither a TLS handshake nor a silent socket to the quota. With a development build and TLS, each row
following the previous one in one process:

| Clients | gRPC listens, quota of 32 MiB | The daemon accepts, up to descriptor 1,100 |
| --- | --- | --- |
| None | 34 MiB | 34 MiB |
| 50 send 15 MiB of one frame | 35 MiB | 38 MiB |
| 6,000 stop within the TLS hello | 6,011 descriptors, 530 MiB | 1,101 descriptors, 163 MiB |
| 12,000 send nothing | 12,011 descriptors, 653 MiB, and a connected client's call timed out after 3 s | 1,100 descriptors, 168 MiB, and the call succeeded |

So the daemon still accepts each socket, and passes it to gRPC through the experimental acceptor, but reads no byte. Anybody who can reach the port can fill the slots
for 10 s at a time. Connected clients are unaffected.

## The table

Eight files each listed the requests, and the one that ordered them read accessors instead of switching, so a forgotten request was silently unordered.
`describe_request()` now gives the role and the named subjects. Tenant checks, auditing, stamps and deleted names derive from it. Planning stays a second
switch without a default, because the client links the table and must not link the manager's tasks.

## Tests

`tests/e2e/test_api_preconditions.py` uses a gRPC proxy that buffers, under managers of both releases. `tests/e2e/test_api_connections.py` and `RequestOrderTest` cover the rest.
