# Benchmark method

The product's claim is about tail latency during faults. A benchmark can get that wrong in three
ways: it hides stalls, it adds a tail of its own, or it times answers that are wrong.

## Verifying overlapping requests

With Zipf and 80/20 skew, requests to one block overlap often, above all during a stall.

- Holding back a request until the overlapping one completes makes verification trivial. It also
  removes the races that are worth testing, and changes the load during a stall. Rejected.
- Accepting any version at or above the last acknowledged one is wrong. If writes 1 and 2 overlap
  and both are acknowledged, the server may have applied 1 last.
- Chosen: for each block, keep the highest acknowledged version (its floor). For each write, keep
  the last version that had been issued when it was acknowledged. A read captures the floors when
  it is sent. An older version is legal only if it was still unacknowledged when the floor's write
  was issued. That costs 4 bytes per block and 4 per write. A snapshot uses the same rule with the
  floors of its request and a ceiling from its acknowledgement.

This checks P2 and P3. It does not check that two reads agree on the order of concurrent writes,
nor P6.

`tests/e2e/test_bench.py` rolls back, zeroes and shifts an image behind `qemu-nbd`, makes the export
read-only, and kills the server. Each ends with status 1 and the right cause.

## The client

libnbd does the handshake and parses URIs. The transmission phase is ours, so that data is generated
straight into the send buffer and one system call carries many requests. libnbd's asynchronous API
was not measured against it. With 12 `nbdkit memory` servers, 12 × queue depth 32 reached 442,000
verified IOPS on 6 threads.

## Send lag

The first loop slept in `epoll_pwait2` until each arrival, with a timer slack of 1 ns. The guess was
that this would be precise enough. Measured at 60,000 IOPS against nbdkit, in two rounds of 1.5 s on
a 32-core VM that was also compiling:

| Loop | Threads | Send lag p50, µs | Send lag p99, µs | Write p50, µs | Cores |
| --- | --- | --- | --- | --- | --- |
| Sleep | 4 | 57, 32 | 1,982, 817 | 261, 167 | 1.6, 2.3 |
| Sleep | 8 | 60, 39 | 1,428, 745 | 288, 169 | 2.3, 3.2 |
| Poll | 4 | 1, 1 | 763, 272 | 108, 74 | 3.6, 3.8 |
| Poll | 8 | 0, 0 | 559, 344 | 82, 74 | 6.9, 7.1 |

Sleeping added about 0.1 ms to the median, and more threads did not help. Polling all the time would
take a whole core of a 2-core machine at any rate. So a thread sleeps until 150 µs before the next
arrival and polls from there: almost always at full scale, and rarely at a small one. The p99 that
remains under polling was not attributed; the other load on the machine is the likely cause.

## Samples, not histograms

The rebuild interval and the failover trials are known only afterwards, and a histogram for each of
12,000 disks takes 215 MB per phase. Each request is therefore kept as a 24-byte sample, about 100 MB
for a storm, and all figures are computed once the load has ended.

## Choices that the scenarios left open

These come from arithmetic, not from runs.

- `pacing`: the storm's victim holds 2.8 GiB, and 11 idle survivors could restore 5 GB/s, so the
  rebuild would end inside the first step. It uses 3 survivors and a victim with 9 GiB.
- `aged`: 85% counts the versions that snapshots retain. Losing one node of 12 then gives 93%. With
  85% of live data alone, the snapshots would push the survivors into refusing writes.
- `failover`: the victim is the node with the most primaries. A node that has just returned may lead
  nothing, and its loss would flatter the result.

## Finding the rebuild in the status samples

The first version took the rebuild to begin with the first degraded sample after the fault. The
first full-size storm reported a detection time of 0.11 s, where a small run had shown 0.62 s: on
the overloaded machine, groups were also degraded briefly with no node down. Such an episode could
have ended the measured rebuild before it began. It now begins when a node is reported down.

## Details in release 0.3.0

The manual has a summary of these.

### Scenarios

Latency targets refer to write p99 unless they say otherwise.

| Scenario | Setup | Targets |
| --- | --- | --- |
| `storm` | 12 nodes of 6 GiB, `fiora`, 4 gateways, 360 disks of 32 MiB, 60,000 IOPS. After a snapshot of every disk and 10 s of warm-up, 30 s are measured as **idle**. Then one node gets SIGSTOP for good, every disk is snapshotted and the older snapshots are deleted, all at once. The next 30 s are the **storm**. A separate cluster with `nvme`, 5% of the load and a quarter of the data gives the **quiet** baseline, and the idle phase of one without TLS gives **no_tls**. | Storm ≤ 1.15× idle, and the rebuild interval ≤ 1.25×. Idle ≤ 1.15× no_tls. Read p99 ≤ 1.25× idle. The rebuild takes ≤ 15 s, at ≥ 35 MB/s per survivor. Storm and rebuild < 3× idle and < 3× quiet (P5). At most 1 late write per million, takeovers included; pool six runs to judge that. The storm's p99.99 ≤ 5 ms, and its worst second ≤ 2.5× the idle p99. |
| `storm-disk` | The same events with SIGKILL on the real disk: 6 nodes of 5 GiB, `none`, 12 disks of 512 MiB, 3,000 IOPS. | Storm ≤ 1.5× idle and ≤ 3 ms. Idle ≤ half the best peer's. The rebuild is as fast as the fastest peer's. |
| `failover` | 6 nodes, `nvme`, 24 disks, 12,000 IOPS. In 20 trials each, the node with the most primaries is killed, is paused, or has its device hang. It returns after 2 s, and the trial ends once redundancy has held for 1 s. | The median over the trials of the longest write is ≤ 10 ms. |
| `snapshots` | 15 s without any snapshot, then `storm` without the failure. Then all snapshots are deleted, and the busiest disk gets 1,000 under load. | Device bytes per client byte ≤ 1.1× those without a snapshot. With 1,000, that disk's read and write p99 ≤ 1.1× those with none. Mean read latency of the oldest ≤ 1.5× the volume's, at queue depth 1. |
| `aged` | `storm` after random writes of three times the capacity, with a scrub interval of 5 minutes. Unloaded volumes bring the cluster to about 85% full, snapshots included, when the storm begins. If the rebuild takes over 40 s, the load continues on 1/128 of each disk, since the new snapshots would leave no space for more. | Storm ≤ 1.25× the idle phase of a fresh cluster. |
| `commit` | `storm` with 30,000 page reads, 15,000 page writes in bursts of 32, and 15,000 commits a second. A commit appends 0.5 to 2 KiB to its disk's log and flushes. Commits that arrive meanwhile share the next log write. | Commit p99 in the storm ≤ 1.25× idle. |
| `database` | `storm`, where 12 of the disks have 256 MiB and each run a database. Its log writes of 512 B to 1 MiB arrive 50 a second, and are sent one at a time. Every 10 s it writes a checkpoint of 16 MiB, in requests of 8 to 512 KiB at queue depth 16. Both sizes are log-uniform. One scan reads 1 MiB at a time without a pause. Afterwards one disk writes sizes from 4 KiB to 1 MiB, at queue depths 1 and 16. | Log write p99 from arrival ≤ 3 ms up to 256 KiB and ≤ 10 ms up to 1 MiB: idle, in the storm, and during checkpoints. Throughput falls by at most 1.5× from one size to the next. |
| `neighbor` | The idle phase of `storm`, then again while two more disks write 1 MiB requests at queue depth 16, and while they read. Then they write beside 50 IOPS, and alone. | The other disks' read and write p99 ≤ 1.5× idle, while the two get ≥ 500 MB/s together. Beside 50 IOPS, ≥ 70% of their rate alone. |
| `gray` | For each condition, a cluster of its own runs the idle phase of `storm` on `nvme`. Then `node-2` has the condition for 2 minutes: `delay_2ms`, `delay_10ms`, `delay_40ms`, `packet_loss` (2%), `packet_size` (no packet above 1,500 bytes), `bandwidth` (100 Mbit/s) or `cpu` (stopped for 90 ms of every 100 ms). The first six are network profiles. | After the first second, every 5 s ≤ 1.5× idle. `status` names the node and the cause within 10 s. `degraded_group_count` is never above zero for more than 60 s. |
| `rack` | The events of `storm` with 240 disks, on two clusters. In the first, one of 6 hosts with 2 nodes each stops. In the second, one of 4 racks stops for 30 s, and 30 s after its return another does. | Each 30 s ≤ 2× idle, and no write above 50 ms. |
| `burst` | The idle phase of `storm` at 20,000 IOPS. Then every 5 s, the disks of one gateway rise in proportion to 80,000 IOPS in all, for 500 ms. | Within the bursts ≤ 3 ms, and at most 10 late writes per million. |
| `hot` | The idle phase of `storm` at 20,000 IOPS. Then one more disk of 1 GiB gets 100,000 IOPS, 70% of them reads and half within 16 MiB, and sequential writes at queue depth 1. | That disk ≤ 3 ms. The others ≤ 1.5× idle. |
| `overload` | The cluster of `storm` without snapshots. Half of the disks get 20,000 IOPS in all. Each other disk runs a closed loop: at queue depths 1 to 16 to find the peak, then at 256, and then with a node stopped. | The first half ≤ 2× idle. Goodput ≥ 90% of the peak, and ≥ 75% without the node. |
| `export` | The idle phase of `storm`, then again while four clients make full exports of one disk after another. | Read and write p99 ≤ 3× idle (P5). |
| `backup` | The load of `storm` for five minutes, while a schedule backs every disk up to tmpfs each 60 s. A tenth of them are backed up each 20 s, and have standbys on three more nodes. A node stops at the fourth run. Restores of a sample are verified. | Write p99 ≤ 1.25× idle. The first, full backup takes ≤ 120 s. No recovery point is older than 60 s. |
| `backup-speed` | One idle disk of 4 GiB is exported, backed up, imported and restored. | Backup and restore are at least as fast as export and import. |
| `backup-fleet` | The disks and load of `fleet` on its 400 nodes, with one worker. A full, an unchanged and an incremental backup of all, a prune and a verification. | Write p99 ≤ 1.25× idle. |
| `restart` | The idle phase of `storm`, then each node in turn enters maintenance, stops for 2 s, catches up and resumes. Below scale 0.25, fewer nodes restart. | Write p99 ≤ 3× idle (P5). |
| `reload` | The idle phase of `storm`, then another in which each gateway is reloaded. | ≤ 1 late write per million, and none that overlaps a reload. |
| `large` | The events of `storm` on 6 `nvme` nodes of 16 GiB, with one written 12 GiB disk at 9,000 IOPS and two empty 64 TiB volumes on its gateway. The first target to receive 80% of its groups pauses for 300 ms. It runs at a round trip of 2 ms, whose figures start with `rtt2ms_`, and then of 0. | Each group fills at ≥ 100 MB/s, the pause included, and no partial copy is discarded. Rebuild p99 ≤ 1.25× idle. At a round trip of 0, no write of the first second takes over 10 ms. |
| `pacing` | One rebuild while the load steps through 0, 50, 100 and 200% of `storm`'s per survivor, then saturation, for 2.5 s each. It uses 4 `nvme` nodes of 15 GiB, so that the rebuild can outlast the steps. A step after the rebuild's end is not measured. | Without load, rebuild reads and writes take ≥ 70% of the devices' bandwidth. After a step, the rate comes within 25% of its new level in 1 s. No second falls below the floor, 20 MB/s of data per survivor. |
| `rebuild` | One SIGKILL on 6 `nvme` nodes of 2 GiB, with `storm`'s load per node, after 4 s of idle. With `--node-setting pacing_mode=...` it compares ways of pacing. | From the first rebuilt byte to the last, ≤ 1.25× idle. |
| `speed` | The cluster of `storm-disk`, on disk and then on tmpfs, or only in `--directory`. Closed loops: queue depth 1, 12 × 32, one disk at 128, and sequential 1 MiB requests. It also reports the CPU time of nodes and gateways. | At queue depth 1, half of Vitastor's write latency. On tmpfs, 4× its peak IOPS and IOPS per node core, and 200,000 IOPS on one disk, through one gateway. On disk, 3× Ceph's peak, and its sequential rates. The peers run without TLS. |
| `fleet` | 400 nodes of 128 MiB without injected latency, 8 gateways, 12,000 disks, and 20,000 IOPS over all of them. A disk has 8 groups, and uses 32 KiB of each. A snapshot of every disk, the storm, and a cold start. | After the cold start, every disk is exported and available within 60 s. Each snapshot of all disks takes ≤ 120 s, in which write p99 is ≤ 3× idle (P5). Storm ≤ 1.25× idle. Creating the volumes takes < 60 s, `status` < 1 s, and assigning replacement members ≤ 2 s. An idle node uses < 64 MiB. A request takes ≤ 5.2 TCP segments. |
| `control-plane` | Three real managers and etcd, with 1,000 emulated hosts in 25 racks, 50,000 attached disks and 400,000 groups. It takes 30 nights of snapshots and keeps 7 (`--nights` changes the count), kills the leader, pauses the next, restarts everything, and stops one host and then one rack. It needs 4 idle cores and about 35 minutes. | A failover takes ≤ 5 s, `status` < 1 s, and replacing a host's members ≤ 2 s. No healthy host is replaced. etcd stays ≤ 1,000 MB. |

### Network profiles

The setting `network_profile` models a defective link below TLS, for all of a daemon's connections to
other daemons. It takes a comma-separated list. With `network_profile=delay=1ms` as both
`--node-setting` and `--gateway-setting`, every round trip of the data path takes 2 ms longer.

| Item | Model |
| --- | --- |
| `delay=2ms` | Delays everything that the daemon sends. |
| `loss=2%` | Loses packets of 1,500 bytes in both directions. A loss blocks its connection until one round trip after three later packets, or else for TCP's retransmission timeout of 200 ms. There is no tail loss probe and no congestion window. |
| `mtu=1500` | The hosts use jumbo frames, and the link drops larger packets silently. The first larger send blocks its connection. |
| `rate=100Mbit` | One FIFO queue for each direction, in which each connection keeps four packets. |

### Sweep

`tools/speed_sweep.py` times a wide range of operations on one 512 MiB volume of a temporary cluster,
in about three minutes: requests of 512 B to 32 MiB (sequential and random, aligned and offset by
512 B, serial and queued), snapshot reads, trim, write-zeroes, `qemu-img`, `nbdcopy`, admin commands
and start-up. `--cases REGEX` selects I/O cases, and `--directory` the medium.

### One node among many peers

In a large cluster, requests do not share packets. `steadydisk_cost_benchmark PROGRAM...`, a separate
build target for x86-64, measures what such a request costs a node. It runs one real node of each
program on tmpfs with TLS, among 200 emulated nodes and 200 emulated gateways, at 5,000 requests a
second. Every read is verified. The programs alternate with a minimal one that sends the same
messages. Give `--cpus` six idle CPUs.

Each row has the medians for one request in one role: primary, backup, reader or confirmer of a read.

| Column | Meaning |
| --- | --- |
| `ratio` | `work_us` relative to the minimal program's in the same round. The target is at most 1.4. |
| `work_us`, `cpu_us` | The event loop's time without polling and sleeping, and the process's whole CPU time |
| `latency` | The mean time until the reply, in microseconds |
| `enters`, `file_ops`, `sends` | The system calls: loop iterations, file reads and writes, and segments sent with data |
| `messages` | Messages sent, except the answers to gateways' pings |
| `segments` | TCP segments sent and received |

### One store

`steadydisk_store_benchmark` is a separate build target. It sends the default traffic of one storm
node straight to a block store, and verifies every read. `--profile`, `--iops`,
`--seconds` and `--directory` apply to both commands.

| Command | Measures |
| --- | --- |
| `traffic --capacity 2GiB` | Latency, device writes and bytes, and peak IOPS, after filling `--fullness` of the slots and overwriting them `--overwrites` times. Then the throughput of two passes of 128 KiB writes. |
| `metadata --capacity 3726GiB` | Memory, restart time, and latency during a snapshot deletion, for a 6 GiB store and then this one. The device keeps only metadata. A week of snapshots is generated, and real writes then replace the generated checkpoints. At this size it needs 13 GiB of memory, 26 GB of disk and four minutes. |
