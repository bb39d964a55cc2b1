# A stalled export stopped holding its snapshot

**Found by** an independent tester (a model) of the tools.

**How it showed.** The reader of `snapshot export`'s output paused for a minute. The snapshot could then be deleted without `--force`.

**Cause.** The event loop sends the renewals, and its thread was blocked in `fwrite`.

**Fix.** Another thread writes the standard output, 1 MiB at a time. If a write takes 2 s, the event loop runs until it ends.

**Test.** `test_stalled_export_keeps_its_snapshot`.

**Cost and limits.** A thread's start and one more copy for each MiB, which were not timed. An export to a hung file system, or a stopped process, still loses its hold.
