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
drop those bytes.

At first the bytes traveled with their connection, after the volume's writers had paused. An independent tester (a model) measured writes of 0.6 to 0.8 s beside 256 MiB of
replies. They are now copied in parts of 256 KiB during the readers' own drain (`test_unread_replies_are_copied_before_a_writer_pauses`). The predecessor keeps its
bytes, so a failed reload loses none. The tester also found that a client lost them if it had already sent `DISC`, which now moves as unread input.
A connection that has written is copied while its consistency group is paused.
