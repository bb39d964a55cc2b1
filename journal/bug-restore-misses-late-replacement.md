# A restore keeps an abandoned group after its replacement's nodes return

**Found by** the simulator, with seed 8004567 and `--feature catalog_restores`. The seed fails in the same way without `abandoned_voters`.

**How it showed.** A backup from during a volume's creation was restored, and the leader replaced a group. The volume was attached. A later backup
with the original group was then restored, and the first merge had the gateway's inventory, but none from the replacement's voters. After they had
returned, a second merge with every node kept the original group, which had no members and so no quorum.

A volume with one group disappears from the catalog instead, and the health is `ok`. In both cases the nodes keep the replacement's members as
unknown replicas. Another restore of the same backup with every node up adopts them, and the tests then read the written data.

**Cause**, from reading the code. `adopt_placement` does not replace a ready group, so the first merge keeps the recorded one, adopts the gateway's grant, and
the leader assigns the recorded group to the gateway. In the second merge the replacement's grant is no longer above the record's, and `select_groups` prefers the
gateway's placement to the members that have served. An experiment supports this: with the gateway down during the second merge, the volume with one group stays in the catalog.

**Failed attempt.** Commit 3229da92 let `select_groups` prefer a quorum that has served to a gateway's placement of which no member answers. Both tests and the seed passed.
An independent reader (a model) then showed that it can select a [stale group](bug-restore-selects-stale-group.md), serve its data and delete the last current copy. It was reverted,
since a repeated restore remedies this bug, and nothing remedies that one.

**Fix.** The error was in the first merge, and the failed attempt had corrected it in the second. A gateway that exports another group shows that this group has served. So the first merge now
adopts that placement, by [the rule for all groups](bug-restore-selects-stale-group.md#rule), and the guest keeps its groups. For a detached volume, the first merge records that the volume had never been attached.

**Tests.** `RestoreLateReplacementTest`. See also [the earlier bug](bug-second-restore-selects-empty-group.md).
