# The second failure: CPUs, gateway threads and floors

## Problem

With a [second failure](latency-under-failures.md), the rebuild's write p99 was 2.9 to 4.6 times idle, against 1.7 to 2.1 in release 0.2.1. The same load took 2 to 3 more cores.
The guess was the cost of [inline writes](one-device-write.md), and it was wrong.

## Isolation

`storm --second-failure` at `45be512` on an idle 32-core Zen 3 VM without stolen time, one run each. A temporary build logged each loop's utilization, which excludes polling.
`perf` was attached to three nodes for 4 s of the first row's rebuild, so that row overstates the tail.

| Variant | Busy cores, idle | Nodes' mean utilization, idle, % | Write p99, idle / rebuild, ms | Ratio | Longest write, ms | Late writes in the storm |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 20.7 | 60 | 1.38 / 5.42 | 3.9 | 96 | 975 |
| No inline writes | 21.8 | 59 | 1.65 / 4.73 | 2.9 | 32 | 150 |
| Single-copy steps count against the ordinary floor | 20.9 | 61 | 1.42 / 3.54 | 2.5 | 25 | 55 |
| `network_threads=0` | 19.8 | 66 | 1.68 / 3.75 | 2.2 | 13 | 11 |
| That, with each daemon's main thread pinned | 19.8 | 65 | 1.71 / 3.30 | 1.9 | 12 | 1 |

**The added cores are the [gateways' threads](gateway-threads.md).** A gateway's loop is 65 to 85% busy at this load, so one window above 85% starts the offloading. It is then 58 to 71% busy, not half as much,
and never fell to the 40% that ended it. The threads took 0.7 to 4.7 cores. They lower the idle p99 and raise the rebuild's, so the ratio suffers twice. Switching them every 300 ms within one run made the nodes
4 points busier, probably because fewer requests share a packet. The nodes are already 92 to 95% busy for 2 s after the second failure.
Offloading now starts at 97% and ends below 75%. The idle phase then takes 20.1 to 20.2 cores, against 19.8 without threads.

**Late writes with the cause `lost_connection`** are resends after a threaded connection was judged silent. No run without threads had one. In the traced runs, only phases with that
verdict had such a retry.

**The takeovers of an idle phase are mostly not false.** They are the manager's transfers, which even out the primaries that the slow node has handed off. Four idle phases had 106, 110, 110 and 127 takeovers, 73 to 113 transfers,
and no suspicion of a node. The counter lags, so it includes some transfers from before the phase. False ones followed stalls of 4 to 7 ms, several of them of all daemons at once.

## Pinning

The kernel wakes etcd's and the handshakes' threads on a polling daemon's CPU, although others are idle. Real hosts [reserve cores](../docs/operations/sizing.md), so `storm`, `aged` and `rack` now do that too, for any `--program`.
**That is a change of the measurement, and no gain of the product.** `--no-pinning` gives the former setup.

The first version confined all threads of a node to its one CPU. The p99 then rose to 3 ms or more in the second in which the fills open their connections, against 1.9 to 2.0 ms with the handshakes elsewhere.

## Tried and not kept

These ran on another Zen 3 VM, which was slower and often had stolen time. The first five were switched at random every 300 ms within two runs, and show the change of the p99 of 50 ms intervals. About 10% is noise.

| Change | Idle, % | Rebuild, % | Verdict |
| --- | --- | --- | --- |
| Write inline data back only when the thread is idle | -14, -7 | +14, -6 | It takes 45 µs off the idle median, but nothing off a rebuild, whose steps need the same idle time. |
| Hedge no earlier than 2.5 times the upper quartile | +1, -1 | -7, +4 | A node hedges only 10 to 20 times a second, and 60 to 170 just after a failure. |
| Steps of 128 KiB | | +16, +1 | |
| Poll with `PAUSE` between yields | -9, -3 | -17, +10 | |
| Choose a read's copy mainly by its outstanding requests | +7, +5 | +1, -1 | |

| Change, one run each | Result |
| --- | --- |
| A single-copy floor of 20 instead of 50 MB/s | The p99 of the four half seconds after the second failure was 5.3, 4.6, 3.8 and 2.9 ms, against 4.7, 6.1, 5.4 and 4.2. The time on one copy doubled, from 1.9 to 3.8 s. |
| One floor for both rebuild classes, as in the first table | Within the range of the unchanged code, whose ratio was 2.5 in a later run. It can also starve an ordinary fill until the manager replaces its member. |
| Snapshots at a third of the rate, and a fill's writes before the reads for others | Rebuild p99 3.2 against 3.4 ms, and 24.8 against 24.2 MB/s. Both runs had stolen time. |

The reclaim backlog is now a running sum. Each heartbeat used to visit every replica with a deleted snapshot, which was 0.4% of a node's profile during the rebuild. Its effect on latency is below the resolution.

## The limit

| Share of a node's core, % | Idle | After the second failure |
| --- | --- | --- |
| Kernel: TCP sends | 16 | 22 |
| Kernel: TCP receives and io_uring | 7 | 9 |
| Kernel: tmpfs | 5 | 8 |
| The cipher, and copies in user space | 6.5 | 13 |
| Other user space, with libssl and the polling loop's own | 29 | 38 |
| Of that, encoding journal records | 1.4 | 1.7 |
| Kernel: polling | 34 | 7 |

No other function of ours has 1%. On this processor, fills at 30 to 35 MB/s take a thread from about 70% to 83%, and the busiest to over 90%. So the rate of 35 MB/s and the ratio of 1.25 exclude each other
until a request takes fewer packets.
