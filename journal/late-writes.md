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
