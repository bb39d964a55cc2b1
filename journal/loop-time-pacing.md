# Pacing by the event loop's time

[idle-priority.md](idle-priority.md) has replaced the formula below.

## Problem

The [pacing controller](pacing.md) compares device operations that start behind a background step with
those that do not. A busy thread delays both alike. With TLS the rebuild therefore ran at over 60 MB/s per
survivor while the write p99 was 1.8 to 3.2 times idle.

## Design

The loop measures two figures over 50 ms: its utilization, and the mean time that an arriving event waits
for the running iteration, which is the sum of the squared durations over twice the interval.

A step keeps its one cost, and a cost byte stands for 1 ns of the device and 1 ns of the thread. The thread
is a queue without preemption, so a background share b adds `b / idle * (step / 2 + mean delay)` to each
wait. The rate is the lower of the device's and the one at which that equals the device's own delay budget:
10% of the baseline write tail, and at least 25 us. No constant is new. The measured load includes the
background work, so a slower cipher or processor lowers the rate without being known.

The alternative, feedback on the loop's delay against a baseline, was not built. That baseline exists only
without background work, and the load changes during a rebuild of minutes.

| In `src/sched` without the fetch window, the reclaimer and the load measurement | Before | After |
| --- | --- | --- |
| Limiters and modes | 8 | 6 |
| Named durations, and those with a value of their own | 8, 8 | 8, 7 |

The rate bucket, the floors, two bounds on bytes in flight and the bound on one dispatch stay. The thread's
rate replaces the maximum rate, the saturated mode with its count of late dispatches, and the reclaimer's
pause of seven times its step. A step now grows continuously with the mean delay.

## Results

`storm` with TLS and phases of 10 s, alternating on an idle 32-core Zen 3 VM, before the
[`memcpy` change](tls-cost.md#changes). The loops' figures are medians while rebuild steps were queued.

| Thread's budget | Idle p99, ms | Rebuild p50 / p99, ms | p99 / idle | MB/s per survivor | Utilization, mean delay |
| --- | --- | --- | --- | --- | --- |
| `b206e4c` | 1.63 | 1.56 / 5.26 | 3.23 | 65 | |
| | 1.92 | 1.75 / 4.58 | 2.39 | 62 | |
| | 1.95 | 1.25 / 3.45 | 1.77 | 60 | |
| `f33bd3c`, unlimited | 1.83 | 1.36 / 3.77 | 2.06 | 51 | 0.94, 104 us |
| | 1.74 | 1.42 / 3.76 | 2.16 | 42 | 0.95, 123 us |
| **The device's** | 1.83 | 1.22 / 2.98 | 1.63 | 23 | 0.90, 76 us |
| | 1.69 | 1.04 / 2.64 | 1.56 | 29 | 0.85, 49 us |
| | 1.45 | 0.81 / 1.96 | 1.35 | 38 | 0.81, 35 us |
| Half of it | 1.84 | 1.02 / 2.72 | 1.48 | 21 | 0.82, 46 us |
| | 1.84 | 0.84 / 2.21 | 1.20 | 25 | 0.77, 32 us |
| The device's, without TLS | 0.95 | 0.62 / 1.29 | 1.36 | 52 | 0.65, 16 us |

A second run without TLS had 0.18 stolen cores. The first version had a fixed budget of 25 us, about the
half above. It gave 32 to 46 MB/s in `bench rebuild`, whose nodes are less busy than the storm's.

It is a trade: P5 gains a wide margin, and on a thread this busy the rebuild takes about twice as long as
at `b206e4c`. **No budget met both 1.25 times idle and 35 MB/s on that machine.** Rates near the floor missed the
first in two runs of three, because the survivors carry the lost node's requests, and because
[the first half second](pacing.md#the-rebuild-interval-of-the-storm) holds much of the slowest 1%. Only less
CPU time for each request gains both.

## `bench pacing`

With TLS, on a Zen 5 VM that was also compiling. The new runs include the fills with several steps in flight.

| | `b206e4c` | New |
| --- | --- | --- |
| Full size: share of the device without load, % | 75 | **67, 65, 67** |
| MB/s per survivor at 50, 100 and 200% load, and under saturation | 99, 82, 49, 23 | 56-74, 41-59, 25-27, 24-25 |
| `--scale 0.25`, alternating: share of the device without load, % | 60, 66, 69 | 75, 72, 77 |

The floors and settling times held in the three full-size runs, but the 70% without load did not. No rate
applies then, and the thread is saturated, a third of it by tmpfs. The two sizes disagree on which commit is
faster, and the cause was not found. One guess is that more bytes in flight leave the cache before they are
written. It needs a run on an idle machine, as does `aged`.

## Open

- Iterations batch more as the load rises, so the formula overestimates the delay of a busy loop.
- Submissions to a real device that are made just before polling count as idle time.
