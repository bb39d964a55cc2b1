# A rebuild on a nearly full cluster

## Problem

Five nodes of 512 MiB were 79% full, with eight volumes, and one was killed. Three copies then need
99% of the rest. The rebuild filled them to 94% and left 10 of 64 groups degraded. The guests got
`ENOSPC` after 8 MiB, although they could have written about 130 MiB before the failure. The alert,
at 80% used, had not fired.

## Options

| Option | Assessment |
| --- | --- |
| Stop every rebuild at 85% or 90% | `aged` needs 93%. Not built |
| Stop early only if the whole rebuild cannot fit | A cliff: twelve nodes at 86% rebuild everything, and at 87% nothing. Guests still lose the space up to the lower limit. Not built |
| Keep the new member, and defer its fill | Each overwrite then takes a new slot on it, so it fills anyway. Not built |
| Delete the copy, and let the manager find it lost | It may hold one of the two copies of an acknowledged write. Not built |
| Rebuild as before, and undo it when guests need the space | Chosen |

## Design

A rebuilt member records the failed node and that node's start count. While that start of the node
is down, the member can be evicted. This bounds the loss of redundancy by what the failure itself
caused. Without the record, one dead host in a full cluster of 400 would let every group fall to two
copies. A removed or replaced node counts only until its last copy has been rebuilt.

A membership always has three voters, so an eviction replaces the member with a vacant voter on the
dead node, which is never created. The group is then in the state that it had before the rebuild, and
the protocol is unchanged. The evicted member is retired, and is deleted once both other voters are
complete and have applied the final membership. If one of them fails first, it is reinstated.

Eviction starts at 94.5%. On a 4 TB node that leaves 20 GB, but on 512 MiB a guest fills the rest
within one heartbeat. So while it may be able to free space, the manager gives the nodes a lease of
one second, during which a primary answers `kBusy` instead of `kNoSpace`. The lease is one flag for the
cluster: a single full node with nothing to evict ends it for all.

## Results

The same steps, with 1 MiB writes at queue depth 1, one run each on a busy machine:

| | Written until `ENOSPC` | Degraded groups then | Slowest writes |
| --- | --- | --- | --- |
| Before | 8 MiB | 10 of 64 | 6 ms |
| With eviction | 120 MiB | 39 of 64; the dead node had about 38 | 275, 219 and 201 ms |

The cost is that latency where the guest outruns the eviction, and an `ENOSPC` that comes up to a
second later while a node is down (0.87 s here).

`aged` at scale 0.1 was 85.1% full at the storm, and finished its rebuild, to 93%, without an eviction.

## What the simulator added

With `--feature nearly_full_stores`, 79 of 100 seeds failed before, and 8 still did with eviction. In
those, the copy that filled a node was no rebuild but a move: the balancer had chosen its target with
size reports that were a second old. A move that guests overtake has the same effect. So an unfinished
move to a nearly full node is now cancelled, before any eviction.

That alone left 29 of 500. A move whose source dies is in effect a rebuild, and now gets the same
record. In the same step the check was corrected, so the two were not measured apart: it had required
10% of growth even where moves had already raised the fullest node, and now requires growth to 95% of
that node's limit. The last 2 of 300 were unfinished copies whose report still said zero bytes, which
the eviction skipped as useless. Then 500 of 500 passed.

One of 10,000 ordinary seeds filled a replacement's node with new writes while the failed node was only
late. Nothing was evictable yet, so the lease ended. Writes now also wait for that verdict.

Three of 5,000 `site_power_loss` seeds showed a wrong guess. The vacant voter had a new member id, so
when the first node returned and a second one died, the group had no quorum beside an intact old copy.
Without a rebuild it would have served. The vacancy now takes the old member's id. That is unsafe if
the member's deletion may be in flight: it could acknowledge a write and then vanish. So the manager
sends no deletion to a node that is late or down, and erases the id from the record before it sends one.
A manager of the previous release does not, so the id is recorded only from cluster version 2 on.
A member without that id is [not evicted](bugs.md#an-eviction-left-a-voter-that-could-never-vote).

## A rebuild that never finished

`aged` at scale 0.01 failed once on an overloaded machine, with 70 groups degraded after 180 s. A `node_timeout` of
15 s reproduced it, and one of 6 s finished at 93.8%. The new snapshot retains 0.4% of the capacity each second, and
the cluster is sized for 4 s of that. After about 8 s three copies no longer fit, and the eviction then undid the whole
rebuild, as designed. So the scenario was a timed test. Its load now ends when the snapshot has the age for which it
is sized, which at full size is 10 s after the storm.

The same shape in the simulator, with a bounded load, showed the first fault below. The second is its
sibling, and a random seed found the third.

| Fault | Fix |
| --- | --- |
| At 93.3%, two nodes at 94.5% evicted their largest copies, which fitted nowhere. They were left at 90.4%, and the groups degraded | Copies that fit on another node are evicted first |
| Small groups filled all survivors evenly, until a large one fitted on none | The largest groups are replaced first |
| A voter died during a move, and the move's original took its position. No member recorded the failure, so the target could not evict, and guests got `ENOSPC` | The target gets the record |

## Left open

- Snapshots are refused from 90% on, and a rebuild does not yield to them.
- A node that returns has lost the copies that were rebuilt, and the balancer refills it only after
  30 s. Until then the others can neither evict nor move.
- If the failed node never created its member, the vacancy cannot vote when that node returns.

## Details in release 0.3.0

The manual has a summary of these.

### Space for a rebuild

A rebuild fills a node up to 94%, or 85% for a whole rack. The remaining groups wait with two copies. A group with only one
complete copy may fill a node up to 96%.

If guests then take a node to 94.5%, it cancels the moves that it is receiving, and evicts third
copies that it holds in place of a node which is still down or faulty, first those that fit on another node.
It also drops such a copy whose returned original is still catching up.
Their groups wait with two copies again,
and are rebuilt when space is freed or a node joins or returns. Guests can thus write as much as they
could before the failure. A write that outruns the eviction waits for it. A returning node
votes with its former copies. If it failed before it had created one, it gets a new copy, up to 95%.

Eviction needs a manager, and never removes a group's second copy or an original third one. Both other voters must
first store an entry, and neither may be late or in maintenance. From then on the group needs both, like any group with
two copies. A copy is not evicted if another voter has since moved to the failed node's host, or if it was rebuilt
before an upgrade from 0.1.0 was finalized.

`steadydisk_used_ratio_after_failure` is the share of the remaining capacity that three copies would
need without the largest host or rack, for the scarcest of data, metadata and memory. Above 85%, `status` names that host or rack and
`SteadydiskSpaceLow` fires. With five equal hosts, that is at 68% used.
