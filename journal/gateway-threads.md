# Threads in the gateway

**Problem.** One thread served a whole hypervisor, and limited one disk and one gateway to about the same rate. The target was three
times that rate, without a cost for a lightly loaded disk.

## Profile

Release 0.2.1 with TLS and 8 nodes on 12 cores. One disk had two fio connections of depth 96, with 8 KiB requests and half writes. There
is one `cpu-clock` profile of the saturated thread, with 7,904 samples. The machine was busy, and the disk reached 33,000 IOPS.

| Work | Percent |
| --- | --- |
| Kernel TCP | 43 |
| TLS | 6.5 |
| The NBD socket in the kernel | 27 |
| NBD parsing, request queue, windows and metrics | 7 |
| Group clients, node pool, frames and checksums | 6 |
| Copies, clock, allocation, io_uring and the rest | 10 |

On loopback, a send includes the receiver's TCP work, so this overstates TCP. With many peers, fewer requests share a send, which raises it.

## The boundary

| Threads own | Stays on the main thread | Limit for one disk | Connections to each node | Shared protocol state |
| --- | --- | --- | --- | --- |
| Consistency groups | Nothing | 1× | One for each thread | Health, assignments |
| Replica groups | About 41% | 2.4× | One for each thread | Snapshot clock, fences, cancellation, health |
| Node connections | About 49% | 2.0× | At most 2 | None |

Groups were the expected shard. But their own work is 6% of the profile, and the sockets' is 77%. For that 6%, every fence, cancellation
and snapshot clock would cross threads, every request of a light disk would too, and 400 nodes would need 400 connections for each thread.
So threads own connections. The two other designs were not built, and their limits are calculated.

No boundary reaches 3× on one disk while the main thread keeps the NBD socket.

## Design

- `ThreadedNetwork` relays a connection's bytes to a thread that does its system calls and TLS. Each direction posts one copy of an
  iteration's bytes. `EventLoop::post` is a compare-and-swap, and writes the eventfd only if the queue was empty. No `Buffer` crosses threads.
- A `NodeLink` has a direct connection, and may have a threaded one. An `Exchange` selects one when it opens, and keeps it.
- The gateway offloads after 10 ms in which its loop was 85% busy, and stops after 10 ms below 40% ([since changed](#when-to-offload)). A gateway that was never busy has no
  threaded connection. A request never waits for one to open.
- The failure detector's probes use the direct connection, so a stalled thread makes no node suspect. A silent threaded connection gets
  its own ping. If only the direct one answers within the probe timeout, about 3.5 ms in all, its exchanges are resent there. The first
  version left them to the commit timeout of 50 ms, which a review rejected as a late write.
- The loss of the threaded connection retries only its exchanges. The loss of the direct one closes both.

**Safety.** Sequence numbers, the order of overlapping writes, fences, cancellation and the snapshot clock stay on one thread, unchanged.
P6 therefore needs no new argument. A commit stream's attempt is one exchange, so its pipelined requests share one ordered connection. A new
attempt can overtake an earlier one on the other connection. The same happens after a reconnection, and the nodes treat the earlier
request as a delayed duplicate. Each connection has its own directory digest and tickets, so a read's quorum still describes the processes that answered.

**Tests.** Half of the simulator's seeds give gateways one or three `SimulatedThread`s, which delay callbacks, stall for up to 20 ms, and
switch offloading in every window. `TlsTest.NetworkThreadsCarryBothDirectionsInOrderAndReportCloses` runs real threads, also under ThreadSanitizer.

## Measurements

One disk, with the setup of [striping.md](striping.md): clang -O1, a busy machine, and three alternating runs of fio without verification.

| | No thread | Two threads |
| --- | --- | --- |
| 8 KiB, half writes, depth 192, IOPS | 60,400; 71,800; 89,100 | 87,300; 91,100; 128,600 |
| 8 KiB writes at depth 1, p50, us | 234; 216; 156 | 214; 214; 179 |
| 1 MiB reads at depth 8, a second | 1,182; 1,165; 1,538 | 1,924; 1,453; 1,437 |

Full scenarios with the release build of `eb11df27` on 32 cores, alternating `network_threads`. Every read was correct. The host took CPU
time from the run in parentheses.

| | No thread | Two threads | Target |
| --- | --- | --- | --- |
| `storm`, idle write p99, ms | 2.04; 1.67; 1.71 | 1.63; (4.03); 1.91 | |
| `storm`, write p99, ms | 2.52; 1.73; 2.18 | 2.06; (6.00); 2.41 | No worse |
| `storm`, late writes per million | 309; 0; 0 | 22; (684); 47 | No worse |
| `storm`, CPU seconds of the machine, one run | 1,725 | 1,999 | |
| `burst`, write p50 / p99, ms, one run | 11.4 / 571 | 3.3 / 261 | p99 of 3 |
| `hot`, its write p99, s, one run | 25.7 | 11.1 | 0.003 |

The threads add 27 to 44% on one disk, against a limit of 100% and a target of 200%. `burst` and `hot` still queue, and miss their targets by far.
The `storm` ranges overlap, so these runs show neither that it is worse nor that it is not. Its CPU time suggests that its gateways
offload at times, and that their threads then poll.

Not measured: a direct comparison with 0.2.1, one gateway with many disks, other thread counts and thresholds, and a profile with threads.

## Second pass

### Profile with threads

The release build with TLS, six nodes on tmpfs and 12 cores of a Zen 5 VM, whose other cores were compiling. Twelve disks at depth 32
reached 143,000 IOPS, so a request cost the main thread 7 us. Of one profile:

| Work | Percent |
| --- | --- |
| NBD replies in the kernel, with the client's wake-up | 13 |
| `memmove` | 11 |
| NBD requests in the kernel | 9 |
| Clock reads | 8 |
| `operator new` | 3 |
| The rest, with no function of the gateway above 1.4 | 56 |

The guess that the NBD socket is over half was wrong. Without any socket the limit is 1.3 times this rate, and without copies and clock
reads 1.7 times. More needs the request queue and the group clients on several threads. A cache line takes 50 ns between some cores and
230 ns between others, and separate runs of one binary differed by a factor of two or more.

### Each change's own gain

A temporary build switched variants every 100 ms under `bench load`, which verified every read. Thousands of IOPS, as the median of about
nine intervals, in three runs. Each row adds one change. The thresholds were still 85 and 40%, and 55% to end the replies' offloading.

| | One disk, depth 256 | 48 disks, depth 4 | Median gain |
| --- | --- | --- | --- |
| Before | 132; 163; 127 | 95; 112; 98 | |
| `post` skips the eventfd while the loop is awake. Not kept. | 131; 157; 133 | 98; 113; 96 | 0% |
| A thread sends the NBD replies | 150; 177; 142 | 114; 123; 113 | 14% |
| The clock is cached for 4,096 cycles | 157; 185; 138 | 114; 132; 121 | 5% |
| Network threads read a write's payload in place | 165; 203; 136 | 119; 137; 125 | 4% |

Three noisier runs left out one change at a time. The reply thread then gained 8%, the clock 4% and the payloads 3%, and the first row
again nothing. The commit after the one that adds `uring/send_offloader.cc` removes it.

**The reply thread owns no socket.** `SendOffloader` gives it only the `sendmsg` call. Queues, receives, `peek_input` and a reload's
transfer stay synchronous on the main thread, and a socket is releasable only once the result is back. After 500 us the main thread claims the
calls that have not begun, so a descheduled thread delays at most one socket. A relay of both directions would save at most 9% more, and was not built.

### When to offload

The thresholds of 85 and 40% assumed that offloading halves the utilization. At the storm's load it falls only from 65-85% to 58-71%. So
one busy window started the threads for good, which cost 1 to 4.6 cores. The thresholds are now 97 and 75%. Replies follow only if the loop
is still saturated, and return first. A window also ends after 256 exchanges, which is 2 ms of a burst instead of 10; that gain was not measured.
The idle phases of `rack` and `aged` then used 20.1 to 20.2 cores; `storm`'s had used 22 to 25 with the threads on.

### `hot` was limited by its dispatch window

At 100,000 IOPS the main thread still polled, and many late requests had the cause `volume_queue`. A flow may keep 4.5 reads queued, which at 70,000 a second
is 64 us, less than the jitter. Six `nvme` nodes, one disk with 100,000 IOPS and 70% reads, and 5,000 IOPS on others. Write p50 / p99 in
ms, from three alternating runs. In the third, the gateway's threads did not get whole cores.

| | The disk | The others |
| --- | --- | --- |
| Before | 55 / 133; 94 / 126; 1,168 / 1,340 | 0.78 / 1.3; 0.84 / 2.4; 0.93 / 4.5 |
| The changes above, with the old thresholds | 258 / 331; 153 / 248; 5.1 / 221 | 0.80 / 3.0; 0.80 / 4.4; 0.82 / 3.6 |
| And 8 times the queued cost for small requests | 0.78 / 2.1; 0.80 / 7.2; 516 / 932 | 0.79 / 2.4; 0.78 / 2.9; 1.7 / 6.7 |

The dispatcher grants that factor only to flows with a base load. The table's variant granted it to all, so a disk that falls far behind may
still stay behind.

Before this pass, one run each on 32 Zen 3 cores gave a write p50 / p99 of 3.4 / 192 ms in `burst` and 4.8 / 7.8 s in `hot`. **Neither was run
afterwards,** nor were `speed` or a lightly loaded disk, so all three targets count as missed. Polling of vhost-user queues was not built.

## Third pass

All figures are from the release build with TLS on 32 otherwise idle Zen 3 cores, with 12 nodes on tmpfs. **Each is one run.** They come from a
prototype that had every change below, and switched each at run time. `bench load` verified every read; the 1 MiB runs used fio, which did not.

### The policy missed clients that wait

A closed loop of 1 MiB requests, or of a vhost-user queue, alternates with the gateway. The loop then stays below 97% although it limits the rate, so it
never offloaded. And a commit stream that never empties kept its first connection for ever. A gateway now also offloads from 400 MB/s until
200 MB/s, and a stream drains once to move. The storm's gateways average 123 MB/s.

| One disk | Before | Both changes | And 4 network threads |
| --- | --- | --- | --- |
| 1 MiB writes at depth 16, MiB/s | 685 | 941 | 1,260 |
| 1 MiB reads at depth 16, MiB/s | 2,268 | 1,983 | 3,659 |
| vhost-user, 8 KiB at depth 128, IOPS | 102,000 | 128,700 | 121,900 |
| NBD, 8 KiB at depth 256, IOPS | | 144,300 | 139,500 |

The two changes were not separated for these workloads. The reads gained nothing in this run, although forced offloading had gained 26 to 68% on a
busy machine. Two network threads are the limit for 1 MiB requests. The default stays at two, because four were not run in `storm` or `overload`,
whose gateways have three cores or share them. A host with spare cores and large requests should set `network_threads = 4`.

### Less work on the main thread gained almost nothing

A profile on a busy machine had 21% in `memmove`, 4% in the request queue's scans, 3% in clock reads, and about 4% in eventfd wake-ups. Variants
alternated every 120 ms. Thousands of IOPS, as the median of about nine intervals, with one change left out at a time:

| | One disk, depth 256 | 12 disks, depth 32 |
| --- | --- | --- |
| All changes | 152 | 160 |
| Without a clock that is frozen during each reply and submission | 142 | 164 |
| Without one post for all of a thread's connections | 148 | 163 |
| Without `post` skipping the eventfd while the loop is awake | 146 | 164 |
| Without skipping the scans of `select_request` | 150 | 169 |
| Without moving a busy commit stream | 157 | 165 |
| Without the byte rate | 146 | 153 |
| Without all six | 155 | 157 |
| Without the reply thread of the second pass | 132 | 150 |

Leaving out all six costs nothing, so the single rows are noise of about 5%. The guess that the main thread's small cross-thread costs add up to 20%
was wrong, or another thread limits the rate as soon as they fall.

Parsing frames and verifying checksums on the network threads cut `memmove` from 19 to 9% of the main thread. In consecutive runs it raised one disk from
136,000 to 144,000 IOPS, and 1 MiB reads from 1,857 to 2,072 MiB/s. That is near the noise, and it needs `Buffer`s that cross threads.

The first four rows and the parsing were not kept. The commit that adds `io/thread_relay.cc` has the prototype with its switches, except for the
dispatcher's and the scans, and the next one removes it.

### `hot` and `burst` were limited by the dispatch window

The gateway can serve 150,000 IOPS, yet both scenarios queued for seconds at 100,000. A flow that once falls behind becomes an excess flow, and may then keep
only 4.5 reads queued. The devices' jitter alone counts as more than that, so the flow never catches up. Phases of 10 s instead of 30; write p50 / p99 in ms:

| | `hot`, the disk | Its others' p99 / idle | `burst`, in the bursts |
| --- | --- | --- | --- |
| The window as it was | 1,280 / 2,400 | 1.33 | 2.1 / 120 |
| Excess flows keep the factor of 8 for their groups; three network threads | 1.1 / 2.8 | 1.29 | |
| That factor, 0.3 ms more tolerated delay, and replies offloaded by the byte rate | 1.4 / 8.9 | 1.43 | 1.5 / 14.8 |
| The same with 1 ms | 1.05 / 2.5 | 1.35 | |
| The same, and always offloaded | | | 1.7 / 5.7 |

[base-load.md](base-load.md) has the rule that the dispatcher uses now. Offloading always costs 9 more cores in `burst`'s idle phase, and was not kept.

### The missed targets

| Target | Reached | Cause and limit |
| --- | --- | --- |
| 3× the IOPS of one disk and of one gateway | 136,000-155,000 and about 160,000 | The main thread orders every request, in 6 to 7 us. Four network threads add nothing. Apart from `memmove`, no function has over 5% of it, and the calculated limit for one thread with TLS is about 175,000 on Zen 5. More needs several request loops, which were not built. |
| 2× one disk's 1 MiB rates | See the first table | The network threads' TLS and TCP: twice as many give 1.8× the reads and 1.3× the writes. |
| `burst`, 3 ms | 5.7 ms at best, with settings that were not kept | The window, and then the loop: in the best run the queue's p99 was 0.02 ms, and that of the network stage, which includes the threads, 1.6 ms. The scenario's idle p99 is already 2.0 to 2.5 ms, with 0.6 to 0.8 ms of send lag, on unpinned cores. |
| The storm over vhost-user no slower than over NBD | p99 1.53 ms idle and 2.18 in the storm, against 1.35 and 1.77 | **Not found.** The write p50 is 0.06 ms higher in both phases, and the read p50 0.02 ms. Interrupts do not go through an io_uring worker. Earlier runs over NBD had an idle p99 of 1.6 to 2.05 ms, so one pair proves no difference. |

0.2.1 did not run beside these, and the kept changes were not measured without the rest of the prototype.
