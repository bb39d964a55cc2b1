# Fills in slot order, and deferred freeing

## Scans

A scan is ordered by block, then by index, and only consecutive entries shared a read. With 30 snapshots, a rebuild made 230 reads for each MB. The
target allocated in the same order, so its copy needed 1.7 device reads for each 8 KiB. A clone read every older version and discarded it, at 12.5 MB/s.

| Option | Verdict |
| --- | --- |
| Send the versions in slot order | It saves a copy of about 3 us a step, but the scan's other users would lose its order. |
| Allocate by index | A prototype rebuilt 283-340 MB/s instead of 200-230, with 122 reads for each MB. But it would scatter data without history, which a rebuild used to make sequential. |
| **Allocate the newest versions by block, then the older ones by index** | Chosen. Each page is one read, and so is a step's current data. |

A step that fills up inside a page leaves that page to the next, or its two blocks would reach the target in different merges. A clone's
source filters during the scan.

## Freeing

The journal passed all slots of a batch to the allocator before it acknowledged the batch's writes. In a large trim that was 68% of a node's profile, and other
disks' write p99 was 51 to 68 ms. A prototype that freed only on an idle thread gave 12 to 14 ms by itself, and 2.5 with a charge in the gateway. It
had no floor, and its slots did not count as free.

Lists above 128 slots now wait in the data area, and count as free. Each allocation first frees as many as it takes. So the account is exact, no write is
refused for them, and overwrites cannot accumulate them. The reclaimer drains the rest within its floor, before it releases more.

## The backlog

It counted all retained bytes of a replica under a scan: 2 TB where 66 GB were being freed. The balancer subtracts it, and moved over 1 TB a night in a model.
An exact figure needs a count for each pair of snapshots. It is now the unexamined bytes times the share that the scan has freed so far, which is
zero after a restart. It stays exact for a deleted replica, and for one without snapshots. The estimate is wrong at first if a group's start differs from its rest.
