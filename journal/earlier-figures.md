# Figures of releases 0.1.0 to 0.2.1

This was the manual's performance page before release 0.3.0, and "current" means that time. [Performance](../docs/reference/performance.md) has the present figures.

Unless a section says otherwise, figures are from commit `b948f14` of release 0.2.0, whose writes were about 0.3 ms faster, with TLS and default settings, on
an otherwise idle VM with 32 AMD EPYC (Zen 3) cores. The stores are on tmpfs, and the devices are
modelled. [benchmarks.md](../docs/reference/benchmarks.md) has the scenarios and the method. No run had a wrong byte.
Missed targets are bold. A run marked ‡ lost over 0.1 cores to the hypervisor, which
[raises the p99](stolen-time.md), so it counts neither for nor against a target.
The sections on release 0.1.0 are from its development: commit `6046278` on a 32-core AMD EPYC VM,
unless they name another commit or machine.

## Storm

`steadydisk bench storm`: 12 nodes and 360 disks at 60,000 IOPS. One node stops for good while every
disk is snapshotted. These are three runs with `--no-baselines` of commit `88e03bb` of release 0.2.1, alternating
with release 0.2.0. None had stolen time.

| | Median | Worst | Target | 0.2.0, median | 0.2.0, worst |
| --- | --- | --- | --- | --- | --- |
| Idle write p50, ms | 1.02 | 1.03 | | 0.68 | 0.75 |
| Idle write p99, ms | 1.66 | 1.78 | | 1.34 | 1.43 |
| Storm write p99, ms | 1.77 | 1.93 | | 1.45 | 1.60 |
| Write p99 in the rebuild interval, ms | 2.11 | 2.21 | | 1.69 | 2.13 |
| Storm write p99.9, ms | 2.8 | 3.0 | | 2.1 | 3.3 |
| Longest write in the storm, ms | 17 | 22 | | 20 | 20 |
| Storm / idle, write p99 | 1.08 | 1.08 | ≤ 1.15 | 1.11 | **1.19** |
| Storm / idle, read p99 | 1.01 | 1.05 | ≤ 1.25 | 1.08 | 1.21 |
| Rebuild interval / idle, write p99 | 1.24 | **1.30** | ≤ 1.25; P5 < 3 | **1.30** | **1.59** |
| Storm write p99.9 / idle p99 | 1.70 | 1.74 | ≤ 2.5 | 1.61 | 2.43 |
| Worst second / idle, write p99 | 1.63 | 1.64 | ≤ 2.5 | 1.51 | **5.29** |
| Late writes per million without takeovers, idle | **14** | **21** | ≤ 1 | 0 | **3.3** |
| The same in the storm | **20** | **26** | ≤ 1 | 0 | **52** |
| Late writes that waited for a takeover, in one run | **48** | **56** | ≤ 2 | **7** | **16** |
| All late writes per million in the storm | 73 | 79 | | 8 | 69 |
| Takeovers in the idle phase | 252 | 271 | | 274 | 325 |
| Snapshot of all disks, s | 2.4 | 2.5 | | 2.4 | 2.4 |
| Rebuild, s | 7.2 | 7.2 | ≤ 15 | 6.5 | 7.0 |
| Rebuild, MB/s per survivor | 38 | 38 | ≥ 35 | 42 | 39 |

A write is slower than in 0.2.0 because its [data is durable before its record](../docs/internals/store-format.md#writes) is written.
Over half of the [late writes](../docs/operations/monitoring.md#late-writes) waited for an election, which needs two devices. The baselines
without load and without TLS, and `storm --load 2`, have no current run. P5 needs free cores.

![Write latency in the storm, release 0.1.0 without TLS](storm-0.1.0.svg)

The plot is from release 0.1.0 without TLS, on another VM.

## Failover

`steadydisk bench failover`: one run. Each fault has 20 trials.

| Longest write of a trial, ms | Median | Worst | Target |
| --- | --- | --- | --- |
| Kill | 7.7 | 9.7 | Median ≤ 10 |
| Pause | 6.9 | 9.8 | Median ≤ 10 |
| Hung device | 5.5 | 7.8 | Median ≤ 10 |

Release 0.1.0, without TLS and on another VM, had medians of 5.2, 5.0 and 4.5 ms, and a worst trial of 7.9.

## Pacing

`steadydisk bench pacing`: one run.

| Load | None | 50% | 100% | 200% | Saturation | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Rebuild's share of the devices' bandwidth, % | 79 | | | | | ≥ 70 |
| Settling time, s | | 0.2 | 0 | 0 | 0 | ≤ 1 |
| Worst second / floor | | 4.3 | 2.5 | 1.19 | 1.16 | ≥ 1 |

## Database, neighbor and commit

`database` ran once at `fa8c886`, on a VM with an idle write p99 of 1.66 ms. `neighbor`'s traffic ran there with
phases of 6 s. The devices permit both targets, and the [gateways' threads](dispatcher.md#where-the-time-goes)
are the limit.

| `database`, p99 in ms | Idle | Storm | Checkpoints | Target |
| --- | --- | --- | --- | --- |
| Log writes up to 256 KiB | **10.2** | **8.7** | **15.5** | ≤ 3 |
| Log writes up to 1 MiB | **12.5** | **11.5** | **17.8** | ≤ 10 |
| The other disks' writes | 3.42 | 3.49 | | |

The twelve scans read 410 MB/s, and the storm had 292 late writes per million. At `2f7f848`, the worst fall in
throughput from one request size to the next was 1.19× at queue depth 1 and 1.31× at 16, against a limit of 1.5×.

| `neighbor` | Writing | Reading | Target |
| --- | --- | --- | --- |
| The two neighbors, MB/s | **322** | **354** | ≥ 500 |
| The others' write p99 / without neighbors | **2.5** | 1.3 | ≤ 1.5 |
| The same for reads | **2.1** | 1.5 | ≤ 1.5 |
| Rate beside 50 IOPS / alone | 96% | | ≥ 70% |

| `commit`, one run | Idle | Storm | Target |
| --- | --- | --- | --- |
| Commit p99, ms | 2.93 | 2.60 | Storm ≤ 1.25× idle |
| Late writes of any kind, beside 449,000 commits | 3 | 0 | ≤ 1 in 100,000 commits |

A run at `08ac62f` had a ratio of 1.03, and **68** late writes in the storm, from elections and stalled processes.

## Gray failures

`steadydisk bench gray`: one run at `818f731`, with an idle phase of 10 s. Five faults were shorter than
the specified 120 s.

| Condition | Duration, s | Idle write p99, ms | Worst 5 s / idle | Named by `status`, s | Degraded, s |
| --- | --- | --- | --- | --- | --- |
| Target | 120 | | ≤ 1.5 | ≤ 10 | ≤ 60 |
| 2 ms of delay‡ | 16 | 1.64 | **2.09** | 2.9 | 0 |
| 10 ms | 16 | 1.77 | 0.80 | 3.3 | 0 |
| 40 ms | 16 | 1.47 | 0.94 | 2.9 | 0 |
| 2% packet loss‡ | 31 | 1.36 | **2.83** | 2.7 | 0 |
| No packet above 1,500 bytes | 66 | 1.40 | 1.15 | 4.1 | 9.5 |
| 100 Mbit/s‡ | 120 | 3.22 | **107** | 3.0 | 20 |
| A tenth of a core‡ | 120 | 1.32 | **416** | 6.5 | **127** |

The worst intervals of the last two rows are [unexplained](false-verdicts.md#gray-at-full-size). The
cause of the 127 s is fixed: a fault of 45 s at scale 0.8 then left groups degraded for 15 s.

## Large groups

`steadydisk bench large`: one run.

| Round trip | 0 | 2 ms | Target |
| --- | --- | --- | --- |
| Slowest group, MB/s | 136 | 116 | ≥ 100 |
| Rebuild, s | 13.6 | 16.1 | |
| Copies discarded by the pause | 0 | 0 | 0 |
| Rebuild interval / idle, write p99 | **1.36** | **1.31** | ≤ 1.25 |
| Longest write of the first second, ms | 2.5 | 15.2 | ≤ 10 at a round trip of 0 |

## Separate machines

12 storage VMs of 4 cores on their real virtual disks, 3 control VMs, and 4 gateway VMs of 8 cores with
90 disks of 32 MiB each. `bench load` sends 6,000 IOPS in all, and TLS is on. The network is a software
tunnel with a round trip of 2 to 3 ms, and the processors differ. Each column is one run on
its own cluster, and the gateways lost up to 0.5 cores‡, so only large differences count.

| Write p99, ms | `34fb999` | Release 0.1.0 |
| --- | --- | --- |
| Idle, before the delay | 10.4 | 10.1 |
| One host has 10 ms more delay, seconds 1 to 6 / 6 to 25 | **26.1** / 10.7 | **26.1 / 26.1** |
| Then 40 ms | 10.4 / 14.9 | 14.0 / **87.6** |
| Idle, before the storm | 9.8 | 13.6 |
| Storm | 9.3 (0.94×) | 16.7 (**1.23×**) |
| The storm's first 5 s | 9.8 | 21.8 |
| Rebuild, s | 8.2 | 11.5 |

`status` named the delayed host after 4 s. With 40 ms, one interval of 5 s had a p99 of **23 ms**, while
`status` also named another host's device as slow.

With 12 database disks, the ranges below are over the four gateways. At this round trip, 50 serial writes a
second nearly saturate a log.

| Write p99, ms | Idle | Storm |
| --- | --- | --- |
| Log writes, from arrival | **132 to 289** | **276 to 438** |
| From submission, up to 256 KiB / 1 MiB | 19 to 20 / 42 to 53 | 21 to 23 / 49 to 65 |
| The other disks | 14 to 15 | 15 to 16 |

## Storm on the real disk, and Ceph

One current run had a write p99 of **2.66 ms** idle and **4.73 ms** in the storm, or **1.78×**, and rebuilt 379 MB/s.
The other figures are from release 0.1.0, without TLS.

`steadydisk bench storm-disk`: 6 nodes and 12 disks at 3,000 IOPS, on the VM's one virtual disk. One
node is killed while every disk is snapshotted. Only the second of three runs had its processors to
itself. `tools/ceph/storm` sent the same load and events to Ceph 16.2.15 once on another such VM,
between two runs of `d2ebbde`, whose median of three is in the column beside it.

| | First | Second | Third | Target | `d2ebbde` | Ceph |
| --- | --- | --- | --- | --- | --- | --- |
| Stolen cores, idle | 0.77 | 0.03 | 1.09 | | | |
| Idle write p50, ms | 1.13 | 0.63 | 1.12 | | 0.82 | 5.6 |
| Idle write p99, ms | **5.22** | 1.81 | **7.59** | ≤ 1.95 | **2.56** | 10.8 |
| Storm write p50, ms | 1.12 | 0.67 | 0.80 | | 0.84 | 13.5 |
| Storm write p99, ms | **5.70** | 1.63 | **5.36** | ≤ 3 | 2.26 | 4,759 |
| Storm read p99, ms | 3.18 | 0.80 | 3.31 | | 0.99 | 4,794 |
| Longest write in the storm, ms | 17 | 10 | 24 | | 11 | 6,147 |
| Storm / idle, write p99 | 1.09 | 0.90 | 0.71 | ≤ 1.5 | 0.76 | 441 |
| Late disk-seconds in the storm, % | 5.6 | 0 | 3.9 | | 0.3 | 94 |
| Rebuild, s | 26 | 18 | 12 | | 14 | 32 |
| Rebuild, MB/s in all | **122** | 183 | 277 | ≥ 181 | 224 | |

The [virtual disk](virtual-disk.md) varies too: bare durable writes beside two other runs had
a p99 of 4.5 to 6.7 ms while those missed their targets. An idle phase that is slower than the storm
flatters the ratio, so compare the milliseconds.

The idle target is half of Vitastor's [recorded figure](../docs/reference/benchmarks.md#scenarios). Ceph's latency
includes one `qemu-nbd` for each disk, as steadydisk's includes the gateway. Its killed OSD is marked
down and out at once, and its load ends with the storm's 30 s.

## Aged, snapshots and restart

One run of `aged` had a write p99 of 1.34 ms idle, 1.39 ms in the storm and 1.59 ms during its rebuild of 10.9 s.
That storm is 1.02 times the median idle p99 of `storm`, against a target of 1.25. Of 1.8 million writes, 50 were
late: 32 waited for an election, and 18 for a device.

The table is from release 0.1.0, without TLS. `snapshots` ran three times, and `restart` once.

| Scenario | Median | Worst | Target |
| --- | --- | --- | --- |
| `snapshots`: device bytes with / without a snapshot | 1.00 | 1.00 | ≤ 1.1 |
| `snapshots`: read latency of the oldest / the volume | 0.99 | 1.03 | ≤ 1.5 |
| `snapshots`: write p99 with 1,000 snapshots / none | 0.90 | 1.04 | ≤ 1.1 |
| `snapshots`: the same for reads | 0.88 | 1.02 | ≤ 1.1 |
| `restart`: write p99 during a rolling restart / idle | 1.07 | | ≤ 3 |

## Speed

These figures are from release 0.1.0, without TLS, and have not been measured again.

`steadydisk bench speed --peer vitastor=... --peer ceph=tools/ceph/speed-peer`: 6 daemons and 12 disks,
with 8 KiB requests and no device profile. One run, with Vitastor 3.0.8 in its `O_SYNC` mode and Ceph
16.2.15. The peers use their native clients, and steadydisk its 4 NBD gateways.

| tmpfs | steadydisk | Vitastor | Ceph | Ratio to Vitastor | Target |
| --- | --- | --- | --- | --- | --- |
| Write at queue depth 1, mean, ms | 0.154 | 0.462 | 2.48 | 0.33 | ≤ 0.5 |
| Read at queue depth 1, p50, ms | 0.092 | 0.305 | 0.84 | 0.30 | |
| Peak IOPS, half writes | 274,000 | 81,900 | 30,000 | **3.3** | ≥ 4 |
| IOPS per daemon core, without gateways or clients | 45,700 | 10,200 | 1,430 | 4.5 | ≥ 4 |
| One disk alone, IOPS | **110,000** | 41,300 | 16,000 | 2.7 | ≥ 200,000 IOPS |
| Sequential 1 MiB writes, MB/s | 2,350 | 1,010 | 2,360 | 2.3 | |
| Sequential 1 MiB reads, MB/s | 9,240 | 5,100 | 10,000 | 1.8 | |

| Disk | steadydisk | Vitastor | Ceph | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Write at queue depth 1, mean, ms | 0.503 | 1.04 | 4.49 | 0.48 of Vitastor | ≤ 0.5 |
| Read at queue depth 1, p50, ms | 0.170 | 0.253 | 1.48 | 0.67 of Vitastor | |
| Peak IOPS, half writes | 64,200 | 8,540 | 16,900 | 3.8 times Ceph | ≥ 3 |
| IOPS per daemon core | 11,100 | 3,160 | 1,020 | | |
| Sequential 1 MiB writes, MB/s | **438** | 452 | 556 | | ≥ Ceph's |
| Sequential 1 MiB reads, MB/s | **996** | 1,800 | 2,240 | | ≥ Ceph's |

The peak uses 6 cores for the nodes and 4 for the gateways, so 27,500 IOPS for each of the ten on tmpfs.
Every one of those threads is saturated, mostly by the kernel's cost for each packet. On other VMs the
peak was 208,000 to 240,000 shortly before this commit. [A second thread](data-path.md) for
each node gained nothing.

The sequential workloads follow the random writes, which scatter the data. On disk they had 0.7 and 2.4
stolen cores‡; another run gave **440** and **1,658** MB/s.

A node or gateway [polls](../docs/reference/configuration.md) under load, so it can use a whole core from about 1,000
requests a second. Without load, a node uses 0.2% of a core and the manager 0.8%. A current gateway uses 1.4%,
to notice its own pauses.

`tools/speed_sweep.py --seconds 0.7`: one volume on tmpfs, one run at `6ddb934`. The figures
marked † are from near `bcd13ac`.

| Random, aligned requests | 512 B | 4 KiB | 64 KiB | 1 MiB | 32 MiB |
| --- | --- | --- | --- | --- | --- |
| Write at queue depth 1, ms | 0.23† | 0.15 | 0.29 | 2.8 | 53 |
| Read at queue depth 1, ms | 0.16 | 0.10 | 0.18 | 0.96 | 25 |
| Queued writes, MB/s | 12 | 212 | 1,110 | 1,330 | 1,080 |
| Queued reads, MB/s | 25 | 261 | 1,330 | 1,900 | 1,700 |

| Operation | Result |
| --- | --- |
| Queued sequential 4 KiB writes, aligned / offset by 512 B | 177 / 125† MB/s |
| Queued 1 MiB reads of a snapshot / of its volume | 1,820 / 2,030 MB/s |
| Trim of 4 KiB / 1 MiB / 512 MiB; write-zeroes of 512 MiB | 0.19 / 0.18 / 4.6 ms; 4.1 ms |
| `qemu-img convert`, import / export | 470 / 1,790 MB/s |
| `nbdcopy`, import / export | 1,010 / 1,350 MB/s |
| `status`, and each volume or snapshot command on a 1 TiB volume | 21 to 39 ms |
| `cluster up` with six nodes of 1 GiB | 0.7 s |

## A node among many peers

[`steadydisk_cost_benchmark`](benchmark-method.md#one-node-among-many-peers), on six reserved cores of a busy Zen 5 VM, with a
development build of 0.3.0. Medians of 21 rounds; single rounds vary by a factor of two.

| For one 8 KiB request | Primary | Backup | Reader | Confirmer | Target |
| --- | --- | --- | --- | --- | --- |
| Work, us | 137 | 58 | 45 | 28 | |
| Relative to the minimal program | **1.74** | **1.81** | **1.59** | **1.81** | ≤ 1.4 |

## Large stores

These figures are from release 0.1.0, with no network or TLS, and have not been measured again.

`steadydisk_store_benchmark metadata --capacity 3726GiB`: one store of 4 TB with 750 replicas and
seven snapshots, under the `nvme` profile. Its slots are 90% used, nearly half of them by retained
versions. The maps, checkpoints and journal are real, and the device discards the data. One run at
commit `5ae2923`, on 18 reserved cores of a shared VM.

| | Result | Target |
| --- | --- | --- |
| Memory after a restart, GiB per TiB | 3.37 | ≤ 4 |
| The same after 23 million writes | 3.47 | ≤ 4 |
| Restart after a crash, s | 17.9 | ≤ 30 |
| Write p99 at 10,000 IOPS, during checkpoints and a snapshot deletion, ms | 0.655 | |
| The same / a 6 GiB store without a deletion | 1.03 | ≤ 1.25 |
| The same for reads | 1.01 | ≤ 1.25 |
| Device bytes per client byte, without / with the deletion | 1.57 / 1.59 | ≤ 1.6 |
| Space freed by the deletion, GB/s | 1.7 | |

The restart reads 13.9 GB, so the profile's 1 GB/s sets most of its time.

## Fleet

`steadydisk bench fleet --no-tls`: 400 node processes, 12,000 attached disks of eight groups, and 20,000 IOPS on 120
of them, all on 32 AMD EPYC cores. Three runs of each release, alternating. Each ratio is over the snapshot's own interval.
The [present scenario](../docs/reference/benchmarks.md) loads every disk, and has no recorded run.

| | 0.2.1 | 0.2.0 | Target |
| --- | --- | --- | --- |
| Idle write p99, ms | 5.0 to 6.3 | 4.2 to 6.1 | |
| Snapshot of all disks, s | 80 | 10 to 14 | ≤ 600 |
| Snapshot / idle, write p99 | 1.10 to 1.49 | **3.8 to 4.2** | P5 < 3 |
| The same with a dead node and a deletion | 1.17 to 1.64 | **4.5 to 5.7** | P5 < 3 |
| The first 30 s of that | **1.38 to 1.83** | **3.5 to 4.9** | ≤ 1.25 |
| Longest write of that, ms | 34 to 58 | 37 to 90 | |
| Creating the volumes, s | 16 to 18 | 15 to 21 | < 60 |
| Longest `status`, s | 0.19 to 0.27 | 0.22 to 0.31 | < 1 |
| Replacement members assigned, s | 1.1 | 1.0 to 1.2 | ≤ 2 |
| Idle node's memory, MiB | 45 | 45 | < 64 |
| Descriptors of a node / gateway / manager | 855 / 1,913 / 818 | The same | |

The idle phase already keeps 17 cores busy, so much of its latency is waiting for a core, which flatters the ratios.
The disks hold little data, and the rebuild ends within 2 s. Load on all 12,000 disks, and injected latency, have no current run.

## Control plane

These figures are from release 0.1.0, without TLS, and have not been measured again.

`steadydisk bench control-plane --nights 8`: three managers and one etcd member, without TLS, and
emulated hosts with 50 disks of 8 groups each. Every disk has seven snapshots from the idle
measurement on. One run of each size at commit `3eed633`. The three runs shared 18 AMD EPYC cores of
a VM whose other cores, memory and disk were busy.

| Hosts | 100 | 400 | 1,000 | Target |
| --- | --- | --- | --- | --- |
| Groups | 40,000 | 160,000 | 400,000 | |
| Snapshots | 35,000 | 140,000 | 350,000 | |
| Creating the volumes, s | 5.1 | 15 | 43 | |
| Snapshot of all disks, the slowest night, s | 5.0 | 13 | 27 | |
| Deleting a night's snapshots, s | 5.0 | 13 | 19 | |
| Leader's memory, MiB | 119 | 341 | 770 | |
| etcd's file, MB | 35 | 80 | 159 | ≤ 1,000 |
| Idle leader, cores | 0.05 | 0.15 | 0.30 | |
| `status` / `volume list`, s | 0.002 / 0.29 | 0.007 / 0.79 | 0.018 / 0.84 | `status` < 1 |
| Failover after a kill / a pause, s | 2.3 / 2.1 | 3.0 / 2.9 | 4.3 / 4.1 | ≤ 5 |
| Cold start, s | 7.3 | 23 | 40 | |
| Members replaced without a failure | 0 | 0 | 0 | 0 |
| One host's members replaced, s | 0.4 | 0.4 | 0.9 | ≤ 2 |
| A rack's members replaced (4% of the hosts), s | 1.0 | 3.3 | 16 | |

With [spares](spare-placement.md), a failover at 1,000 hosts took **9 to 10 s** on an overloaded machine,
against 6 to 7 s without them.

The rack at 1,000 hosts varies: another run took 6.6 s. Snapshots and deletions start at 1,000 a
second, or 4 for each node if that is more, which sets their time at 100 and 400 hosts. In a run of
30 nights with 1,000 hosts, near commit `557f328`, etcd's file stayed between 171 and 176 MB from
the eighth night on.

A failover ends when every node has reported to the new leader and `status` is `ok`. About 2 s of it
are `leader_timeout`. Attached volumes do not depend on the manager meanwhile. In a cold start, etcd,
the managers and all hosts restart, the hosts over 6, 13 and 20 s, and every group elects a primary.
Emulated rebuilds take no time.

In an idle `cluster up --managers 2` with six nodes, the leader uses 0.8% of a core and the standby
0.2%, measured over 10 s on the same cores. The target is under 1%.

## Release 0.3.0

The daemons of commit `464b285e`, with TLS on 32 EPYC cores. A run marked ‡ lost over 0.1 cores to the hypervisor.

`steadydisk bench storm --no-baselines`: 12 nodes and 360 disks at 60,000 IOPS. One node stops for good while every disk
is snapshotted. Three runs alternated with release 0.2.1, and both releases were pinned to cores.

| | 0.3.0 | 0.2.1 | Target |
| --- | --- | --- | --- |
| Idle write p50, ms | 0.85, 0.70, 0.65 | 1.44‡, 1.27, 1.14 | |
| Idle write p99, ms | 2.05, 1.47, 1.96 | 4.96‡, 2.58, 9.46 | |
| Storm write p99, ms | 1.94, **1.54**, 3.91 | 3.54‡, 2.02, 9.80 | ≤ 0.7 × 0.2.1 |
| Storm / idle, write p99 | 0.95, 1.05, **2.00** | 0.71‡, 0.79, 1.04 | ≤ 1.15; P5 < 3 |
| Rebuild interval / idle, write p99 | 1.01, **1.31, 1.34** | 0.90‡, 0.88, 1.31 | ≤ 1.25; P5 < 3 |
| Storm / idle, read p99 | 0.84, 0.91, **1.73** | 0.57‡, 0.66, 0.90 | ≤ 1.25 |
| Worst second / idle, write p99 | 1.71, 1.65, **4.80** | 1.27‡, 1.22, 12.2 | ≤ 2.5 |
| Storm write p99.99, ms | **7.6**, 4.8, **12.3** | 11.1‡, 7.1, 148 | ≤ 5 |
| Longest write in the storm, ms | 11.5, 10.1, 23.6 | 24.5‡, 15.5, 284 | |
| Late writes per million, idle | **28**, 0, **24** | 507‡, 2.2, 8,986 | ≤ 1 |
| Late writes per million, storm | **12, 1.1, 365** | 142‡, 81, 9,646 | ≤ 1 |
| Late writes from the failure to the end of the rebuild | 0, 0, 0 | 125‡, 65, 6,839 | |
| Rebuild, s | 11.0, 8.4, 8.3 | 11.0‡, 8.8, 10.4 | ≤ 15 |
| Rebuild, MB/s per survivor | **25, 33, 33** | 25‡, 31, 26 | ≥ 35 |

The machine was noisy: in the first and third pair, threads of both releases stalled in the idle phase too, which also
flatters the ratios. The second pair is the quietest, with a storm p99 of 0.76 times that of 0.2.1. Most late writes follow
[pauses of a busy thread](loop-stalls.md), and the rebuild is limited by the nodes'
[idle CPU time](thread-headroom.md). The baselines without load and without TLS were not run.

| Scenario | Result | Target |
| --- | --- | --- |
| One disk in a closed loop, on 12 nodes without a profile | **118,000, 109,000, 121,000 IOPS**, alternating with 55,000, 51,000, 54,000 of 0.2.1 | 3× |
| One disk's 1 MiB reads; writes | At least 1,370; 1,028 MiB/s, which is 2.0 to 2.4× 0.2.1 in each pair | 2× |
| `overload`‡ | Goodput of 131,000 IOPS, or **79%** of the peak, and **66%** with a node dead. Quiet disks' write p99 of 10.2 ms, against 6.0 ms idle. | 90% and 75%; ≤ 2× |
| `burst`‡ | Write p99 of **292 ms** in the bursts | ≤ 3 ms |
| [`failover`](latency-under-failures.md) | The median trial's longest write took 5.9 to 7.9 ms. | ≤ 10 ms |

The `failover` row is from a development commit.
