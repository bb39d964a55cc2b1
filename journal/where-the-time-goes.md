# Where the time goes in `storm`

## Release 0.5.0

**The rebuild takes 7.1 s, where the devices need 1.0 s.** Release 0.4.0 took 7.7 s. These are three runs of commit `fa35bd0f`, alternating with 0.4.0, with TLS and default settings on one 32-core EPYC VM.
The size is that of the earlier table below. Figures are the median, with the range in parentheses, and times count from the failure. No phase of this commit lost over 0.003 cores to the hypervisor.
[Performance](../docs/reference/performance.md#storm) has every run. **No profiler ran,** so only the benchmark's own output is new.

| | Rebuild of 3.0 GB | Snapshots of 360 volumes | One write | One read |
| --- | --- | --- | --- | --- |
| **Time** | **7.08 s** (6.59 to 7.22). 0.4.0: 7.69 s (7.57 to 8.67). | **2.43 s** (2.42 to 2.44) | See below | See below |
| **Limit** | [1.0 s](faster-rebuilds.md#where-the-time-goes): 62% of a device is idle, and a byte takes 2.3 ns of it. 1.6 s with `node_timeout`. | About 0.16 s, [as before](#the-limits) | p50 0.38 ms, p99 0.59 ms, as before | p99 0.22 ms, as before |
| **Time / limit** | 7, or 4.4 | 15 | Idle 1.8 and 2.4. In the rebuild 2.0 and 2.8. | Idle 4.1. In the rebuild 3.9. |
| **Half finished**, or the typical request | Half of the bytes, not of the nodes: 3.80 s (3.59 to 4.02). 0.4.0: 4.28 s. | Not measured | Idle 0.68 ms (0.63 to 0.73). In the rebuild 0.75 ms (0.72 to 0.77). | Not recorded |
| **90% finished** | 90% of the bytes: 6.28 s (5.79 to 6.37). 0.4.0: 6.76 s. | Not measured | | |
| **The last finished**, or the slowest 1% | 7.08 s | 2.43 s | Idle 1.39 ms (1.21 to 1.59). In the rebuild **1.65 ms** (1.63 to 1.83). | Idle 0.90 ms (0.74 to 1.07). In the rebuild 0.86 ms (0.81 to 0.95). |
| **Long tail** | 0.80 s (0.71 to 0.94), of which about 0.6 s is the last tenth at the earlier rate | Not measured | The longest write of a storm took 7.2 to 8.3 ms. | The longest took 8 to 21 ms. |
| **Computing** | The whole machine had 19.3 to 19.4 busy cores, with polling and the load generator. In [an earlier trace](faster-rebuilds.md#where-the-time-goes), a survivor's thread was 63% busy before the failure, and 88% in the fills. | Not measured | | Reads have no stages. |
| **Sending** | Not measured | Not measured | Histogram buckets of the storm phase, p50 and p99: to the primary and back 0.11 and 0.46 ms; to a follower and back 0.16 and 0.52 ms | |
| **On disk** | Not measured. The devices transferred 10.2 bytes for each client byte, against 8.6 when idle. | Not measured | p50 0.39 ms, p99 0.66 ms | |
| **Waiting** | 0.63 s (0.55 to 0.70) for failure detection. The pacer's limit was not sampled. | Unchanged, so presumably still the manager's 1,200 groups a second | Under 0.02 ms in the gateway's queue at p99 | |
| **Why the last were last** | Not measured. The rate is nearly constant, so the tail is not the problem. | Not measured | No write was late, and no one stage dominates the p99. | Not measured |

Half of 0.4.0's time is missed, and the write p99 in the rebuild was 4 to 8% higher in each pair. The nodes' [thread time](faster-rebuilds.md#what-stands-in-the-way) still stands in the way.

One pair of `overload` runs followed the first pair of storms. Goodput was 188,000 IOPS against 0.4.0's 207,000, and 191,000 against 212,000 with a node dead, at the same peak and the same latency of the quiet disks.
Two [small pairs](failure-detection.md#real-processes) had been 1 and 6% lower. Repeat it, and then bisect.

## The profile of commit `b930134b`

The rest of this entry describes that commit, which precedes release 0.5.0.

**The rebuild takes 10.1 s, where the devices need 0.8 s.** It has almost no long tail. The nodes' threads are busy: foreground requests take two thirds of their time, and the rebuild is
paced to half of the rest. The snapshots wait for the manager's rate limit. Half of a write's latency is the device.

## The table

Six runs of the daemons of commit `b930134b`, with TLS and default settings. Figures are the median, with the range of all runs in parentheses, or the range alone. Times count from the failure. Every read was
verified, and no run lost over 0.08 cores to the hypervisor.

| | Rebuild, by surviving node | Snapshots, by volume | One write | One read |
| --- | --- | --- | --- | --- |
| **Size.** No cluster was available, so this is one 32-core Zen 3 VM with loopback TCP. The devices are stand-ins: tmpfs files with injected latency. | 12 nodes of Fiora's 400 hosts, and 3.0 to 3.2 GB of its 4 TB | 360 of its 12,000 disks | 30,000 a second of its 1 million | The same |
| **Time** | **10.1 s** (9.0 to 11.8) | **2.43 s** (2.42 to 2.44) | See below | See below |
| **Limit**, which is computed | 0.8 s, or 1.4 s with the 0.6 s of `node_timeout` | About 0.16 s | p50 0.38 ms, p99 0.59 ms | p50 0.12 ms, p99 0.22 ms |
| **Time / limit** | 13, or 7 | 15 | Idle 2.1 and 2.9. In the rebuild 2.4 and 4.6. | Idle 3.1 and 5.2. In the rebuild 3.5 and 7.1. |
| **Half finished**, or the typical request | 9.4 s (8.3 to 11.5) | 1.27 s (1.27 to 1.28) | Idle 0.79 ms (0.70 to 0.81). In the rebuild 0.91 ms (0.82 to 1.13). | Idle 0.38 ms (0.32 to 0.39). In the rebuild 0.42 ms (0.38 to 0.50). |
| **90% finished** | 9.8 s (9.1 to 11.7) | 2.28 s (2.18 to 2.29) | | |
| **The last finished**, or the slowest 1% | 10.2 s (9.1 to 11.9) | 2.48 s (2.47 to 2.48) | Idle 1.69 ms (1.39 to 1.88). In the rebuild **2.71 ms** (2.33 to 3.12). | Idle 1.15 ms (0.87 to 1.37). In the rebuild 1.56 ms (1.16 to 1.86). |
| **Long tail** | 0.2 s (0 to 0.6) | 0.2 s (0.2 to 0.3) | The longest write of a storm took 8 to **49 ms**. | |
| **Computing**, up to the 90% | Nodes 45 to 48%, with 11 to 12 points of TLS. Gateways 31 to 35%. | Nodes 45 to 52%. The manager takes 0.5 cores, and etcd 0.3. | Under 0.01 ms in the gateway's own stages. The rest is part of the next row. | Reads have no stages. |
| **Sending** and receiving | Nodes 28%, gateways 37% | Nodes 29 to 30% | Gateway to primary and back: 0.19 ms idle, 0.24 ms in the rebuild. Primary to backup and back: 0.16 and 0.23 ms. Both include the wait for those threads. | |
| **On disk** | Nodes 7%, in file calls. Meanwhile the modelled devices transfer for 22 to 24% of the time. | Nodes 6 to 7% | 0.38 ms idle, and 0.45 ms in the rebuild | |
| **Waiting**, and for what | Nodes poll for 16 to 19%, gateways for 28 to 32%. None waits for a CPU. The first 0.7 to 0.9 s pass in failure detection. Then the rate is limited by the thread's idle time in **80 to 88%** of the samples, by the supply of work in 7 to 12%, by its ramp-up in 3 to 7%, and by device latency in 1 to 3%. | Nodes poll for 12 to 18%. Only 6 to 7 volumes are in progress at a time. The others wait for the manager's **1,200 groups a second**: 2,880 groups take 2.4 s. | See the two rows above. | |
| **Why the last were last** | A busier thread, and not more data or a fault. The last node's loop was 89 to 96% busy, and the first one's 83 to 92%. Each got the same bytes within 3%, and the last node varied between runs. | Waiting for others. The last two were `disk-95` and `disk-99` in every run, which also sort last by name. | No one stage: in the rebuild, each of the three has a p99 of 0.8 to 1.3 ms. Of the 512 writes above 10 ms in the storms, 436 were in one run, and the gateways attributed about 460 to `primary_stall`. | Not measured |

The six rebuilds took 11.8, 10.4, 9.3, 9.0, 11.5 and 9.8 s. Their write p99 was 1.28, 1.57, 1.68, 1.48, 1.78 and 2.11 times idle. So P5 held, and **every run missed the targets of 1.25 times and of 35 MB/s for
each survivor**. Late writes were about 36 per million when idle and 95 in the storm, against a target of one.

Release 0.3.0 had [1.01 to 1.34 times idle](earlier-figures.md#release-030) on another VM. No run here was of that release or without the sampler, so the difference may come from the
machine, the sampler or the code. The second, fourth and sixth runs also had `perf`, and three of the four highest rebuild p99s.

## Method

```
scripts/build
tools/profile_storm.py            # Runs `steadydisk bench storm --no-baselines`.
tools/profile_storm.py --perf
tools/profile_storm.py --node-setting pacing_mode=unpaced
```

The sampler runs on the manager's CPUs. Its queries are part of the manager's CPU time.

| Figure | Source |
| --- | --- |
| A node's finishing time | The first `status` sample with 99.5% of its rebuilt bytes. Samples are 0.2 s apart, so the last can follow the benchmark's own time. The slow `node-1` gets no copies, and counts as finished at once. 90% is the tenth of 11 nodes. |
| A volume's finishing time | The first `snapshot list` in which it is ready, at intervals of 0.1 s. The deletion of the older snapshots runs meanwhile, and was not timed. |
| Computing, sending, file calls and polling | Stacks of the main threads at 199 Hz in three runs, as shares of wall time, averaged over the 11 survivors or the four gateways. They cover all work of a thread, the foreground requests included. Polling includes all clock reads, so it is slightly overstated. On loopback, a sender also runs the receiver's TCP code. |
| Waiting for a CPU | `/proc/PID/schedstat`. It was under 0.5%. |
| A loop's load, and the rate's limit | Each node's `event_loop` time and `background_limit` in `status` |
| The devices' time | Their measured bytes at the profile's 1 ns each. It omits the 10 µs of each operation. |
| A write's stages | The gateways' sums for the means, and their histograms for the p99. Whole requests are timed by the load generator. |

Three things are only inferred: that the busier thread causes a node to be last, that volumes start in the order of their names, and that the two round trips are CPU time and queueing, since loopback has no wire. Why one
thread is busier than another, and what stalls a primary, was not measured. [Earlier traces](loop-stalls.md) found pauses of virtual CPUs.

### The limits

- **Rebuild.** A device takes 10 µs plus 1 ns a byte. The foreground needs at least 120,000 operations of 8 KiB a second, which is 20% of 11 devices. Reading and writing 3.0 GB once, in steps of 64 KiB, takes
  6.9 s of device time, or 0.8 s of the other 80%. This counts no CPU time, so it is a lower bound that these cores may not reach.
- **Snapshots.** 2,880 commits take 0.58 s of the nodes' threads, at the manager's estimate of 200 µs each. Eleven threads that are a third idle supply that in 0.16 s. It omits the manager and etcd.
- **Requests.** `tools/device_queue_model.py --seconds 15` simulates the same load on 12 such devices, with no software, network or rebuild.

## What stands in the way of twice the limit

**The rebuild: the nodes' CPU time for each foreground request.** Before the failure, a node's thread already works for 64 to 68% of the time: 23 to 24 points in sockets, 24 to 26 in user code, 9 in TLS, 6 in file calls
and 3 in the rest of the kernel. The rebuild adds 16 to 17 points, which is half of what is left, as [designed](thread-headroom.md). Four runs with `pacing_mode=unpaced`, between the others, show what the other half buys:

- The rebuild took 2.57, 2.50, 2.54 and 2.35 s. That is within twice the limit that includes `node_timeout`.
- Its write p99 was 8.6, 9.4, 8.0 and 10.0 ms, or **4.7 to 6.3 times idle, which breaks P5**. The typical write took 3.8 to 4.0 ms, and 128 to 714 writes were late.
- The ten filling nodes' loops were 93 to 99% busy, while the devices transferred for only 35 to 37% of the time.

So neither the pacing nor the tail has that factor to give. Each node needs less to do, in fewer messages for each request, or more than one thread. Neither was tried here.

**The snapshots: the rate limit, which is a choice.** In the unpaced runs the manager lifts it too, and they took 0.48 to 0.51 s, with the manager at 0.8 cores. Its other limit of 1,000 volumes a second accounts for 0.36 s
of that. At the default rate, Fiora's 12,000 disks of eight groups would take 80 s of their ten minutes, so this phase needs no speed work.

**The requests: the same threads.** A write's device stage already equals the limit when idle. Its two round trips add 0.35 ms, and 0.47 ms in the rebuild, when the nodes' threads work for 81 to 84% of the time.
