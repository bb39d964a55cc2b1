# Pacing background work

## Problem

A device queue cannot be preempted, so every background byte in flight delays foreground
operations. The node must find the rate at which its tail barely moves, without knowing the device,
and without reacting to 20 ms stalls or to a device that is always slow.

## Design

A token bucket spaces 64 KiB steps evenly, and few bytes are in flight. With no foreground operation
for 100 ms, steps are 128 KiB and only 2 MiB in flight limits them. Each class also has a floor.

The controller tracks the p95 of reads and of writes that started while no step was in flight. An
operation is slow if it exceeds that by 10% and by 25 us. Every 50 ms it takes the share of slow
operations, less the share that operations without a step ahead predict. Up to 1% raises the rate
by 15%, over 2% cuts it by 20%, and over 8% halves it. It is also cut while the median of the
operations behind a step exceeds the baseline's median by 25%. Operations that were pending through 5 ms
without any completion are dropped as a stall.

## First results, in virtual time

These had the first margins, 25% and 50 us. From `sched_test`: one node in virtual time, with no software cost. The load is 12,000 operations a
second of 8 KiB, 75% durable writes. Background steps are half reads and half writes. One seed.

| `nvme` profile | Write p99, us | Read p99, us | Background, MB/s |
| --- | --- | --- | --- |
| No background work | 573 | 198 | 0 |
| Feedback | 589 | 245 | 349 |
| Fixed, 100 MB/s of cost | 573 | 221 | 89 |
| Unpaced, 16 steps outstanding | 3,342 | 3,080 | 727 |
| Feedback, no foreground load | | | 929 |

With `fiora` stalls, feedback gave 432 MB/s. With 5 ms added to each operation it gave 183 MB/s,
bounded by 1 MiB in flight. When the load jumped to 45,000 a second, write p99 was 4.8 ms in the
first second and 0.93 ms in the next, at 78 MB/s.

Feedback is the default. The fixed rate has the better tail here, but takes four times as long, and
ten times on an idle node.

## Two controllers against fixed rates

The second controller never looks at foreground latency. It keeps a step in flight for 70% of the
time, so load lowers the rate by making the steps themselves slower. It needs no baseline. It was
added in `a220eec` and removed in `78d299e`.

`bench rebuild` on an idle 32-core machine, one run each. Fixed rates are in MB/s of cost per node.
The time runs from the kill, and includes 0.5 s before the first byte.

![Rebuild time against write p99](pacing-curve.svg)

| Pacing | Rebuild, s | Write p99, idle / rebuild, ms | Ratio | Read ratio |
| --- | --- | --- | --- | --- |
| Unpaced | 1.57 | 0.76 / 6.06 | 7.95 | 10.9 |
| Fixed 600 | 1.87 | 0.79 / 1.48 | 1.88 | 1.72 |
| Fixed 400 | 2.48 | 0.78 / 1.85 | 2.37 | 3.07 |
| Feedback, margin 25% | 3.08 | 0.76 / 0.90 | 1.18 | 1.22 |
| Fixed 250 | 3.59 | 0.72 / 0.84 | 1.16 | 1.23 |
| Duty cycle | 4.91 | 0.79 / 0.90 | 1.14 | 1.11 |
| **Feedback, margin 10%** | 5.31 | 0.73 / 0.80 | 1.09 | 1.13 |
| Fixed 130 | 6.32 | 0.76 / 0.82 | 1.08 | 1.09 |

The run at 400 was disturbed: its p99 was still 1.02 ms after the rebuild. Both feedback rows had a
margin of 25 us, and no bound on the median yet.

Unpaced, the rebuild breaks P5, which is the customer's problem. On a shared machine the same switch
gave 29 ms, 21 times idle.

Every paced point lies near one curve: at a steady load no controller beats the right fixed rate,
and single runs cannot separate the two controllers by much. Feedback stays because it finds that
rate from the thing to be protected. The duty cycle is a constant that suits one device: a step on
the device that is 5 ms slow would earn about 10 MB/s, though that device has bandwidth to spare.

## The rebuild interval of the storm

The storm's write p99 over the rebuild was 1.7 to 2.0 times idle, while `bench rebuild` gave 1.18
with the same controller. The timeline shows the difference. Until the stopped node is replaced, for
about 0.5 s, the 4.5% of groups that hold both it and the slow node commit in 5.5 ms. Over a rebuild
of 3.2 s that is 0.7% of the writes, so the "p99" is the p99.7 of the others.

| Margin (idle machine, phases of 10 s, one run) | Rebuild, s | Idle / rebuild p99, ms | Ratio |
| --- | --- | --- | --- |
| 25% | 3.19 | 1.11 / 2.02 | 1.82 |
| 10% | 4.60 | 1.06 / 1.46 | 1.38 |

The lower margin gains twice: each step disturbs less, and the longer interval dilutes that first
half second. Only the former helps a client.

## The network

Neither scheduler sees a link, and 16 fills keep up to 2 MiB in flight to each target. Each target
now has a window for each source. A reply says how long the source held the request, and the rest
of the round trip is transit. The window grows while the lowest transit time of a round is within
1 ms of the lowest ever seen. One window for all sources would let a paused source block the rest.

On switch ports of 12 Mbit/s with Reno, the longest queue fell from 2.19 MB (1.5 s) to 0.37 MB.
The first three versions of that test passed their bound without the window: BBR, and CUBIC in a
run of seconds, kept the queue at 0.3 to 0.5 MB.

## Full-size runs

Commit `c3b8ddf` on an idle 32-core machine, one run each. They include the bound on the median.

| Scenario | Result |
| --- | --- |
| `pacing` | 81% of the device without load. 93, 103 and 70 MB/s per survivor at 50, 100 and 200% load, each settled at once. **Under saturation 11 MB/s, and 0.46 of the floor in the worst second.** |
| `aged` | Storm 1.06 times a fresh cluster's idle, and the rebuild interval 1.25 times its own. Rebuilt in 8.9 s, with 759 checkpoints and 3.9 GB scrubbed. |
| `storm-disk` | Idle 1.59 ms, storm 1.85 ms, rebuild interval 2.06 ms, at 313 MB/s. |
| `snapshots` | Device bytes 1.01, and reading the oldest 1.00. **With 1,000 snapshots, write p99 1.86 and read p99 2.11.** |

Before the two tighter bounds, `storm-disk` rebuilt at 499 MB/s and nearly doubled the median write,
from 0.89 to 1.70 ms. Now it rises from 0.71 to 0.88 ms. The earlier run had a short warm-up, so the
two are only roughly comparable.

The floor under saturation was 1.10 to 1.21 at `--scale 0.5` with the first margins, and 0.82 with
the tighter ones. Raising the controller's minimum from 40 to 60 MB/s was meant to fix that, and the
full-size run shows that it does not. The next guess was the fetch window, which could take the wait
for a saturated thread for a network queue. Two changes were tried, one full-size run each on a shared
machine where the unchanged code gave 0.22. Both also let the floor keep the credit of a late timer.

| When the thread's mean iteration is long | Share of the floor |
| --- | --- |
| The window tolerates eight iterations of delay | 0.44 |
| The window stays at six fetches or more | 0.44 |

That equals the idle machine's 0.46 without them, so neither was kept. The fourth guess, that
fragmented steps cost more than the benchmark assumed, was wrong too: see the next section.

The miss with 1,000 snapshots is unexplained. The medians did not rise, and `--scale 0.3`, with 300
snapshots, gave 0.91 and 0.73. A second full-size run gave 1.01 and 1.02.

## The floor under saturation

Temporary counters timed each stage of a step, in a full-size `bench pacing` on a shared machine that
gave 7 MB/s and 0.24 of the floor. These are means over one second, for the three survivors.

| | 200% load | Saturation |
| --- | --- | --- |
| Steps started on a node, per second | 1,400 to 2,600 | 230 to 320 |
| Data and cost of a step, KiB | 64, 79 | 64, 77 |
| Lateness of the scheduler's timer, ms | 0.03 to 0.05 | **2.7 to 4.0** |
| Fetch window for each source | 11 | **2** |
| Wait for the window, ms | 0 | 80 to 139 |
| Transit of a fetch and its reply, ms | 0.17 | 3.4 to 3.9 |
| Wait in the source's / the target's scheduler, ms | 4 to 25 | 10 to 77 / 20 to 93 |
| Device read / write, ms | 0.2 / 0.4 | 1.3 / 1.4 |

The data was not fragmented. The step rate is the reciprocal of the timer's lateness. A saturated loop
postpones its timers for up to eight iterations, the bucket kept 0.2 ms of credit, and so each timer
started one step, whatever the rate. The window had collapsed as well, and only two steps could be in
flight.

| Change | Reason |
| --- | --- |
| A foreground completion runs an overdue dispatch | Completions are never postponed. |
| A floor keeps up to 10 ms of credit for steps that were waiting | Lateness then costs no rate, and an idle class still saves no burst. |
| The rebuild floors count data, not cost | A read of one block costs three times its data. |
| Steps of 128 KiB and 32 reads while most dispatches are late | Every stage waits for the thread, so 16 fills of 16 KiB cannot reach the floor. |
| The window tolerates twice the two nodes' device latencies | These include the wait for the thread. |

The floor was 40 MB/s of cost, which the benchmark took as 18.8 MB/s of data. It is now 20 MB/s of
data, and nodes admit 25% more because reads fall unevenly on them.

Each row lacks one change. The first three columns are `SaturatedRebuildTest`, in MB/s per survivor,
in which every wake-up is up to 4 ms late. The last is one full-size run on a shared machine.

| Variant | Runs of 4 KiB | 8 KiB | 64 KiB | `bench pacing`: MB/s, worst second / floor |
| --- | --- | --- | --- | --- |
| None of the five | 3.7 | 6.6 | 13.9 | |
| No dispatch from completions | 24.9 | 24.9 | 25.6 | 21.9, 0.86 |
| No credit | 19.0 | 19.8 | 22.6 | |
| Floor in cost | 14.2 | 18.9 | 23.9 | |
| No larger steps | 17.1 | 24.2 | 25.3 | 26.4, 1.22 |
| No tolerance in the window | 24.2 | 24.8 | 25.8 | 25.9, 1.21 |
| All five | 24.6 | 24.7 | 25.5 | 25.4, 1.19 |

The simulated loop postpones no timers, so only the real run shows the first change's gain. The
window's tolerance gains nothing here, where two sources with one step of 128 KiB each suffice. It
stays for a target with one source, which only its unit test covers.

`bench storm --scale 0.2` on a shared machine, alternately without and with the five, rebuilt in 1.9,
2.1, 2.1 and 1.7 s, with a write p50 of 0.51 to 0.54 ms meanwhile. Its idle p99 varied from 0.8 to
4.1 ms, so those runs cannot compare tails. The last was a later commit.

## Costs that grow with the number of snapshots

The miss of 1.86 was not reproduced, and no cause for it was found. Three nodes with one volume of
32 MiB were profiled before and after 3,000 snapshots under writes, on a shared machine.

| | No snapshot | 3,000 |
| --- | --- | --- |
| Idle CPU of a node / the gateway / the manager, ms per second | 2.3 / 0.8 / 10.7 | 1.9 / 0.6 / 9.4 |
| A node's CPU for each request, us | 13.9 | 15.2 |
| Share of the samples in `insert_version` | 0.35% | 0.49% |
| Device bytes for each write of 8 KiB | 29,100 | 27,500 |

Other jobs cut the second run's IOPS to a third, so its batches were smaller. No function stood out.
Reads and writes search sorted arrays, and a report sums the cuts in about a microsecond.

Taking a snapshot does grow: successive thousands took 10, 13 and 19 s. At 2,500 snapshots each one
cost a node about 0.5 ms and the gateway about 2.5 ms of their loops. The node searched for every old
cut among the new ones, and now merges the lists. The gateway rebuilt a map by name, and now fills a
vector. These gains were not measured. The manager still sends a volume's whole list with each change.
None of this runs in the phase that missed.

## What failed

- **A biased baseline.** At first an operation counted as undisturbed only if no step ran at any
  time during it. Long operations rarely qualify, so the write baseline sank from 471 to 411 us,
  ordinary operations looked slow, and the rate fell to about 75 MB/s with the tail unchanged. A
  trace showed it after the load-step test failed. Testing only the operation's start raised the
  mean from 119 to 349 MB/s.
- **Raising the limit whenever a step had waited.** On the slow device, bytes in flight were the
  real bound, but the limit climbed to 1.7 GB/s and stopped spacing the steps. It now rises only
  when 70% of it was used. Both fixes were measured together: that device's write p99 went from
  8.1 to 5.6 ms at the same rate.
- **The rebuild was its own foreground load.** Its progress records are journal writes, and every
  journal write counted as a client's. `bench pacing --scale 0.5` showed 13% of the device's
  bandwidth without any load. Counting only records with client data gave 85%.
- **Judging a window by the round right after it grew.** That round's first reply had met no queue,
  so the window grew to three on a link that two fill. A round now skips its first half.
- **Holding the scrub to its floor under load.** At 0.5 MB/s a loaded node of 4 TB needs three months
  for a pass that is due weekly. The scrubber already spaces its steps by the interval, so it now
  shares the rate, last. The first `bench aged` also reported 0 scrubbed bytes: a new node finished
  its empty first pass at once, and then slept for the whole interval.
- **A priority fixed at the start of a fill.** A group that lost a second copy kept its position
  among ordinary fills, possibly for minutes. Fills now probe their group twice a second.

## Open

- At high rates a step is always in flight, so the baseline is frozen until the rate is cut.
- The controller sees device latency, and the window sees network queues. Neither sees a request
  that waits for the node's thread before it is read.
- Late timers used to slow the rebuild on a thread that is busy but not saturated, as with TLS. They
  now do so less, and the effect on that tail was not measured.
- A fill has one step in flight, so a node with only one or two fills stays below device speed, and
  can stay below the floor under saturation.

## Details in release 0.3.0

The manual has a summary of these.

### Background work

Each node runs all background work through one scheduler. Steps are 64 KiB under load, and 128 KiB
without. They also grow to that size on a saturated thread. A step costs its bytes plus 8 KiB for each
device operation. Classes are served in this order, and each gets its floor under any load.

| Class | Floor |
| --- | --- |
| Rebuild of a group with one complete copy, block repair, an overdue checkpoint | 50 MB/s of rebuilt data per survivor |
| Other rebuilds, catch-up and moves | 20 MB/s of rebuilt data per survivor |
| Checkpoints, and reclaiming deleted snapshots and replicas | 10 MB/s of cost |
| Backup reads | 10 MB/s of cost |
| Scrub, which asks only for the rate that `scrub_interval` needs | 0.5 MB/s of cost |

The rebuild floors hold on fragmented data too. A node admits 2.5 times those rates in data read
plus written, since each byte has a source and a target. They assume that the network and the
devices can carry them. A node's fills share 32 steps in flight, so one large group is rebuilt as
fast as many small ones. A fill checks its group's copies twice a second, and changes class with them.

Under foreground load, a step starts only when the node's thread has no request to serve. So do a
fetch and its reply. If the thread is not idle within 5 ms, only the floors continue. Above the floors,
the lower of two rates applies, and each is updated every 50 ms.

| Resource | Its rate |
| --- | --- |
| Device | Rises while few foreground operations exceed their p95 without background work by the *delay budget*, and falls when many do. The budget is 10% of that p95, and at least one step's 74 µs. |
| Thread | Its idle share, in GB/s of cost. So background work takes about half of the time that requests leave. |

A fetch goes to the source with the fewest outstanding ones, so a busy node serves fewer.
A node without foreground load works at device speed.
Each target also limits its fetches from each source, so that their replies queue in the
network for about 1 ms, or for one step on a slower link. Between busy nodes the bound is twice the
sum of their foreground device latencies, up to 20 ms.

`status` shows the rebuild's remaining bytes, rate and time, and what limits the node that has the
most left:

| `rebuild_limit` | Meaning |
| --- | --- |
| `device speed` | The node has no foreground load. |
| `rising while foreground latency holds` | The rate has not yet reached its limit. |
| `foreground latency` | More would slow the clients. |
| `floor rate` | Even the floor slows the clients. |
| `saturated node thread` | Requests keep the node's thread busy, so its rate is below the device's. The floor holds. |
| `network delay` | Replies are queueing on the way from a source. |
| `available work` | The node could do more than its sources supply. |
| `configuration` | `pacing_mode` is `fixed` or `unpaced`. |

`reclaim_backlog_bytes`, in total and for each node, bounds the space that deletions have yet to
return.

Under foreground load, the manager creates or deletes the snapshots of many volumes at 100 groups a
second for each node, and at most 1,200 in all, which is 80 s for 12,000 volumes of eight groups. The
second limit rises so that a request takes at most four minutes. A deletion that is queued together with a volume's new snapshot shares its commits.
The groups of one volume commit together, so a volume of many TiB raises latency for up to a second.
