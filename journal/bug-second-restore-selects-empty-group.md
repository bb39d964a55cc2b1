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

**Limits.** Nothing is marked if every silent node joined after the backup (`SilentReplacementOnNewNodesPreventsAnEmptyVolume`, an expected failure): no inventory
tells such a node from a replaced disk. A restore without `catalog restore` runs no merge if every process with newer state is down (`SilentReplacementPreventsAnEmptyVolumeWithoutAMerge`, an expected failure).
The leader then sees what it would after a failover. Applying the rule there would block new volumes after each failover with two nodes down.
