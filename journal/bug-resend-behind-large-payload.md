# A write behind large payloads lands after its resend

## Who found it

An independent tester (a model) of [the earlier fix](bug-write-after-resend.md).

## How it showed

A client sent large writes and most of a small one, and left that connection open. On a new connection it resent the small write,
and then overwrote its block. The original landed last in 93 of 121 rounds, and in none of 125 with small payloads.
QEMU closes the old connection first, and is not affected.

## Cause

`Session::is_socket_drained` took the socket of a connection that has not paused for 10 ms for empty, so it was not
inspected. But large payloads are received one at a time, and a new handshake can overtake the rest of that socket.

## Fix

Every older connection's socket is inspected. That inspection no longer counts as a pause, or frequent new connections would
delay a first write without a bound.

## Test

`tests/e2e/test_overtaken_write.py` failed in 12 of 12 runs without it. The simulated sockets do not receive payloads one at a time.

## Cost

Each new connection pauses the older ones of its volume for an iteration or two of the event loop.
