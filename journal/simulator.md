# Simulator

## Problem

The promises must hold under faults that interleave within microseconds. A test on real processes
reaches few such interleavings and cannot replay one.

## Decisions

**Bursts, not steady load.** The manager's timeouts are seconds long, and steady load for that long
would cost too much CPU time for 100,000 seeds. Requests come in bursts, and a burst starts just
before each fault and each administrative request. The first version cost 0.05 CPU-seconds and about
400 requests a seed.

**Ordered streams.** The product uses TCP, so a partition holds bytes back and loses none. Loss
comes from resets and crashes, and duplicates are whole frames that are delivered again.

**No search for a linearization.** Each written sector names its write, so the order check is the
pairwise test of Gibbons and Korach. Only zeros are ambiguous. They are accepted if any zeroing write
explains them, which can miss a violation but cannot invent one.

**Durability is observed at the disk.** By the time of a late acknowledgement a slot may have been
reused. So the check asks whether each block has ever been durable on two hosts, not whether it
still is.

**One damaged node in each round.** A round ends only after the replicas are equal again, which
keeps the damage within the promises without a model of who holds which copy.

## Does it catch bugs?

Each row is a one-line change to the product.

| Seeded bug | Failing seeds | Caught by |
| --- | --- | --- |
| Commit on the primary's copy alone | 293 of 300 | Durability |
| Volatile device writes | 300 of 300 | Durability |
| Reads ignore the watermark | 227 of 300 | Linearizability |
| No restart check | 9 of 300 | Replica comparison |
| No epoch stamp on writes | 1 of 300, then 5 of 500 | Snapshot |
| No fence check on reads | 0 of 300, then 1 of 500 | Fencing |

The last two rows showed weaknesses. The check had accepted a fenced read whose data happened to be
current, and now rejects any. Bursts had often ended before a snapshot reached the groups, and are
now longer and start up to 5 ms after the request. Both bugs are still rare: a fenced gateway
usually learns of its fence from its first write.

[seeded-bugs.md](seeded-bugs.md) has the later, repeatable measurement.

## Last full run

Seeds 1 to 100,000 pass at commit c5006b7, with 67 million requests.

## Details in release 0.3.0

The manual has a summary of these.

### One run

A cluster has 3 to 7 nodes with devices of 8 to 64 MiB, 1 to 3 managers and 2 gateways. Each seed
enables its own subset of the workload and the faults ([`scenario.cc`](../src/sim/cluster/scenario.cc)).

Clients read, write, zero and query a few small regions, with any sector alignment, and close
handles with requests in flight. They use whatever their gateway exports, also after it has been
fenced. Administrators take, export and delete snapshots, move attachments, recreate volumes and
fill the stores. They also clone, migrate, resize and revert volumes, and change consistency groups.
A clone or a revert continues under new sector addresses, and each inherited sector that a client
reads also counts as a read of the snapshot that it came from.

A run has one or two rounds. A round injects faults for up to 6 virtual seconds, then stops them and
waits for the cluster to heal. At the end, the run deletes every volume.

### Faults

These overlap without limit, on any host:

- Kill, pause and power loss, of one host or of all. A power loss keeps or drops each unsynced sector.
- Power loss of the nodes whose disks are stalled, which return while another node is unreachable.
- One-way and two-way partitions, blocked data ports, delay, connection resets and duplicated group messages.
- A hanging or slow disk, `EAGAIN` and short transfers, reads that later writes overtake, clock jumps, and a lost, old, corrupt or unwritable gateway state file.
- A gateway that is cut off from the managers, alone or with one node, while its volumes move or `gateway fence` takes them.
- Drains and maintenance, which move copies and primaries.
- Manager and etcd outages, and etcd transactions that commit after their timeout.

Some wait for a vote, a state transfer, a rebuild step or a spare's message, and strike within 2 ms of it.

Faults that destroy data affect one node in each round: bit rot, lost and misdirected writes, read,
write and flush errors, and an old, empty or temporarily removed disk. A simulated operator wipes that node if its store
refuses to open. One fault corrupts the node's data just when it is the only reachable source of a
catch-up.

The promises do not cover a rollback that is newer than the manager's record together with a silent
peer. So a recent disk image is restored only in a round with no other fault, and a node that has
lost a write is not crashed until its journal has grown past it.

### Checks

| File in [`src/sim`](../src/sim) | Checks |
| --- | --- |
| `durability_checker` | P1: each block of a write, or of the later writes that replace it, has been durable on two hosts before the acknowledgement. P4: a second voter has received it |
| `linearizability_checker` | P1, P2: each sector is an atomic register |
| `atomicity_checker` | A write of up to 64 KiB in one stripe unit is never torn |
| `snapshot_checker` | P3, P6: contents, consistency across the volumes of a group, immutability |
| `change_checker` | A diff of two snapshots has every block written between them and no other, matches their contents, and is the same from every member |
| `fencing_checker` | P7: no request of a fenced attachment succeeds or has an effect |
| `standby_checker` | P2 for reads through a migration's destination |
| `integrity_checker` | P8: every byte read is what some write sent to that sector |
| `replica_checker` | Each group has three equal, intact replicas, and no slot or replica leaks. Its spare is intact, empty and on a fourth node. An undamaged node reports no corrupt block |
| `redundancy_checker` | Every 5 ms, two replicas hold each committed index, and no membership has two members on one host. Not in a group that is being created, nor in runs that recreate volumes or fill the stores |
| `promise_checker` | After a restart, no winner or voter of an election votes in that term again, or accepts an older primary |
| `tear_monitor` | Only the blocks of a write that `tail_rot` has corrupted are ever lost, in that volume and its clones, and only if that write's second copy is destroyed too. All other checks still apply, except for the idle cluster |
| `space_checker` | A store refuses writes only if data fills half of it |
| `status_checker` | The status counts each group that has lacked a working voter or a complete copy for 8 s |
| `decision_checker` | No vote passes from a working copy to one that had failed 8 s before the decision, or 1.5 s before a move. No complete copy is dropped without three others, or two in an eviction |
| `availability_checker` | The status names each attached volume that does not serve |
| `simulation`, while a host is lost | With no operator, all requests finish and each group serves a write and a read. Only blocks in doubt may wait. In an upgrade, so may one consistency group, if a corrupt write's previous data is corrupt too |
| `simulation` | After the faults, all requests finish, health is `ok`, every volume and snapshot is readable, and the idle cluster sends no group message. Each has 90 virtual seconds |

The simulator does not run the NBD server, io_uring or the etcd client, and it measures no latency.

### Seeded bugs

```
tools/seeded_bugs.py
tools/seeded_bugs.py no_read_fence --max-seed 1000 --jobs 8
```

For each bug in [`seeded_bug_table.py`](../tools/seeded_bug_table.py), the tool edits a copy of the
sources under `build/`, rebuilds the simulator and runs seeds from 1. It prints the lowest seed that
fails with the bug and passes without it, and the check that failed. It exits with status 1 if a bug
survives `--max-seed` seeds. For a bug in the table's `UNIT_TESTS`, it runs the named test instead.

`tests/test_seeded_bugs.py` fails when a change to the sources breaks an edit's search text.
