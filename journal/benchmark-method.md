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
