# A group waited for a silent voter, because a vacant voter had never been created

## Who found it

A check of the documented promises (by a model).

## How it showed

A node failed just after it had been assigned a replacement member. Another node rebuilt the copy, filled up, and evicted it in
favor of that member. The first node returned without the member, and the group kept two copies. After a further failure it waited.

## Cause

The manager creates a member only in the node start for which it was planned, because an old disk could have lost one that has
voted. So the vacancy was lost, and its successor was placed like any rebuild, which ends 1% below the write limit. A copy that has
just been evicted is in that margin. Had the member existed, it would have been filled without that check.

## Fix

If no node has space for the successor of a vacancy, the vacancy's own node may take it up to its write limit. It is an ordinary
change of membership with a new member id, so no restart rule changes.

| Rejected | Because |
| --- | --- |
| Create the former member again | An old disk looks the same, and its member may have voted |
| Evict only in favor of a member that has reported | The full node would refuse writes instead |
| Create the successor regardless of space | Its fill would make the node full, which stops the writes of all its groups |

A copy that does not fit below the write limit waits for space, like any other, and `status` says so.

## Test

`VacantVoterTest.ReturnedNodeVotesAlsoIfItNeverCreatedItsMember` was the expected failure.

## Cost

The returned node can end up to 1% fuller than after a rebuild.
