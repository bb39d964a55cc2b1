# In a partition, the manager broke the quorums of serving groups

**Found by** an independent tester (a model) of the core.

**How it showed.** Two racks of four lost their links to the other two, while the manager and the gateway reached every node. Four healthy nodes got a fault and were
replaced. Most volumes then stalled until the partition ended. Without a manager, all served.

**Cause.** Five neighbors decide whether a node is `unreachable` or `cannot_connect`, and they can all be across a partition. With voters X and Y on one side and Z on
the other, replacing X by a node on Z's side needs a quorum on both sides.

**Fix.** A voter with such a fault is replaced only after the two others have answered each other's probes. They are then a quorum of the old and the new voters.

**Test.** `PartitionedObserverTest.VoterThatItsGroupNeedsIsNotReplaced`.

**Cost.** The replacement starts one probe later, and not at all while the link between the other voters is broken in either direction.

**What remains.** The faults themselves are still false, and `status` calls a group with two such voters unavailable while it serves. A right verdict needs probes from
each voter of the node's groups, which was not attempted. `PartitionedObserverTest.VolumeThatServesIsNotUnavailable` is an expected failure.
