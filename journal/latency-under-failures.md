# Latency under a second failure, rack outages and gray nodes

## Problem

Noisy runs had shown a rebuild p99 of 8.9 times idle with a second failure, and ratios of 107 and 416 in [`gray`](false-verdicts.md). `rack` had not run at full size.

## The simulator

`OutageFixture` has the storm's twelve nodes and device model, but no CPU time, and here had 480 or 960 groups and up to 4,000 writes a second. At `07746da` it showed none of those figures. The longest write took
10.2 ms with a second failure, 14.7 ms with a host's two nodes and 11.5 ms with two racks in turn. Both gray conditions stayed within 1.1 times idle after their first second. So the guess of a stall in the protocol was wrong.

## Full size

`24126ca`, before inline writes and the new takeover, with TLS on an idle 32-core machine. No phase lost over 0.02 cores. Each row is one run, and the idle write p99 was 2.1 to 2.4 ms.

| Scenario | Write p99 / idle | Target | Longest write, ms | Target | Main cause of late writes |
| --- | --- | --- | --- | --- | --- |
| Second failure: storm, rebuild | **3.6, 4.7** | 3 | **199** | 20 | `primary_stall` |
| The same again | 1.9, 2.3 | 3 | **26** | 20 | `primary_stall` |
| One host of two nodes | 1.0 | 2 | 16 | 50 | `election` |
| A rack stops, returns, and another stops | 1.2, 1.0, 1.2 | 2 | **62**, 36, 27 | 50 | `device` |
| 100 Mbit/s, worst 5 s | 1.34 | 1.5 | 259, at the onset | | `commit_timeout` |
| A tenth of a core, worst 5 s | 1.24 | 1.5 | 14 | | `gateway_stall` |

**Gray.** Neither ratio recurred without stolen time, which supports the earlier guess of pauses of the machine. `status` named the causes after 1.1 and 1.5 s, and groups were degraded for 22 s.

**Second failure.** The median write rose to 2 to 7 ms for 1.5 s, from the second node's replacements on, so the nodes' threads were saturated. Nine nodes then lead the groups of eleven, and three kinds of work do not yield to requests:
the changes of voters, the last snapshot commits, and the [floor](../docs/internals/pacing.md) of the groups with one complete copy. By calculation those are about 130 groups, whose 600 MB take 1.2 s at that floor, which matches. A profile at scale 0.2 showed only more
copying and encryption. The shares of the three were not measured apart. A lower floor was not tried, because it lengthens the time on one copy.

**Racks.** With three racks left, each spare shares a voter's rack and [cannot pair with that voter](bug-write-secured-in-one-rack.md). Beside the slow node, one stall of the third voter then made a write wait for the slow device.
Such a spare now goes to the slow voter's rack. In the simulator, with inline writes, that alone cut the writes above 3 ms from 54, 73 and 72 to 26, 52 and 27, of 150,000 in each seed. The write of 62 ms waited for a handoff, whose reason we did not find.

## Against 0.2.1, at `39babf7`

Three alternating runs each at full size with TLS, on an idle 32-core machine, under this release's load generator. Every byte read was right.
Runs in brackets lost over 0.1 cores in a phase, and do not count.

| `storm` | 0.2.1 | Now | Target |
| --- | --- | --- | --- |
| Idle write p50, ms | 1.09, 1.07, [68] | 0.74, 0.71, [0.86] | |
| Idle write p99, ms | 1.85, 1.89, [33,270] | 1.68, 1.47, [2.35] | |
| Storm write p99, ms | 2.38, 2.01, [13,770] | **1.97, 1.95**, [3.14] | 0.7 times 0.2.1's; it is 0.89 |
| Storm p99 / idle | 1.29, 1.06 | **1.17, 1.33**, [1.33] | 1.15 |
| Rebuild p99 / idle | 1.94, 1.27 | **1.50, 1.65**, [1.59] | 1.25 |
| Read p99 / idle | 1.21, 1.01 | 1.01, **1.26**, [1.16] | 1.25 |
| Worst second / idle p99 | 3.50, 1.62 | 2.04, 1.92, [2.23] | 2.5 |
| Storm p99.99, ms | 14.5, 7.2 | **5.3, 6.5**, [8.8] | 5 |
| Late writes per million, idle | 174, 7.8 | 0, 0, [28] | 1, over six runs |
| Late writes per million, storm | 411, 64 | 0, **4.4**, [49] | 1, over six runs |
| Rebuild, s | 8.2, 7.7 | 9.2, 8.5, [11.5] | 15 |
| Rebuild, MB/s per survivor | 33.3, 35.7 | **29.8, 32.3**, [23.7] | 35 |
| Busy cores of the machine, idle phase | 19.8, 19.8 | 22.2, 22.6, [23.9] | |

The four late writes of the second run had the cause `lost_connection`, which we have not traced.

| With a second failure | 0.2.1 | Now | Target |
| --- | --- | --- | --- |
| Storm write p99, ms | 3.06, 2.90, [5.45] | 5.77, 3.43, 7.67 | |
| Storm p99 / idle | 1.46, 1.58, [2.57] | **3.47**, 2.31, **3.80** | 3 |
| Rebuild p99 / idle | 1.72, 2.11, [2.90] | **3.93**, 2.86, **4.64** | 3 |
| Longest write, ms | 25.7, 23.4, [27.9] | **39.2, 20.3, 266** | 20 |
| Late writes, of 900,000 | 301, 217, [905] | 1,272, 40, 5,993 | |
| Rebuild, s | 15.8, 13.8, [20.6] | 21.5, 17.4, 22.0 | |

**A second failure is now worse than in 0.2.1.** In the two bad runs, the late writes waited for a primary's thread, or in a volume's queue. The same load takes 2 to 3 more cores, which leaves the
survivors less idle time. Inline writes are a likely cause, since they write 1.7 times the device bytes, but no run has isolated them, and one run before them was as bad.
Two changes are untested: counting the steps of single-copy groups against the ordinary rebuild floor, so that the two floors do not add up, and slowing snapshots while a late node's voters are replaced.

The cause turned out to be the [gateways' threads](daemon-pinning.md), and that of the 62 ms a [refused takeover](bug-refused-takeover-waits.md).

## The other scenarios, with both fixes

One run each on a 32-core Zen 3 VM without stolen time, with a build that logged each loop's utilization. All but `failover` were pinned. Every byte read was right.

| Scenario | Result | Target |
| --- | --- | --- |
| `failover`, median longest write: kill, pause, hang | 7.9, 6.6, 5.9 ms; the worst trials 10.5, 8.2, 17.8 | 10 |
| `rack`, a rack stops, returns, and another stops: p99 / idle | 1.32, 1.05, 1.27 | 2 |
| Their longest writes | 36, 20, 15 ms | 50 |
| `rack`, one host of two nodes: p99 / idle | 1.69 | 2 |
| Its longest write | **50.4 ms** | 50 |
| `aged`, storm p99 / its own idle p99 of 1.55 ms | **1.78**, and 2.31 in the rebuild of 16 s | 1.25 times a fresh cluster's, which was not run |
| `storm --load 2`, phases of 10 s: write p99, idle and storm | **14.8 and 12.2 s** | P5 |

- **The host's outage** had 1,327 late writes, and its slowest came 0.13 to 0.22 s after the stop. Most waited for a primary's thread. The earlier run had 1.0 times idle and 16 ms. What occupied the threads was not traced.
- **`aged`** had 483 late writes, with the slowest within 50 ms at 12.1 s, when several nodes' threads stalled for up to 20 ms. That was not traced either. Its nodes were 82 to 86% busy during the rebuild.
- **Twice the load exceeds this machine.** The nodes' threads are 96 to 100% busy before any failure, and the late writes wait in their volumes' queues. A run before the new dispatcher had 12.6 and 12.0 s. Release 0.2.1 was not run at this load.

## Against 0.2.1, at `d2f57ea`

Three alternating runs each at full size with TLS and `--no-baselines`, on a 32-core Zen 3 VM. **Both releases were [pinned](daemon-pinning.md)**, unlike in the comparison above. No phase lost over 0.01 cores, and every byte read was right.

| `storm` | 0.2.1 | Now | Target |
| --- | --- | --- | --- |
| Idle write p50, ms | 1.01, 0.98, 1.06 | 0.69, 0.70, 0.80 | |
| Idle write p99, ms | 1.74, 1.59, 1.84 | 1.37, 1.54, 1.82 | |
| Storm write p99, ms | 2.00, 1.75, 2.15 | **1.80, 1.64, 1.75** | 0.7 times 0.2.1's; it is 0.88 |
| Storm p99 / idle | 1.15, 1.10, 1.16 | **1.31**, 1.07, 0.97 | 1.15 |
| Rebuild p99 / idle | 1.48, 1.17, 1.38 | **1.49**, 1.24, 1.24 | 1.25 |
| Read p99 / idle | 1.10, 1.16, 1.15 | 1.23, 0.97, 0.83 | 1.25 |
| Worst second / idle p99 | 4.08, 1.61, 1.59 | 1.75, 1.53, 1.74 | 2.5 |
| Storm p99.99, ms | 12.1, 7.1, 6.7 | 4.7, **5.1, 8.8** | 5 |
| Late writes per million, idle | 16, 5.6, 92 | 0, **22, 67** | 1, over six runs |
| Late writes per million, storm | 195, 70, 79 | **4.4**, 0, **62** | 1, over six runs |
| Late writes from the failure to the end of the rebuild | 176, 54, 55 | 0, 0, 0 | |
| Rebuild, s | 7.2, 6.5, 7.3 | 8.8, 7.9, 8.1 | 15 |
| Rebuild, MB/s per survivor | 38.2, 42.4, 37.4 | **31.1, 34.6, 33.9** | 35 |
| Busy cores of the machine, idle phase | 20.0, 20.0, 19.9 | 20.1, 20.1, 20.2 | |
| Takeovers in the idle phase, transfers included | 191, 522, 175 | 389, 527, 358 | |

The two runs that meet the ratios had stalls in their idle phases, which flatter them. The run without such stalls misses both.

**The largest remaining cause of late writes is `gateway_stall`**: 181 of the 188 that the gateways recorded, all outside the rebuild. Release 0.2.1 has it too, and so had a run without network threads.
That was [traced later](loop-stalls.md). These runs' idle takeovers, which are more than in the traced ones, were not. The rebuild is 11% slower than in 0.2.1. Its rate follows the threads' idle time,
of which inline writes probably take some.

| With a second failure | 0.2.1 | Now | Now, unpinned | Target |
| --- | --- | --- | --- | --- |
| Storm write p99, ms | 2.28, 2.94, 2.55 | 2.44, 1.74, 2.45 | 3.17 | |
| Storm p99 / idle | 1.29, 1.70, 1.46 | 1.47, 1.33, 1.62 | 2.40 | 3 |
| Rebuild p99 / idle | 1.57, 2.07, 1.93 | 1.76, 1.51, 1.93 | 2.84 | 3 |
| Longest write, ms | 26.1, 27.0, 27.7 | **20.6**, 10.2, 10.2 | 11.6 | 20 |
| Late writes, of 900,000 | 104, 127, 157 | 1, 1, 1 | 4 | |
| Late writes in the idle phase | 38, 0, 1 | 0, 0, 51 | 0 | |
| Rebuild, s | 15.5, 16.6, 13.9 | 18.1, 16.1, 17.1 | 17.2 | |

P5 holds again against the idle phase; the quiet baseline was not run. **Much of the gain in the ratio is the pinning's**: the one unpinned run has little margin, and equals the best at `39babf7`.
Its longest write and its late writes show the product's own gain. The write of 20.6 ms waited for a device.

One `storm --encrypt` in the same series had a write p99 of 1.45 ms both idle and in the storm, 7 and 0 late writes, and 37 MB/s. So any cost of encryption is within the spread of these runs.
