# A move's target took a vote without its verification

## Problem

In simulator seed 31042665, a drain moved a copy to a node whose port was blocked, so the move waited for its [verification](link-evidence.md). A one-way partition then made another voter late.
The manager reinstated the move's original in that voter's position. The target thus had no retired original any more, which is how the reconciler recognized a move, and it took the running voter's vote at once.
No data was lost, but the group had two reachable voters instead of three.

## Fix

A target that does not vote yet now moves the late voter's copy instead, so the same verification and cancellation apply. The directed test, `MoveBesideLateVoterTest`, covers two more ways to the same state:
the verification was skipped once the original's node was down, and it timed out after 10 s even for a target that was known to be unreachable.

Cancelling the move was rejected by reasoning: the retired target would be the next candidate for the late voter's position, and on four nodes it is the only one.

## Cost

If the original's node really is dead, a target that fails its probes without being faulty gets its vote up to 10 s later. A working target needs one round of probes.

## The same state after a cancelled replacement

Simulator seed 320002083 (with `encryption`, built by GCC) reached it another way. The reinstated original became late too, and got a substitute. The first voter then returned, which
cancelled that replacement. That path did not redirect the move, so the target named a voter as its original, and was not verified. The decision checker was right.

Both reinstatements now call `redirect_move`. It names the member that still has the vote, which is the substitute's predecessor if the substitute has not joined.
`MoveBesideSubstituteTest` fails without it. The seed passes with this change alone on its commit.

## Beside a faulty primary

In seed 530003542, the primary's device hung while a move waited for a target with a blocked port. Only the primary had to reach the target, and a faulty voter was not asked, so nothing checked that direction.
Every working voter must now reach the target if the primary is faulty. `MoveTargetTest.UnreachableTargetTakesNoVoteIfThePrimaryIsFaulty` fails without that.
