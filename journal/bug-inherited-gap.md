# A gap and a corrupt copy make a whole group wait

## Who found it

The simulator (seed 500639 at `033c835`), once it no longer waived this wait.

## How it showed

After a power loss, one voter stayed silent. Every read of the group was rejected until it returned.

## Cause

One survivor had skipped a write, and the other's copy was corrupt. The second installed the first's state, so
all members had that gap. A gap does not name its blocks, so any block could be the skipped write's.

## Fix

The fix was first withheld for lack of an independent reading. It was restored after that (by a model), and after [a simulation](bug-no-complete-copy.md) showed that the loss of the silent voter makes the wait permanent.

Before an install, a member applies the suspended entries that the state shows to be committed. An unreadable write becomes
corrupt versions, as if it had been corrupted after it was applied, so only its blocks wait. It needs no doubt, since it has committed.

The member stops at a doubtful position, whose write may be undone. It also stops at a substitute of its own, whose zeros
could pass for the previous contents under another voter's doubt. [Rule 5](suspended-tail.md#rule-5-an-install-substitutes-a-suspended-entry-at-a-doubtful-position) has since removed both stops.

The first version failed `DifferentCorruptBlocksTest`: without the fill, nobody read the other holder's copy, so its
corrupt block stayed undetected. The member now fetches every block of the write.

## Test

Three tests of `SkippedWriteTest` fail without the fix, and two without its conditions. The seed passes. `tails.pml` has a
counterexample without the stop at a doubtful position.

## Cost

The member frees the previous contents of those blocks, so a salvage cannot take them from it.
