# Limits, and operations on a full cluster

## What grows

A volume with 33,500 separate snapshots has 1.07 MB of group state, and a frame's body was limited to
1 MiB. A replacement could never install that state, and each attempt closed a connection that other
groups share. The kind is any collection that travels in one frame, one journal record or one etcd
transaction. Following each of those back to its sources found:

| Container | Unbounded source |
| --- | --- |
| `InstallRequest`, `SnapshotUpdate` | Snapshots of a volume |
| A member's metadata record, `ProbeReply` | Gaps: one for each skip while the fill is blocked |
| A gateway's full assignment | Its volumes, groups and snapshots. Tickets grow with groups times attached snapshots |
| A node's full report | Its copies |
| The node directory | Node records, which are never erased |
| A snapshot's record | Its gateways and holds |
| Administrative replies; etcd's quota | Volumes, groups and snapshots |

The manager checks each when it admits growth, and never when it loads the catalog. So a catalog that
is already above a limit needs no migration. The frame limit rose to 8 MiB for such data: a cluster
that release 0.1.0 had given 33,500 snapshots stayed degraded after a kill under that release, and
rebuilt within 10 s under this one. Splitting the state over several frames would need a new message
and a partial install, for a case that the limit now prevents.

4,096 snapshots are 128 KiB of state, half of the smallest journal, and allow four schedules that keep
the maximum of 1,000.

The obvious bound for gaps is to merge the two nearest. That disowns the entries between them, of
which this member may hold one of two copies. A member at the limit refuses the next install instead.
A finished scan is exempt, because it closes its gaps only after one more install.

A gateway's total is a counter that `publish_volume` maintains. Summing it for each check would make
`snapshot create --all` quadratic in the volumes of a gateway.

Not bounded by one limit: the inventory of a catalog restore lists every snapshot of every copy on a
node, and exceeds its frame at about seven million such pairs.

## Operations that pin space

A revert pins its snapshot, and a snapshot pins its volume. A revert that stalled for space therefore
blocked the deletions that would free it. An import has the same cycle: it pins its base, and undoing
it writes the base's blocks back.

| Option | Assessment |
| --- | --- |
| Reserve the space in advance | The manager does not know it, and guests can take it later. Not built |
| Let a revert use the stores' reserve | The reserve is what keeps trims and deletions committing. Not built |
| Abort to the contents before the revert | Needs a snapshot and as much space again. Not built |
| Let `snapshot delete --force` end the revert | Leaves a mixed volume as a side effect. Not built |
| Refuse on full nodes, and add an explicit abort that writes nothing | Chosen |

The abort is a fence, which is never refused for space. The volume keeps a mark until its next revert,
because a waiting `snapshot revert` or `volume wait` would otherwise see the revert disappear and report
success.

With `--feature deletion_while_full`, 27 of 100 seeds could not delete their volumes before, and none
after.

## Details in release 0.3.0

The manual has a summary of these.

### Metadata

Some metadata grows through entries that no node may refuse: a takeover adds a term, and
deleting a snapshot splits a record that snapshots of one request share. So the manager reserves 512 bytes for each
copy, and 32 for each of its snapshots, also on a node that is down.

| Refused or delayed | If a node's metadata with the reservation would exceed |
| --- | --- |
| A new volume or a resize | 85% of its limit |
| A snapshot | 90% |
| The rebuild or move of a third copy | 95% |
| The rebuild of a second copy | 109% |
| The deletion of a snapshot between two others | 133%, which is the capacity. The oldest and the newest can always be deleted. |

A node that an earlier release has left above 109% receives rebuilt copies one at a time, by its metadata and the
reservation of only those copies that are incomplete or have yet to apply a change of snapshots.

### Internal bounds

| What | Limit | At the limit |
| --- | --- | --- |
| Export marks of a gateway | 192 KiB, and about 1,000 snapshot names of each volume | The plain names of all new exports, or of that volume's snapshots, are refused |
| Recorded clients of a gateway | 32,768, where 16 ended snapshots count as one. The catalog stores 256 KiB of them, those of ended exports first | `status` has an alarm from 75% on. A new TCP client is refused until `--forget-clients` has removed some |
| Connections to a vhost-user socket | 8 | The next one is closed |
| Request ids of a caller | 20,000, with at most about 26 MB in etcd | The oldest is forgotten |
| A message between nodes | 8 MiB, and 1 MiB of data | The limits here keep each far below it |
| Term history of a member | 32 terms of 16 bytes. Up to 49 more while a member is silent, and about 32 for each gap, which the reservation omits | Older terms are forgotten once two members hold their entries |
| Gaps of a member | 1,024 | It skips no more entries until its fill ends. It is replaced if it lags for 30 s |
| Unanswered requests of a group | 8,192 | Writes wait |
| Tracked lost versions of a member | 65,536 | Others stay pending |
