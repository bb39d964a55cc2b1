# Release 0.3.0 on separate hosts

## Questions

Each was written before its cluster started.

1. **What rate does a rebuild sustain for minutes, on real disks and under the full load of a host?** On one machine
   the nodes share a disk, and a rebuild on tmpfs ends within 15 s, before checkpoints and journal reuse matter. Six
   storage hosts with 15 GB each answer it.
2. **What does a host carry with many real peers, what limits it, and does goodput hold at three times that?** Two hundred
   nodes on one machine share its cores and have no network. The minimal program loses most of its batching by 50 peers, so
   64 hosts of five cores answer it. They also rehearse the faults of the next question.
3. **Do 400 hosts with 12,000 disks carry 2 million verified IOPS through a storm, with a write p99 under 1.5 times idle and no
   live node declared down? Do they keep every acknowledged write through the loss of a rack and of all power?** The 64 hosts
   carried their share. They cannot show the cost of 400 peers, or one manager with 96,000 real groups.
