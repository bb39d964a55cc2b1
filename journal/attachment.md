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
