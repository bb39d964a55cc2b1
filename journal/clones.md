# Clones

## Problem

A clone must be usable at once at any size, a hundred at a time from one image. No slot is shared
between volumes, so the data has to be copied, behind the guest's back and through every crash.

## Who copies

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| The gateway or the manager reads the snapshot and writes the clone | A detached clone has no gateway, and the manager must carry no data |
| The primary appends the origin's blocks to the log, as the starting design had it | The backups store them as foreground writes, in line with the guest's. The store needs entries whose versions have another index than the entry. A skipped entry leaves a gap at the wrong index |
| Each member fetches the snapshot for itself, outside the log | Chosen. It is the rebuild's own step, paced at both ends, and needs neither a primary nor a change to the store |

The price is that the origin is read three times for each clone instead of once. The network carries
three copies either way.

A group's initial state is at index 1, and no entry has that index. So the origin's blocks are merged
as versions with index 1. They sort below every write, trim and snapshot, and the retention rule
needs no case for them: a base version that arrives after its block was overwritten is kept exactly
if a snapshot of the clone holds it.

## The end of the copy

The manager commits `BaseCopyEnd` once three complete voters have reported a durable cursor at the
end, and then releases the snapshot. The entry changes what "I lack index 1" means:

- Before it, the member copies from the origin, and index 1 is removed from its gaps. Otherwise a
  replacement could not finish its rebuild until a peer had finished its copy.
- After it, the member turns the missing part into an ordinary gap, and fills it from its peers.

The entry names the generation whose voters reported. The first version did not, and reading it again
showed that a delayed entry could commit after all three had been replaced by members that were still
copying. The origin would then have been released with no complete base anywhere.

## Reads

A member that has no version of a block, above its cursor, lists the block as uncopied. The gateway
reads those from the origin's snapshot. Letting the node fetch them would hide clones from the
gateway, but a restarted node would need the manager to find the origin, and the manager must not be
on the I/O path. The gateway already keeps its placement in its state file.

The copy can end, and the origin be deleted, between the two reads. So the second has a timeout, after
which the clone is read again.

A gateway reads through one origin only. The clone of an unfinished clone therefore waits.

## Space

The first plan refused clones that would not fit. But the manager knows only the space of a whole
volume, snapshots included, and a hundred short-lived clones may never need their copies. Instead a
node stops copying at 85%, below the level at which snapshots are refused, and the clone keeps working.

## Results

Measured on a shared machine, with the method in [Timings](#timings). A
clone of 4 TiB answers its first read 127 ms after the command starts, and 1 GiB of data is copied to
three members in 1.4 s when nothing else runs.

Under foreground load, four clones of 256 MiB took 6 s or more. In two runs the other disks' write p99
was 5.1 ms against 1.8 ms idle, and 1.9 ms against 2.4 and 1.1 ms idle. The load generator's own lag
was 1.1 ms in the first and 0.3 ms in the second, so the machine's other load probably explains the
difference. No run on an idle machine was made.

## What the simulator found

- A clone request that a failover repeated failed with "snapshot does not exist", although its first
  attempt had created the clone: the copy had ended and the snapshot been deleted in between. The run
  leaked the clone. A repeated request now skips the origin's checks for volumes that it created.
- The redundancy checker had never seen a group being created under faults. It reported groups whose
  members did not all exist yet, and groups that the manager had abandoned and placed again. It now
  skips a group that has its first voters, no data and no gateway's fence.

The seeded bugs `clone_reads_uncopied_as_holes` and `clone_copies_replaced_versions` both fail by
seed 9.

With all volume operations in the workload, seeds 1 to 4,000 pass. In the last 3,400, a read from the
origin timed out 8 times and `BaseCopyEnd` was repeated 6 times. No run had a member that answered
"uncopied" after the gateway had dropped the origin, so that branch is untested.

## Timings

`tools/volume_timings.py timings --directory /dev/shm` runs six nodes with the `nvme` profile on one
machine. These figures are from 18 cores of a 32-core VM that had other load. A command's time includes
about 30 ms to start the process.

| Operation, in ms | 1 GiB with 64 MiB of data | 4 TiB with 1 GiB of data |
| --- | --- | --- |
| Clone: create, attach and first read | 72 | 127 |
| Clone: the rest of the copy | 170 | 1,424 |
| Revert after 8 MiB of 8 KiB writes | 71 | 122 |
| Revert after overwriting all the data | 315 | 1,427 |
| Resize to twice the size (slowest write meanwhile) | 44 (1.2) | 87 (4.9) |
| Join a consistency group (slowest write) | 35 (1.7) | 45 (3.3) |
| Migrate, then abort (slowest write) | 80 (1.6) | 77 (3.2) |
| First write at a migration's destination | 2.2 | 4.1 |

Creating and attaching 100 clones of a 10 GiB volume with 24 MiB of data takes 168 ms, their copies
3.2 s more, and fencing their gateway 89 ms. Control operations take time in proportion to the
number of groups: a clone of 64 TiB is created in 0.8 s and attached in 0.5 s.

`tools/volume_timings.py interference --directory /dev/shm --device-profile fiora` runs `bench load`
at 3,000 IOPS on eight other disks, for 12 s in each phase.

| Phase | Write p99, ms | The load generator's own lag at p99, ms |
| --- | --- | --- |
| Idle, before and after | 2.4 and 1.1 | 0.18 and 0.05 |
| Four clones of 256 MiB at a time | 1.9 | 0.27 |
| Reverts of 256 MiB, back to back | 1.7 | 0.11 |
| Join, migrate, abort, leave and resize, five times a second | 4.2 | 1.1 |

The last row is 1.8 times the first idle phase and 3.9 times the second. That phase also starts 25
processes a second on the generator's cores.
