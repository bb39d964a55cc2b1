# Block store: checkpoints, torn records and tombstones

The alternatives below were rejected on paper. [log-structured-store.md](log-structured-store.md) has
the one that was built, and [large-stores.md](large-stores.md) the later work on memory and restart.

## Checkpoints

A 4 TB store has a 16 GB block map, and a lone write uses a 4 KiB journal block for about 90 bytes
of changes. The journal must be recycled without rewriting the map.

| Option | Assessment |
| --- | --- |
| Write dirty extents in place | A random 8 KiB write dirties a 16 KiB array: up to 2 more bytes per client byte, against a budget of 0.1. |
| Images inside the journal | Batches complete in order, so a 128 KiB image would delay foreground writes. |
| Metadata pages in data slots | The budget is elastic, but a full, fragmented store needs slots to free slots, and recovery needs a page directory. |
| Dense deltas, and a full image started by a timer or threshold | Can deadlock. An image shows changes that are not yet durable; those wait for journal space, which waits for log space, which waits for the image. |
| **Dense deltas with four image bytes per change byte, in one log** | Chosen. The ratio holds in log order, so the space bound does not depend on how the writes are paced. |

Measured with lone 8 KiB writes on a simulated 2 GiB disk: 1.511 device bytes per client byte, and
1.519 in a second round after a snapshot. The floor for this design is 1.5.

Images are encoded when a batch is sealed, because only then does the state match a position in the
log. That CPU work is not paced, but is proportional to the batch, which is limited to 15 KiB of
changes. Only the writes go through the scheduler.

## Torn or damaged

`kUnknownPosition` stalls a group while a peer is dead, so an ordinary power loss must not produce
it. One hash for each record cannot tell a torn write from decay. With one for each sector, a sector
with intact older contents proves that the write never completed. Formatting stamps the whole
journal so that this holds on the first cycle too.

The padding of a small record was free, so it holds copies of the payload. One damaged sector then
loses nothing.

Records are chained by generation and position instead of by the previous record's hash. A sector
beyond a gap can then be validated alone, which the proof of corruption needs.

## Tombstones

Retaining a whole-extent trim block by block would cost 16 KiB for each extent and snapshot. It is
therefore a separate list of indexes for each extent, and scans return it whole so that it stays one
index on the receiver. Storing all trims as ranges was rejected: a snapshot read would search them.

Trims can add metadata without using slots, so no fixed area holds every sequence of them. The store
refuses a trim when its metadata is at the limit. A store whose slots are full still trims.

## Restart time of the first version

A 128 GiB simulated store was filled to 94%, then restarted after each of four rounds of 800,000
random writes. The times are CPU seconds on a busy machine, and include the simulated disk. Each
restart read 0.8 to 1.1 GB.

| Variant | Restart, s |
| --- | --- |
| Words decoded and loaded one at a time | 4.6, 3.3, 5.1, 5.2 |
| Word vectors copied whole, arrays loaded and slots collected in plain loops | 3.1, 3.1, 3.8, 2.9 |

The guess was that decoding dominated. At 32 GiB the faster copy alone made no difference above the
noise (0.6 to 1.4 s before, 0.8 to 1.5 s after). A profile of the whole run, writes included, is led
by `insert_version`. That extrapolated to 100 s for 4 TB.

## Allocation

In the same runs, a batch of eight 8 KiB writes was 2.0 device writes on fresh space and 8.5 on the
aged store: the allocator keeps each write contiguous, but not the batch.
[slot-allocation.md](slot-allocation.md) has its replacement.

## Latent damage

Only a restart read the journal and the checkpoint log, which is the one time when the state is not
in memory to repair them from. [One simulator seed](bugs.md) stalled on a damaged block in the part
of the journal that was not in use.

| Repair | Assessment |
| --- | --- |
| Rewrite the damaged block in place | A checkpoint page cannot be reproduced, and the write of an unused journal block races with the journal's head. |
| Take the store out of service | A rebuild of 4 TB for one sector. |
| **Write padding records until the damage is behind** | Chosen. It adds no write path: the journal overwrites its own block, and a forced pass releases the page. |

The price is up to one cycle of the journal, 128 MiB, or one pass, 12 GB on 4 TB, as paced work. The
padding also brings the journal's head to a damaged block. A power loss during that one write gives
`kUnknownPosition`, as it would have when client writes got there.

The scrub reads while the journal writes, so it skips the blocks written during a read, and the pages
released during one. A live journal block must be current, not merely intact, which finds lost writes.
The first 300 simulator seeds found 125 damaged blocks.

## Tests

The reference model passed its 2,000 seeds on the first run, so three faults were injected. Ignoring
the generation, and keeping a superseded version after a merge, each failed it. Checkpointing
batches that are not yet durable did not: a crash may preserve those, and their data is verified as
part of a tail.

## Details in release 0.3.0

The manual has a summary of these.

### Writes

Every write goes to free slots. The changes of one event loop iteration form a batch, which has one
journal record. Batches overlap on the device and complete in order. While the device is congested,
the open batch keeps growing.

| Batch | Becomes durable by | Device bytes per byte of a lone 8 KiB write |
| --- | --- | --- |
| Ordinary | Durable writes of its data, and then of its record | 1.51, and 1.59 on a large store |
| Ten or more data writes | Plain writes, one flush, and then a durable write of its record | |
| Inline | One durable write of a record that also holds the data | One more |

A power loss therefore leaves no record without its data, which would look like an acknowledged write that
was corrupted. The figures include checkpoints, and are the same with a snapshot.

A batch is **inline** if it has at most 512 KiB of data, durable writes take at least 100 µs, and it leaves a quarter of the journal free. Inlining pauses
above 200 MB/s of entries up to 32 KiB, and omits batches with larger entries above 25 MB/s of those. Its slots are written after the
record, without a flush, and reads are served from memory until then. A checkpoint waits for those
writes and flushes them before it releases the record.

Applying an entry adds 9 bytes to the next record, which a timer forces after 200 ms. A slot is
freed when the record that releases it is durable and its own reads have finished. Merged
versions are written first and recorded afterwards.

### Allocation

Free runs are indexed in seven classes, from one slot to 64 or more. A batch takes the lowest run of
the shortest class that holds it, or else of the longest class. Lone writes therefore fill the holes,
and free space gathers into long runs without any compaction. Deep queues of small writes use long
runs up, but leave the last 3% of the slots in them to writes of 32 KiB or more. Adjacent slots of a
batch are one device write, of up to 1 MiB.

### Checkpoints

A checkpoint appends journal payloads, without their padding, to the checkpoint log. For each byte
of changes the log also gets six bytes of a **pass**, a rolling image of the whole state that
includes the log tails. A replica's new image releases the log up to its previous one, so the log
holds one pass and one replica.

A log page has a 40-byte header: its hash, its predecessor's hash, its payload size and, if it starts
a checkpoint, the progress of the pass. A checkpoint ends by writing one superblock copy, then the
other. Space is reused only after both, so either copy recovers the store.

| Journal in use | Or bytes queued, on a large store | Checkpoint steps run as |
| --- | --- | --- |
| 1/4 | 4 MiB | `kMaintenance` |
| 3/8 | 16 MiB | `kCriticalRebuild` |
| 1/2 | 40 MiB | Unpaced, one 128 KiB write at a time |
| All | 64 MiB | The same, and batches wait, which counts as device delay |

#### Overflow

The ring holds any state up to the metadata capacity, and admission keeps the state below that. Release
0.2.0 could exceed it, and its store then failed. Now a page that does not fit the ring goes to a free slot or, if
there is none, to space by which the device was enlarged after formatting. Each checkpoint then writes a new chain of
index blocks, with up to 250 runs of such pages each. The superblock has the last one's address and hash.

The node logs a warning, and serves reads and deletions. Once the state is within the capacity, it writes passes
until every page is in the ring again.

### Scrub

Each pass of the node's scrub also verifies both superblocks, the whole journal ring and the
checkpoint log. The store repairs damage from memory: it writes padding records until the journal
has overwritten the block, or until a new pass has released the page. It logs a warning, and counts
the block in the node's `damaged_metadata_block_count`. The scrub of the data pauses while 2,048 blocks of its
replica wait for their repair.

After any read finds an unreadable slot, the store reads new data back until a block is intact. If 32 different
slots in a row are not, over at least 3 s, the store fails, as after a write error. Its copies are then rebuilt.

### Ownership

A file lock does not cover a second path to the same device. So a starting node writes nothing until it has read the store, no
running process has claimed it, and a second read of the superblocks and the journal shows no change.

The block after each superblock holds a **claim**, which names the owner's boot and device path. A running node reads it every second, and exits if it has
changed. It starts and acknowledges writes only within 2.5 s of such a read. After a reboot or on another path, a node replaces the claim, waits 3 s, and
compares the store again. A write of the replaced node that lands later is detected as damage. Use one path for each device, as multipathd provides.

### Recovery

Recovery flushes the device, and replays the checkpoint log and the journal. It writes inline data to
the slots that no later record has reused, verifies the data of the log tails, and derives the free
slots. One final checkpoint records its conclusions and the next generation, so a crash before that
repeats the recovery. It then resets the journal ring, so that a sector of any other generation counts as damaged. Eight threads replay the checkpoint log and derive the free slots. A read counts
as failed after three attempts.

| Finding | Result |
| --- | --- |
| The next record is incomplete, and one of its sectors has intact older contents | It was never acknowledged. Nothing is reported. |
| The next record is unreadable, and none of its sectors has older contents | Every replica gets the damaged position `kUnknownPosition`. |
| A later record shows that the unreadable one was durable | `kCorruption` |
| A tail entry's data is unreadable, and its batch provably never completed | It is torn, and is removed with its successors. Nothing is reported. |
| A tail entry's data is unreadable otherwise | It stays, and the replica gets a damaged position. |
| One superblock copy is unreadable | It is rewritten. |
| A checkpoint page is damaged | `kCorruption` |
| The device cannot read a journal block | It counts as damaged, which is harmless in the unused part. `kIoError` if there are over 32, or several and the next record is unreadable. |
| The device fails a read of the checkpoint log | `kIoError` |

Batches complete in order. So a batch never completed if it or an earlier one has an unwritten part,
and no later record shows that one to be durable. A sector of a record is unwritten if it has intact
older contents, which is how a torn inline batch is recognized.

Releases up to 0.2.0 wrote a record in parallel with its data. Only in their records, a slot is also unwritten if
it has the checksum of a version that the replayed changes released from it, or if they released none and it has
the fill pattern of a new data file. Zeros are never proof, because a device also returns them for a block whose
mapping it has lost.

### Space

A store has three resources, and its level is that of the scarcest.

| Resource | Capacity | What uses it |
| --- | --- | --- |
| Data | The slots | Each newest or retained block |
| Metadata | A third of the checkpoint log | A run counts 16 bytes, a retained version or segment 17, a trim of a whole extent 8, an extent or a run of empty ones 9 or, with over 15 of those, 48, and a replica about 400, plus 16 for each of its last 32 terms and up to 32 for each snapshot. |
| Memory | The maps' part of the budget | See Memory. |

`status` and the metrics show metadata and memory against their **limit**, at which `kFull` begins.
Snapshots are refused from 90% of it, with a reservation, and each refusal names the resource.

| Level | Slots used | Metadata or memory used |
| --- | --- | --- |
| `kFull` | 95%, or all but the reserve and 1% if that is less | 75% |
| `kCritical`: merges other than repairs are refused | All but the reserve | 82%, which also refuses new replicas |
| `kExhausted` | | 88% |
| Writes are refused | All but 32, which are for replacing an unreadable entry | 88% |
| Repairs and trims that can add metadata, and installed states with more snapshots are refused | Trims never | 100% |

The reserve is 2% of the slots; on small devices a quarter, up to 4 MiB. From 110 MiB on, a store is
therefore full at 95%. Control entries and deletions are never refused, nor is a trim that frees
space and replaces nothing that a snapshot holds.

### Format versions

A store uses version 2 once the cluster version is 2 and both superblocks say so.

| | Version 1 | Version 2 |
| --- | --- | --- |
| A retained trim | One tombstone for each block | Segments. Tombstones of version 1 stay until their snapshots are deleted. |
| An extent with up to 15 entries | 32 bytes of metadata beside them | 9, in a record that holds many extents |
| Extents whose data has been trimmed | A tombstone each | One for each run of them |

Version 3 is independent of the cluster version. A store has it only while its checkpoint log overflows.
Its superblock then ends with the version of all other records, 1 or 2, and the reference to the index.

### Limits

- A device has 8 MiB to 16 TiB. Space beyond that, or added after formatting, holds no data.
- Overwriting data that random writes have scattered frees only small holes. Once the long runs are
  used up, large writes become device writes of about 16 KiB, and so do later reads of that data.
- A log index is below 2^54.
- One change must fit the journal, or the store fails. Node metadata of 1 MiB needs a device of
  256 MiB.
- All block versions are in memory. Volumes with only a few blocks in each extent reach the
  metadata or memory limit before they fill the slots.
- An extent whose trimmed data a snapshot held keeps its tombstone after that snapshot's deletion, until
  the next trim in the same free space.
- The memory budget omits the kernel's memory, such as socket buffers, which a cgroup counts.
- A restart reads about 3.5 GB for each TB of a full store.
- The checkpoint log has one copy. If a restart meets a damaged page before the scrub does, the node
  is rebuilt from its peers.
