# Background steps at idle priority

## Problem

With TLS, the write p99 of the storm's rebuild interval was 1.67 times idle, and
[no rate](loop-time-pacing.md) met both 1.25 and 35 MB/s. A temporary build traced the stages of every write,
and each loop's load. Among the slowest 2% of the writes, the device's part rose from 0.48 to 0.60 ms during
the fills. The waits for threads rose from 1.4 to 2.2 ms. Fetches already have their own
connections, so no small message waits behind one.

| Zen 5, `ca3760f` | Utilization of a node's thread, mean / highest, % | Write p50, ms |
| --- | --- | --- |
| Idle | 64 / 74 | 0.79 |
| A node lost, fills suspended | 75 / 85 | 1.07 |
| Fills at 34 MB/s per survivor | 86 / 94 | 1.59 |

In FIFO order, the wait grows with 1 / (1 - utilization), so the fills' 11% doubled it. Their profile is flat:
no function of ours has 1%, and the copies and the cipher together have 15%.

## Design

`EventLoop::run_when_idle` runs one callback when no event is ready and all sends are submitted. A step starts
only from there. So do the fetch and its reply, whose encryption and send cost more than the read. A request
then waits for at most one stage, and no longer for a queue that the stages have built. Receiving a reply still
runs in FIFO order.

After 5 ms without an idle iteration, the floors run as before. The thread's rate follows from the new queue:
with a share equal to what stays idle, a write loses about one step's duration.

## Results

One rebuild lasts 7 s, and the machine's speed drifts by more than the effects. So the temporary build repeated
its fills without end, and changed the variant every 400 ms, in random order. Each row has 4 to 5 s of
`storm`'s load on a 32-core VM. Rates are fixed at 110 MB/s of cost, unless a row says otherwise.

| Variant | MB/s per survivor | Write p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| Fills suspended | | 0.93 | 1.36 | 2.15 |
| FIFO | 39 | 1.15 | 1.74 | 3.18 |
| Only the steps wait for an idle thread | 36 | 1.07 | 1.59 | 2.71 |
| Fetches and replies wait too | 33 | 1.05 | 1.56 | 2.57 |
| The same at 160 MB/s of cost | 43 | 1.06 | 1.57 | 2.84 |
| **The same with the controller's rate** | 36 | 1.03 | 1.51 | 2.60 |
| Steps of 32 KiB | 28 | 1.01 | 1.52 | 2.88 |
| Steps of 128 KiB | 37 | 1.08 | 1.61 | 2.92 |

That run lost 0.1 cores to the hypervisor, so its p99 is noisy. At an equal rate, the added median falls by
40 to 50%. The step size changes little, so it stays.

Two ordinary storms without stolen time, from their third second to the end of the rebuild:

| | MB/s per survivor | Write p99, idle / fills, ms | Ratio |
| --- | --- | --- | --- |
| FIFO | 41 | 1.44 / 1.78 | 1.24 |
| Idle priority | 54 | 1.34 / 1.46 | 1.09 |

[storm-onset.md](storm-onset.md) covers the first three seconds. All these runs still had the former formula
for the thread's rate, which is within 30% of the new one at this load. The two were not compared.

## The device's budget

The smallest delay budget was 25 µs, which `large` [could not meet](parallel-fills.md#what-remains). It is now one
step's duration, 74 µs, because an operation can wait that long at any rate. Both changes were measured together.

| `large`, one run each | Slowest group, MB/s | Write p99 in ms: idle / after 3 s / rebuild interval |
| --- | --- | --- |
| Before, round trips of 0 and 2 ms | 75, 82 | Stolen time |
| Full size, short phases, 0 | 164 | 0.75 / 0.97 / 1.69 |
| `--scale 0.2` on a busy machine, 0 and 2 ms | 123, 103 | |

The rate is met, but **1.25 times idle is missed**: the fills alone give 1.31, and the interval 2.27. In its
first 2 s, the two empty volumes cause 16,000 snapshot commits, 8,000 replacements and 2,700 takeovers.

`storm-disk` with short phases rebuilt at 381 MB/s. Its write p99 was 2.28 ms idle, where the target is 1.95,
and 2.97 ms in the rebuild interval. The threads were 10% busy in the idle phase, and reads had a p99 of 1.3 ms,
so that miss is probably the [virtual disk](virtual-disk.md).

## Choosing the source

In a full storm at 33 MB/s, the busiest node did 82% as much background work as the least busy ones, and
finished 2 s after them. A fill counted only its own steps when it chose a source, and with two steps each stayed
on one. It now counts all the node's fetches from each source. In the next storm all nodes finished in the same
second, at 59 MB/s. The machine was a quarter faster in that run, so the change's own gain is not known.

## Open

- Receiving and decrypting a reply does not yield to requests.
- A large volume's groups commit a snapshot at the reconciler's full rate. Pacing them needs a request timeout that
  follows their progress.
