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
