# A restore selects a stale group if the current one has a single, silent copy

**Found by** an independent reader (a model) of the catalog restore, in the simulator.

**How it shows.** A backup from during a volume's creation is restored twice, so two groups serve at one index, one after the other. The disks of the stale group were replaced, and return.
Two voters of the current group then lose their disks, and the third is down during another restore. If the volume is detached, the merge selects the stale group.
The volume serves old data, and the last current copy is deleted when its node returns.

**Cause.** `select_groups` keeps the recorded group only while two of its members can exist. An attached volume keeps it through its gateway's placement.

## The whole kind

The reported case was one of five ways in which the old rule guessed. A reading of `select_groups` gave the others:

| The recorded group yielded if | Why that is no proof |
| --- | --- |
| Fewer than two of its members could exist | The last one has the newest data. This was the reported case. |
| The other group's grant was higher | Grants of two catalogs have no order. The scenario had to raise the current group's grant to reach the first row. |
| One of its members answered, and had not served | That member may have lagged. |
| The other group had a quorum, even an unused one | An attached volume returned empty. |

And it never yielded if it had served, so a backup with the stale group served old data beside the current group. In each case the members of a group that had yielded were deleted,
because their ids counted as issued and had no record.

## Options

| Option | Verdict |
| --- | --- |
| Keep the recorded group while any member can exist | It ends the first row only, and keeps [an abandoned group](bug-restore-misses-late-replacement.md). |
| Compare grants | See the second row. |
| Wait for every node before the merge | Nothing is repaired or fenced meanwhile, and two served groups still have no order. |
| Stamp each snapshot update with the catalog's incarnation | It orders the groups by their last use, which is exact. It needs a new log entry and group state. Not built. |
| Order the groups by id, refuse where that and the record disagree, and delete nothing | Chosen. |

## Rule

1. [Ids ascend across restores](bug-volume-ids-fall-after-restore.md), so the group with the higher id was placed later.
2. The recorded group stays if a member has served. Otherwise it yields to one that has served, with this evidence:

   | The record | The other group is later | It is earlier |
   | --- | --- | --- |
   | Was never attached | None | Two recorded members answer, or fewer than two nodes are silent |
   | Was attached | Two recorded members answer, or no node is silent | Both |

   Only a recorded voter with the recorded generation counts, since a replacement or an old image also looks unused. An incomplete merge adopts the grant of any group or gateway, so it keeps the former state in `was_never_attached`.
3. A group that has served and is not selected *competes*, unless it is earlier and a member of the selected one has served. The volume then refuses every change and attach, and is not
   taken for deleted. It is detached unless its gateway already uses the selected groups. The leader merges again when a silent node reports, or a node is removed or replaced.
4. The members of a group that yields get unknown ids, which no leader deletes. The merge writes those before the stripes, since an interrupted merge would otherwise lose them. Only a
   reported member that has never served, of an earlier group, is garbage.

**Cost.** Each missing node that returns starts a merge while a volume has a competing group, which pauses commands for 5 s. The stale copies keep their space until their nodes are removed.

**Limits.** Groups that were placed below cluster version 6 have no order. A stale one with the higher id then makes the volume refuse. It is selected only if the record was never attached, or if
no node is silent and no current copy answers. The current copies are kept in both cases.

**Tests.** `RestoreStaleGroupTest`, and `GroupSelectionTest` for each cell of the table.
