# A second catalog restore selected the empty groups that the first had replaced

**Found by** the simulator, with seed 310001564 and `--feature catalog_restores`.

**How it showed.** A backup from during a volume's creation was restored, and the leader placed the unused groups again. The volume was then
attached. A later backup still had the original groups, and its restore left the volume unavailable. A scenario with two surviving original members
then showed worse: the volume attached, and read as zeros although every node was up.

**Cause.** `select_groups` kept the recorded group if its answering members and the silent nodes could make two copies.

**Fix.** A group has served once it has a snapshot update, which precedes every attach. Such a group replaces a recorded one that has not served, if a
member of that has answered or the grant is above the record's. One member suffices, and the merge is then incomplete until a quorum reports.

**Tests.** `RestoreReplacedGroupsTest` and `CatalogMergeTest.GroupThatHasServedReplacesAnUnusedOne`.

**Limits.** If no member of the replacement answers, nothing shows that it exists (`SilentReplacementPreventsAnEmptyVolume`, an expected failure).
Refusing the attach while two nodes are silent was considered, and not built. It would also block every unused volume after an ordinary restore, and the
leader's own snapshot update would make the abandoned group count as served before its replacement reports.
