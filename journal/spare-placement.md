# Managing spare members

## Problem

The [spare member](spare-member.md) adds a fourth member to each of up to 400,000 groups. The manager has to
place it, replace it and add it to the groups of release 0.1.0, without delaying a rebuild or making a
healthy group look degraded.

## Placement

| Option | Assessment |
| --- | --- |
| The least loaded of 8 random nodes, as for voters | Not built. A node that leads 100 groups would use about 90 of 400 nodes as spares, each on a nearly idle connection. |
| The 8 nodes after the primary's id | Not built. Ids follow racks, so a whole rack would choose the same 8. |
| The least loaded of 8 nodes at golden-ratio steps from the primary's id | Built. With 400 nodes in racks of 16 and 40,000 groups, a primary uses at most 10 on average, no spare shares a rack, and every node has 90 to 110. It needs no state and no randomness. |

Voters ignore the spare when they choose a node. In a cluster of five, avoiding its host would leave a rebuild one
target. A voter that lands there displaces the spare in the same generation.

## Changes

A change of the spare is an ordinary generation. A voter counts as complete only once it has applied the
catalog's generation, so each change would have made its group degraded, failed `node ok-to-stop` and blocked
moves. The record therefore counts the latest generations that changed only the spare, and completeness
ignores them. The end of a clone's copy names the exact generation, so it still waits for that.

One paced balancer makes all changes except for a lost or displaced spare. The spares of a dead node therefore follow its
voters, and their groups have the latency of release 0.1.0 meanwhile. By calculation, 400,000 groups gain a spare in 200 s
at 1,000 hosts.

`node ok-to-stop` does not count spares. With three racks every spare shares one with a voter, so it would
refuse to stop a rack, which release 0.1.0 allows. `node maintenance` moves them first instead.

## What went wrong

- The first version let a membership commit before its spare existed, because such a spare has secured no write.
  That is safe, but not live: seeds 588 and 100352 lost power in between, and the restarted voters waited for the seal
  of a member that never existed. The commit now waits. A repair waits for at most `node_timeout`, and then drops the spare.
- `bench control-plane` then needed 8 to 15 s instead of 0.6 s to replace a host, and the spare was the obvious
  suspect. But 200 hosts took 6.1 s with spares off and 5.5 s with them on. `status` had begun to call a group healthy
  that still waited for the reconciler, so the benchmark failed the host in the middle of the cold start.
- The independent check lost acknowledged writes with two `node remove --force` commands. The guard saw two reachable
  voters, but they had restarted, and only the removed primary and spare held the writes. It now refuses while a group
  has no primary, and lacks both a voter and a spare.
- A spare's full report queued its group as routine and a voter's as urgent, so a new leader reconciled some groups twice.
  The gain of fixing that was not measured alone.

## Cost

`bench control-plane --nights 1`, one run each, on a machine with a load average of 50 to 70 on 32 cores. Memory and
sizes are reliable, and durations are not.

| Without / with spares | 200 hosts | 400 hosts | 1,000 hosts |
| --- | --- | --- | --- |
| Leader's memory, MiB | 177 / 207 | 316 / 355 | 705 / 813 |
| etcd's file, MB | 16.7 / 17.9 | 33.9 / 36.6 | 72.2 / 76.2 |
| Idle leader, cores | 0.10 / 0.11 | 0.19 / 0.19 | 0.41 / 0.42 |
| Creating the volumes, s | 10.8 / 11.3 | 22.4 / 24.0 | 89 / 88 |
| Failover after a kill, s | 2.5 / 2.6 | 3.4 / 3.9 | 7.3 / 9.7 |
| Failover after a pause, s | 2.8 / 2.4 | 3.1 / 4.1 | 5.9 / 9.0 |
| A rack's voters replaced, s | 2.7 / 2.8 | 5.9 / 6.0 | |

Both runs at 1,000 hosts ended in the cold start, at its limit of 180 s. A failover handles a third more reports.

A later run at 1,000 hosts on six reserved cores of that machine, with the fix for the double reconciliation, took 8.9 and 6.1 s
from each fault to the next step, which includes restarting the manager. So the target of 5 s is not confirmed; a quieter machine had
4.3 s without spares. The profile has no single hot spot: its top entries are the lookups and the recording of the reports.

## Details in release 0.3.0

The manual has a summary of these.

### Spares

With four or more hosts, each group also has a spare member on a fourth host, which stores
only late writes. It is in a fourth rack when the labels allow it, and otherwise in that of a slow voter, if the group has one. `volume show` names it. The groups that
one node leads use about eight nodes as spares, which bounds its extra connections.

| The manager replaces a spare when | After |
| --- | --- |
| Its store was replaced, rolled back or damaged | Its node's first report |
| Its node is down, draining or in maintenance | 0.1 s, except while over a third of the hosts are down |
| Its node is slow or faulty | 10 s |
| Its node is full, shares a voter's rack or has a quarter more spares than a candidate | Up to 80 s for each 400,000 groups, if a better node exists |

Except in the first case, it changes 100 spares a second, or 2 for each node if that is more. No data is
copied. Groups gain a spare at the same pace after `upgrade finalize`, or when a fourth host joins.

If no fourth host is well, the group goes without. It is then as safe, but a write is late whenever two of its
devices stall. `status` counts such groups in `missing_spare_count`. `health` is `degraded` only while a spare is
unreachable and not yet replaced or dropped, because a voter that restarts then needs a primary or both other voters.
