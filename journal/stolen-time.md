# Stolen time

## Problem

The same commit gave an idle write p99 of 1.1 ms in one run and 6.4 ms in another, on machines that ran
nothing else. Several such runs stayed unexplained, and each cost a search for a regression.

## Change

Every benchmark phase now reports the machine's busy and stolen cores, from `/proc/stat`. The send lag
was already reported, but it shows only the load generator's threads.

## What it showed

All at `6046278` on one VM within an hour, idle phases only:

| Scenario | Stolen cores | Write p50 / p99, ms |
| --- | --- | --- |
| `neighbor` | 0.005 | 0.56 / 0.87 |
| `neighbor` | 0.04 | 0.57 / 0.90 |
| `neighbor` | 0.27 | 0.58 / 2.66 |
| `storm-disk` | 0.03 | 0.63 / 1.81 |
| `storm-disk` | 0.77 | 1.13 / 5.22 |
| `storm-disk` | 1.09 | 1.12 / 7.59 |

A quarter of a core among 19 busy ones is 1.4% of each thread's time, which is enough to own the p99
and leave the median alone. Replication hides one slow node, but not a stalled gateway or client.
The earlier slow runs fit this, but did not record it, so that stays an inference.

## What it does not explain

`storm --tls` on another VM had an idle p99 of 1.72 ms with 0.003 stolen cores, and 2.11 ms with 0.03.
Its rebuild interval had 3.5 and 5.0 ms, and the median write rose by half or more. In one run on the
first VM, with 0.63 stolen cores, the rebuild even sped up, from 48 to 65 MB/s per survivor, while write
p99 rose fourfold. The pacing controller compares device latencies, so it does not slow down for a
saturated thread ([tls.md](tls.md#the-storm-at-full-load)). It now
[prices the loop's time](loop-time-pacing.md).
