# The spare's corrupt copy of an unacknowledged write lost the saved block

Found by `RandomOutageTest`, in 3 of 1,500 seeds with a spare. The fix for [unreadable copies](bug-unreadable-copies.md) caused it.

**Symptom.** Only the spare had stored a write, and its copy was corrupt. It offered the entry before the manager's record had
arrived, and then stopped. Once every host had returned, the block gave `EIO` instead of its saved contents.

**Cause.** A doubt names the members that may hold a second copy, and is undone when each denies that. A spare without a verified seal counts as
silent, so the substitute for the spare's own entry named the spare. It could never deny the write.

**Fix.** The substitute for the spare's entry does not name that spare. This is what a verified seal already led to. The spare's is the
first copy, and the voters that may hold a second are named as before.

**Tests.** `RandomOutageTest` with seed 248 fails without it, and its waiver is gone. That test passes 20,000 seeds with a spare and 20,000
without (`STEADYDISK_OUTAGE_SEED_COUNT`). `tails.pml` now has the spare's entry, and a counterexample without the rule.

**Cost.** None.

A later fix covers [two substitutes with different doubts](bug-different-doubts.md).
