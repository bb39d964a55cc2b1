# A restore kept an abandoned group after its replacement's nodes returned

**Found by** the simulator, with seed 8004567 and `--feature catalog_restores`. The seed fails in the same way without `abandoned_voters`.

**How it showed.** A backup from during a volume's creation was restored, and the leader replaced a group. The volume was attached. A later backup
with the original group was then restored, and the first merge had the gateway's inventory, but none from the replacement's voters. After they had
returned, a second merge with every node kept the original group, which had no members and so no quorum.

A volume with one group disappears from the catalog instead, and the health is `ok`. In both cases the nodes keep the replacement's members as
unknown replicas. Another restore of the same backup with every node up adopts them, and the tests then read the written data.

**Cause**, from reading the code. `adopt_placement` does not replace a ready group, so the first merge keeps the recorded one, adopts the gateway's grant, and
the leader assigns the recorded group to the gateway. In the second merge the replacement's grant is no longer above the record's, and `select_groups` prefers the
gateway's placement to the members that have served. An experiment supports this: with the gateway down during the second merge, the volume with one group stays in the catalog.

**Fix.** `select_groups` ignores a gateway's placement that only repeats the recorded group, if no member of that group answers, at most one node is silent, and two
members of a group that has served do answer. That is what it already chose without the gateway.

**Tests.** `RestoreLateReplacementTest` has a case for each effect, and both failed before the fix. See also [the earlier bug](bug-second-restore-selects-empty-group.md).
