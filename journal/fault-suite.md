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
| An import was interrupted | The half-written volume can be attached. | Documented in `docs/disasters.md` |

### A defect of the recorder

At the end of the load, the recorder cancelled its requests and recorded them as disconnections. A
test that allows no failed request therefore failed 4 of 9 runs. The cancellation could also hide a
request that never ended. The recorder now waits for them, and the test passed 18 of 18 runs. The
two runs of 623ae50 began before this change.
