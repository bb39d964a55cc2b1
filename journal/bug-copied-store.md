# The original of a copied store served without acknowledged writes

Release 0.3.0 [replaces](copied-store-confirmation.md) rules 2 and 4 of this fix, and closes its open cases for copied files.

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
`node confirm-move` [ends the other waits](bug-copied-store-waits.md).

A code review (by a model) listed three more ways to the original. A test showed each, and they are fixed:

| Way | Fix |
| --- | --- |
| At cluster version 1, no connection named its sender, although a copy waited | It does at every version. Release 0.1.0 ignores the frame. |
| A fenced gateway with the old address read from A, and confirmed with a lagging C. That needs no connection between A and C. | C sends a digest of its addresses before its replies. A pair of confirmations counts only if each node has the address that the other advertises. A' votes only after C has the address, so C's reply to any later read follows that digest. |
| A primary with the old address secured a write on A's spare, and A' then told a restarted voter that it had none | A spare that has restarted in a copy is unverified, and the manager replaces it. It is not marked as damaged, because no command could undo that. |

An independent reading (by a model) found that a gateway kept the digest of a node that had been rolled back, so a later change of
address stalled reads. A digest now ends with its connection.

The first version compared each digest with the gateway's own addresses. An independent tester (a model) gave nodes a second, working
address while the gateway heard no manager. With two such nodes every read stalled. With one, the third voter was asked only by the
hedge timer, whose delay then fed itself up to seconds. Now only the two nodes' digests are compared, and the third voter is asked at once.

An original of 0.2.0 sends no digest, so its confirmation counted with any voter's. The gateway now takes the address that it has dialed for
the one that such a node advertises. If that is an outdated address that still works, reads need the other two voters.

The same tester found that a replaced spare kept its node's flag for a whole maintenance, because dropped members are deleted only
in a complete group. A copy's former spares are now deleted once the final membership has committed (`CopiedSpareTest`).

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

The same pair of runs covers a forced removal of C, and a false `node confirm-move`. For A' and B, C and A are cut off in one run and
destroyed in the other, and the command must let them serve. A and C hear of neither the command nor the copy, and see only that
B and the managers are silent. A copy of a running original that has lost power since is an [undetected rollback](bug-undetected-rollback.md).

A voter of 0.2.0 or 0.1.0 handles A's messages and those of A' alike. For A and C, the run in which C has answered A' equals one
in which B and the managers have died, so they must serve. Only A' could wait, which is the first attempt below.

## Failed attempts

These cases stay open, although a protocol could cover them:

- A voter of an older release.
- An original of an older release. Its connections name no address, so C accepts them, and the two elect a primary without the write.
  Refusing unnamed connections would also refuse a moved node that runs, or is rolled back to, that release. No fix was built.
- A copied file with the original's address.
- A restored catalog gives C the original's address again. So can an update that is delayed past a second replacement.
- A replacement D is created before A' starts, and then hears no manager. It becomes a voter after A' has heard every voter, and forms a quorum with A.

| Attempt | For | Result |
| --- | --- | --- |
| A copy never votes, until it is replaced or confirmed | All but the same address | No write is acknowledged that could be lost. But a store that has moved in a cluster of three hosts never votes again, so the next failure stalls its groups (`VerifiedCopyRestartsLikeAnyStore`). |
| Every new file counts as a copy | The same address | The read still returns older data. C answers the copy, and has nothing by which to refuse the original. |
| A node never returns to a peer's former address | The restored catalog | A store that moves back to its first host is refused for good, and writes stall. |

A fix needs an ordered identity of each peer's process in the store, which peers pass on to each other. That is a new version of the
node's identity record. Gating D in the manager is not enough, by reading: its change of membership can be in flight when A' registers.

## Test

`CopiedStoreTest`, `RetiredCopiedStoreTest`, `UninformedPeerTest` and `UninformedMemberTest` in `src/sim/scenarios`, `CopiedMemberTest` in
`src/replication`, `DirectoryDigestTest` in `src/client`, `tests/faults/test_copied_store.py` and `model/store_copy.pml`.

| Open case | Expected failure |
| --- | --- |
| An image | `CopiedStoreTest.OriginalOfAnImageServesNoOlderData` |
| A forced removal | `CopiedStoreTest.OriginalAndAForciblyRemovedVoterServeNoOlderData` |
| A voter or an original of 0.2.0, or the same address | `tests/known_issues/test_copied_originals.py` |
| A restored catalog | `UninformedPeerTest.OriginalServesNoOlderDataAfterACatalogRestore` |
| A replacement | `UninformedMemberTest.OriginalAndAReplacementServeNoOlderData` |

## Cost

A group with a copied store and a silent voter waits, until that voter returns or the operator ends the wait. If the copy holds the
spare, the group waits only if a voter has restarted too. A node that has changed its address is refused by each peer until the manager
has told that peer. Until then, a read needs the third voter.

Each connection between nodes has one more frame. Each connection that carries reads has one of 4 bytes for each node, and the gateway
keeps it: 640 KB for 400 nodes. Only Protobuf fields are new.
