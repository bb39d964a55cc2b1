# A reload closed a reader that waited for its volume's limit

**Found by** an independent tester (a model) of the gateway.

**How it showed.** `qemu-img convert` of a limited volume failed with `EIO`.

**Cause.** The predecessor suspended the limits only after the 5 s for which readers may drain.

**Fix.** It suspends them when the readers begin to drain.

**Test.** `test_reload_keeps_a_reader_that_waits_for_its_limit`.

**Cost and limits.** A volume can exceed its limit for up to 5 s more. A client that leaves a reply unread is still closed,
because unsent bytes cannot move to the successor (`test_reload_keeps_a_reader_with_unread_replies`).
