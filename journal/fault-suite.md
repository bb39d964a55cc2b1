# Black-box fault suite

## Problem

The simulator shares its author's assumptions, and runs neither NBD, io_uring nor etcd. The fault
suite was written from the promises and the user documentation, without reading `src/`.

## Checking a history

A search over orders is exponential, and a 30-minute run has two million requests. Every write has a
unique value, so Gibbons and Korach's zone test decides each block by sorting. A unit test compares
it with exhaustive search on 1,000 random histories. Trims all write zeros, so a read of zeros is
checked against the writes but not against other reads.

An unanswered write is usually given an infinite end time. That would accept a fenced gateway's write
landing minutes later. Here it ends when a later attachment or gateway process first serves I/O.

## Can it fail?

Builds with one bug from `tools/seeded_bug_table.py`, each run once against the related tests:

| Bug | Caught by |
| --- | --- |
| `acknowledge_one_copy` | P4, with two of three copies unreachable |
| `read_ignores_watermark` | P2, with one node partitioned |
| `no_epoch_stamp` | P6, in the continuous run. Three partition tests passed. |
| `no_write_fence` | The paused gateway's test. The three partitioned gateway's tests passed. |
| `skip_checksum` | The read with one corrupt node |
| `skip_flush` | A power loss, below |

## Continuous faults

`faults.continuous`, on a 32-core machine that builds and simulations kept overloaded. Neither run
had a violation, a timeout or a process that exited by itself.

| Commit | Seed | Minutes | Faults | Acknowledged writes | Reads | Snapshot reads |
| --- | --- | --- | --- | --- | --- | --- |
| 9dfa607 | 30 | 30 | 567 | 1,042,691 | 963,511 | 510 |
| d5e1250 | 31 | 19 | 348 | 545,033 | 505,512 | 320 |

## Separate machines

Seven virtual machines of 2 cores: five nodes, one for etcd and the manager, and one for two gateways
and the recorder. The last never lost power. A power loss kills the processes and drops unsynced
writes. Every run ended healthy, with no violation. Together they took 5.8 core-hours.

| Commit | Store I/O | Power losses: one node, all nodes, all nodes and etcd | Partitions | Destroyed nodes | Acknowledged writes | Reads |
| --- | --- | --- | --- | --- | --- | --- |
| 55ba230 | Direct | 9, 2, 0; and 4 of etcd alone | 24 | 0 | 171,009 | 157,236 |
| 9dfa607 | Mostly direct | 10, 18, 0 | 0 | 0 | 146,303 | 134,761 |
| 9dfa607 | Buffered | 4, 3, 4 | 2 | 1 | 104,878 | 96,641 |
| 9dfa607 | Buffered | 0, 1, 0 | 1 | 1, during the power loss | 39,762 | 36,432 |
| d5e1250 | Buffered | 6, 5, 1 | 19 | 1, during a power loss | 148,405 | 137,079 |

The first two runs say little about flushes: these machines keep `O_DIRECT` writes through a power
loss. The later runs preload a library that clears `O_DIRECT` in `open` and `fcntl`, so only a flush
saves data. As a control, one power loss of the `skip_flush` build left all 16 groups unavailable
until the run was stopped, about 50 seconds later. These machines never tear a 4 KiB block; only the
simulator does.

## Wrong guesses

- The first preloaded library wrapped only `open`. `/proc/PID/fdinfo` showed `O_DIRECT` still set.
- The checker passed the `skip_flush` history, which ended in a stall and so had no read after the
  loss. A history now fails without the final read.
- The first long run was stopped after 162 faults, because the recorder had leaked 15 GB through
  `nbd.Buffer`. Its history had no violation.
- Some corruptions in that run hit no block. A node that misses `node_timeout` has its copies
  replaced, and had not got any back when it was next chosen. Disk faults now choose a node that
  holds data.

## Repeats after the later fixes

| Commit | Duration | Faults | Acknowledged writes | Result |
| --- | --- | --- | --- | --- |
| 9598e13 | 24 of 30 minutes | 448 | 888,463 | Aborted: `cluster start` found a killed node's port still bound ([event-loop.md](event-loop.md)). The history has no violation, but no final read either |
| 5b525e6 | 9 minutes | 181 | 372,359 | Pass |

## Operations during faults

Drains, migrations, clones, reverts, backups and catalog restores had tests, but few with both a
recorded history and a concurrent fault. `faults/operations.py` runs each while up to three processes
are killed or paused. It too was written without reading `src/`.

A migration's destination gets a negative attachment number. Its reads are then checked like any
other, but do not count as fencing the source. A clone or an import is compared with the recorded
read of its snapshot, which is itself checked against the writes.

On a 32-core machine with other load. No run had a violation, a timeout or a process that exited by
itself. Faults include operations, which were about half of them.

| Commit | Seed | TLS | Device profile | Stores on | Minutes | Faults | Acknowledged writes | Reads | Snapshot reads | Clone and import reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 623ae50 | 40 | No | `none` | Disk | 30 | 382 | 1,505,181 | 1,413,039 | 499 | 117 |
| 623ae50 | 41 | Yes | `nvme` | Disk | 30 | 338 | 1,543,651 | 1,444,499 | 456 | 99 |
| 1a7356a | 42 | Yes | `none` | tmpfs | 21 | 303 | 1,312,717 | 1,234,662 | 412 | 90 |
| 1a7356a | 43 | No | `nvme` | tmpfs | 21 | 310 | 1,309,626 | 1,224,307 | 391 | 90 |
| 54c2491 | 44 | No | `none` | Disk | 3 | 40 | 162,193 | 150,834 | 56 | 12 |
| 54c2491 | 45 | Yes | `nvme` | Disk | 3 | 35 | 164,826 | 155,552 | 54 | 9 |

The first four runs rolled etcd back 64 times, and the managers logged exactly 64 merges. The rollback
replaces etcd's directory with an older copy; it does not use `etcdctl`. No run had a
partition or a power loss.

### What the random runs missed

Under load every group changes after a backup, so a restore is always noticed. Scripted restores of
an idle cluster, each after one kind of change, found three defects in 623ae50:

| Since the backup | Result | Resolution |
| --- | --- | --- |
| Only a snapshot was deleted | The restore went unnoticed. The snapshot was listed and read as `EIO`. A revert to it did not end, and blocked the volume. | Fixed in 1a7356a |
| A volume grew without new groups, and was snapshotted and detached | The recovered snapshot had the old size. | Fixed in 1a7356a |
| An import was interrupted | The half-written volume can be attached. | Documented in `docs/operations/recovery.md` |

### A defect of the recorder

At the end of the load, the recorder cancelled its requests and recorded them as disconnections. A
test that allows no failed request therefore failed 4 of 9 runs. The cancellation could also hide a
request that never ended. The recorder now waits for them, and the test passed 18 of 18 runs. The
two runs of 623ae50 began before this change.

## New write paths

The store had gained inline batches and a shared flush, and the gateway coalesced partial blocks. The
recorder had one workload, of whole blocks at queue depth 1. It now has five, and the checker also
tests the atomicity of writes up to 64 KiB. The checker still treats the history's unit as opaque, so
`sectors` only sets that unit to 512 bytes.

| Seeded bug | Run | Result |
| --- | --- | --- |
| `stale_partial_block` | `sectors`, one round of faults | 1,640 violations |
| `skip_inline_replay` | `lone`, buffered stores | `EIO` after the first power loss of all nodes |
| `skip_shared_flush` | `bursts` and `mixed`, buffered stores, 4 power losses of all nodes | **Passed** |
| `skip_shared_flush` | `bursts`, after fragmenting the stores | Corrupt blocks and an unavailable group within 4 power losses |

A deep queue was not enough: a new store gives a batch adjacent slots, which are one device write.
Hence `faults.fragment`. The race of `--abort` with a handover was at first won by the write 12 times
of 12, because the command takes longer to start than the fixed delay. The delay now adapts. In the
runs below the write won 631 times, the abort 625 times, and never both.

### Continuous faults with each workload

Nine runs for each commit, on virtual machines of 3 cores: `mixed`, `lone` and `bursts` with neither
and with both of TLS and the `nvme` profile, `sectors` with each alone, and `large` with TLS. The two
sets shared their machines for 8 minutes. All 18 passed.

| Commit | Seeds | Minutes each | Faults and operations | Acknowledged writes | Reads | Snapshot reads |
| --- | --- | --- | --- | --- | --- | --- |
| 6046278 | 50-58 | 30 | 3,287 | 10,650,180 | 10,006,927 | 4,292 |
| b1a201b | 60-68 | 33 | 3,685 | 12,318,034 | 11,546,910 | 4,768 |

### Power losses with each workload

Three clusters got the same faults at the same time. One ran `lone`, one `bursts` on fragmented stores,
and one `sectors`, `large` and `mixed` together. Each had five nodes with buffered stores, a machine for
etcd and two managers, one for two gateways, and one for the recorder. `socat` relayed the NBD sockets
over TCP, so the gateways could lose power too. The relay hides the gateway's pid, so an unanswered
write is bounded only by the next forced reattachment, at most about 30 s later.

| Commit | Minutes | Power losses: one node, two, all five | Of gateways, etcd and managers, or both | Disks emptied during a power loss of all | Partitions | Kills, pauses | Acknowledged writes | Reads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6046278 | 22 | 6, 15, 21 | 25 | 3 | 19 | 4, 0 | 2,651,604 | 2,451,119 |
| b1a201b | 24 | 9, 15, 33 | 24 | 13 | 11 | 8, 8 | 2,500,451 | 2,311,493 |

Faults are counted for one cluster, and requests for all three. Some power losses struck during a
partition, a restart, 3% packet loss or a throttled disk. Four took every machine but the recorder's,
within two seconds. No history had a violation, and no daemon exited by itself. The slowest write
took 7.2 s and the longest gap between acknowledgements was 8.9 s; partitions that removed a quorum
lasted up to 6 s. Rebuilds rewrite data contiguously, so the later power losses probably met fewer
shared flushes than the first.

### Simulator seeds

| Commit | Seeds | Failures |
| --- | --- | --- |
| 6046278 | 1,000,000 to 1,099,999 | 5, from [two bugs](bugs.md#found-by-100000-new-seeds) |
| b1a201b | 1,000,000 to 1,371,999, and 52,000 later ones | 1,376,090, which also fails at 6046278 |

In seed 1,376,090 a gateway loses its state file and restarts while an attach to it is pending. It
then ends that export with `a group has grant=14 restart_count=10`. The attach returns success and the
health is `ok`, but the volume is never exported. No data was wrong. It was not fixed at b1a201b;
[attachment.md](attachment.md) has the fix.

The first guess for the leaked replica, a deletion lost while its node was down, was wrong.

### One hour without faults

6046278 on a virtual machine of 6 cores: five nodes, two gateways, two managers and 16 volumes of
32 MiB. `bench load` verified 10.8 million requests at 3,000 IOPS with no error. Every volume was
snapshotted every 5 s, and its fourth newest snapshot deleted: 722 rounds, none failed.

| Measure | At 5 minutes | At 60 minutes | Flat? |
| --- | --- | --- | --- |
| `used_bytes`, MiB | 1,932 | 1,932 | Yes, 1,926 to 1,941 |
| etcd's database, KiB | 596 | 744 | Nearly: 720 at 31 minutes |
| Descriptors: node, gateway, leader, standby | 27-28, 21, 23, 11 | 28, 21, 23, 11 | Yes |
| Resident memory of a node, MiB | 56.9-57.9 | 58.2-58.9 | Nearly: about 0.2 in the second half |
| Of a gateway | 29.3-29.8 | 29.5-30.3 | Yes, unchanged in the last 25 minutes |
| Of the leading manager | 42.2 | 45.2 | No |
| Of the standby manager | 32.7 | 38.4 | No, linear |
| Of etcd | 34.1 | 60.9 | No, linear |

The managers looked like a leak. But a manager has 2,048 receive buffers of 32 KiB, whose pages become
resident only when a message first reaches them, and every command contacts the first manager. In a
separate run of b1a201b with 14,600 rounds in 18 minutes, that manager gained 9.6 MiB in two minutes
and then 0.6 MiB, of which 40 KiB in the last 5,100 rounds. Its standby gained 0.7 MiB. An idle pair
gained at most 24 KiB in its last ten minutes. So snapshots leak nothing measurable, and the buffers
are the likely cause; no heap profile confirmed that. In the same run etcd rose to at least 229 MiB and
fell back to 82 MiB.

### Claims and their checks

| Claim | Checked on real processes by | Not checked there |
| --- | --- | --- |
| P1 | Every history; power losses; emptied and rolled-back disks | Physical drives; torn 4 KiB blocks; a power loss with `O_DIRECT` and a volatile device cache |
| Atomic writes up to 64 KiB | Snapshots, and unanswered writes that were later read | Trims. Only unit tests show that this check can fail |
| P2 | Every history, by block or sector | Two reads of zeros against each other; a resend after a reconnection; NBD over TCP under faults |
| P3, P6 | Every snapshot of a consistency group | `snapshot create --all`, schedules |
| P4 | A partition of two of three copies; the full cluster's test | The separate machines' histories have no `QuorumLoss` events |
| P5, failover times | Benchmarks only | The suite accepts any stall under 180 s |
| P7 | Forced detaches, `gateway fence`, migrations, the race with `--abort` | `--abort --force` under recorded load; a lost gateway state file; clock jumps |
| P8, lost blocks | Corruption of one disk under load; scripted tests for no intact copy | Lost blocks and salvage under recorded load; device I/O errors |
| I/O without managers and etcd | `kill_node_without_control_plane`; power losses | |
| A standby has every acknowledged change | `fail_over_managers` | An etcd of three members; a partition between managers |
| Catalog restore | `restore_old_catalog`; `test_catalog_restore.py` | Nodes down during the merge; a power loss or partition during it |
| Clones, reverts, imports, drains | The operations, with kills and pauses | The same with power losses or partitions |

The one change that others made to the suite, 5f63484, lost no strictness. It added two tests, and made
`salvage_disk` pass `--allow-inexact`; its callers still assert on the report.

## Release 0.2.0

An independent check of sparse extents, trims of holes, doubtful writes, evictions, cloned daemons, the
derived health, upgrades and tenants. All runs shared one 32-core machine with builds, at load averages
of 25 to 155. The last commit checked was 3fd64d2.

### Recorded histories

`faults.continuous` with TLS and the `nvme` profile. All 20 runs passed. In the row with 0.1.0, that
release created the cluster and got 40% of the later starts, at cluster version 1.

| Commit | Workloads and seeds | Minutes each | Faults and operations | Acknowledged writes | Reads | Snapshot reads |
| --- | --- | --- | --- | --- | --- | --- |
| 4125531 | `mixed` 100, `sectors` 110, `large` 120 | 10 | 327 | 770,326 | 722,279 | 519 |
| 640bab0 | `bursts` 101, `sectors` 102, `lone` 111, `mixed` 112, `mixed` 121, `lone` 122 | 10 | 705 | 1,593,473 | 1,495,013 | 954 |
| be7b24c | `large` 103, `bursts` 113, `sectors` 123 | 10 | 387 | 1,367,353 | 1,278,695 | 563 |
| d2f4e98 | `mixed` 132 | 9 | 109 | 242,062 | 229,918 | 142 |
| d2f4e98 and 0.1.0 | `mixed` 130, `sectors` 131 | 9 | 226 | 650,549 | 607,446 | 326 |
| 3fd64d2 | `mixed` 140, `bursts` 141, `large` 142, `sectors` 150, `lone` 151 | 3 | 190 | 462,007 | 436,052 | 269 |

The checker rejected each of five edits of a real history: a stale read, a corrupt read, a changed
snapshot, an emptied import and a write of a replaced attachment.

Two more histories had one to three simultaneous random partitions between network namespaces, one-way
or both ways, of up to 9 s. Both passed. `health` was sampled at the end of each. It can be `unavailable`
while I/O continues, probably because the manager is cut off from a gateway or from nodes.

| Commit | Seconds | Samples | Acknowledged writes | Reads | With a request older than 6 s | Of those, not `unavailable` | `unavailable` without a stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 640bab0 | 300 | 53 | 40,229 | 36,811 | 15 | 0 | 5 |
| 3fd64d2 | 150 | 26 | 38,229 | 35,047 | 5 | 0 | 3 |

### Exact images

The recorder's volumes are dense, and its checker cannot tell one trim from another. So
`faults.image_model` compares sparse volumes, snapshots, clones, reverts, incremental imports, allocation
maps and dirty bitmaps with images in memory, while nodes are killed, paused and emptied. With
`--old-binary`, restarts mix both releases until the upgrade is finalized halfway. All runs passed. A
client that dropped one trim in 50 made it fail.

| Commit | Seed | Upgrade | Seconds | Faults | Writes | Trims | Images compared | Bitmaps compared |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4125531 | 1 | No | 400 | 37 | 32,900 | 26,987 | 168 | 67 |
| 4125531 | 2 | Yes | 400 | 39 | 20,639 | 34,066 | 177 | 46 |
| 640bab0 | 3 | Yes | 600 | 30 | 26,056 | 20,376 | 142 | 79 |
| be7b24c | 4 | No | 900 | 102 | 78,493 | 72,987 | 455 | 142 |
| 3fd64d2 | 5 | Yes | 420 | 14 | 10,898 | 14,218 | 68 | 20 |

The simulator passed 2,000 seeds from 7,000,000 at d2f4e98. At 3fd64d2 it passed 1,500 seeds from 7,100,000
four times: by default, and with `site_power_loss`, `upgrade` and `cloned_daemons`. None of the 3,500 default
seeds reached `replication.doubtful_write`; only `site_power_loss` did.

### What scripted trials found

No random run found anything. Each of these came from varying a documented case by hand.

| Steps | Result | Resolution |
| --- | --- | --- |
| Pause a node and start a copy of its store. The copy and one voter acknowledge a write, and both stop. Resume the original. | **The write was lost**, with a manager running. The original was readmitted unchecked, and formed a quorum with the lagging voter. 0.1.0 loses it too. | Fixed in deb9af0. Until the original reaches a manager the risk remains, and is documented. |
| Two voters acknowledge a write and are killed. Zero one of its slots on one, and start that one with the third voter. | **The write was lost**, also after the other holder returned. Zeros counted as proof of a torn write. 0.1.0 waits and keeps it. | Fixed in d5d36fd. Five variants with zeros in the journal or in half a slot were right before and after. |
| Repeat `volume delete --request-id` with a manager of 0.1.0. | The id was ignored, and a newer volume of that name was deleted. A repeated `snapshot create --all` succeeded too. | Fixed in 9a11fff |
| Repeat `snapshot create --if-not-exists` for two of a consistency group's three volumes. | `ALREADY_EXISTS` | Fixed |
| With no manager, a clone replaces a paused gateway. Resume the original, and start a manager. | It admitted the fenced original and ended the clone, so nothing served. | Fixed in 95feeea |
| Remove a running gateway's NBD socket. | No client could connect, and `health` was `ok`. | Fixed in 1e82c56 |
| Trim part of a block on a full cluster. | `ENOSPC` | Documented |
| Write and then trim one block in each of 20,400 extents, on nodes of 16 MiB. | The metadata is full with under 1 MiB of data. Only deleting the volume frees it. | [Fixed](trims.md#tombstones-that-replaced-data) |
| A migration's destination takes over without a manager, and dies. | `health` is `degraded` until the source sends a request. | [Fixed](availability.md#idle-volumes-and-a-manager-that-is-cut-off) |
| A manager is paused for longer than it has run, while its clone starts. | The original exits instead of the clone, because age is counted in writes to etcd. | [Fixed](cloned-daemons.md#managers). With an older original, the clone exited in 8 of 8 trials. |

These trials gave no wrong answer at 3fd64d2:

- The fixed rows above.
- Snapshots, clones, exports, trims, partial writes, a rebuild and a forced removal while blocks are in doubt.
- Eviction with a manager failover, a removed node, a second failure, and a rollback to 0.1.0.
- An aborted revert and import on a full cluster, and a restart of every process during the revert.
- 15 gateway restarts that mix both releases with unwritable and lost state files.
- A catalog, a store and a state file from before `upgrade finalize`, restored together after it.
- Two rebuilds of a group with 4,096 snapshots.
- Another tenant's names and page tokens, and 24 concurrent requests against quotas across a failover.
- 20 nightly trims and snapshots, which added 5 KB of metadata. 100,000 random writes and as many trims on
  16 TiB took a node from 53 to 79 MiB.

### Changed tests

Each change to an existing test or checker since 0.1.0 was compared with its predecessor. Those that check
less, or something else, are:

| Test | Change | Verdict |
| --- | --- | --- |
| `gray_fixture.h`, 8874ef3 | The bound on read p99 rose from 1.5× idle to about 1.7×. | Less strict. [The cause](node-health.md) is not fixed. |
| `GatewaysRestoreTheLatencyInASecondWithoutAManager`, 640bab0 | The bandwidth case has four times the load. | Less strict: the light load that failed is no longer tested. |
| `FairnessTest` and `test_pacing.py`, 2f7f848 | Rewritten for the dispatcher; the system test of two gateways was deleted. | Less strict: neither bounds the latency on the other gateway. |
| `change_checker.cc` | It accepts the omission of a trim of holes. | Follows the documented change. A trim that replaced data is still required. |
| `ForcedRemovalIsAllowedWhileTheReplacementCannotCommit` | The blocks in doubt now fail instead of returning the previous data. | Stricter on safety, at a documented cost in availability. |
| `SimulatedDisk`, d5d36fd | It starts with the fill pattern. | Block devices and files of 0.1.0 lack it, so they should have more doubtful writes than the simulator shows. |

### Not checked

- A real power loss, torn sectors, device errors and separate machines. SIGKILL keeps the page cache.
- P5 and every other latency target. P4 only by the existing tests.
- Name resolution, btrfs, udev, an etcd of three members, and limits other than snapshots per volume.
- A node at its memory budget, delayed administrative requests, the API under a flood, and NBD over TCP.
- A really full file system under a gateway: a file size limit of zero stood in for it.
- Partitions together with operations, upgrades or cloned daemons.

## Site power losses with a host missing

Twelve storage machines and three control machines lost power together, 22 times at intervals of 40 s, the
last 20 at `3fd64d2`. The four gateways were killed a second later, so nothing was resent. Each time another
storage host stayed off for 33 s, and then returned, alternately with its disk and with an empty one. Half
the nodes used buffered I/O, so that only a flush saved their data. The load was twelve recorders and 10,000
further writes a second, with TLS.

While the host was missing, every group served within 3.5 s of the restart, every byte of the 40 volumes was
read within 8.6 s, and no group was degraded after 30 s. The histories have 6.6 million acknowledged writes and
no violation. No block stayed in doubt, but the stores were new files, which have the fill pattern.

The storm on that cluster, at 6,000 IOPS, raised the write p99 from 15.3 to 23.9 ms, with no wrong byte. The
results of its snapshots and its rebuild were not recorded.

A first attempt seemed to hang in every cycle. Its probe read 4 MiB at a time, which the former bulk limiter
held to about 5 MB/s beside that load.

Two of 40,000 simulator seeds fail at that commit. In 5008167, a delayed forced detach ends a newer attachment during an
upgrade, because [a version-1 manager leads](delayed-requests.md#under-a-manager-of-release-010). In 5022893, a block is in doubt in a round that removes a disk,
and ends with no intact copy.

At a load average near 180, `bench aged --scale 0.01` once left 70 groups degraded for 180 s. The cause is not
confirmed; a slow rebuild may have let the snapshots grow until copies were [evicted](rebuild-space.md).

## Tests that had never failed

The tests of the unreadable journal block, the standby's watch gap, the gateway's full file system, the leader's
resignation and the snapshot limit had been written with their fixes. Each fix is now a seeded bug. With all five
inserted in one build, each test failed, and none needed a change.

## Documented remedies

Each action in `docs/operations/runbook.md` and `docs/operations/recovery.md` was matched with a test. Eleven had none: attaching a
fenced export again, putting back current disks, adding a node for a missing copy and for space, a disk in another
machine, ending etcd's space alarm, retiring a manager, `node resume` of a stopped node, a larger memory budget,
overwriting blocks in doubt, and repeating a removal or deletion after a catalog restore. Two texts were wrong:

| The runbook said | Result | Resolution |
| --- | --- | --- |
| After two disks of a group have gone back in time, put back the current ones. | The group stays unavailable. The old images have raised the manager's marks, so the current disks now count as rolled back. | That is necessary: an old image may have acknowledged writes of other groups. The remedy is now a salvage, which returns every write. |
| Add nodes if one lacks metadata or memory. | By reading: the balancer compares only data. | Add a larger node, and drain the full one. |

No test covers that drain of a node without metadata space, the replacement of an etcd member after a `CORRUPT`
alarm as opposed to its loss, or the hints for `smartctl`, `ethtool` and `systemctl`.

## Release 0.3.0

The recorder now overlaps faults with reloads, interrupted reloads, backups, prunes, restores and key rotations
(`tests/faults/overlaps.py`). A seeded reload bug gave 1,933 violations. Both runs below used a `dev` build of a06ca267
and encrypted volumes, on a loaded machine, once each.

| Run | Acknowledged writes | Reads | Violations |
| --- | --- | --- | --- |
| `faults.continuous --duration 300 --seed 4101 --vhost-user --encrypt --tls --device-profile nvme`, 41 faults | 232,771 | 218,069 | 0 |
| `faults.power_losses --count 50 --seed 4102 --encrypt`, NBD only | 119,581 | 110,764 | 0 |

Of 45,400 new simulator seeds from 31000000, nearly all on commits before the freeze, five failed. Three were errors of
the checkers, since corrected. Two are undiagnosed [known issues](../README.md#known-issues): 31029082 and 31042665.
Neither reports lost or wrong data, but a seed ends at its first violation.

The records do not check P4 or P5, Vault, S3, QEMU, a reload through systemd, or standby volumes. After a reload the
checker has the gateway's old process ID, which weakens its bound on unanswered writes.

## The frozen release 0.3.0

Each run used a release build and ran once, on one 32-core machine at load averages of 30 to 250. None failed.
`faults.continuous` had `--duration 1 --vhost-user --encrypt --tls --device-profile nvme --power-losses 50`, which is one
round of 93 faults and operations. 8f52d6f5 is the frozen product; 4231c6a8 lacks only its last changes of the dispatcher.

| Commit | Run | Minutes | Acknowledged writes | Reads | Snapshot reads | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 7f924e88 | `faults.continuous --seed 5101` | 14 | 407,172 | 379,954 | 154 | 0 |
| 4231c6a8 | `faults.continuous --seed 5201` | 21 | 345,662 | 320,768 | 152 | 0 |
| 4231c6a8 | `faults.power_losses --count 25 --seed 5202 --workload lone --garble` | | 6,406 | 5,923 | 34 | 0 |
| **8f52d6f5** | `faults.continuous --seed 5203` | 16 | 405,907 | 376,861 | 154 | 0 |

The last record has 397,057 replies over vhost-user, and the rest over NBD. It has 50 power losses of the whole site: one
host returned late in 17, and with an empty disk in 16. They dropped or tore 23,150 unflushed blocks, together with seven
further power losses during operations.

### Each promise against that record

| Promise of the brief or the manual | What the record has | Not checked by it |
| --- | --- | --- |
| P1: an acknowledged write survives one host's failure, and a power loss of all | Kills, pauses and the power losses; an emptied, a rolled-back and a hung disk. No write was lost. | Partitions, racks, physical drives |
| A write of up to 64 KiB is atomic | Every snapshot, and each unanswered write that was later read. The largest write had 32 KiB. | Trims, partial blocks |
| P2: a read returns the latest write | Every block is linearizable. | Two reads of zeros against each other; NBD over TCP |
| P3: snapshot bounds and durability | 154 whole reads of a consistency group's snapshots, when new and before their deletion | `--all`, schedules |
| P4: no write is acknowledged with one copy | One pause of all nodes but a primary, for 2 s. Nothing was acknowledged, and writes resumed. | One sample only; a full cluster |
| P5: p99 under three times idle | Nothing. The recorder accepts any stall under 180 s. | See the [benchmarks](../docs/reference/performance.md). |
| P6: snapshots are crash-consistent and never change | The same reads, across both volumes | |
| P7: one writer, also in a migration | 10 reattachments; finished, aborted and raced migrations. All 52 `EIO` replies went to a replaced attachment. | QEMU; `--abort --force` |
| P8: corrupt data is never returned | 100 corrupted blocks on one node | A block without an intact copy; the scrub's interval |
| I/O needs no manager or etcd | A node's restart without either, twice | |
| A catalog restore or a failover loses no data | Two rollbacks of etcd, and two rounds of manager failovers | An etcd of three members |
| A clone, import, restore or promoted standby equals its snapshot | 18 whole copies, with two prunes and one promotion; `backup verify` passes. | S3; failback |
| A reload fails no request | 176 reloads during other operations, and four interrupted ones | systemd; the length of its pause |
| Stores and backups have no plaintext, and a rotation loses no key | A search of every store and pack; rotations during six operations | Vault |

The record does not use tenants, CSI, an upgrade or a volume limit.

### Reproductions of the bugs of 0.2.1

On 8f52d6f5, the 13 scripts for lost data and wrong answers are right three times in a row, and so are their 11 controls.
The 17 for redundancy, formatting and the runbook are right once, and so are their 14 controls. The five replication cases
pass three times on 4231c6a8, whose replication code is the same.

Six reproductions had to be adapted. Each copy fails on 10ab197. The originals of the first five cannot be set up or checked
any longer, and the sixth passes without reaching its bug.

| Bug | Adaptation |
| --- | --- |
| An old QEMU writes after a container's restart | The final read uses the name with a token. QEMU keeps the plain name. |
| A watch omits a deletion | The relay recognizes the watch of all keys. |
| A deposed primary acknowledges a snapshot | The request may be refused, and is then repeated at the new primary. |
| A rack's return causes `ENOSPC` | `rack_timeout` is 3 s. It waits for 75% usage instead of a complete rebuild, and does not require the returned nodes to be empty. |
| The runbook's query misses an incident | It takes the query from the runbook. |
| An `attachment_id` repeats | The call has the current revision, so that only the id can refuse it. |

### Directed checks of the last changes

Each change was read, and then run against a model during faults, on the commit that brought it. These scripts are not in
the repository. None found a loss or a wrong byte.

| Change | Trial | Found |
| --- | --- | --- |
| Skipping of holes | 2,657 zeroings of up to 4 GiB between overlapping writes, with clones, migrations, reloads and node failures | By reading: its query delayed a reload. Fixed before it was merged. |
| CSI controller | Six orchestrators with abandoned calls, about 2,900 migrations in the first run, kills of the daemons, one and two controllers | Two controllers gave final errors for a clone that was created. Fixed. By reading: ids repeated, and a delayed migration outlived its unpublication. |
| CSI node | fio at depth 64 on the kernel's device, with a new pattern in each round, through 15 faults | By reading: a fenced device was published, unflushed pages were dropped, and a read-only request or a failed read led to `mkfs`. Fixed. |
| API for orchestrators | About 60 calls with foreign names, empty names and stale revisions | A refusal named another tenant's clone. Fixed. After `snapshot unshare`, repeating a successful clone is denied. |
| Deferred requests at a node | 24 volumes at depth 250 with overlapping writes, through 26 faults | Nothing. Nodes of 0.2.1 were only read. |
| Reused connections of a worker | 38 backups and restores through 15 kills | Nothing |
| A commit stream that changes its connection | Writes of 1 MiB through 11 faults | Nothing, but the trial did not show that a stream moved. |

The gateway's reply thread and clock cache, the standbys' last fixes and the naming of duplicates were only read. One race
is untested: `CreateSnapshot` names its volume, so a deletion and a creation within that call can leave a snapshot on the
successor.

The changes of existing tests in this period are as strict as before. With the checker's finer sampling, a seeded early
deletion of replaced copies fails 43 of 60 seeds.

## Details in release 0.3.0

The manual has a summary of these.

### Fault suite

The recorder runs NBD clients on two volumes of one consistency group. They read, write and trim,
half of the time on a few contended blocks. Each block names its address and its write. A snapshot is
taken every five seconds, and is read in full when new and again before its deletion. At the end the
cluster must become healthy and return all its data.

| `--workload` | Clients | Queue depth | Requests | Reaches |
| --- | --- | --- | --- | --- |
| `mixed`, the default | 12 | 1 | 4 to 32 KiB | Contention between connections |
| `lone` | 2 | 1 | 4 to 16 KiB | Inline batches |
| `bursts` | 2 | 128 | 4 to 32 KiB | The shared flush, after `faults.fragment` |
| `sectors` | 6 | 8 | 1 to 17 sectors, each checked by itself | Partial blocks and their coalescing |
| `large` | 4 | 1 | 4 KiB to 1 MiB | Split writes |

A volume has 32 MiB, or 4 MiB under `sectors`. The checker reads only the recorded history. It also
rejects a torn write of up to 16 blocks or sectors within a stripe unit, and any error reply to the
current attachment.

Run these in `tests/`. The partition tests need root.

```
/usr/bin/python3 -m pytest faults --numprocesses 4
/usr/bin/python3 -m faults.continuous /tmp/faults --duration 1800 --tls --device-profile nvme
/usr/bin/python3 -m faults.recorder --config client.toml --gateway NAME=SOCKET --history FILE
/usr/bin/python3 -m faults.checker FILE
```

| Command | Does |
| --- | --- |
| `faults.continuous` | Starts five nodes, two gateways and two managers. Kills or pauses up to three processes or kills all, forces detaches, and empties, rolls back or corrupts one disk at a time. Under a device profile it also hangs a device. It runs the operations too, unless `--kinds faults` is given. With `--vhost-user`, half of the clients use that front end. Writes must resume after each fault. The seed does not fix the timing. |
| `faults.power_losses` | Cuts the power of the whole site, on devices that drop and tear unflushed sectors. One host then returns late or with an empty disk. `--upgrade` mixes in the previous release, and `--garble` destroys a sector of each unflushed write. It needs root. |
| `faults.recorder` | Records and checks any running cluster while you inject faults. Run it on the gateways' machine. |
| `faults.image_model` | Compares sparse volumes, snapshots, clones, imports and dirty bitmaps with images in memory while nodes fail. `--old-binary` adds an upgrade with rollbacks. |
| `faults.fragment` | Fills the stores of a test cluster, and trims two of every three blocks. |
| `faults.checker` | Checks a history again. |

#### Operations

Processes are killed or paused during each operation.

| Operation | Also checked |
| --- | --- |
| Drain, maintenance, `gateway fence`; join, resize and leave of a third volume | A drain that is not cancelled ends. |
| Migration, finished or aborted | Reads at the destination are fresh. The gateway that loses the volume cannot write. |
| `volume migrate --abort` against the destination's first write | At most one succeeds, and the owner returns the last acknowledged write. |
| A pause of each manager in turn | The next leader has the last snapshot. A deleted volume stays deleted when the old one resumes. |
| Clone, then write, snapshot, resize and revert | Each image equals the source snapshot plus its own writes. |
| Full and incremental export and import | Each imported snapshot equals its source. |
| Reloads of both gateways, during most other rows; a kill or pause of either process of a reload | Writes resume. |
| Two backups of the group, a prune and a restore, while the worker restarts | Each restored volume equals its snapshot, and `backup verify` passes. |
| With `--encrypt`, key rotations during failovers, backups, imports and the next row | The next rotation wraps every key. No store or backup has plaintext. |
| Rollback of etcd past a forced detach, a drain and a snapshot | The clients get no error, and retained snapshots keep their contents. |

#### Separate machines

SIGKILL keeps the page cache, so only a power loss tests the flushes. Run `faults.recorder` on a
machine that keeps its power. The journal has the results of such runs
on virtual machines, with power losses of nodes, gateways, managers and etcd. No run has cut the power
of a physical drive.
