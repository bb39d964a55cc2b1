# What the fixes after 0.3.0 cost the storm

`steadydisk bench storm --no-baselines` on an otherwise idle machine with 32 cores. Commits e90c8187 and 45eb4d8f alternated, three runs each.

| | e90c8187 | 45eb4d8f |
| --- | --- | --- |
| Storm / idle, write p99 | 1.01, 1.15, 1.17 | 1.14, 1.07, 1.00 |
| Rebuild / idle, write p99 | 1.25, 1.27, 1.33 | 1.39, 1.24, 1.15 |
| Rebuild write p99, ms | 1.81, 1.38, 1.78 | 1.60, 1.51, 1.69 |
| Storm write p99.99, ms | 3.8, 2.6, 4.0 | 6.1, 3.1, 3.7 |
| Late writes per million, storm | 0, 0, 3.3 | 26.6, 0, 0 |
| Rebuild, MB/s per survivor | 33.7, 41.0, 37.0 | 37.2, 37.8, 34.6 |

No run had a wrong read or an I/O error, and each kept P5. The ranges overlap. The worst run for late writes was one of the new commit;
its cause was not traced.

The scenario has no racks, so it does not show what [three racks](bug-rack-held-voter-and-spare.md) lose with their spares. The additional
requests of backups and prunes were counted, but not timed.

## With cluster version 5

The same method on another such machine, with commits e90c8187 and eff120be. The latter has the journal's and the checkpoint log's parity, and the write probe.

| | e90c8187 | eff120be |
| --- | --- | --- |
| Storm / idle, write p99 | 1.05, 1.08, 1.12 | 1.33, 1.43, 1.11 |
| Rebuild / idle, write p99 | 1.23, 1.27, 1.36 | **1.59, 1.59, 1.39** |
| Rebuild write p99, ms | 1.80, 1.72, 2.08 | 2.19, 2.16, 2.24 |
| Storm write p99.99, ms | 3.9, 3.9, 5.3 | 4.5, 3.9, 4.6 |
| Late writes per million, storm | 0, 0, 0 | 0, 0, 4.4 |
| Rebuild, MB/s per survivor | 32.2, 30.7, 31.5 | **27.9, 28.8, 27.7** |
| Device bytes per client byte, in the rebuild | 8.74, 8.65, 8.62 | 9.44, 9.53, 9.39 |

No run had a wrong read or an I/O error, and each kept P5. The rebuild is about a tenth slower, and its write p99 a fifth higher; neither range overlaps. The
[parity block](bug-journal-block-loss.md) of each journal record is the likely cause, since the rebuild is [paced by the threads' idle time](where-the-time-goes.md),
but no run separated it from the other changes. The later [change of the gateway's window](bug-dispatch-margins.md) is not in these runs.

A third series, on a noisier machine, compared e90c8187 with dcdfb131, which has that change. Its ranges overlap, and every run kept P5 and all data.

| | e90c8187 | dcdfb131 |
| --- | --- | --- |
| Storm / idle, write p99 | 1.33, 1.32, 1.01 | 1.45, 0.84, 1.11 |
| Rebuild / idle, write p99 | 1.51, 1.54, 1.14 | 1.68, 0.98, 1.30 |
| Late writes per million, storm | 1.1, 2.2, 0 | 4.4, 0, 0 |
| Rebuild, MB/s per survivor | 21.9, 24.4, 37.0 | 21.9, 36.4, 29.5 |

A fourth series compared e90c8187 with c22547fb. The first pair ran while the machine was noisy, with over 1,000 late writes per million in the idle phase. Every run kept P5 and all data.

| | e90c8187 | c22547fb |
| --- | --- | --- |
| Idle write p99, ms | 2.65, 1.25, 1.05 | 3.52, 1.34, 1.28 |
| Storm / idle, write p99 | 1.23, 1.15, 1.12 | **1.84**, 1.16, 1.01 |
| Rebuild / idle, write p99 | 1.13, 1.32, 1.29 | 1.49, 1.44, 1.19 |
| Rebuild write p99, ms | 2.99, 1.65, 1.35 | 5.24, 1.93, 1.52 |
| Late writes per million, storm | 2,588, 0, 1.1 | **6,358**, 0, 2.2 |
| Rebuild, MB/s per survivor | 25.9, 34.1, 39.6 | 31.5, 32.5, 35.2 |

The new commit's idle and rebuild p99 are higher in each pair: by 7 to 22% in the two quiet ones.

A fifth series compared e90c8187 with 45e4c974. Later commits change only the backup code. Every run kept P5 and all data.

| | e90c8187 | 45e4c974 |
| --- | --- | --- |
| Idle write p99, ms | 1.42, 1.37, 1.24 | 1.61, 1.28, 1.41 |
| Storm / idle, write p99 | 1.03, 1.01, 1.15 | **1.29**, 1.01, 1.09 |
| Rebuild / idle, write p99 | 1.25, 1.23, 1.33 | **1.65**, 1.12, 1.36 |
| Rebuild write p99, ms | 1.78, 1.69, 1.65 | **2.66**, 1.43, 1.92 |
| Late writes per million, storm | 4.4, 0, 0 | 5.6, 0, 1.1 |
| Rebuild, MB/s per survivor | 32.5, 35.7, 35.3 | **28.3, 32.1, 30.8** |

The rebuild is 10 to 13% slower in each pair, as in the first series with version 5. The latencies' ranges overlap.
