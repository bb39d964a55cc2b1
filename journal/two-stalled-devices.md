# Two stalled or slow devices

## Problem

The [spare](spare-member.md) secures a write once two voters have it in their logs. A node refused entries at a backlog of 16 MiB, which
is 0.27 s at 5,000 IOPS a host. So two devices that stalled for 1 s made 65,000 to 103,000 writes in a million late, on five nodes.
Two devices at a tenth of their speed made 86,000 late, because 30% of the groups had both, and a node hedged one write in eight.

## The backlog

| Option | Verdict |
| --- | --- |
| A constant of 256 MiB | 267 late writes in a million in a prototype, which also lifted the budget and the space credit. But a slow device would queue 16 times as long, and small memory budgets would no longer start. |
| Beyond 16 MiB, take only the entries of groups that hedge | Not built. It needs less memory, but the other groups' members then lag and need a fill. |
| **Borrow unused memory, only in a stall** | Chosen |

A device is stalled if its journal made no progress while the backlog grew from 8 to 16 MiB. Its delay must also be at least 125 ms. An overloaded
device does not qualify, since its backlog stays above 8 MiB. The limit then stays at its peak for 2 s after the device resumes.
Otherwise the node would refuse entries just as it recovers.

The delay was first not required. A batch takes two writes in sequence, so the journal of a device with a latency of 100 ms first advances
after 200 ms, when 100 MB/s have left 20 MB. It counted as stalled, and `DeviceThatProgressesKeepsAShortBacklog` exceeded 17 MiB on six of seven
seeds. Now none of twelve does. One of them misses the test's lower bound by 0.7%, since it samples only after the writes have completed.
By calculation, a host at 10,000 IOPS reaches 16 MiB after 135 ms. A busier one refuses entries until the stall is 125 ms old.
A device whose every write takes longer than that can still count as stalled.

The first version took half of the space below the write limit. `HungDeviceDelaysNoWriteAndItsPrimaryMoves` then found its 32 MiB store
above the old bound. Such a store should borrow nothing, so another 16 MiB now stay free.

## The other limits

- A group hedges up to 4,096 entries instead of 256. No credit bounds trims, so the number follows the store's size.
- The window to a follower covers those entries, but only while the group commits no faster than that follower.
- The spares of a node borrow half as much as the backlog. Each write to a spare scanned its whole log, which is now skipped.
- A hedge is refunded if the commit took twice as long as securing the write. A refund for each secured write was rejected: under
  overload, the spare wins about half of the races by chance, and a busy group hedges each write that follows a hedged one.

## Results

Five real nodes of 1.5 GiB, two of them on FUSE devices, 15,000 IOPS, clang -O1, and a busy machine. Single runs, in late writes per million.

| | 0.4.0 | Now | Now, with 32 MiB of space credit | Controls |
| --- | --- | --- | --- | --- |
| Two devices stall for 1 s | 65,000 to 103,000 | 48,760 | 3,312 | 898 |
| Two devices at a tenth of their speed | 86,453 | 8,512 | 2,278 | 0 to 22 |

**The space credit is now the limit on small stores.** It is 0.2% of the device, or 3 MiB here, and reaches 32 MiB at 16 GiB. It keeps the
entries that wait for a full node within that node's reserve, so it stays. The third column lifted it in a private build.

In the simulator, with stores of 16 GiB, neither a stall of 2 s nor two devices of 12 ms make a write late (`LongStallTest`).

## What remains

- When a stalled device resumed, its node's loop was busy for 11 to 15 ms, because `Journal::notify_waiters` ran every waiter at once. It now runs
  them in steps. The table precedes that change, and a limit of hedged entries that is 2.5 times lower on small stores.
- With the slow FUSE devices, both nodes' loops stalled for 12 to 20 ms about once a second. In a trace, the thread slept only on FUSE's inode lock,
  inside `io_uring_enter`. A block device has no such lock.
- The random simulation's stores are too small to borrow. With a base limit of 32 KiB in a private build, 300 seeds passed, and extended the
  backlog 42,047 times. A third of the random scenarios now have that limit.
- A read scans the member's unapplied entries, which a stall lengthens.
- A device whose backlog is already above 8 MiB when it stalls borrows nothing, and neither does a second stall within the drain.
