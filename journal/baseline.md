# Baseline

The tag `baseline` is commit `8b9a7c85d3d4660f2b13c11b6debc1c3356bffc7`: the first version that ran
both storms from start to finish, with no tuning. Later versions are measured against it.

Each scenario ran three times, alternately, with default settings, on an otherwise idle VM with 32
AMD EPYC cores. All six runs had no wrong read and no I/O error, restored redundancy, and spent no
time on one complete copy. Latencies are in milliseconds.

## `steadydisk bench storm`

| | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Quiet write p99 | 1.41 | 1.45 | 1.40 | |
| Idle write p50 / p99 | 0.70 / 1.33 | 0.72 / 1.36 | 0.73 / 1.45 | p99 ≤ 1.5 |
| Storm write p99 | 1.83 | 1.52 | 1.60 | |
| Storm write p99.9 / maximum | 7.4 / 57.2 | 5.8 / 25.8 | 5.9 / 23.3 | |
| Storm / idle, write p99 | **1.38** | 1.12 | 1.10 | ≤ 1.25 |
| Storm / idle, read p99 | 1.17 | 1.01 | 0.98 | ≤ 1.25 |
| Late disk-seconds, idle / storm, % | 0.49 / **1.78** | 0.03 / 0.66 | 0.23 / 0.44 | +1 point |
| Write p99 during the rebuild alone | 6.70 | 2.52 | 5.59 | |
| The same / idle | **5.04** | 1.85 | **3.85** | < 3 |
| Rebuild, s | 3.6 | 3.8 | 3.8 | ≤ 15 |
| Rebuild, MB/s per survivor | 76 | 73 | 73 | ≥ 35 |
| Snapshot of 360 disks, s | 0.22 | 0.24 | 0.21 | |
| Device bytes per client byte, idle, all copies | 4.39 | 4.37 | 4.37 | |

## `steadydisk bench storm-disk`

| | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Idle write p50 / p99 | 1.02 / **4.45** | 1.01 / **4.21** | 1.20 / **2.63** | p99 ≤ 1.95 |
| Storm write p99 | 2.29 | 2.56 | 2.57 | ≤ 3 |
| Storm write maximum | 10.7 | 8.7 | 7.7 | |
| Storm / idle, write p99 | 0.52 | 0.61 | 0.98 | < 3 (P5) |
| Rebuild alone / idle | 0.58 | 0.69 | 1.10 | < 3 |
| Rebuild, s | 10.7 | 13.4 | 10.7 | |
| Rebuild, MB/s in all | 301 | 241 | 301 | ≥ 181 |

## What the figures show

- **P5 fails over the rebuild interval of `storm`, in two runs of three.** The p99 sits on a step at
  5.5 ms, the latency of the slow node. Until the dead voter is replaced, about 0.65 s, a group with
  the slow node as a survivor waits for it on every write. By arithmetic that is 4.5% of all writes,
  so 0.8% of a 3.7 s interval, on top of the 0.25% that device stalls cause. A faster rebuild makes
  this figure worse. [failover.md](failover.md) has the response.
- **The ratios of `storm-disk` are flattered by a slow idle phase.** Its p99 is above the storm's in
  every run, for reads too. The cause is not known. The idle phase follows the initial fill by
  seconds, so the virtual disk may still be absorbing it. The storm's absolute p99 is the better
  figure to compare.
- **The quiet cluster is slower than the loaded one**: a write p50 of 0.92 against 0.71. At low load
  the event loops sleep, and every hop probably pays a wake-up. That also flatters the ratios against
  quiet.
