# Pacing background work

## Problem

A device queue cannot be preempted, so every background byte in flight delays foreground
operations. The node must find the rate at which its tail barely moves, without knowing the device,
and without reacting to 20 ms stalls or to a device that is always slow.

## Design

A token bucket spaces 64 KiB steps evenly, and few bytes are in flight. With no foreground operation
for 100 ms, steps are 128 KiB and only 2 MiB in flight limits them. Each class also has a floor.

The controller tracks the p95 of reads and of writes that started while no step was in flight. An
operation is slow if it exceeds that by 25% and by 50 us. Every 50 ms it takes the share of slow
operations, less the share that operations without a step ahead predict. Up to 1% raises the rate
by 15%, over 2% cuts it by 20%, and over 8% halves it. Operations that were pending through 5 ms
without any completion are dropped as a stall.

## Results

From `sched_test`: one node in virtual time, with no software cost. The load is 12,000 operations a
second of 8 KiB, 75% durable writes. Background steps are half reads and half writes. One seed.

| `nvme` profile | Write p99, us | Read p99, us | Background, MB/s |
| --- | --- | --- | --- |
| No background work | 573 | 198 | 0 |
| Feedback | 589 | 245 | 349 |
| Fixed, 100 MB/s of cost | 573 | 221 | 89 |
| Unpaced, 16 steps outstanding | 3,342 | 3,080 | 727 |
| Feedback, no foreground load | | | 929 |

With `fiora` stalls, feedback gave 432 MB/s. With 5 ms added to each operation it gave 183 MB/s,
bounded by 1 MiB in flight. When the load jumped to 45,000 a second, write p99 was 4.8 ms in the
first second and 0.93 ms in the next, at 78 MB/s.

Feedback is the default. The fixed rate has the better tail here, but takes four times as long, and
ten times on an idle node.

## What failed

- **A biased baseline.** At first an operation counted as undisturbed only if no step ran at any
  time during it. Long operations rarely qualify, so the write baseline sank from 471 to 411 us,
  ordinary operations looked slow, and the rate fell to about 75 MB/s with the tail unchanged. A
  trace showed it after the load-step test failed. Testing only the operation's start raised the
  mean from 119 to 349 MB/s.
- **Raising the limit whenever a step had waited.** On the slow device, bytes in flight were the
  real bound, but the limit climbed to 1.7 GB/s and stopped spacing the steps. It now rises only
  when 70% of it was used. Both fixes were measured together: that device's write p99 went from
  8.1 to 5.6 ms at the same rate.

## Open

- Reads are at 1.24 times their baseline, close to the target of 1.25. `kSlowFactor`,
  `kNegligibleDelay` and the step size trade that against the rate.
- At high rates a step is always in flight, so the baseline is frozen until the rate is cut.
- The controller sees device latency only, not network queues or time on the loop's thread.
