# Fills of large groups

## The problem

A fill had one step in flight, so a group was rebuilt at one step per round trip plus two device
operations. The storm's groups of 4 MiB hid that, because 16 of them fill at once on each node. A few groups
of 1 GiB took 24 s.

A pause of the target for 300 ms discarded its progress. The first guess was the filler's cursor, which was
wrong. The manager replaces a silent voter early, and only the original member's return could cancel a
replacement. So the paused target was retired for good, and its successor started from nothing.

## Design

A step's end is known only from its reply, so steps of one cursor cannot be pipelined.

| Option | Verdict |
| --- | --- |
| The source streams steps against a credit | A new message, state on the source, and still one source. |
| One range for each extent | 2,048 fetches for a group that is almost empty. |
| **Split ranges off an open-ended one, each of about 16 steps** | Chosen. An empty group still costs one fetch, and neither the messages nor the stored cursor change. |

Only the last was built. A node's fills share 32 steps. Each step goes to the source with the fewest in
flight, which replaced the ranking of sources and its 2 ms margin for a slow device. A restart repeats the
ranges after the first.

In the catalog, a replacement now names the voter that it replaced, so the retired members form a chain. Any
of them can be reinstated, and the newest replacement's fill is deferred while any is likely to return. A
planned move was thought to start again after any pause of its target. A test showed that it did so only from
600 ms on: the reinstated original has a gap, and its fill is deferred until the target is down. The target now keeps
its partial copy for `member_timeout`, and the move resumes when it answers.

## Measurements

In the simulator, with the `nvme` device model and no CPU cost: six nodes, one 1 GiB disk at 9,000 IOPS, one
node stopped, five groups to fill. The figures are the mean MB/s of a group, one run each.

| Steps in flight on a node | Smallest delay budget of a device operation | Round trip 0 | 2 ms | Write p99 to idle, at 0 |
| --- | --- | --- | --- | --- |
| One for each fill | 25 µs | 42 | 24 | 1.015 |
| **32** | **25 µs** | **52** | **47** | **1.015** |
| 32 | 47 µs, about a write's | 66 | 77 | 1.024 |
| 32 | 75 µs, one step's device time | 95 | 102 | 1.031 |
| One for each fill | 75 µs | 67 | 25 | 1.017 |

With 25 µs, 8 steps gave 46 at a round trip of 0. Steps of 32 KiB gave 54, with 32 or 64 in flight, and steps
of 128 KiB gave 26.

`bench large`, one run each on 32 cores with TLS. **The hypervisor stole over 0.1 cores in both, so they count
neither for nor against a target.**

| | Full size, 0 | Full size, 2 ms | One step for each fill, scale 0.15, 0 | The same, 2 ms |
| --- | --- | --- | --- | --- |
| Slowest group, MB/s | 75 | 82 | 46 | 20 |
| Rebuild, s | 23.5 | 21.6 | 6.0 | 12.8 |
| Copies discarded by the pause | 0 | 0 | 0 | 0 |
| Bytes received per byte of the groups | 1.00 | 1.00 | 1.00 | 1.00 |
| Idle and rebuild write p99, ms | 7.9, 4.7 | 4.8, 7.9 | 4.4, 4.3 | 10.0, 9.0 |
| Longest write of the first second, ms | 4.5 | 13.4 | 6.3 | 15.3 |

## What remains

The round trip no longer sets the rate, and no progress is lost, but no run reached 100 MB/s. In 85% of the
full-size status samples the limit was the device controller. It counts a read as delayed at 25 µs above its
tail, a third of one step's device time, so it limits how often reads meet a step and not by how much a client
is delayed. The table shows that a budget of one step would about double the rate for 2% of write p99 on the
device. It was not adopted: the simulator has no CPU cost, and the storm, whose threads are busy, was not
measured with it. It was [adopted later](idle-priority.md#the-devices-budget).

`InterruptedRebuildTest` took any receiver of a fetch reply for the rebuild's target. A restarted source also
fetches, so the test could pause the wrong node while the rebuild finished. It now follows the first receiver.
