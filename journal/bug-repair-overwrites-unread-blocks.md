# Staging overwrote the blocks that e2fsck could not read

**Found by** an independent tester (a model) of the clients.

**How it showed.** A gateway outage outlasted `--reconnect-timeout` during the check of a file system without a journal.
Staging succeeded, and over 100 of 300 saved files were gone.

**Cause.** [An earlier fix](bug-small-volume-without-journal.md) ran `e2fsck -y`. That also confirms "Ignore error?" and
"Force rewrite?" (`e2fsck/ehandler.c`).

**Fix.** It runs `e2fsck -p`, which exits at the first I/O error, with a generated `e2fsck.conf` that sets `preen_ok`
for every problem code, so that it still repairs what a crash leaves. A code that the file lacks makes the staging fail.

Rejected: not reconnecting a device during its staging misses an `EIO` from the gateway. Answering the prompts depends
on their text, which includes file names.

**Test.** `test_repair_ends_at_a_read_error`.

**Cost and limits.** Such a staging fails, and the orchestrator repeats it.
