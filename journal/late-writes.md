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

A client wrote serially while its gateway was stopped 40 times for 30 ms, on a loaded machine:

| Late writes, at the client / at the gateway | Before | After |
| --- | --- | --- |
| Back to back | 43 / 34 | 42 / 41 |
| 5 ms apart | 46 / 16 | 41 / 41 |
| An idle gateway's CPU, cores | 0.001 | 0.014 |

The detector at first kept only its most recent stall. A `storm` on too few cores then put 178 of 1,610 late 8 KiB
writes down to `request_transfer`: a stall of 3 ms had replaced the one of 30 ms. It now keeps 32.

## What is left with a spare member

A shared machine cannot show one write in a million: in that `storm`, 89% of the idle phase's late writes had a stall
or the network stage as their cause, or were those 178. So the causes that belong to the protocol come from the simulator, which has
no CPU cost. It ran `DeviceStallFixture` with 12 nodes, 96 groups and 10,000 writes a second. Each device stalled for 20 ms
every 4 s, and one added 5 ms to every operation. Each trial chose another node.

| Event | Trials | Writes | Late | Longest, ms |
| --- | --- | --- | --- | --- |
| None | 10 | 500,685 | 0 | 6.9 |
| A node is paused, and its groups are rebuilt | 10 | 500,428 | 5 | 10.7 |
| It resumes | 10 | 300,116 | 0 | 6.0 |
| A node is killed, and starts again | 3 | 179,611 | 0 | 7.1 |
| A device hangs | 8 | 240,322 | 4 | 13.3 |
| Maintenance and a restart | 4 | 160,002 | 0 | 5.9 |

| Writes | Cause | Stages | Explanation |
| --- | --- | --- | --- |
| 5 | `election` after a pause | 2.9 to 3.6 ms of silence, then 5.9 to 6.7 ms of election | The election needs a durable promise from both survivors, and its duration is that of the slow device. |
| 1 | `election` after a hang | 6.4 ms of election, 6.2 ms of device | The same, and the write then waited for a device for as long again. |
| 3 | `device` during a hang | 10 to 12 ms | A write needs two of four devices. These are consistent with three that were hung, stalled or slow at once; the other two devices were not traced. |

The first cause costs half a write for each silent host at this load. Removing it needs an election that counts the spare's promise
in place of a slow voter's, which is a change of the protocol and was not tried. These runs have no snapshots, log
writes, checkpoints or full stores.

## Details in release 0.3.0

The manual has a summary of these.

### Stage histograms

`steadydisk status --json` lists `latencies` in each gateway's and node's `statistics`, cumulative
since the process started. A gateway's have buckets, so two readings give any interval's quantiles.
`steadydisk bench --json` reports them for each phase as `gateway_stages`.

| Process | Stage | Measures |
| --- | --- | --- |
| Gateway | `read`, `write` | A request. The next five stages add up to `write`. |
| | `write_queue` | In the gateway: its stalls, the payload's transfer, the volume's limits and queue, block locks, and reads of partial blocks |
| | `write_retry` | Failed attempts and the election. Only writes that had one are counted. |
| | `write_network` | To the primary and back, with the wait for both event loops |
| | `write_replication` | From the primary to the member that completed the quorum and back |
| | `write_device` | That member's wait for its device |
| Node | `commit` | From a primary's append to the commit |
| | `device` | From any append until the entry is durable on this node |
| | `takeover` | An election |
| Both | `event_loop` | An iteration, from its start or from the deadline of an overdue timer |

An iteration above 2 ms counts in `event_loop_stall_count`, whether a callback was slow or the thread
was descheduled. One above 10 ms is logged, at most once a second.
