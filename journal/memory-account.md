# Memory that follows the data, and one account for admission

## The problem

Every extent with a version had an array of 12 KiB, and no limit counted memory. The steps: three
local nodes of 2 GiB, a 16 TiB volume, 100,000 random writes of 4 KiB, then as many random trims.

| Resident MiB of a node | `b206e4c` | Now | The change that gains it |
| --- | --- | --- | --- |
| With the empty volume | 63 | 64 | |
| After the writes | 1,281 | 87 | Sparse extents, and the extent table |
| After the trims | 2,423 | 92 | [Trims of holes](trims.md) |
| Peak of a restart | 2,415 | 83 | |

## Representation

These sizes are calculated, for an extent with one block.

| Part | Before | Now |
| --- | --- | --- |
| Newest versions | 12,288 | 16, as a sorted array of runs |
| Its first retained version | 1,024 | 16 |
| The replica's table, at 49 of 2,048 extents | Over 330 | 21, as a bitmap with counts and a packed array |
| Checkpoint | 48 | 25, in a record that holds many extents |

An extent becomes dense above 384 runs, where the next size class is the dense array's anyway, and
sparse again below 256.

The old pool had a free list for each of two sizes and never moved memory between them. With 18
sizes, deleting a dense volume and filling a thin one would have doubled the resident size while the
account stayed level. `malloc` would reuse it, but its stalls were the reason for a
pool. The pool now hands out spans of 12 KiB, and an empty span serves any size.

The dense path did not change measurably. `steadydisk_store_benchmark`, on 8 reserved cores of a VM
whose other cores were compiling, alternating the two programs:

| | `b206e4c` | Now |
| --- | --- | --- |
| `metadata --capacity 256GiB`: GiB per TiB after 1.6 million writes | 4.39, 4.39, 4.41 | 4.31 in all four |
| The same after a restart | 4.21, 4.21, 4.23 | 4.24, 4.24, 4.23, 4.26 |
| Seconds for those writes | 7.9, 7.5, 10.1 | 7.4, 6.8, 9.2, 10.3 |
| Restart, s | 2.2, 2.1, 5.4 | 2.3, 2.2, 3.3, 3.1 |
| Write p99, ms | 0.69, 0.65, 0.74 | 0.66, 0.70, 0.67, 0.68 |
| The same during a deletion | 0.69, 0.67, 0.72 | 0.75, 0.69, 0.78, 0.76 |
| `traffic --capacity 2GiB --profile none`: thousand IOPS | 82, 131 | 111, 115 |

The first two runs of `metadata` on the right used format 1. The half percent after a restart matches the
spans' headers and the larger extent object. The p99 during a deletion may be 7% worse; the runs overlap.

## The account

Memory has the thresholds that metadata had, so the replication protocol needed no change: a
store's level is that of its scarcest resource. The account adds up size classes. The resident
size cannot replace that sum: it never falls after a deletion, and differs between runs of the simulator.

The default budget gives a slot 24 bytes before writes stop, against 12 to 18 in a dense volume. A
fixed share of the host was rejected: half of a 24 GiB host would have made a full 4 TB node refuse
writes after its upgrade. A store that exceeds its budget opens all the same, because nothing could
free its space otherwise.

## Resident memory

The account at first covered only the maps' objects. Four things could exceed the budget:

| Cause | Evidence | Fix |
| --- | --- | --- |
| Reads were bounded for each group, at 64 MiB, and replies for each client, at 128 MiB | Ten clients that each send 500 reads of 128 KiB and take no reply: a peak of 635 MiB, against 231 MiB for everything but the maps | One limit for all buffers of the thread. The peak is 145 MiB. |
| Partly used spans | Of two interleaved volumes, deleting one halves the objects and frees almost no span | The spans' unused bytes are charged to the maps. |
| Connections and `malloc` | By calculation: 135 MiB with 400 peers, and 1,000 are allowed | So is resident memory above the other shares and the pool's empty spans. |
| The default ignored cgroups | A node with `memory.max` of 300 MiB planned over 700 MiB | The lowest limit of its cgroup and its ancestors |

The first attempt to overflow the buffers used one real gateway and three hung devices, and reached only 39 MiB:
a gateway's window is 4 MiB. It takes dozens of stalled gateways, so the test speaks the wire protocol itself.

Charging buffers to the maps as well would have been one mechanism less, but a burst of reads would then cause
`ENOSPC`, and QEMU pauses its guest on that. Peers' messages are never refused for memory: two nodes full of
uncommitted entries would each wait for the other.

The heap's free pages are resident but reusable, so they are not charged. Otherwise deleting replicas would free nothing.

## A substitute in a full store

The substitute for an unreadable write needs new slots before the old ones are released, so a member without
a free slot could never vote again. Overwriting the entry's own slots was rejected: after a second crash, the
previous contents in such a slot could pass for proof of a torn write. Appends now leave 32 slots, the size of the
largest entry.

## Growth over volume lifecycles

Batches of 100 volumes were created, attached, written, snapshotted and deleted on three nodes.

| Resident MiB after | 1,100 | 5,100 | 15,100 | 25,100 |
| --- | --- | --- | --- | --- |
| `b206e4c`, no TLS (the third figure is at 14,100) | 48 | 51 | 54 | |
| `b206e4c`, TLS | 54 | 59 | 67 | |
| Now, TLS | 62 | 65 | 68 | 69 |

The first guess, the set of deleted member ids, explained only about 2 MiB. The larger part needs TLS: both
ends of a gateway's connection kept a ticket for every group that it had ever used. Both are now
bounded. The node closes a connection with 8,192 stale tickets, which also works with older gateways.
Dropping only the node's entries would have refused a group that moves back, since a gateway presents a ticket once.

The last row is a later commit with other changes, and starts higher. It is level from 19,000 lifecycles on. A heap profile after 6,100 showed
only bounded buffers among the twelve largest allocation sites.

## An unreadable journal block

Recovery read the whole ring and failed at any error. It now retries block by block, and treats an
unreadable one as damaged, for which the rules existed. One case stays an error: a damaged end with
several unreadable blocks, which could hide a record together with the proof that it was durable.
With a store file behind QEMU's `blkdebug`, `b206e4c` exits; now the node starts and its scrub rewrites the block.

## Details in release 0.3.0

The manual has a summary of these.

### Memory

| Item | Bytes |
| --- | --- |
| A replica | 12 KiB |
| An extent with any version, or adjacent extents that have only the same whole trims | 136 |
| Its newest versions, up to 384 runs. A run is one block of data, or adjacent tombstones of one trim. | 16 a run, rounded up to a size class |
| Its newest versions from then on, until it has under 256 runs | 12 KiB, and 4 KiB more from a log index of 2^32 on |
| A retained version or trim segment | About 18, in sorted chunks of up to 1 KiB |
| A slot | 1/7 |

A store whose slots are 95% used therefore needs from 2.8 GiB per TiB without snapshots to 4.1 GiB if
seven of eight versions are retained. These sizes are calculated;
the manual has a measured case. The maps use transparent huge
pages where the kernel permits that. Their memory is reused, but not returned to the kernel.

A snapshot retains a trim as at most 18 **segments**, each of 2^n aligned blocks. A
trim of holes stores nothing.

A node divides its `memory_budget` as follows. The default is the sum, or the
host's memory or the lowest limit of the node's cgroups if that is less. A node refuses to start with
a budget above those. Nodes that share a host or a cgroup each assume all of it, so set their budgets.

| Part | Size | On 2 GiB | On 4 TB |
| --- | --- | --- | --- |
| Code and connections | 112 MiB | 112 MiB | 112 MiB |
| Requests, replies and the log cache | 48 MiB and twice `log_cache_size` | 112 MiB | 112 MiB |
| Buffers for checkpoints and recovery | Follows the layout | 51 MiB | 832 MiB |
| Replicas and block maps | The rest; by default 512 MiB and 32 bytes a slot | 528 MiB | 29 GiB |

When the second part is used up, the node rejects reads and writes, which the gateways retry on other
copies, and closes the connections of clients that take no replies.

The last part is a resource. It is also charged for the unused space between the maps'
objects, and for resident memory that the other parts do not cover, as with thousands of connections.
The node samples both ten times a second, and moves the objects together once 1/256 of the part is such space. A store that already exceeds its part opens, and admits
nothing that grows.

Deleting a snapshot examines the replica's retained versions, 256 at a time. Under foreground load
that takes at most an eighth of the thread.
