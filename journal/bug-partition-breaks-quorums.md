# In a partition, the manager broke the quorums of serving groups

**Found by** an independent tester (a model) of the core.

**How it showed.** Two racks of four lost their links to the other two, while the manager and the gateway reached every node. Four healthy nodes got a fault and were
replaced. Most volumes then stalled until the partition ended. Without a manager, all served.

**Cause.** Five neighbors decide whether a node is `unreachable` or `cannot_connect`, and they can all be across a partition. With voters X and Y on one side and Z on
the other, replacing X by a node on Z's side needs a quorum on both sides.

**Fix.** A voter with such a fault is replaced only after the two others have answered each other's probes. They are then a quorum of the old and the new voters.

**Test.** `PartitionedObserverTest.VoterThatItsGroupNeedsIsNotReplaced`.

**Cost.** The replacement starts one probe later, and not at all while the link between the other voters is broken in either direction.

**The status.** It called a group with two such voters unavailable while it served. It now also accepts the links that a serving group uses: the primary reaches a backup that does not
lag, and the volume's gateway reaches both. `node ok-to-stop` and evictions keep the stricter rule. `PartitionedObserverTest.VolumeThatServesIsNotUnavailable` was the expected failure.
The nodes keep their faults, so the cluster is `degraded`. A detached volume has no gateway to vouch for it, and still counts as unavailable.
