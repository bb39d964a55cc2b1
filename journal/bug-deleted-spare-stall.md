# Two restarted voters waited for each other

**Found by** the simulator (seeds 7229365 and 92052726 of 0.2.0), and shown on real processes by an independent tester (a model).

## How it showed

An intact voter returns after its spare was replaced and deleted. The group is in a later joint configuration and has no
primary, and another voter has an old or empty disk. The group never serves again.

## Cause

The returning voter needs a hedge floor. It cannot seal the deleted spare (R5), no primary answers (R2), and the third voter
reports no hedged position (R3). R1 applies once any log has a later final membership, but an answer shows only its newest
membership, which was joint.

## Fix

R1 also accepts a later joint membership, if its previous spare is not the voter's spare S and the answer's log is better
than the voter's stored log, suspended entries included. Such a log has a later final membership:

1. The voter's log has a final membership F that names S. The joint one before it, J, had committed when F was appended.
   If the voter's newest membership is joint, F is the final one before it, and has itself committed.
2. So every better log has J: one that ends in the same term extends the voter's, and a later term's primary has all
   committed entries.
3. The answer's version is above F's, so its newest membership is neither J nor F, and follows both.
4. A joint membership takes its previous spare from the final one before it. That is not S, so this final one follows F.

The rule is also live. The later final membership committed before the next joint one was appended, so every log that
lacks it is worse than the answer's.

It needs no manager and no new record, so it also ends a stall that 0.2.0 has entered.

## Rejected

| Design | Why not |
| --- | --- |
| Any later joint membership | Writes are still secured under the previous spare while it is uncommitted. |
| Any with another previous spare | A deposed primary can append one, with a higher generation, to an older membership. |
| A commit of a later term (`282b737`) | It [loses a write](spare-model.md#two-restarted-voters-waited-for-each-other). |
| The manager sends the applied version | Only a final one is proof, so it needs a catalog record. A stalled group has none, and a manager must run. |

## Tests

`SpareTest.VoterThatMissedItsSparesDeletionRestartsInALaterJointConfiguration` failed before the fix.
`JointConfigurationOfADeposedPrimaryGivesNoHedgeFloor` covers the second rejected design. Both seeds pass on 0.2.0 with this rule.

The model has one membership change, so it does not contain step 4. It checks the rule's two cases apart: a log with a
later final membership is its R1, and `spare_deposed_joint` has a joint one that precedes the voter's. That loses a write
once the comparison of the logs is removed.

## Cost

None.
