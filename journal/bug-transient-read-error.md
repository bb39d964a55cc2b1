# One failed read discarded a saved write

Found by an independent tester (a model) of the block store.

**Symptom.** After a power loss, one read of a data slot failed once while a node started. The node gave up an
acknowledged write whose data was intact. With one such error on each holder, reads returned the older data.

**Cause.** Recovery read each tail entry once, and took an error for damage. Only the journal was read again.

**Fix.** The store's device makes three attempts at every read of a recovery, which now includes the superblocks
and the checkpoint log. An error can last longer than that, so a member also reads an unreadable entry once more
before it replaces it with a doubtful write, 15 s later. That two unreadable copies gave older data was
[another bug](bug-unreadable-copies.md).

**Tests.** `TransientReadErrorTest` and `DoubtTest.EntryThatBecomesReadableIsNotSubstituted` fail without it.

**Cost.** A start reads a range that is really unreadable three times.
