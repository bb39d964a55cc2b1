# Faster rebuilds

The target was half of 0.4.0's rebuild time in `storm`, at no higher a write p99. **It is missed.** The best run took 6.3 s, where
0.4.0 took 7.7 and 9.5 s.

## Where the time goes

`storm` on 32 Zen 3 cores, with 28 s of warm-up and phases of 12 s, so the snapshot has its usual age. A temporary build read its
constants from the environment, and logged each scheduler's state. The rebuild copies 3.0 GB, or 275 MB for each survivor. Rates come from
status samples, in intervals of 0.5 s.

| | 0.4.0, two runs | Best variant |
| --- | --- | --- |
| Until the first byte, s | 0.6 | 0.6 |
| Half of the bytes, s | 4.8; 4.1 | 3.5 |
| 90% of the bytes, s | 8.1; 6.6 | 5.7 |
| No group degraded, s | 9.5; 7.7 | 6.3 |
| MB/s for each survivor in between | 32; 40 | 49 |
| A survivor's thread: before the failure, in the fills, after them | Not traced | 63%, 88%, 68% |
| The slow node's thread, which is only a source | Not traced | 39%, 47%, 29% |

The devices' limit is 1.0 s: 62% of a device is idle, and a byte takes 2.3 ns of it. **The threads are the limit.** The fills take 20% of a
thread for 49 MB/s, which is about 4 ns a byte. Requests take 68 to 79%, so even a saturated thread gives 50 to 80 MB/s, or 4.1 to 6 s with the
detection. The device controller's rate stayed at its initial value, unused, and 17 to 35 steps were always queued. The tail is under a second,
except in the first variant below, where one node had 90% of requests alone.

## Variants

One run each, in this order. The machine's speed drifted, as the idle p99 shows, by about as much as the variants differ. All
candidates read in [slot order](slot-order.md), chose targets by incoming bytes, and started at 240 or 300 MB/s of cost.

| Step, KiB; reads | Utilization set point | Slow operations that stop steps | Device budget | Rebuild, s | Write p99: idle; storm; rebuild, ms |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | | | | 9.5 | 1.30; 1.93; 1.97 |
| 64; 4 | 0.88 | 2 | 1× | 10.6 | 1.61; 2.16; 2.22 |
| 128; 8 | 0.95 | 2 | 2× | 6.9 | 1.52; 2.08; 2.32 |
| 64; 8 | 0.95 | 2 | 3× | **6.3** | 1.12; 1.44; 1.57 |
| 128; 16 | 0.88 | 2 | 2× | 7.6 | 1.37; 2.06; 2.26 |
| 0.4.0 | | | | 7.7 | 1.26; 1.43; 1.52 |
| 128; 8 | 0.95 | Never | 2× | 7.8 | 1.39; 2.29; 2.48 |
| 64; 8 | 0.88 | 1 | 3× | 7.9 | 1.36; 1.70; 1.82 |

The storm phase lasts 12 s here, so its ratio to idle is not the benchmark's.

- Steps of 128 KiB gave a rebuild p99 of 1.53 to 1.78 times idle, and steps of 64 KiB 1.34 to 1.40. 0.4.0 had 1.21 and 1.52. They stay at 64 KiB.
- A set point of 0.88 gains nothing. The old rule, half of the idle time, already reaches 88% when requests take 70%. It was a wrong guess
  that the 1.6 times of a less loaded thread would carry over.
- Without the stop on slow operations, the same variant had 1.78 times idle instead of 1.53, and was no faster.
- Steps lose rate while they wait for an idle thread, so a set point of 0.95 settled at 84 to 88%.

The product has 64 KiB, eight reads, a set point of 0.93, a stop at two, an initial rate of 200 MB/s, and a budget of one
[actual step](terabyte-benchmark.md#results), which is 1× to 2×. At 0.95, a thread that requests alone kept 95% busy did not return to the floor. **That combination has not run in a full storm,**
and single runs do not separate each change's gain. On five nodes at 14,000 IOPS on Zen 4, with a set point of 0.95, it held the threads
at 84 to 96%, and rebuilt 59 MB/s for each survivor, with a write p99 of 1.63 ms against 0.96 idle.

With bursts from 15,000 to 45,000 IOPS during a rebuild on five nodes, 0.4.0 had 7,000 late writes per million and a longest of 15.7 ms, and
the product none and 9.8 ms, in one run each. An earlier run of the product, beside other tests, queued for up to 12 s, also after the rebuild had
ended. The gateways attributed that to their own stalls, and it was not explained.

## Targets and the tail

Groups were already replaced largest first. Targets were the least full of four random nodes, whatever those had yet to receive. They
are now chosen among 16, and a node with 25% more incoming bytes than the mean ranks like a full one. With 960 lognormal groups on 12 or 400 nodes, one of
them empty, no node receives over 1.3 times an even split or the largest group. Among nearly full nodes, space alone still decides. A node's work as a source
is not counted.

A large group still ends last, at the rate of its target, which receives from two sources. After 30 s, a node with at most two fills
of degraded groups allows four times the device delay. In virtual time that gives 492 MB/s of steps instead of 360, for a write p99 of 0.86 ms instead of 0.59.
The manager could tell better which fills are the last, but would need a message. A higher floor would be simpler, but would saturate a slow device.

## Clones and balancing

A clone now uses a fill's [parallel scan](parallel-fills.md), with one source at a time. A move is a fill, so it has the same rate. A move has a third source,
and is never expedited.

The balancer's tolerance of two points of capacity hid empty nodes in a cluster that is 1% full. A smaller tolerance
would move copies whenever a few volumes grow. Below 25% full, a node with under 90% of its share of the copies, less three, now gets more. Such a move
never makes its target fuller than its source, so the two rules cannot undo each other. A group that was never written carries no load, and stays.

## What stands in the way

Only less thread time halves the rebuild: for each rebuilt byte, for each request, or on a second thread. A byte is copied about nine times, and
each step of 55 KiB costs two messages and four idle iterations. The 0.6 s before the first byte are `node_timeout`, which keeps a short pause from starting fills.
Untried: fetches of 128 KiB that are read, encrypted and merged in parts of 32 KiB, and decrypting replies at idle priority.
