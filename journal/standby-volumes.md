# Standby volumes

## Problem

A second site that was fed by imports could be written at the same time as the first, reported no lag, and had no consistent
state while a group's imports ran. A tenth of the disks need a recovery point of 60 s.

## Design

A standby is one catalog record: its members, and for each the snapshot of the **cut**. Two invariants make it safe:

1. Whatever a user has written is in a protected snapshot before a job or a revert touches the volume. A demotion takes one, and so does a resumption.
2. The live contents mean nothing until a promotion has reverted them to the cut. The cut moves in one write, once every member has the next snapshot.

So an import may always restore its base instead of comparing with it, and no failure between steps needs handling of its own.

| Decision | Alternative, not built | Reason |
| --- | --- | --- |
| The manager promotes, with a revert | A worker undoes the import | The repository and the workers may be lost too. The revert also fences a stalled worker, and leaves evidence in the groups for a restored catalog. |
| Its jobs are not in the catalog | Durable jobs | 1,200 standbys poll 400 times a second, and each durable job changes the catalog three times. An import resumes by itself. |
| One import merges the last layers of all missed increments | One import for each | A lagging standby writes a block once, and takes one snapshot. |
| Without such a chain, it writes every block over the newest snapshot | A new volume | The cut stays promotable. |
| A failback's common snapshot is the promoted site's first backup | Increments on the other site's packs | That site may prune them. The price is one full upload, while the returning site reads only the changes. |

A catalog restore pauses every standby, since its record may predate a promotion. After a restore without the marker, the promotion's grants make the nodes'
reports start a merge, and an import or a revert waits for those reports.

## Mistakes

- Backups were ordered by their times in seconds. A late backup of an older snapshot of the same second moved the standby back, and a promotion then lost a write.
  Manifests now have the epoch. Clocks only relate a demotion to the other site's first backup.
- `promote --at` was checked only by the command.
- A backup of one member passed for its group. Manifests now have the group's size.
- `standby resume` of a promoted volume discarded its writes, with a warning in the manual.
- The manual's failback failed when a test ran it: after the site's crash, its gateway refuses plain export names without `--forget-clients`.
