# Shards: several stores and threads in one node

## Problem

One thread served a node. At 5,000 IOPS a host it was 52 to 85% busy, and two processes on one device gave 1.6 to 1.9
times the writes. A store also ended at 16 TiB, and could not grow.

## Options

| Option | Why not, or why |
| --- | --- |
| One identity, with a store for each thread | Marks, former disks, space accounting and placement all need a second index. Those rules are modelled, and most have fixed a bug. |
| Threads that share an allocator | An inline replay rewrites a slot unless its own journal has reused it, so it would corrupt another thread's data. |
| A process for each partition | Works today, but multiplies connections, heartbeats, budgets and the operator's nodes. |
| **An identity for each shard, in one process** | Consensus, recovery and placement are unchanged. Only the registration, the manager connection and the operator's view join the shards. |

## Decisions

**The table is in shard 0's superblock sector.** A block of its own would have needed its own two copies, repair and
scrub. The sector has all of that, and is replaced atomically. That limits a device to 32 shards, and leaves the
superblock's other fields 224 bytes. The label has a fixed offset, so that it does not depend on the version.

**The leading version is at least 6, and the real one is in the label.** 0.4.0 accepts a store smaller than its device,
and would have served shard 0 alone. A real version of 6 would have finalized an upgrade through a replaced drive.

**The device id is shard 0's store id.** So a shard 0 from before an extension, which has no label, still recognizes
the later shards. Without that, a second `--extend` would have formatted them. Only an opened shard counts, because an
interrupted extension leaves unopened ones.

**An extension runs no recovery.** It would take as long as a start, and advance the journal without the members'
restart records.

**A registration is admitted whole.** Independent registrations let a second device with the same name and more shards
join with its extra ones, and let a shard that had not saved its cluster id join another cluster.

**The manager gives each shard a connection id of its own.** Link checks, health reports and commands are keyed by
connection, and needed no change.

**A sibling's failure is injected at the device.** My first plan stopped only the siblings' members. The store would
then have saved a new start count without their verdict on a rollback. `model/shard_marks.pml` has that counterexample,
and the one for a sum of the marks.

**Ports are 1000 apart.** The installation guide gives a host's nodes consecutive ports, so consecutive ports for shards
would collide after a replaced drive or an extension.

**Each thread has a pacer, with its share of the floors.** The scheduler is a single-threaded object on the path of
every request, and two independent pacers on one device had kept the p99. A thread without requests of its own does not
see those of the others, so it rebuilds unpaced. Groups spread over all shards, which makes that rare.

**The first thread also has the manager connection.** A thread of its own would cost a wake-up for each heartbeat. So
a stall of that thread makes the whole node look down, although its other shards serve.

**Ids.** The limit of 16,384 came from the peers' addresses in each store's identity, which has 1 MiB. Nodes now drop
the address of a replaced store that has no member, so only present shards count against it.

**Silent shards count once.** A new leader places an unfinished group again only if fewer than two nodes are silent,
because two hold each write. One lost device with two shards looked like two, and a creation waited for good (seed 270
of the first 300 with shards). Those rules now count names, like the ones for mass failure.

## Found by an independent test

**A store can use space beyond its formatted size.** Its checkpoint log overflows there on an enlarged device. The table
gave a sole store only its formatted range, so such a store aborted its node, and `--extend` would have formatted those
pages. A sole store gets the whole device again, and an overflowed one is not extended. Only stores of 0.2.0 are known
to overflow, so the shards of a sharded device have no such space.

**A node with a `data_directory` formatted a blank shard 0 after an extension.** It now reads both superblocks at every
MiB of an existing file whose start is blank. That is 1/128 of what the file's creation wrote.

**Sums hid a shard at its limit.** The alerts divide metadata and memory by their limits, so one of three shards could
refuse writes at 33%. Those metrics are now the fullest shard's.

## Measurement

Three nodes with TLS on tmpfs, three gateways, six disks at depth 32, 8 KiB writes for 5 s, alternating. Everything
shared ten CPUs, and was built with Clang at `-O1`, so only the ratio means anything.

| Shards and threads | Writes a second | p99, ms |
| --- | --- | --- |
| 1 | 50,900; 46,600; 45,100 | 11.7; 12.1; 12.3 |
| 2 | 71,100; 74,900; 75,100 | 8.1; 7.0; 7.3 |

That is 1.6 times, with all ten CPUs in use. Four threads and `dense` at full scale have not been measured.

## Not done

- A shard is charged for its share of the resident memory, or for its own maps if they are larger. Budget does not move
  between shards.
- Spares ignore the shard index, as they ignore the sets of `node-sets.md`.
- `format` notices a blank shard 0 only beside shards of an equal division, or if the last 8 MiB hold data. After an
  extension, shard 1 can start at any MiB, and a search would cost 16 million reads on each new 16 TiB drive. A new
  shard at an offset with few significant bits would leave some thousand candidates, but changes the format.
- The pool of the block maps is shared by the process, and each shard is charged for all of its fragmentation. By the
  code, a shard can so count as full until its siblings have compacted. No test has shown that.
- Shards on one thread each report that thread's stalls and rate limit, so the node's sums count them repeatedly.
- `--extend` through a second path ends a running node. A node's start first asks the peers for the owner, which
  `format` cannot, and an idle owner changes nothing on the device.
- A fast writer can fill one shard before its copies move. With groups of a third of a shard, three extended nodes gave
  `ENOSPC` three times below two thirds of their capacity, and each time accepted writes again within 12 s.
- The cost benchmark's emulated manager does not admit several shards.
