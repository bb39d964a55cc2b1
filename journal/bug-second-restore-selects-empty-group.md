# A second catalog restore selected the empty groups that the first had replaced

**Found by** the simulator, with seed 310001564 and `--feature catalog_restores`.

**How it showed.** A backup from during a volume's creation was restored, and the leader placed the unused groups again. The volume was then
attached. A later backup still had the original groups, and its restore left the volume unavailable. A scenario with two surviving original members
then showed worse: the volume attached, and read as zeros although every node was up.

**Cause.** `select_groups` kept the recorded group if its answering members and the silent nodes could make two copies.

**Fix.** A group has served once it has a snapshot update, which precedes every attach. Such a group replaces a recorded one that has not served, if a
member of that has answered or the grant is above the record's. One member suffices, and the merge is then incomplete until a quorum reports.

**Tests.** `RestoreReplacedGroupsTest` and `CatalogMergeTest.GroupThatHasServedReplacesAnUnusedOne`.

**A silent replacement.** If no member of the replacement answers, nothing shows that it exists, and the volume attached empty
(`SilentReplacementPreventsAnEmptyVolume`). Two nodes hold each write. So while two are silent, a merge now marks each volume with a group that has not served as
incomplete (`may_have_replaced_groups`). That refuses an attach, and also withholds the snapshot update, which would make the abandoned group count as served.
The leader clears the mark once fewer than two are silent. A later merge exempts the groups that this catalog has placed or confirmed (`RestoreUnusedVolumeTest`).

The first attempt set the mark inside `merge_volume`. Two existing tests showed that it then also suppressed the fence of a silent owner, and the removal of a failed
clone. It is now set after those steps. The second counted every silent node id. Seeds 520000157 and 520000258 with `--feature catalog_restores` then kept a volume blocked
with all nodes up, since each disk that was replaced after the backup leaves an id without a store. So the catalog must know the store of one silent node.
The third cleared the mark by another merge. An independent tester (a model) showed that `node remove --force` then paused every standby and prune again
(`AttachWaitsUntilOneNodeIsRemoved`).

**Cost.** After a restore that two nodes miss, every unused volume waits for one of them, and so do its consistency group's snapshots
(`RestoreUnusedPeerTest`, an expected failure). A volume that has joined the group after its creation counts as used.

**What a restore cannot see.** Nothing is marked if every silent node joined after the backup (`SilentReplacementOnNewNodesPreventsAnEmptyVolume`): no inventory
tells such a node from a replaced disk. A restore without `catalog restore` runs no merge if every process with newer state is down (`SilentReplacementPreventsAnEmptyVolumeWithoutAMerge`).
The catalog and the two surviving members then equal those after a plain failover with the other nodes down, where the new volume must attach. So no rule of the restored leader covers that.

## Prevention at the replacement

Both cases need two voters of the abandoned group to outlive the first write to its replacement. The leader that replaces the group can exclude that.

**Fix.** The replacement's record lists the abandoned voters (`abandoned_voters`), and it does not become ready while two of them may exist. A voter is gone once its node is up, is
not late and does not report it, or has been removed or replaced. One voter alone never confirms a record, so every restore then refuses the attach.

- A creation that times out during the wait keeps its volume. Its repetition would otherwise put the data under a new id, and a restore would give the name to the empty volume.
- A merge makes a volume ready once its groups have members, so it marks such a group like one from the backup (`MergeDoesNotEndTheWait`).

**A first version** waited only for groups that a former leader had placed, since only those can be ready in a backup. A scenario then showed the same wrong answer after a single
restore (`AbandonedOwnGroupTest`): the backup has the unfinished group, and the restored leader finishes it. The rule now covers every replacement.

**Rejected without a prototype.** Deleting the voters before the record changes needs no new field, but a group could become ready while its deletion is in flight. Finishing an inherited
group with two voters would leave a creation waiting on a hung device.

**Tests.** `AbandonedGroupTest` and `AbandonedOwnGroupTest`. `RestoreReplacedGroupsTest` now removes the field, as if 0.3.0 had replaced the group, and its assertions are unchanged.

**Cost.** If two nodes of a new group fail before it is ready, or up to `node_timeout` before its placement, the creation or resize waits until one returns or is removed. It formerly finished on other nodes.
An independent tester (a model) measured that with two racks: pausing one as a creation started made it time out after 20 s, where it had taken 0.6 s. Three racks were unaffected. A waiting resize
also refuses the volume's migration. Had the request come some seconds earlier, the group would lack a quorum for as long. With one failed node, a replacement takes one more catalog write, and at most one sweep of 250 ms.

**Limits.** Earlier releases do not wait, so the two tests above remain expected failures for their replacements. `upgrade finalize` needs a report of every node, which deletes what those have left.
A deleted voter counts as gone even if a replaced disk, an old image or a power loss brings it back, and it is deleted again when its node next reaches a manager.

## A reused name

The same tester deleted the waiting volume and created it again, and a restore without `catalog restore` then gave the name to the deleted one. The restored catalog and the running nodes equal
those after a failover before the deletion, so only the catalog that deletes can prevent it.

| Option | Verdict |
| --- | --- |
| The deletion waits for its voters | A volume without a quorum could not be deleted. |
| A leader attaches nothing until a majority of the nodes has reported | A merge would still find the deleted volume's quorum, and no newer volume. |
| Keep the name only in the leader's memory | A failover loses it. |
| List the names in the cluster's record | A deletion of 12,000 volumes would rewrite 500 KB in each transaction. |
| One record for each name, until one group has fewer than two voters | Chosen. |

A deletion writes a `ReservedName` with the voters of the volume's most reachable group, and that group's abandoned voters. One group suffices, because a leader attaches a volume only once each has a
quorum. A creation with that name waits while two voters of a set may exist, and its timeout names their nodes. It needs cluster version 6.

**Cost.** Two more catalog changes for each deleted volume. The name is free as soon as two nodes have reported their deletions. If two are down, one must return or be removed.

**Test.** `RestoreGivesAReusedNameToNoDeletedVolume` had required the reuse to succeed while all three voters were cut off, which no fix can combine with its final check. It now reuses the name as early as the leader allows.
