# After slow reads, a lost block's read hung

**Found by** an independent tester (a model) of the core.

**How it showed.** After 200 reads of 80 ms each, the read of a block without an intact copy got no reply, although every node answered. It had given `EIO` after 3 s before.

**Cause.** The read fails once every copy has been corrupt for 3 s, and a gap of 1.5 s between two such rounds restarts that time. Rounds are up to 16 hedge delays apart, so the read's own backoff was such a gap.

**Fix.** The gap starts at the end of that backoff.

**Test.** `LostBlockReadTest.FailsAfterAPeriodOfSlowReads`.

**Cost.** None.
