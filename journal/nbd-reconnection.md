# Late requests of a closed NBD connection

## Problem

QEMU resends unanswered writes on a new connection. If an original lands after its resend and a
newer write to the same sector, the newer write is lost. Destroying the `Volume` handle on close is
not enough: the close is reported only after every earlier byte is read, and a connection at its
request limit is not being read. This came from reasoning about flow control, not from a failure.

## Options

| Option | Outcome |
| --- | --- |
| A new connection closes all others of the volume | Breaks multi-conn, and any second client. Not built. |
| A new connection waits until the others have no unread bytes | One stalled client would block it, and `Connection` cannot report an empty socket. Not built. |
| Ask each socket of the volume whether its peer has closed | Chosen. One query for each other connection, at handshake only. |

The query must mean "both directions closed" (`POLLHUP`), not "end of input" (`POLLRDHUP`): a client
may half-close after `DISC` and still wait for replies. That makes the guarantee specific to Unix
sockets.

Both the simulated and the real-socket test pause a connection behind a limit of one request, close
it, and write the same sector through a new one.

## A bug that a test found

libnbd half-closes its socket after `DISC`. The server pauses the connection at that point, but the
multishot receive had already seen the end of the stream, and the socket reported the close while
paused. The pending write's reply was lost ("Transport endpoint is not connected"). A paused socket
now holds back its close as well as its data.

## Details in release 0.3.0

The manual has a summary of these.

### Reconnection

A close without `DISC` cancels the connection's requests as soon as the server reads it, which can be
late for a connection at a limit. So before a new connection to a volume reads its first request, the
server drops every connection to that volume whose client has closed it, along with the requests
still unread in its socket. Its old writes therefore never land after their resends.

QEMU always closes the old socket before it connects again. If a client leaves it open, the new connection's first write
waits for every write that had begun to arrive on it. If the old one has written before, it also waits for up to 1,024 requests or 16 MiB of
its further input. The server closes an old connection whose client stalls those for 10 s. It cannot recognize a resend on a connection that
was already open, nor an old write that is still in a proxy or in its client's queue.

Over TCP a close can be delayed or lost. So a connection's first write or trim drops every older TCP
connection to that volume, closed or not. Connections that only read drop none.

A client can reconnect only to the attachment or snapshot that it had: see Export names.

### Limits

A request holds memory from its header until its reply is sent. At a limit, the server stops reading
that connection; no request fails.

| Limit | Value |
| --- | --- |
| Connections | 32,768 |
| Handshake | 30 s, 16 KiB for each option |
| Each connection | 256 requests, 64 MiB |
| All connections | 1 GiB, of which the second half serves only connections with no other request |
| In addition, for one connection of each volume, and one of its snapshots | 256 MiB in all |
| Available to each connection regardless | 128 KiB |

While requests wait for the 1 GiB, the server closes connections that hold more than 128 KiB and
whose client has taken over 10 s to send a payload or accept its replies. Otherwise a stalled client
stays connected indefinitely.
