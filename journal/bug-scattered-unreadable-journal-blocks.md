# A power loss under load stopped every node for good

**Found by** an independent tester (a model) of the core.

**How it showed.** The devices stalled for 1 s under 800 writes a second, and lost power. One block of each unfinished write was unreadable afterwards, about 40 on each
node. No node started again, although none of those blocks had held an acknowledged write.

**Cause.** The journal's loader took more than 32 unreadable blocks for a failed device. The number of unfinished records has no such bound.

**Fix.** Only more than 32 consecutive blocks are a failure. Every record of version 5 has at least two blocks, so a power loss leaves at most two in a row. The count
never decided whether a record is dropped: that still takes an intact older sector.

Limiting the records in flight was rejected. It would delay writes behind a stall, and the blocks of two power losses would still add up.

**Tests.** `UnreadableJournalTest.ManyScatteredBlocksAreNoFailureOfTheDevice` fails without the fix. `ManyConsecutiveBlocksAreAFailureOfTheDevice` keeps the limit.

**Cost.** A device with many bad sectors in its journal now starts slowly instead of failing, since each failed read can take seconds.
