# Every volume stalled if one of three racks did not return from a power loss

**Found by** an independent tester (a model) of the operator's procedures.

**How it showed.** Six hosts in three racks stopped, by a power loss or cleanly, and two racks started again. A third of the groups,
and so every volume, stalled until the third rack returned, although `rack_exposed_group_count` had been 0. One rack's outage and
the restart of one node elsewhere, before the lost voters were replaced, did the same.

**Cause.** A restarted voter waits while another voter and the spare are both silent, since they may hold the only copies of a secured
write. That was meant to take two failures. With three racks, every spare shared a rack with a voter, so it took one.

**Fix.** If a group's voters are in three racks, its spare is in none of them (`shares_failure_domain`). Placement obeys that, a change
of voters displaces such a spare, and the reconciler removes one that an earlier release or a changed label has left. The group counts
in `rack_exposed_group_count` until the removal has committed. Exactly three racks report no missing spares. The preference for the rack
of a slow voter served only such spares, and is deleted. No format and no restart rule changes.

| Option | Assessment |
| --- | --- |
| A restarted voter ignores a silent voter in the spare's rack, since [the two secure no write](bug-write-secured-in-one-rack.md) | Unsafe. It reads the labels at the restart, but the primary used its own at the write. After a changed label, or under 0.2.1, that pair can hold a write's only copies. |
| The membership names the voter that may not pair with the spare | Keeps the hedging, but needs a log format, a cluster version and a changed restart rule. Not built, since the p99 below did not rise. |
| **No spare in a voter's rack** | Built. The primary's rack rule remains for a spare that has not gone yet. |

**Tests.** `RackLossTest` stalled in 4 of its 12 cases, those that lose the spare's rack. `RackOutageTest` and `SparePlacementTest` cover
placement and status. `RelabeledSpareTest` keeps the primary's rack rule tested. Its first version passed without testing anything,
because the spare had not finished its restart, so it now has a control in which that spare secures a write.

**Cost.** Three racks lose their hedging, and so do four while one is down. These are write latencies in ms from `OutageFixture`: 12 nodes,
24 volumes of 2 MiB of data, 2,000 writes a second, and the `fiora` profile, whose devices stall for 20 ms about every 4 s. Each row is one
seed with 6,000 to 16,000 writes, so a p99.9 rests on a few writes.

| Racks | State | p99 before | p99 after | p99.9 before | p99.9 after | Maximum before | Maximum after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | Idle | 0.94 | 0.94 | 1.8 | 5.7 | 5.9 | 5.9 |
| 3 | A dead node, and snapshots | 0.96 | 0.92 | 4.8 | 4.8 | 5.9 | 17.1 |
| 3 | One device takes 5 ms | 0.93 | 0.94 | 1.7 | 5.8 | 5.9 | 6.0 |
| 3 | The first 3 s without a rack | 5.6 | 5.7 | 6.2 | 9.3 | 9.5 | 10.3 |
| 4 | Idle | 0.94 | 0.94 | 1.6 | 1.6 | 1.8 | 1.8 |
| 4 | A dead node, and snapshots | 0.95 | 0.97 | 1.7 | 1.7 | 4.6 | 4.6 |
| 4 | From 3 to 6 s without a rack | 0.93 | 0.93 | 1.2 | 5.5 | 1.7 | 5.8 |

With the `nvme` profile, which has no stalls, no p99 changed by more than 2%. With three racks, a stall beside a device that takes 5 ms now
delays a write by those 5 ms; it stayed below 3 ms before. A fourth rack of few nodes holds the spares of all groups outside it.

**Limits.** A group that is already stalled cannot commit the removal: it needs one of the two silent hosts, or a salvage. A restarted voter
still waits if another voter and the spare fail independently, even if its primary runs.
