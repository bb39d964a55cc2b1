# Inline writes on a saturated thread

## Problem

At `storm --load 2` every node that leads groups is 99% busy before the failure. After it, the queues grow for as long as the rebuild lasts, and the write p99 is seconds.
[Inline writes](one-device-write.md) paused only above 200 MB/s, which protects the device, and this load is 123 MB/s. But the second copy also costs the thread an encoding, a system call and a completion.

## Measurement

One run each on a 32-core Zen 3 VM, with phases of 10 and 13 s and under 0.1 stolen cores. A temporary switch disabled inlining in all nodes.

| | Inline | Not inline |
| --- | --- | --- |
| Idle write p50 / p99, ms | 2.46 / 6.49 | 2.38 / 5.44 |
| Storm write p50 / p99, ms | 4.84 / 5,240 | 3.04 / 9.58 |
| Storm p99 / idle | 807 | 1.76 |
| Longest write, ms | 5,680 | 100 |
| Late writes per million, idle / storm | 2,600 / 203,000 | 720 / 8,200 |
| Leading nodes busy, idle, % | 99 | 97 to 98 |
| Rebuild, MB/s per survivor | 22.7 | 21.9 |

Even the idle median is lower with two device writes, because the wait for the threads falls by more than 0.3 ms.

## Decision

A node pauses inlining once its thread has been 98% busy for 100 ms, and resumes below 90%. The ordinary storm's busiest node reaches 98% only briefly, and only on a slow machine. The delay excludes
the one load window that a stall fills. The thresholds differ because larger batches keep a thread near saturation, with or without inlining. A slow device's node leads no group and is half as busy, so it keeps inlining.

The table shows the switch. The thresholds come from those runs' utilizations, and had no run of their own.

## The limit

The storm is now below three times the idle p99, but **misses 1.5 times idle**. The quiet baseline was not run, but 9.6 ms is surely over three times its p99. The nodes' threads are at 99 to 100% from the failure on, and keep up only through larger batches.
This load needs a faster processor, or two nodes for each host.
