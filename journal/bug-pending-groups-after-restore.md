# A restore replaced, dropped or endlessly merged groups whose nodes were down

**Found by** an independent tester (a model) of restores.

**Symptoms**, each with two voters of one group down during the restore:

| The backup | Result |
| --- | --- |
| Overlaps a resize | The added groups were placed again, and read as zeros. |
| Overlaps a creation | The merge repeated without end. A repeated `volume create` that timed out deleted the volume. |
| Precedes the creation of an attached volume | The gateway ended the export, and the name was lost. |

A node with a failed device also repeated the merge without end.

**Cause.** "Not ready" was taken for "holds no data", although the lost catalog had made the groups ready. The
merge adopted a group only from two members, and otherwise left the evidence that had started it. A failed
node reports member ids and its own id, but sends no inventory.

**Fix.**

- A leader discards a group that it has inherited as not ready only on proof: two of its voters, or all nodes
  but one, have reported, and none has data.
- The merge makes pending groups ready if any member or gateway shows that they have served.
- A gateway's inventory has its placements, so an exported volume is adopted with no member at all. Such a
  group has generation zero, and its first report starts another merge.
- The merge takes node identities from registrations, and the members of a failed store are no evidence.

**Tests.** `restore_evidence_test.cc`: `RestorePendingGroupsTest`, `FailedDeviceDoesNotRepeatTheMerge`,
`RepeatedCreationThatTimesOutDeletesNoFinishedVolume`.

**Cost.** A creation or resize that spans a manager failover waits if two nodes are down and one of its groups
lacks two reports. It continues when they return or are removed.
