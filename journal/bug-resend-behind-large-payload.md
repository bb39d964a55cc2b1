# A write behind large payloads lands after its resend

## Who found it

An independent tester (a model) of [the earlier fix](bug-write-after-resend.md).

## How it showed

A client sent large writes and most of a small one, and left that connection open. On a new connection it resent the small write,
and then overwrote its block. The original landed last in 93 of 121 rounds, and in none of 125 with small payloads.
QEMU closes the old connection first, and is not affected.

## Cause

By reading: `Session::is_socket_drained` takes the socket of a connection that has not paused for 10 ms for empty, so it is not
inspected. But large payloads are received one at a time, and a new handshake can overtake the rest of that socket.

## Fix

None has been tried.

## Test

`tests/known_issues/test_overtaken_write.py` is an expected failure. It depends on a race, so a pass is accepted too.

## Cost

None.
