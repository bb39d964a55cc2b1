# The attachment's state machine, and where its restart count comes from

## Problem

An attachment was five booleans, three grants and a sentinel. Two faults had the same root, that the
restart count came from the state file:

- In simulator seed 1,376,090 at b206e4c, a dead gateway's fence `(14, 10)` was delayed. Its successor had
  lost the file, committed `(14, 1)` and served. Then the old fence arrived, and the guest got `EIO` for good.
- A gateway had to save a higher count before it fenced. On a full file system all I/O hung.

## Options

| Option | Verdict |
| --- | --- |
| A fenced session outbids the same grant, and keeps its clients | It cannot know whether the other process wrote in between, which breaks P7 |
| The manager issues the count | A restart then needs a manager |
| A count from the wall clock | Safety would depend on clocks |
| Read the groups, then fence conditionally | Chosen |

Renewals already had a conditional fence, so nodes of 0.1.0 enforce the condition, and no message changed.
An attach and a migration's first write cost one more commit in each group, and a restart two.

## What the model showed

`attachment.pml` has 680,146 states, and a counterexample without each of its three rules.

- A barrier's reply names the newest fence in the log, which may be uncommitted. If a takeover drops it,
  a third process can choose a count that still meets the second one's condition. Hence the second
  barrier in the same term, when a group already has the grant.
- If a process fences one group before it has read the other, two processes each end up with one group.
- The first version had no counterexample for an unconditional fence: with committed reads, a successor's
  count is never lower. The condition matters because the count in the state file is still a minimum.
  That minimum applies only to a file of version 1, whose writer may have sent unconditional fences.

The model has one log for each group. In the product, a deposed primary can append a dead process's fence
without committing it, and refuse the successor with it. Found by reading, not reproduced: it needs a count
above the successor's. So the file's count, and the count in a refusal, are otherwise no longer used.

## The regression test

The seed no longer has this schedule. `GatewayRestartTest.DelayedFenceOfADeadProcessNeverFencesItsSuccessor`
has its steps, but a seeded bug showed that it had stopped testing them: it ended the predecessor within 3 ms,
and the later duplicate check delays the first request by 60 ms. It now counts from that request.

## A state file that cannot be written

The first plan was to ignore the file's errors altogether. But a file with grant 14 under groups with
grant 17 gives `EIO` to a guest that reconnects after the next restart, before the manager answers. With
socket activation that is the normal order. So a grant waits only while the file holds an older one
of the same volume. The guest is served under the old grant meanwhile.

## Groups that have moved

A gateway that restarts without a manager may know only deleted members.

| Option | Verdict |
| --- | --- |
| A deleted member leaves a forwarding record | Its node is usually dead; that is why the group moved |
| Ask all nodes for a range of group ids | Chosen. It runs only without a manager, for a request that has waited a second |

One stored member suffices, because its reply has the membership and the voters' addresses. A group that
is entirely on nodes which joined after the last save is not found.

## Details in release 0.3.0

The manual has a summary of these.

### Opening

1. The gateway reads the committed fence of every group, with barriers.
2. It chooses a restart count above all of them. The fence also carries the **handover grant**: the last
   with which the volume's writer has changed, according to these fences or to the manager.
3. It commits the fence in each group, on the condition that the group still has the fence that it
   read. After a refusal it starts again.

So a fence that a dead process sent cannot displace its successor, and a gateway needs no write to
its state file in order to restart. [`attachment.pml`](../model/attachment.pml) checks these rules.
The handover grant determines the attachment's token. If the fences show a higher one than the manager
knew, the gateway fails the clients that it has admitted, before it serves any request.

### Lost grants

A catalog that was restored without `catalog restore` looks current, so a silent gateway may hold a grant that
the catalog lacks. No gateway gets a grant that is 2,000 above the last committed one. So the first change of a volume's
writer under each leader commits a fence 2,000 above the inherited grant. That takes one fence of the manager for a detached
volume, and two renewals for an attached one. A finished migration needs none, unless its source or a gateway of the table
below has not registered with the leader.

`gateway fence` does the same for a gateway that has not registered with the leader:

| That gateway last registered | The command also fences |
| --- | --- |
| Since the managers' upgrade to 0.2.1 | The volumes whose record or groups name it for the next grant. An attach or a migration commits that name first. |
| Before that upgrade, or before a `catalog restore` of a backup below cluster version 4 | Every volume that is not migrating. |

It fails, and keeps the record despite `--remove`, while such a fence is pending, while fewer than two voters of any group have
reported to the leader, or while nodes on two hosts have not, since they may hold an unlisted volume. With `--force` it succeeds
after 3 s without progress, once the volumes that name the gateway are fenced.

A volume's first migration after that upgrade or restore also takes the two renewals: at its start, or at its end if the source is down or has an alarm. A finalized
cluster whose catalog was never restored skips them.

### The state file

It holds the attachments, their clients, their groups' nodes and the nodes' addresses, so that a gateway
can restart without a manager.

| Situation | Result |
| --- | --- |
| The file is lost, corrupt or unreadable | The volumes are exported once a manager answers. |
| It cannot be written | Attached volumes serve, also after a restart, and `status` has an alarm. A higher grant for a volume that is in the file waits, and so does a new volume of its name. The resize or attach times out and names the alarm. |
| Its groups have moved, and no manager answers | After a second, the gateway asks the nodes for them, 64 nodes a second. A node that it knows must hold a copy of each group. |

The manager sends only the groups that have changed, at most 128 in a message. A new grant or snapshot
needs a new ticket for each group, and follows those.

### Snapshot names

A gateway can miss the deletion of a snapshot whose name is then used again. So a connection's first
request that names a snapshot commits a barrier in the volume's first group, and asks a member that has
applied it. Without a quorum there, the leading manager confirms the name within about 0.5 s. With neither,
the request waits.
