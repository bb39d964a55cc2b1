# Assignments as changes

## Problem

Each change of one group resent its volume's whole assignment. For 64 TiB that is 8,192 placements, and as
many tickets to sign. The gateway copied and encoded them all, walked every group twice a second for alarms,
and created and fenced all groups in one step. Trials saw other volumes stall for up to 20 s.

## Measurement

Six local nodes with TLS on eight cores of a machine that was busy with builds. One gateway has two idle 64 TiB
volumes, and a client that writes 8 KiB every 2 ms to a small one. The table has that client's slowest
write, in ms. Each column is one run. The 20 s stall did not occur here, with either binary.

| Phase | b206e4c | b206e4c | Changes | Changes, lazy saves |
| --- | --- | --- | --- | --- |
| Idle | 3 | 3 | 2 | 11 |
| Create both | 52 | 74 | 53 | 123 |
| Attach both | 204 | 172 | 9 | 13 |
| Snapshot both | 32 | 36 | 3 | 7 |
| Pause a node for 700 ms, five times | 28 | 36 | 13 | 19 |
| Pause a node for 350 ms, ten times | Not run | 64 | 11 | 12 |
| Detach both | 14 | 14 | 5 | 17 |
| Longest iteration of the gateway's loop | 84 | 91 | 9 | 14 |
| State file written during the five pauses, MB | 91 | 116 | 1,035 | 15 |
| Time to attach, s | 0.5 | 0.4 | 1.0 | 1.1 |

The last column ran under twice the machine load, as its idle row shows. Attaching is slower, because
groups arrive 128 in a message and are fenced 64 at a time.

## Decisions

- **Groups first, the volume last.** A grant or a snapshot is useless without its tickets. A revision
  captures its volumes when it starts, so that its tickets match them.
- **One ticket for a whole volume** would save signing 8,192 of them for each snapshot. It changes a wire
  message, so the tickets are sent in pages instead.
- **The state file keeps its format.** Concatenated Protobuf messages parse as their merger, so it is
  assembled from encoded pages of 64 groups, on the writer's thread. Release 0.1.0 can still read it.
- **Cheap updates made the state file worse.** The old code was so slow that changes shared a save. The new
  one rewrote 1.4 MB as fast as the file system allowed. Moved groups are now saved at 1 MB/s.

## What still grows with a volume

- Creating or growing a volume places all its groups in one step of the manager: 30 to 45 ms for 64 TiB.
- A deletion, a listing, a snapshot and a fence each visit all groups in one step of the manager.
- Ending an export, or changing its consistency group, visits all its group clients in one step of the gateway.
