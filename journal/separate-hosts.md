# Release 0.3.0 on separate hosts

## Questions

Each was written before its cluster started.

1. **What rate does a rebuild sustain for minutes, on real disks and under the full load of a host?** On one machine
   the nodes share a disk, and a rebuild on tmpfs ends within 15 s, before checkpoints and journal reuse matter. Six
   storage hosts with 15 GB each answer it.
2. **What does a host carry with many real peers, what limits it, and does goodput hold at three times that?** Two hundred
   nodes on one machine share its cores and have no network. The minimal program loses most of its batching by 50 peers, so
   64 hosts of five cores answer it. They also rehearse the faults of the next question.
