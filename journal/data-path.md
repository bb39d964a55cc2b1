# The cost of a request

## Problem

`bench speed` had never run at full size. Its first run on tmpfs missed four of five targets: a write
at queue depth 1 took 0.45 ms, a read 0.19 ms, and the peak was 210,000 IOPS at 35,000 per node core.

Unless a figure says "idle machine", it is from 18 cores of a 32-core VM whose other cores were
compiling. There, the same binary's peak varied from 204,000 to 335,000 IOPS within minutes, so a
difference under 10% between separate runs means nothing. Small changes were therefore switched on
and off every second inside one run ("paired"), which resolves about 2%.

## Roofline

Measured with a throwaway program. The VM has no cycle counters; 1 us is about 2,600 cycles at the
nominal clock.

| Primitive | us |
| --- | --- |
| System call | 0.2 |
| Copy 8 KiB in cache | 0.1 |
| XXH3 of 4 KiB: SSE2, AVX-512 | 0.27, 0.057 |
| tmpfs, 8 KiB at a random offset: durable write, read | 2.1, 2.0 |
| One loopback TCP message, sent and received: 100 B, 8 KiB | 5.1, 5.8 |
| One Unix socket message: 100 B, 8 KiB | 1.8, 3.7 |
| One hop between two polling threads | 5 to 8 |
| **One hop to a thread that sleeps on an idle core** | **50** |
| Arming and cancelling a near timer; lateness of a timer that wakes a core | 8.7; 50 |
| Disk: 8 KiB read | 64 |
| Disk: data and journal written durably to three files, until two are done | 369 |

| For 8 KiB | Write | Read |
| --- | --- | --- |
| Hops on the critical path, each a wake-up without polling | 6 | 4 |
| Messages: NBD, TCP | 2, 6 | 2, 4 |
| Device operations without batching | 6 | 1 |
| System calls on tmpfs without batching, client excluded | 23 | 11 |
| Copies of the data after the client's `send`, or before its `recv` | 14 | 5 |
| Checksum passes | 4 | 2 |
| Latency on tmpfs if every process sleeps | 320 us | 210 us |
| Latency on tmpfs if only the client sleeps | 95 us | 80 us |
| The same on the disk | 460 us | 145 us |
| Node CPU without batching | 41 us | 13 us |
| Node CPU for copies, checksums and tmpfs alone | 12 us | 3 us |

So latency is wake-ups, and throughput is the number of TCP messages that share one `sendmsg`.
Copies and system calls are minor. 300,000 IOPS on six node cores allow 20 us for the mean request,
between the 27 us without batching and the 8 us of the data alone.

## Latency

Mean write and median read at queue depth 1 on tmpfs, in us. [event-loop.md](event-loop.md) has the
polling rule, and its cost in CPU time.

| `max_poll_duration` | Write | Read |
| --- | --- | --- |
| 50 us, as before | 396 | 232 |
| 200 us | 190 | 145 |
| **500 us** | 151 | 79 |
| 1 ms | 126 | 86 |

**Sending with `sendmsg`, not through the ring.** Ring entries are issued in order, and the store's
were queued first, so a primary forwarded a write only after it had submitted its own to the device.
On the disk the mean write fell from 633 to 512 us. On tmpfs it changed nothing (151 and 154 us; peak,
paired, +1%). The ring still takes what a socket cannot accept at once.

A wrong guess: the timers of the profiled device and io_uring's worker threads were suspected for the
storm's idle p99. tmpfs never used those threads. At the storm's load per node on `nvme`, polling and
direct sends moved p50 / p99 from 0.59 / 0.85 to 0.52 / 0.74 ms. In a storm at half scale, most
100 ms intervals then had a p99 of about 1.0 ms. Spikes, from the profile's stalls and presumably from
the busy machine, raised the whole phase's to 1.54 ms.

## Throughput on tmpfs

| Change | Its own gain |
| --- | --- |
| XXH3 with run-time dispatch. Debian's default entry point uses SSE2 | 6.6% to 2.6% of a node's profile |
| The encoder measures a value and grows its output once, not for each field | `vector::resize`, 1.5% of the profile with its `memset`, is gone |
| tcmalloc | 303,000 to 330,000 IOPS in one pair of runs; the allocator fell from 3.4% to 1.2% of the profile |
| 32 receive buffers (1 MiB, the L2 cache) instead of 128 | 1 MiB writes +15% in both of two pairs of runs; peak within the noise |
| A 1 MiB send buffer on NBD sockets | 1 MiB reads +8% and +11% |

What is left in a node at the peak: 63% kernel (30% sending and, on loopback, delivering TCP; 10%
receiving; 16% tmpfs), and a flat remainder whose largest function has 1.6%. A gateway spends 17% on
waking the load generator.

Tried and dropped:

| Idea | Result |
| --- | --- |
| Deliver tmpfs completions in the iteration that wrote | Paired: -2% |
| Receive once more before sending, for larger batches | Paired: -1%; with the previous idea, +1.5% |
| Receive buffers of 128 KiB | No better than 32 KiB at the same total size |
| Huge pages for glibc's heap | +2%, within the noise |
| Reno instead of this VM's default, BBR | Nothing for small requests; 2% to 48% for 1 MiB requests. Not adopted: it would override the operator's choice, such as DCTCP |

In a closed loop, a node drains everything in each iteration, so the number of requests in flight
fixes the batch size. That is why holding sends back gains nothing.

Not built:

- **Sharding a node over threads.** Its store, journal and replica table would all need it. A thread
  for sending was built later; see the last section.
- **Registered buffers and files.** They save page pinning and a reference count, neither of which is
  among the 45 largest entries of the profile. tmpfs does not use the ring at all.
- **Receiving straight into the payload's buffer.** That copy is 2.4% of the profile for 8 KiB and 7%
  for 1 MiB, and avoiding it costs a second receive for each message.

## Throughput on the disk: larger batches

The first run peaked at 24,000 IOPS, with a median write of 29 ms. The journal sealed a batch in every
iteration of the loop, so a batch held about one entry and cost two durable writes, on a disk that does
37,000 a second. Faster loops made it worse. With a fixed limit on the batches in flight:

| Limit | Peak IOPS | Write p50 / p99 at 3,000 IOPS, ms |
| --- | --- | --- |
| None | 14,800 | 491 / 1,263, probably because of other traffic on the disk |
| 8 | 46,000 | 0.80 / 3.2 |
| 4 | 65,000 | 0.69 / 1.5 |
| 2 | 67,600 | 0.82 / 1.8 |

A fixed limit of 4 would hurt elsewhere, by calculation. In the storm a node has 2.6 batches in flight
on average, so a quarter of its writes would wait. On the slow node a write could wait a second 5 ms,
which makes it late. So beyond four, batches are spaced by a quarter of the oldest one's age above
0.5 ms. A fast device is never limited, a slow one costs a quarter more, and a lone write never waits.

## The sweep

`tools/speed_sweep.py` found no cliff by size, order or snapshot. Two gaps remain.

- **Queued sequential writes that are not 4 KiB aligned** run one at a time, because each shares a block
  with the next and holds its lock until it commits: 38 MB/s against 232 MB/s for 4 KiB at depth 16.
  Releasing the lock once a write has its sequence number would fix it. But if that write were then
  refused for lack of space, its successor would commit some of its bytes, so every dependent write
  would have to be withdrawn too. They now [share one entry](fairness.md#queued-unaligned-writes).
- **`qemu-img convert` imports at half of `nbdcopy`'s rate**, probably because it sends one write at a
  time unless it is given `-W`.

## The check on an idle machine

It gave worse figures than the shared machine, not better, as had been assumed.

- **The peak was 199,000, 217,000 and 243,000 IOPS**, so the target is missed. The slowest run was the
  one in which the VM waited longest for its host's processors. The starting commit was not measured
  there. The short runs above also flatter: with disks of 96 MiB they gave 283,000 IOPS, and the full
  scenario a few seconds later 258,000.
- **Sequential writes on the disk fell from 489 to about 170 MB/s.** Larger batches are not the direct
  cause: the same binary wrote 625 MB/s to a fresh store. The random workloads that run first are now
  three times faster, and use up the contiguous free space. In a store about 60% full, one pass took
  435 MB/s when fresh, 185 MB/s after 6 s of random 8 KiB writes, and 360 MB/s in the next pass. A
  128 KiB entry presumably becomes about ten durable writes: 170 MB/s in three copies is then the disk's
  37,000 a second. Only an allocator that keeps large runs free, or compaction, would fix that.
- **One `bench storm` had an idle write p99 of 6.4 ms**, and 2.7 ms in its storm phase, where three runs
  shortly before had 1.01 to 1.25 ms ([failover.md](failover.md)). The cause was not found. A later
  run at half scale on the shared machine had 1.02 ms.

Finally, `4ce8722` and `fe45386` were run alternately on the shared machine, at the peak with disks of
96 MiB: 260,000, 221,000 and 242,000 IOPS before, and 242,000, 259,000 and 269,000 after. That is 7%
between the medians, with overlapping ranges, and less than the single changes suggested. Other work
added timing and accounting to each request in between, whose cost was not measured separately.

## Fewer sends, and a second thread

Tracepoints showed what a saturated node does: 2,900 iterations a second, with 11.5 sends of 10 us
each. A write takes about 5.5 iterations from end to end, and a read 2.5. With N requests in flight and
k iterations for each, the peak is N / (k F + v N / 6). F, about 110 us, is an iteration's fixed cost
in sends and receives, and v, about 14 us, is the nodes' cost of one request.

Several clusters with disks of 96 MiB ran side by side on the shared machine, and were loaded in turn
for 1 to 1.5 s. Figures are medians of 3 to 8 turns, in thousands of IOPS. Two clusters of one binary
differed by up to 10%, so only the kept changes, which were repeated, are more than hints.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| One connection for each pair of nodes | 265 | 288 | No |
| **Acknowledgements piggybacked on the node's own entries** (`e7ba520`) | 265 | 281 | Yes |
| tmpfs completions in the iteration that wrote, alone | 288 | 289 | |
| **The same on top of one connection** (`70ea5b0`) | 288 | 300 | Yes |
| At most 5, or 3, sends in an iteration, so that input waits less | 321 | 315, 307 | No |
| 128 receive buffers | 288 | 288 | No |
| Link-time optimization, two clusters each | 286, 316 | 310, 315 | No |
| Everything kept, with other work's changes to the store, two clusters each | 266, 276 | 289, 305 | |
| The same with disks of 512 MiB, one cluster each | 273 | 281 | |

Piggybacking saves the same five sends as one connection, but only when they are there to save. It
needs no rule for who dials, and an acknowledgement never waits behind a large entry that was queued
with it. It is used only on a link that answered in the last 2 ms, so a broken link loses few.

**The send thread** (`13ecb90`, removed in `f99b7f0`) took over `sendmsg` while an iteration had six or
more sockets to flush. The protocol and the store stayed on one thread. The model predicted 365,000.

| Thousands of IOPS (cores of nodes + gateways) | Shared, 18 cores | The same with TLS | Idle machine, full size |
| --- | --- | --- | --- |
| One thread | 340 (6 + 4) | 181 (6 + 4) | 240 (6 + 4) |
| Nodes, polling thread | 301 (11.1 + 3.6) | 171 (10.1 + 3.6) | 229 (11.1 + 4) |
| Nodes, sleeping thread | 271 (8.3 + 3.8) | | |
| Gateways, polling thread | 300 (6 + 7.7) | | |
| Both | 200 (8.8 + 6.5) | 156 (8.9 + 6.8) | 217 (10.9 + 7.7) |

io_uring's own worker (`IOSQE_ASYNC`) gave 264 against 288, on 8 node cores. On 18 cores the threads
were short of cores, but the idle machine had 32 and gained nothing either. With that worker, the
loop's iterations became 2.4 times as frequent, so batches shrank, and each receiver paid for more
packets. Every sent byte also crosses to another core's cache. Which matters more was not measured.
Encryption was not moved to the thread. The thread halves the IOPS per node core, so it would lose
even with a higher peak.

### The gap that is left

The full-size peak on idle machines was 240,000, 208,000 and 225,000, so **the target of 292,000 is
still missed**. Those builds compiled the command line without optimization, to save time, and the
linker then takes its copies of shared templates too. That costs an estimated 5%. The earlier commit
was not run on the same machines. The shared machine gave 241,000 while 1.2 cores were stolen.

| A node's 20 us for each request, at 300,000 IOPS | us |
| --- | --- |
| Sending, which on loopback includes the receiver's TCP input | 5.9 |
| Receiving | 2.0 |
| tmpfs | 3.0 |
| Copies and checksums in user space | 1.1 |
| The rest of user space, in which no function exceeds 0.45 us | 6.5 |
| Polling, and entering the kernel | 1.5 |

The data alone would cost 8 us. The gateways are as near their limit as the nodes: they poll for only
about 5% of the time, and spend 28% in TCP sends and 19% on waking the load generator. The generator
uses 2 of its 6 threads' time. So the peak is now the kernel's cost for each packet on both sides, and
relieving one side alone does not raise it.
