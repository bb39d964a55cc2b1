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

## Alternating comparison

The baseline (B) and commit `d2ebbde` (C) ran `bench storm` in the order of the columns, each with
its own binary, on another idle VM of the same kind. Every run was correct and spent no time on one
complete copy. `storm-disk` followed each C, and Ceph and `commit` ran between B3 and C3.

| | B1 | C1 | B2 | C2 | B3 | C3 |
| --- | --- | --- | --- | --- | --- | --- |
| Quiet write p99 | 1.41 | 1.14 | 1.40 | 1.13 | 1.43 | 1.15 |
| Idle write p50 | 0.70 | 0.56 | 0.69 | 0.58 | 0.72 | 0.59 |
| Idle write p99 | 1.35 | 1.07 | 1.28 | 1.11 | 1.39 | 1.13 |
| Idle write p99.9 | 5.8 | 6.3 | 5.8 | 6.3 | 5.8 | 6.4 |
| Storm write p99 | 2.89 | 1.15 | 1.49 | 1.20 | 1.64 | 1.21 |
| Storm write p99.9 | 12.8 | 6.3 | 5.8 | 6.3 | 5.9 | 6.5 |
| Storm write maximum | 89.0 | 16.3 | 20.7 | 17.4 | 21.6 | 20.8 |
| Storm / idle, write p99 | **2.14** | 1.07 | 1.16 | 1.09 | 1.18 | 1.08 |
| Storm / idle, read p99 | **1.52** | 1.08 | 1.07 | 1.06 | 1.08 | 1.04 |
| Late disk-seconds, idle, % | 0.31 | 0.07 | 0.22 | 0.21 | 0.35 | 0.54 |
| Late disk-seconds, storm, % | **3.56** | 0.37 | 0.44 | 0.43 | 0.73 | 0.69 |
| Write p99 during the rebuild alone | 11.86 | 1.34 | 5.57 | 1.45 | 5.00 | 1.41 |
| The same / idle | **8.81** | 1.26 | **4.35** | 1.31 | **3.60** | 1.25 |
| The same / quiet | **8.39** | 1.18 | **3.99** | 1.28 | **3.49** | 1.22 |
| Rebuild, s | 3.5 | 4.9 | 3.6 | 4.7 | 3.9 | 5.1 |
| Rebuild, MB/s per survivor | 80 | 56 | 76 | 59 | 72 | 54 |
| Snapshot of 360 disks, s | 0.22 | 0.36 | 0.22 | 0.37 | 0.22 | 0.36 |
| Device bytes per client byte, idle | 4.38 | 4.41 | 4.39 | 4.39 | 4.36 | 4.39 |
| Device bytes per client byte, storm | 4.77 | 4.78 | 4.79 | 4.77 | 4.75 | 4.76 |
| Late writes in the storm: device / election / other | | 14 / 12 / 1 | | 30 / 19 / 0 | | 92 / 16 / 2 |

- **The gain is in the rebuild interval**, whose median p99 fell from 5.57 to 1.41 ms. The baseline
  missed P5 in all three runs, and `d2ebbde` met every target in all three. The median idle p99 fell
  by 18% and the storm's by 27%. None of these three ranges overlap.
- **Three figures are worse.** The rebuild takes 36% longer, as expected from the tighter bounds in
  [pacing.md](pacing.md). Snapshots of all disks take 0.36 s instead of 0.22, and the idle p99.9 is
  0.5 ms higher. Those two were not investigated.
- **Late disk-seconds did not change**, except against B1. Most late writes wait for a device.

| `storm-disk` at `d2ebbde` | Run 1 | Run 2 | Run 3 | Ceph 16.2.15 |
| --- | --- | --- | --- | --- |
| Idle write p50 / p99 | 0.82 / **2.56** | 0.77 / **2.13** | 0.87 / **2,344** | 5.6 / 10.8 |
| Idle write maximum | 12.5 | 12.0 | 2,871 | 27.0 |
| Storm write p50 / p99 | 0.84 / 2.26 | 0.72 / 1.63 | 0.95 / **3.50** | 13.5 / 4,759 |
| Storm write p99.9 / maximum | 4.5 / 9.8 | 4.7 / 11.3 | 7.2 / 11.9 | 5,139 / 6,147 |
| Read p99, idle / storm | 1.20 / 0.99 | 1.03 / 0.76 | 1,748 / 1.74 | 3.7 / 4,794 |
| Late disk-seconds, idle / storm, % | 2.2 / 0 | 2.8 / 0.3 | 16.7 / 1.4 | 37 / 94 |
| Write p99 during the rebuild alone | 2.70 | 1.79 | 3.64 | |
| Rebuild, s | 14.4 | 9.8 | 17.8 | 32 |
| Rebuild, MB/s in all | 224 | 330 | **180.9** | |

The baseline did not run `storm-disk` on this VM. Against its earlier runs above, no gain in the storm
is shown: 1.63 to 3.50 ms, against 2.29 to 2.57.

**Run 3 stalled for up to 2.9 s in its idle phase**, with 340 takeovers where the others had 32 and 36.
The late writes' causes were `volume_queue` (2,028), `commit_timeout` (429), `silent_primary` (355),
`device` (293), `network` (199), `redirection` (167), `no_reachable_member` (71) and 40 others. The
load generator's send lag stayed at a p99 of 0.24 ms, so the VM as a whole did not pause. The run
began four minutes after Ceph's 36 GiB were deleted, and all six nodes share one virtual disk, so a
stall of that disk is the first guess. The disk was not monitored and the logs were not kept, so a
defect in the product is not excluded. Nor is it known whether the takeovers prolonged the stall.

## Against release 0.1.0, with TLS

Release 0.1.0 (R, `b206e4c`) and `a8e1672` (C) ran `bench storm` with TLS in the order of the columns,
each with its own binary, on an idle VM with 32 AMD EPYC (Zen 3) cores. C2 and C3 used `--no-baselines`,
and are compared with C1's quiet phase, which had no stolen time. Every storm was correct and spent no
time on one complete copy. **C1 and R2 had stolen time (‡), and count neither way.**

| | R1 | C1‡ | R2‡ | C2 | R3 | C3 |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen cores, idle / storm | 0.00 / 0.00 | 1.48 / 0.42 | 0.16 / 0.01 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| Quiet write p99 | 1.49 | 1.48 | 1.37 | | 1.61 | |
| Idle write p50 / p99 | 0.76 / 1.60 | 1.29 / 7.42 | 1.02 / 2.85 | 0.67 / 1.30 | 0.82 / 1.72 | 0.69 / 1.37 |
| Idle write p99.9 / maximum | 6.5 / 16.4 | 13.6 / 55.8 | 6.7 / 12.0 | 6.2 / 18.3 | 6.5 / 17.5 | 6.3 / 17.3 |
| Storm write p50 / p99 | 0.77 / 2.66 | 1.08 / 3.95 | 0.81 / 3.60 | 0.69 / 1.61 | 0.79 / 2.84 | 0.73 / 1.78 |
| Storm write p99.9 / maximum | 6.8 / 68.2 | 7.3 / 24.4 | 6.7 / 19.2 | 6.6 / 21.2 | 6.5 / 20.8 | 6.5 / 19.1 |
| Rebuild write p50 / p99 | 1.11 / 4.93 | 1.29 / 4.33 | 1.52 / 4.67 | 0.83 / 2.21 | 1.39 / 3.79 | 0.88 / 2.25 |
| Rebuild write p99.9 | 9.4 | 7.9 | 7.5 | 6.9 | 7.1 | 6.8 |
| Write p99.99, idle / storm | | 22.7 / 11.4 | | 7.0 / 11.7 | | 7.0 / 7.5 |
| Read p99, idle / storm | 1.00 / 1.21 | 6.18 / 2.82 | 1.99 / 1.68 | 0.82 / 0.86 | 1.12 / 1.31 | 0.86 / 1.05 |
| Storm / idle, write p99 | **1.67** | 0.53 | 1.26 | **1.23** | **1.65** | **1.30** |
| Rebuild / idle | **3.09** | 0.58 | 1.64 | **1.69** | **2.20** | **1.64** |
| Rebuild / quiet | **3.31** | 2.92 | 3.42 | 1.49 | 2.36 | 1.51 |
| Worst second / idle | | 1.00 | | **5.01** | | **4.21** |
| Late writes per million, all causes, idle / storm | | 3,216 / 160 | | **20 / 127** | | **14 / 49** |
| Late writes that the gateways counted, idle / storm | 32 / 77 | 541 / 120 | 4 / 60 | 17 / 113 | 23 / 32 | 12 / 44 |
| Of the storm's: device / takeover / other | 36 / 33 / 8 | 70 / 37 / 13 | 54 / 2 / 4 | 93 / 10 / 10 | 23 / 1 / 8 | 40 / 3 / 1 |
| Late disk-seconds, idle / storm, % | 0.27 / 0.90 | 11.5 / 0.90 | 0.06 / 0.34 | 0.15 / 0.60 | 0.20 / 0.22 | 0.11 / 0.31 |
| Takeovers, idle / storm | 165 / 758 | 2,158 / 1,338 | 280 / 430 | 580 / 324 | 54 / 219 | 645 / 327 |
| Rebuild, s | 5.1 | 11.0 | 5.6 | 6.8 | 4.6 | 7.9 |
| Rebuild, MB/s per survivor | 53.6 | 25.3 | 49.8 | 40.5 | 59.4 | 36.3 |
| Snapshot of 360 disks, s | 0.44 | 0.44 | 0.44 | 0.40 | 0.40 | 0.44 |
| Device bytes per client byte, idle / storm | 4.30 / 4.64 | 4.08 / 4.52 | 4.20 / 4.61 | 4.34 / 4.71 | 4.27 / 4.62 | 4.33 / 4.71 |

- **Write p99 fell by 19% idle, 38% in the storm and 49% in the rebuild interval.** The ranges do not
  overlap, but each has only two runs. R1 missed P5, and no C did.
- **The rebuild takes 50% longer**, and its rate is close to the target of 35 MB/s. The likely cause is
  [pacing by loop time](loop-time-pacing.md), which these runs do not isolate.
- **The idle phase has over five times as many takeovers.** See [node-health.md](node-health.md).
- **The storm's tail did not improve.** Its p99.9 stays at about 6.5 ms, so the ratio to the lower idle
  p99 rose from 4.0 to 4.9. More of its late writes waited for a device: 93 and 40, against 36 and 23.
- **The cost of TLS was not measured.** C1's cluster without TLS lost 4.0 cores, and had a write p99 of 792 ms.

`pacing` followed C2, and `failover` C3; [performance.md](../docs/reference/performance.md) has both. `snapshots` was
interrupted by the comparison's time limit after 156 s, and gave no report. `aged` and `storm-disk` did not run.

## With spare members

`bench storm` with TLS on two idle Zen 3 VMs. A1 and A2 are `08ac62f` on the first. On the second, `b948f14` (C)
alternated with release 0.1.0 (R) in the order of the columns. Every run was correct.

| | A1 | A2 | C0 | R1‡ | C1‡ | R2‡ | C2 | R3 | C3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stolen cores, idle | 0.00 | 0.01 | 0.02 | 1.41 | 0.36 | 0.42 | 0.00 | 0.00 | 0.00 |
| Idle write p99, ms | 1.27 | 1.55 | 1.96 | 9.87 | 3.34 | 4.21 | 1.34 | 1.70 | 1.36 |
| Storm write p99 | 1.42 | 1.49 | 2.15 | 8.20 | 1.93 | 5.95 | 1.39 | 2.16 | 1.40 |
| Rebuild interval / idle | 1.32 | 1.03 | 1.32 | 0.96 | 0.53 | 1.90 | 1.14 | 1.64 | 1.23 |
| Storm write p99.9 | 2.27 | 2.18 | 3.28 | 13.9 | 3.77 | 9.80 | 2.08 | 6.50 | 2.15 |
| Late writes, idle / storm | 0 / 3 | 3 / 4 | 3 / 4 | | 74 / 7 | | 1 / 11 | | 0 / 3 |
| Of those, for a takeover | 3 | 6 | 6 | | 22 | | 11 | | 3 |
| Idle takeovers | 385 | 238 | 207 | 1,660 | 311 | 770 | 86 | 122 | 271 |
| Rebuild, MB/s per survivor | 37 | 37 | 28 | 47 | 41 | 46 | 44 | 42 | 42 |

Only R3 and C3 are a pair without stolen time. A2's idle phase was slower than its storm, which flatters its ratios.
The idle takeovers remain, and their cause is open.

## The storm's summary for release 0.2.0

Commit `b948f14`, with TLS, on a 32-core Zen 3 VM. Five of six runs had no stolen time, two of them at `08ac62f`. Release 0.1.0 alternated
with the other four, also with TLS, and only one of its three runs counts. The journal has
[every run](#with-spare-members).

| | Median | Worst | Target | 0.1.0 |
| --- | --- | --- | --- | --- |
| Idle write p50, ms | 0.70 | 0.90 | | 0.75 |
| Idle write p99, ms | 1.36 | 1.96 | | 1.70 |
| Storm write p99, ms | 1.42 | 2.15 | | 2.16 |
| Write p99 in the rebuild interval, ms | 1.67 | 2.6 | | 2.79 |
| Storm write p99.9, ms | 2.2 | 3.3 | | 6.5 |
| Longest write in the storm, ms | 18 | 24 | | 20 |
| Storm / idle, write p99 | 1.03 | 1.12 | ≤ 1.15 | **1.27** |
| Storm / idle, read p99 | 0.94 | 1.11 | ≤ 1.25 | 1.02 |
| Rebuild interval / idle, write p99 | 1.23 | **1.32** | ≤ 1.25; P5 < 3 | **1.64** |
| Storm write p99.9 / idle p99 | 1.58 | 1.79 | ≤ 2.5 | **3.8** |
| Worst second / idle, write p99 | 1.52 | 1.89 | ≤ 2.5 | |
| Late writes per million without takeovers, idle / storm, pooled | 0.7 / 0 | | ≤ 1 | |
| Late writes that waited for a takeover, in one run | **6** | **11** | ≤ 2 | **18** |
| All late writes of one run's 1.8 million | 7 | 12 | | 92, by the gateways' count |
| Takeovers in the idle phase | 238 | 385 | | 122 |
| Snapshot of all disks, s | 2.4 | 2.4 | | 0.4 |
| Rebuild, s | 7.5 | 9.9 | ≤ 15 | 6.5 |
| Rebuild, MB/s per survivor | 37 | **28** | ≥ 35 | 42 |

Nearly all [late writes](../docs/operations/monitoring.md#late-writes) waited for an election, which needs two devices. The quiet
baseline, 1.55 ms, was measured once, and the worst rebuild interval is 1.67 times that. The one baseline without
TLS had stolen time, so idle ≤ 1.15× no_tls is not judged; short runs gave **1.12 to 1.5×**. `storm --load 2`
has no current run. P5 needs free cores.
