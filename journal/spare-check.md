# The independent check of the spare member

With a [spare](../docs/internals/replication.md#the-spare), a write is acknowledged while only one voter has it on disk. This check was
made without any part in writing that code. It used only NBD, the command line, signals and the store files.
It also covers the other changes since `ca3760f`. The first pass ran `ff8b4c9`, and the [repeats](#repeats) ran the fixes.

## Promises and their checks

| Promise | Source | Check | Result |
| --- | --- | --- | --- |
| An acknowledged write is durable on two hosts, and survives a power loss with any one host missing | P1 | Store scans and read-back after power losses | Held, apart from finding 2 |
| Fresh reads, snapshot bounds and crash consistency, one writer | P2, P3, P6, P7 | `faults.checker` on every history | Held |
| No acknowledgement with two voters unreachable and the spare reachable | P4 | A partition, and a new test | Held |
| Up to 256 writes continue while devices hang | guarantees.md | Two devices hung for 3.5 s | Finding 3 |
| An unreadable copy of a secured write never yields older data | P8, spare.md | The primary's or the spare's copy corrupted, with the other host running or off | Held. With it off, the read waited, and then returned the write. |
| A group waits when a voter and its spare are both silent, rolled back or lost, and a salvage is then inexact | guarantees.md, disasters.md | Both off, both emptied, and an old spare with the primary off | Held |
| A forced removal leaves every group able to recover | nodes.md | Removal of both holders | Finding 1 |
| Groups of 0.1.0 gain a spare | upgrades.md | Upgrade, rollback and upgrade under load, with every daemon killed 50 ms after `upgrade finalize` | Held |
| A lost commit notice loses nothing | replication.md | Primary and gateway killed after a lone write, six times | Held |
| Merged tombstones change no contents, bitmap or incremental export | replication.md | A sparse 2 GiB volume through 18 rounds of trims with a node down, reverts and clones; 53 bitmaps and 18 imports | Held |
| A node stays within `memory_budget` | block-store.md | 320 MiB of queued writes while two devices hang | Peak of 53 MiB under a budget of 280. This never approached the limit. |
| A full cluster reads, trims and rebuilds | guarantees.md | Full stores, all nodes killed, one left off | Held |
| `health` is `unavailable` whenever a volume cannot serve | cli.md | 62 samples under random partitions | Held in all 10 stalls above 6 s. Finding 4 |
| `volume late-writes` has each stall | latency.md | One volume's rows against its client's log | Its longest row was 7,455.8 ms; the client saw 7.5 s. |

## Findings

1. **`node remove --force` accepted both holders of a secured write.** Two restarted backups satisfied its
   guard. The intact primary was then refused, and only an inexact salvage remained. Fixed in `34fb999`.
2. **The simulator was taught to accept a loss** in `ba04462`. A lagging backup can tear two writes to one block in
   a power loss. With another host 15 s late, that block failed for good although no disk was destroyed. This
   came from reading the checker's change, and was not reproduced on real processes. Since `7689842` the whole group
   waits for that host instead.
3. **An election stalls a group that the spare was serving**, because it needs two working devices. With the
   devices of the primary and a backup hung, the gateway's handoff stopped writes after 0.14 s. That handoff is
   fixed, but writes now stop after 0.7 to 0.9 s, when the manager moves the primary. With two backups hung for
   3 s on the virtual machines, 11 of 54 groups stalled, probably after false takeovers.
4. **`health` was `unavailable` in 7 of 19 samples in which I/O flowed** 9 s into a partition. In each, the manager
   had lost its link to at least one node. Not fixed.
5. **Two missing hosts stall more groups after a power loss.** With two of five off, 64 of 100 groups waited; three
   voters alone predict 30. This is a documented cost. The cause in `status` listed the running voters as
   unavailable, and did not name the spare, whose start also ends the wait.

## Separate machines

Five storage VMs, one control VM and one gateway VM, with TLS, `fiora` and a round trip of 2 ms. `O_DIRECT` was
removed from the nodes, so that a power loss drops what is not flushed. Beside the recorders, 100 volumes of one group
each took five numbered writes a second, so that every assignment of roles occurred. Each write was read
back before it was overwritten, and at the end.

Before each of 11 power losses, two devices hung, or in one case were capped at 10 IOPS. Two hit one host, and nine hit
all storage hosts, three of those with the control host. After the nine, a host stayed off or returned empty.
All 279,942 numbered writes were intact, and three histories with 248,743 writes had no violation.

In the last four, the store files were scanned before the restart. No acknowledged write among each volume's last
20 was on fewer than two hosts.

| After the power loss | Acknowledged writes on only the primary and the spare | Of those, the primary was the missing host | The spare was |
| --- | --- | --- | --- |
| One host off for 6 s | 7 | 4 | 2 |
| One host emptied, and the control host restarted | 52 | 15 | 29 |
| One host off for 20 s; disk caps instead of hangs | 3 | 1 | 2 |
| Two hosts off, and one of them back after 25 s | 30 | 16 | 28 |

With one host missing, every group served within about a second of the last start. During a partition of
two nodes for 10 s, the 52 groups with both as voters acknowledged nothing, and 51 of them had a write pending.
The other 48 acknowledged 2,091 writes.

## Local clusters

| Run at `ff8b4c9` | Faults | Acknowledged writes | Violations |
| --- | --- | --- | --- |
| `faults.continuous`, `fiora`, TLS, 420 s | 74 | 220,068 | 0 |
| Two hung backups, then the loss of the primary or the spare, alone or with all nodes or the gateway; `mixed`, `sectors`, `large` | 110 | 203,850, of which about 7,000 were secured in those hangs | 0 |
| Random partitions between namespaces | 62 | 201,891 | 0 |
| `faults.image_model` with an upgrade | 32 | 21,166 | 0 |

[`test_secured_writes.py`](../tests/faults/test_secured_writes.py) keeps the central cases. A build with the seeded
bugs `no_hedge_floor` and `secure_without_receipt` failed both cases of a lost primary, and the P4 case of
a surviving primary. The removal test fails at `ff8b4c9`.

## Repeats

None found a violation or a lost write. `100dfb5` differs from `0567751` only in eviction and rebalancing.

| Run | `0567751` | `100dfb5` |
| --- | --- | --- |
| Power losses on the VMs; the gateway was killed in two of each | 4 | 3 |
| Acknowledged writes there | 276,471 | 82,621 |
| Found on only one voter and the spare | 27 | 52 |
| Of those, the primary then stayed off or was emptied | 1 | 9 |
| Of those, the spare did | 22 | 23 |
| Groups with two voters partitioned, and their acknowledgements | 28, none | 32, none |
| `faults.continuous`: faults, writes | 82, 574,821 | 76, 225,382 |
| Two hung backups and a lost host, now mostly during a drain: faults, writes | 44, 148,603 | 35, 103,537 |
| `faults.image_model` with an upgrade: faults, images | 38, 178 | Not run |
| Partitions: stalls reported, and false `unavailable` among samples with I/O | 9 of 9, and 3 of 9 | Not run |
| Upgrade, full cluster and sparse volume | Passed | Passed |
| Corrupt, old and emptied holders, commit notices, memory | Passed | Not run |

## Mistakes of the check

- **A hung device still stores.** The profile withholds only completions, and the journal keeps submitting batches
  at growing intervals. So `secured_write_count` does not show that the backups lack a write. Only the files do.
- The first two scans found acknowledged writes on no disk at all. They missed inline data, which the journal's
  sector headers split. Seven power losses therefore have no proof of their state.
- The first P4 test failed once. It paused the voters about a second apart, and its logs were lost. A repetition with that gap got
  an answer because the manager had made the spare's node a voter meanwhile. Without the gap it got none.

## Changed tests

| Change since `ca3760f` | Verdict |
| --- | --- |
| The read bound of `8874ef3` and the load of `640bab0` | Restored to the letter. |
| The two tests that `2f7f848` dropped | Restored in purpose, not to the letter. They bound the other gateway's mean latency, and no longer require the bulk rate to fall to a quarter. |
| `SmallRequestsKeepTheirRateBesideManyLargeFlows`, `3f3b2af` | **The floor of a large flow fell from 0.4 to 0.29** of a thirtieth of the capacity, together with a change of the window. It now covers every flow, not only the last. |
| A mean of 80 requests instead of 20 in `FairnessTest`, `100dfb5` | **Changed after a failure by 0.4%.** The bound is the same and covers four times as long, but a slow first 400 ms can now pass. The interval ends before an [unfixed fault](dispatcher.md#two-failures-of-the-restored-tests) that would fail it. |
| `TearMonitor` | **Wider than the documented limit.** After any destroyed disk, a block number that was ever torn may fail in every group. A run with lost blocks skips its replica checks and later rounds. Wrong data is never accepted. |
| Liveness in the simulator | Waived for the rest of a run once two torn writes overlap, and under `tail_rot` while a gap has no source. |
| `change_checker`: resends, holes in both snapshots, a clone's holes | Justified. The first and the last accept only extra blocks, and the comparison with the contents is unchanged. |
| Two recovery tests, `FullStoreAcceptsControlEntriesAndTrims`, `TrimsAreRefusedOnly...` | As strict. They follow the reserved slots and the new rule for trims. |
| `RequestDelayer` | Less strict for managers of version 1 only, which have no defense. |
| `assert_write_is_secured` | Still needs a write during the hang and a rising counter. Its retries would hide frequent elections, as would those of the new tests. |
| `EarlyTakeoverTest`, `ErraticClusterFilterTest`, the throttled connection, the estimator's device samples | Removed with their mechanisms. |
| `UnreadableTailTest`, `LateWritesNameTheirCause` | They disable the spare to reach the same state as before. |
| `aged` ends its load 40 s into the storm | The measured 30 s are unchanged. A longer rebuild ends without load, so its duration and interval are too good, and the scaled system test is easier. |
| `fleet` | Now has the specified 8 groups for each disk. Each group has only 64 KiB written. |

## Not checked

- P5 and every other latency target, the dispatcher's fairness, and the pacing of snapshots and evictions.
- The Spin model, and any simulator seed.
- A physical drive, a torn 4 KiB block, and a power loss of the gateway's machine. On the VMs the gateway survived, and
  could resend unanswered writes. Local runs killed it too, but keep the page cache.
- More than six nodes, racks, a cloned spare, and the loss of etcd while a write is secured.

## The repeat for R7

A second reviewer checked `282b737`. **R7 as committed there loses an acknowledged write.** Reading the code found
this, and a deterministic unit test reproduced it:

1. A candidate whose device hangs wins with the other two votes, so its own promise is not durable. Its barrier commits.
2. One backup is partitioned. The other and the spare secure a write.
3. The primary restarts with its earlier promise, while both holders are silent. The gateway restarts too.
4. R7 takes a commit of the primary's own term for a later one. The two voters without the write elect a primary.

After the first backup returned, no voter had the write, although no disk was lost. Without R7 the group waits and keeps
it. With a reachable spare it also survived. In a trial fix, a primary ignored hedge replies until its promise was
durable. That passed the new test and the rest of `replication_test`; no simulator seed or cluster ran it.
The reading found no other loss in old disks, joint configurations, doubtful writes or repeated restarts.

No run on local clusters reached that state:

| Run at `282b737` | Faults | Acknowledged writes | Violations |
| --- | --- | --- | --- |
| `test_secured_writes.py`, 6 cases | | | 0 |
| `faults.continuous`, `fiora`, TLS, 220 s | 48 | 148,553 | 0 |
| Two hung backups and the loss of the primary or the spare, 170 s | 33 | 104,268, with 2,318 secured | 0 |

`FairnessTest` at `e189b1c` is as strict as at `0567751` in its bounds, settling times and intervals. In one interval the
quiet volume sends 200 requests a second instead of 50, at times that include the original ones. That adds 1.5% to its
gateway's load and lowers the variance of the mean. It is still a change of the workload after a failure, and still ends
before the unfixed fault. This verdict comes from reading only.
