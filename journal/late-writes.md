# The cause of a late write

## Problem

The gateway could say only that a write had waited for its "commit". That covers three nodes, their
devices and the network, so a write of 1,442 ms stayed unexplained.

## Options

| Option | Assessment |
| --- | --- |
| Sampled tracing | One write in 10,000 is late, and a sample misses it. |
| Each process logs its own slow operations | A slow device is harmless unless the quorum waits for it. Joining the logs needs synchronized clocks. |
| Each reply carries its durations | Built. It adds 24 bytes to a commit reply and 4 to an acknowledgement, and compares no clocks. |

The primary reports the member whose acknowledgement completed the quorum, since only that one
delayed the write. The cost is three clock reads and a few histogram increments for each entry. It was
not measured alone.

The stall detector has no thread or timer. An iteration is timed from the deadline of its earliest
overdue timer, which shows a descheduled thread as well as a slow callback. A loop without a pending
timer can be descheduled unnoticed, and that time counts as `network`.

## What went wrong

- A gateway that wakes from a stall completes its late writes in the very iteration that is being
  measured. So they are classified in the next one.
- Quantiles since the start are dominated by the initial fill. Gateways therefore export buckets.
- The first iteration counted the formatting of the store as a stall of 867 ms.
- Consecutive stalls are joined, so at saturation most late writes are put down to a stall. That is
  true, but says no more than that the CPU is the limit.

## What it showed

In an idle full-size storm phase, the p99 of the device stage is 0.66 ms. The two network stages have
0.3 to 0.4 ms each, and the gateway's queue under 0.02 ms. These are bucket bounds, up to 25% high.
Nearly all late writes of that phase have the cause `device`: two of a group's devices stall together.

## "Why did this database see 30 ms at 02:14?"

The first version could not answer that. Ten log lines a second were shared by all volumes, the counters
had no volume, a retry named node 0, and the clock started after the gateway had read the request and
the volume's limits had admitted it. A gateway that was stopped for 50 ms reported nothing.

| Where the history lives | Assessment |
| --- | --- |
| In the gateway, queried through the manager | No memory in the manager, but the gateway that misbehaved is the one that gets restarted, and a migration leaves the history behind. |
| In the manager | Lost in a failover, which tends to coincide with late writes. |
| In etcd | An incident would become a burst of catalog writes. |
| In both, sent once on each connection | Built. Records are idempotent, and each carries the gateway's running total, so a repetition counts nothing twice. |

A ring of single writes was rejected: one stall of a volume with 32 requests in flight erases the night. A
record covers one second and one cause, and eviction spares the 16 slowest. By calculation a full history
takes about 4 KiB, so at most 200 MiB in the manager at 50,000 volumes; that was not measured.

A Unix stream socket has no receive timestamps, so the gateway can only bound a request's arrival by
its own last sign of life. An idle gateway had none for up to 500 ms, so it now has a timer of 4 ms.
Two details matter. A serial client sends its next write microseconds after the stall has ended, so the
arrival is never earlier than the connection's last reply. And a stall can fall between a commit and the
system call that sends the reply, so every write is measured 1 ms later, when that is known.
