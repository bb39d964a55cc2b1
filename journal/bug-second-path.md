# A refused duplicate had already written to the live store

## How it showed

A second node started on another device path of a live disk, as with dual-ported SAS. It was refused as a duplicate. After that had happened on three
hosts and their nodes were killed, the volume was unavailable, and its salvage had up to 500 wrong blocks. The error advised erasing the store.

## Cause

The identity check needs the peers' addresses from the store, so it ran after recovery. Recovery ends with a checkpoint and a new
generation, which hid every later journal record of the running node.

## Fix

- Recovery only reads until the node has passed its identity check. The repair of a superblock moved behind it too.
- It then reads the superblocks and the journal again. A change means another writer, also one that no peer can reach, or that exited during the check.
  The same comparison precedes a report of corruption, since a store that changes during its read looks corrupt.
- The device probe already read a superblock each second. It now compares the store id and the generation, and the node exits on a foreign one.

| Rejected | Because |
| --- | --- |
| A heartbeat block, as in ext4's multiple-mount protection | An idle store would write all the time, and every restart would wait for over one period. |
| SCSI or NVMe reservations | Files, loop devices and many drives have none. |
| A lock on the host, named by the store id | It misses containers and a second host, and refuses a separate copy with the wrong cause. |

## What that left open

A node that is paused, or idle and cut off, answers no identity check, so it can be replaced. Two things then lost an acknowledged write, and
neither was "like a device fault", as this file first claimed.

1. Until its next probe, the first node acknowledged writes that its successor had never read.
2. A journal record that it had already submitted could land on the successor's last record. Its sectors were intact and of another generation,
   which was the proof of a tear. The successor's next restart dropped its acknowledged record and reported nothing.

## The lease

A **lock id** names the kernel lock that a process holds: the boot id with the inode or device number. A **claim**, in the block after each
superblock, names the lock id of the store's owner.

- A write starts, and its completion is reported, only within 2.5 s of the *start* of a read that found the own claim. That read runs once a second.
- A process with another lock id writes its claim, waits 3 s, and compares the superblocks and the journal with what it has read. It exits on a change.
- A process with the same lock id does not wait, since the lock outlasts its last holder's I/O. A second block repeats the claim after the
  wait, so a crash during the wait repeats it.

Let A's read start at s and miss B's claim. Then B's claim completed after s, and B compares after s + 3 s. A reports only writes that completed before
s + 2.5 s, so B sees them. Pauses and device delays of any length do not matter, because A reads the clock after the completion. Of two simultaneous
claims, the earlier is found replaced after the wait.

## Late writes

A write that passed the check can still land at any later time. Each kind is now detected or harmless.

| It lands on | Result |
| --- | --- |
| A slot | The block fails its checksum, and is repaired from another copy. |
| A checkpoint page | The hash chain breaks. The scrub rewrites it, or a restart fails and the node is rebuilt. |
| The journal | Each recovery now resets the whole ring to blocks that name its generation. A sector of any other generation is damage, never proof of a tear. |
| A superblock | Only one copy, since the second write needs the lease again. Its write count is at most one above what B read, and B's recovery adds two. |
| A claim | The owner exits. Its writer then waits and compares as usual. |

The reset follows the recovery's checkpoint, and a further superblock write clears bit 3 of the generation, which 0.2.1 always sets. A crash in between
leaves the bit set and the ring without records. 0.2.1 reads the new blocks as formatted ones, so nothing waits for cluster version 4.

| Rejected | Because |
| --- | --- |
| Wait at every start | It adds 3 s to each restart and upgrade. Now only a reboot or a new path does. |
| A lease of 100 ms, renewed on demand | A write to an idle store would first wait for a read. |
| Read the claim after every batch | It needs no clock, but is a second device operation before each acknowledgement. See below. |
| Erase only the torn sectors behind the journal's end | A write that lands one cycle of the ring or one restart later would again look like older contents. |

## What no fix can cover

**The damage.** A process can be stopped between its last check and its system call, and a path can hold a command for any time. The successor cannot tell
that from a dead predecessor, after which it must start. The command names a block that was free when it was issued, and the successor cannot avoid all of those. Only the device could
refuse it, and files and many drives have no reservations. So one copy can be damaged, detectably. That loses a write only together with a fault of its other copy.

**A clock that stops.** If a whole machine is frozen and its monotonic clock omits that time, A's execution up to its next read equals one without a freeze, in which it must
acknowledge after one write. So either every acknowledgement waits for a read that follows its write, or A can acknowledge until its next read, for 1 s. The first is the two
sequential operations that make takeovers miss 10 ms. This case equals the documented limit of a disk image that runs beside its paused original.

That read was then built, to measure it: each durable write waited for a read of the claim, and concurrent writes shared one. `OwnerWithAFrozenClockAcknowledgesNothingAfterATakeover` passed.
These are three alternating runs of `bench storm --scale 0.06` in the `dev` build, on ten cores of a busy machine:

| Write latency, ms | Without the read | With it |
| --- | --- | --- |
| Median without TLS | 0.71, 0.75, 0.80 | 0.91, 1.04, 1.02 |
| Median in the storm | 0.82, 0.94, 1.07 | 1.05, 1.22, 1.19 |
| p99 without TLS | 1.7, 2.0, 2.2 | 2.6, 3.2, 2.4 |
| p99 in the storm | 3.4, 3.9, 4.3 | 4.6, 4.8, 3.8 |

On tmpfs without a device model, `bench speed` showed no difference. The figures are a lower bound, since a write must not share a read that began before its completion. Every write of every cluster would
pay 0.1 to 0.3 ms, so it was not kept. One option remains unbuilt: record the machine in the claim, and treat a takeover from another machine like a copied store, which waits for `node confirm-move`. It costs no
latency, but it only asks the operator for today's remedy, and containers and cloned images have no reliable machine id.

If both claim blocks are unreadable or corrupt, the lease is renewed anyway. Otherwise two bad sectors would stop a node that has no second path.

## Tests

`OwnershipTest` in `src/store`.

## Cost

Each start reads the journal twice and writes it once: 128 MiB each on a 4 TB store. The first start after a reboot takes 3 s longer. A write reads the clock twice.
