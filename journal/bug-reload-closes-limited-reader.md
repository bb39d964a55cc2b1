# A reload closed a reader that waited for its volume's limit

**Found by** an independent tester (a model) of the gateway.

**How it showed.** `qemu-img convert` of a limited volume failed with `EIO`.

**Cause.** The predecessor suspended the limits only after the 5 s for which readers may drain.

**Fix.** It suspends them when the readers begin to drain.

**Test.** `test_reload_keeps_a_reader_that_waits_for_its_limit`.

**Cost and limits.** A volume can exceed its limit for up to 5 s more.

## Unread replies

A client that left a reply unread was still closed, because unsent bytes could not move. After 4 s of a drain, the predecessor now cancels its send, and passes
the rest to the successor (`test_reload_keeps_a_reader_with_unread_replies`). It does so only if the successor's `Hello` announces the field, because release 0.3.0 would
drop those bytes. Both processes copy them on their event loops, so one transfer carries at most 256 MiB, and further connections are closed.
