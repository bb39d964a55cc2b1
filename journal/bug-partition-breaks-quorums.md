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

## The same after a pause

An independent tester (a model) then paused X for 4 s during such a partition. The manager replaced it as an absent voter, which checked no link. Y appended the joint configuration, and the group stalled
until the partition ended, although X had resumed.

Without a link between Y and Z, that replacement cannot commit anyway. So if either has a link fault, or reports the other as unreachable, the replacement waits until a probe from one reaches the other.
An ordinary failover sends no probe. `PauseInPartitionTest.GroupServesAgain` fails without it.
The first version missed a voter that is replaced while its node is up, as after a hang of its device. Another tester (a model) showed that, and `GroupServesAgainAfterADeviceHasHung` covers it.

A link is reported after 3 s, and an idle one later in a cluster of over 17 nodes. A voter that falls silent before then is still replaced. Probing before every replacement would delay each failover by a device write,
and a partition could still begin after the probe. `GroupServesAgainIfThePartitionHasJustBegun` is the expected failure.
