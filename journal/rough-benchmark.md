# The rough benchmark

[The manual](../docs/reference/benchmarks.md#rough) defines it. This entry has its design, and release 0.4.0's figures.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Topology | A namespace for each daemon, joined by a router | Loopback at an MTU of 1500 is cheaper, but all daemons would share one address and its TCP metrics. With a bridge, the neighbor entries grow with the square of the hosts, in a table of 1,024 that all namespaces share. |
| Real packets | `gso_max_segs 1` on the router's ports, and loss in each receiver's input chain | Senders keep segmentation offload, and see no error. A counter fails the run if a packet exceeds the MTU. |
| Congestion control | The kernel's default | The targets must hold with default settings. That was BBR here, and is CUBIC on Debian 12. |
| Cleanup | Anonymous namespaces, and a process that waits for the end of a pipe | Both work after SIGKILL. |
| Times of faults | Random within each period | Fixed offsets would never let a pause meet a fresh black hole. |
| Capacity | 7 GiB a node instead of the storm's 6 | It holds the discarded volumes and their snapshots. |

## Release 0.4.0

Full scale on 32 EPYC cores, pinned, Linux 7.3 with BBR, GCC -O2. The daemons were built from 0.4.0's sources, with only the benchmark and the
local cluster's layout changed. The two scenarios alternated, with the seeds 1, 2 and 3. Every byte was verified. Latencies are in ms, over both phases.

| | Seed 1 | Seed 2 | Seed 3, stolen time | 1% loss, seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Late writes per million | 16,844 | 6,657 | 16,562 | 93,397 | 81,047 | 83,290 |
| In the idle phase | 6,153 | 6,501 | 15,824 | 70,135 | 66,120 | 66,669 |
| Late reads per million | 3,294 | 1,971 | 1,324 | 62,987 | 55,232 | 62,393 |
| Write p50 | 2.82 | 1.98 | 2.75 | 2.64 | 2.47 | 2.08 |
| Write p99 | 12.8 | 8.4 | 11.7 | 143 | 132 | 134 |
| Write p99.99 | 835 | 1,026 | 734 | 392 | 343 | 365 |
| The worst second's p99 | 812 | 1,045 | 709 | 263 | 220 | 226 |
| Longest write | 1,063 | 2,223 | 919 | 674 | 659 | 628 |
| Longest read | 2,371 | 2,156 | 2,862 | 653 | 397 | 628 |
| Longest degradation, s | 7.9 | 7.6 | 9.2 | 0.24 | 0.6 | 1.7 |
| Rebuild, s | 17.0 | 19.4 | 17.4 | 13.2 | 12.7 | 12.6 |
| Takeovers a second | 101 | 87 | 97 | 543 | 535 | 658 |
| Pauses that were not skipped, of 130 | 64 | 63 | 66 | | | |
| Late writes that overlapped a stall | 13,559 | 6,461 | 4,509 | | | |

The third run of `rough` had 0.13 stolen cores, and does not count. Each run had 13 discards and about 125 black holes, and 21 cores were busy.

## What the figures show

- **The emulated network loads the nodes.** The write p50 is 2 ms or more, where `storm` has a p99 of 1.4. A run carries 1.2 million packets a
  second, and veth runs the router's and the receiver's stack on the sender's thread. The gateways blamed `primary_stall` for 37 to 62% of the late
  writes. That the packets cause those stalls is inferred; no full-scale run was profiled. A real NIC would take much of that work. So run `--loss 0%`
  as the control, and count packets for each request (about 20), before blaming the faults.
- At 1% loss, the main causes were `commit_timeout` and `network`.
- 0.4.0 skips half of the pauses, since groups are degraded so often. A better release faces more of them.
- 0.4.0 never closes a black-holed connection that is idle, so every late write overlapped some black hole. Use the faults' start times in the JSON output.
