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
- A paused node cannot answer the identity check, so it can be replaced. After an overdue probe, writes wait for one superblock read.

| Rejected | Because |
| --- | --- |
| A heartbeat block, as in ext4's multiple-mount protection | An idle store would write all the time, and every restart would wait for over one period. |
| SCSI or NVMe reservations | Files, loop devices and many drives have none. |
| A lock on the host, named by the store id | It misses containers and a second host, and refuses a separate copy with the wrong cause. |

Only the device can fence a write. An idle node that is cut off from all peers can write for a second after it was replaced, and a paused one can
complete the writes of its current event loop iteration. That damages one copy, like a device fault.

## Tests

`OwnershipTest` in `src/store`.

## Cost

Each start reads the journal twice: 128 MiB more on a 4 TB store. A write reads the loop's cached time once.
