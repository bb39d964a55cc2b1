# What stalls an event loop in `storm`

## Problem

With pinned daemons, 181 of 188 [late writes](latency-under-failures.md) had the cause `gateway_stall`. It was unknown whether the gateway or the VM stalls.

## Method

A temporary build logged each iteration above 2 ms with the thread's CPU time, run queue time, page faults and context switches. Some runs also had `perf` on all CPUs.
The machines were 32-core Zen 3 VMs. The raw figures of the first traces are lost, so their conclusions were checked again with the runs below, as far as stated.

## Causes

| Cause | Evidence | Remedy | Its own gain |
| --- | --- | --- | --- |
| The VM's kernel has `deferred_init=lazy`, and initializes memory at its first use. That stops all CPUs for about 5.5 ms. | Without the remedy, two gateways and at least four nodes stalled for 6 ms together, the gateways with no fault or context switch. | The benchmark touches and frees 1 GiB before the load. | A new VM's first run had 187 late writes without it, 183 of them within 0.7 s of the failure. The five next storms had none, but they also reused that run's memory. Another VM's first run, with the remedy, had no such stall among its six longest. |
| A backlog makes the heap grow, and a page fault takes up to 50 µs. | A gateway's stalls of 8.1 and 6.3 ms had 118 and 126 faults, and `perf` showed `clear_page_erms`. | `HeapReserve` keeps 3 MiB of free heap resident, in nodes and gateways. | In its test, a burst of 3 MiB causes under 77 faults instead of 771. One storm without it had no fault in its longest stalls, so the gain in late writes is below the resolution. |
| The manager, etcd or a handshake preempts the load generator. | Only the lost traces. | Each of its threads has a CPU. | Not resolved: the one run without it had no such preemption. |
| One virtual CPU runs slowly or not at all for 5 to 12 ms. | The time counts as the thread's CPU time, with at most a few faults. In the runs with `perf`, shorter stalls have gaps in that CPU's samples. | None in the guest. | |
| Something preempts the node on the last CPU for 4 ms. | It was `node-0` in each of four short runs. The process was not identified. | None. No write was late. | |

**The first and third remedies change the measurement, and are no gain of the product.** They also apply to `--program`, and so to release 0.2.1. `reload` is now pinned too.

The first `HeapReserve` allocated 4 MiB at once, touched it and freed it. Its test still had 526 faults in every fourth burst: tcmalloc joins new memory with the free span
before it, and allocates from the front, so the end stays untouched. Chunks of 1 MiB bound that remainder.

## Result

Late writes, in the order of the runs. A full phase has 900,000 writes, a short idle phase 300,000, and a short storm 390,000. In the first six rows only nodes had the reserve.

| Run | Idle | Storm | Stolen cores | Longest episode |
| --- | --- | --- | --- | --- |
| Full, with `perf` | 6 | [1,111] | 0.06, 0.38 | Stolen time, then the gateways' page faults |
| Full, with the [experimental switches](thread-headroom.md) | [5] | 24 | 0.13, 0.04 | A node's thread, 5 ms several times in the rebuild |
| The same | 10 | 20 | 0.05, 0.02 | A node's thread, 11 and 12 ms in the rebuild |
| Full, without the reserve and the generator's CPUs | 0 | 13 | 0.00 | A gateway's thread, 6.4 ms in the rebuild |
| Full | 1 | 0 | 0.01 | A node's thread, 4 ms and then less |
| `aged` | 0 | 0 | 0.00 | |
| Five short runs on another VM, with all remedies | 0, 0, 0, 0, 3 | 0, 0, 0, 0, 0 | 0.00 | A node's thread, 6 and 5 ms |

The five short runs have 3 late writes in 3.45 million, which is 2 per million idle and none in the storm. They are too few to show one in a million, and one of them had no snapshots.
**Over all runs without stolen time the target is missed.**

## The limit

Twenty pinned threads each served a request every 66 µs with socket calls, 60% busy, for 30 s in a quiet period. They fell behind by over 2 ms seven times, and once by 5.9 ms.
None reached 10 ms. So that loop alone has no late request, and the machine's pauses do not explain the miss by themselves.

The rest is utilization. A gateway is 70 to 75% busy and a rebuilding node 80 to 95%, so the backlog of a pause takes several times as long to drain, and then queues at the next
thread. A gateway's pause of 6.4 ms made writes take 11.4 ms. A node that is silent for 10 ms loses its groups in time, and the longest write was then 6.9 ms. A node that is slow but answers
keeps them. One such pause makes 3 to 24 writes late, and the target allows five in six storms. Less [CPU time for each request](thread-headroom.md) is the remaining remedy.
