# The CPU time of a request with TLS

## Problem

The storm's idle write p99 with TLS was about 1.6 times that without on Zen 3
([tls-cost.md](tls-cost.md)), against a target of 1.15. The loops are over half busy, so time spent on a
request also queues the next.

## Method

12 nodes on `fiora`, 4 gateways and 120 disks of 32 MiB at 60,000 IOPS, on an idle Zen 3 VM with no stolen
time. The build had [piggybacked notices](commit-notices.md), the changes below, and no spare member.

Two runs of one binary differed by 12% in CPU time, which is more than any change. So a throwaway build read
its switches from shared memory, and a script changed them in all daemons every 250 ms, in random order. Each
loop published its busy time, which excludes polling. 27 rounds resolve about 1%.

## Roofline

A mean request is 3.5 sends and 3.5 receives in the nodes, 2.5 cipher passes over 8 KiB, and 3.5 device
operations. Times are shares of a profile without its polling, multiplied by the busy time, so they are
approximate.

| us for each request | Nodes, storm | Gateway, storm | Nodes, peak | Gateway, peak |
| --- | --- | --- | --- | --- |
| TCP sends, with the receiver's input on loopback | 30 | 14 | 7.1 | 6.2 |
| TCP receives and io_uring | 10 | 5 | 2.6 | 1.2 |
| NBD sockets | | 7 | | 6.0 |
| tmpfs, and the rest of the kernel | 17 | 1.5 | 3.8 | 0.3 |
| The cipher | 6.5 | 2.8 | 7.1 | 2.6 |
| **Floor with kernel TCP and this cipher** | **64** | **30** | **21** | **16** |
| libssl and libcrypto | 5 | 2.4 | 1.8 | 1.1 |
| Copies | 2.7 | 0.9 | 2.8 | 0.9 |
| Checksums | 1.1 | 0.4 | 0.7 | 0.3 |
| Everything else, with no function above 2% | 25 | 7 | 10 | 5 |
| Measured | 98 | 41 | 36 | 24 |

So two thirds are outside the product's reach, and the rest is flat. Its largest entries are the first access
to an object, so they are presumably cache and TLB misses; the VMs have no counters to confirm that.

## Changes

| Busy time without the change, % more | Nodes | Gateways | Kept |
| --- | --- | --- | --- |
| **A lone record goes from libssl's buffer straight to `sendto`**: one copy, one queue and one callback less | 2.3 ± 0.9 | 1.8 ± 1.3 | Yes |
| **Prefetch a member's state when its message arrives** | 1.7 ± 0.6 | -1.0 ± 1.3 | Yes |
| Reuse the last clock reading for 4,096 cycles | 1.2 ± 0.6 | 0.4 ± 0.7 | No: too little for a clock that lags |
| Those three, one encoding buffer for all channels, and no system call before a timer | 3.5 ± 0.9 | 1.3 ± 1.3 | The last two add nothing |

None of them moved the p99 measurably.

**The heap's first 16 MiB on huge pages.** On a busy Zen 5 VM, a pointer chase over 64 MiB took 250 to 500 ns
a step with small pages, and 55 to 150 ns with huge ones. Collapsing the heaps of half of the daemons during a
run lowered their busy time, relative to the other half, by 18% and 4.5% in nodes and by 4% and 8% in
gateways. On Zen 3 the peak was 168,000 IOPS against 158,000, in one pair of runs. The storm there showed
nothing: 98 and 103 us with huge pages, and 98 and 110 without. An earlier attempt had looked only at the
median latency, and had been dropped.

The pages must be obtained at the start. In that VM, `MADV_COLLAPSE` on another thread took 18 ms for each,
and blocked accesses to it for 4 ms. The price is about 10 MiB in an idle daemon, and that tcmalloc no longer
returns free memory to the kernel. A large store's heap is mostly beyond those 16 MiB, and was not measured.

| Also tried | Result |
| --- | --- |
| Polling with `PAUSE`, and a yield only every 30 us | Nodes 2.4 ± 1.1% busier |
| No suspension of polling after a long yield without a context switch, which the hypervisor caused | 2.3 ± 0.9% in nodes with 0.1 stolen cores on Zen 5. Not worth a `getrusage` for each poll. |
| Queue references to payloads, and gather each record into one cached buffer | Two endpoints on one thread, five pairs of runs on Zen 5: no gain at 8 KiB, and about 10% slower at 128 KiB |

Not built: registered files and buffers (under 1% of the profile), and a record layer of our own. The
latter is the only large term that TLS has left, about 7% of a node and a gateway, but it would be our own
cryptography. A read's checksums are verified by the node and again by the gateway; the first starts a repair,
and the second covers the node's memory.

## Result

| Write latency at 60,000 IOPS, ms | p50 | p99 | Median p99 of 100 ms | Nodes' us |
| --- | --- | --- | --- | --- |
| Without TLS, 5 s | 0.585 | 0.92 | 0.91 | 83 |
| TLS, 5 s | 0.647 | 1.26 | 1.16 | 103 |
| TLS, the switched run's intervals with every change | 0.631 | | 1.12 | 98 |
| TLS and small pages, two runs of 5 s | 0.669, 0.617 | 1.38, 1.03 | 1.21, 0.99 | 110, 98 |
| TLS and 8 gateways, 5 s | 0.656 | 1.19 | 1.14 | 109 |
| TLS at 120,000 IOPS, 5 s | 1.07 | 2.94 | 2.56 | 81 |

**The ratio is 1.12 to 1.5, so the target is still missed.** The earlier 1.6 is from another VM and from 360
disks, so the difference is not this work's gain.

With 6 nodes and disks of 96 MiB on tmpfs, a write at queue depth 1 took 0.236 ms. The peak was 168,000 IOPS,
or 28,000 for each node core, and one gateway reached 80,000. The last three miss their targets. At the peak
the cipher is a fifth of a node, since intel-ipsec-mb 1.3 uses VAES only with AVX-512.

## Sharding the gateway

It was expected to fix the storm, because the gateways are the busiest loops. Eight gateways stand for four
with two threads each. They lowered the read p99 from 0.82 to 0.62 ms, and left the write p99 within the
spread. The nodes became busier, since fewer requests shared a packet. So it was not built. It would serve
only a host above about 60,000 IOPS, which can already run several gateways.

If it is built:

- Each thread has its own loop, `GatewayContext`, node connections and export table. A consistency group
  belongs to one thread, since its volumes share the snapshot clock. No lock is on the I/O path.
- The first thread keeps the manager's session, the state file and the NBD listener. It posts each assignment
  to its owner, and acknowledges an update once all owners have.
- After `NBD_OPT_GO` it hands the descriptor, the TLS session and any unread bytes to the owner. A `Buffer`
  must not cross threads.
- A volume that joins a consistency group on another thread moves as in a renewal: drain, fence and hand over
  its connections.
- Each thread is another observer of node health, so their reports must be merged into one.

Three threads would give 200,000 IOPS over many disks on Zen 3. One disk would gain nothing.
