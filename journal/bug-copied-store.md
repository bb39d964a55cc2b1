# The original of a copied store served without acknowledged writes

## Who found it

A test of [cloned daemons](cloned-daemons.md) on a real cluster. An independent tester (a model) found the outdated copy.

## How it showed

Let A be a paused node, A' a copy of its store, and B and C the other voters. With C cut off, A' and B acknowledged a write.
Then A resumed, and served older data with C while no manager ran.

Also, systemd restarted an outdated copy every second. It was admitted during the original's routine restart, and the
original was the duplicate from then on.

## Cause

The manager's record vouched for A', so it voted without C's answer, and {A', B} and {A, C} were disjoint quorums. C's
answer would not have helped, because C accepted any process with A's node id. And admission ignored which copy was newer.

## Fix

1. Each connection between nodes names the sender's address. The receiver refuses any other than the one in its store,
   and closes the old connections when that changes.
2. The manager records a hash of the file's inode number and birth time. If both that and the address change, the
   members wait for every voter. The catalog keeps that flag until all of them may vote.
3. The manager refuses a replaced process that may have voted. Its registration would give the peers its address again.
   This rule ignores the file: the node's own comparison missed a replacement whose mark a failed manager had not yet stored.
4. While the catalog records a duplicate, an outdated copy is refused until the original has been absent for ten minutes.

So A' votes only after B and C have durably shut A out. Spin showed that a copy must also discard the answers that
it got before its registration. A code review found three more faults, which are fixed:

- A may have committed a write that neither A' nor the manager's record has. So the floor of a copy covers the answers' last positions.
- With an unreadable entry, a copy never stopped waiting for a voter that had been removed.
- The manager reported that removal only to groups without a primary.

`node remove --force` counts a member that waits only because it is a copy. Otherwise nothing could end that wait.
At first it counted only the catalog's voters. An independent tester (a model) stopped a node, and killed a second one while
the manager replaced the first. The copy was then a retired member whose vote the change needed, and the removal was refused for good.
Now a retired copy counts too, if it votes in the last committed membership and every remaining member can vote. The second
condition is conservative: no report shows whether a log holds a joint membership that needs an absent member.
`status` names the waiting copy and the command.

| Rejected | Because |
| --- | --- |
| Mark the copy's members as rolled back | Two of them wait for each other, so a cluster that was copied whole would never serve |
| Treat every new address as a copy | A moved disk, or a site that is renumbered after a power loss, would wait for a missing host |
| Treat every new file as a copy | With the same address no peer can shut the original out, so a restore in place would wait for nothing |
| Repeat the restart check after a pause | Misses a partition, and depends on a clock |
| Refuse every outdated copy for ten minutes | Delays the restore of a backup on another host |

## What no fix can cover

Take an image whose every byte and file identity equal A's. For B and the manager, the run in which A is cut off and A'
starts equals one in which A's host has failed and its disk has moved, while C is dead. They must serve that one. For A, C and
a restarted gateway, the later run equals one in which B and the managers are dead, and they must serve that too. No message
passes between the two sides, so no protocol can tell the runs apart: one side has to wait, or A needs a lease and a clock.
The same argument holds for a device that ignores flushes, and for an original that stays absent beyond any timeout.

These cases are open, although a protocol could cover them:

- A copied file with the original's address, and a copied block device. Peers would have to store a process number.
- A gateway that has lost its attachment reads from A and confirms with C, which needs no connection between those two.
- A spare on A, or a replacement member on another node, when its peer has missed the new address.
- A forced removal of C, if A and C committed a write after the copy was made and no manager heard A.
- A peer gets an older address again: from a restored catalog, or from an update that is delayed past a second replacement.

## Test

`CopiedStoreTest` and `RetiredCopiedStoreTest` in `src/sim/scenarios`, `CopiedMemberTest` in `src/replication`, `tests/faults/test_copied_store.py` and `model/store_copy.pml`.
`OriginalOfAnImageServesNoOlderData` is the expected failure.

## Cost

A group with a copied store and a silent voter waits, until that voter returns or is removed. A node that has changed its
address is refused by each peer until the manager has told that peer. Each connection between nodes has one more frame.
Only Protobuf fields are new.
