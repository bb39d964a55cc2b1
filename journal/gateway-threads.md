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
- The gateway offloads after 10 ms in which its loop was 85% busy, and stops after 10 ms below 40%. A gateway that was never busy has no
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
