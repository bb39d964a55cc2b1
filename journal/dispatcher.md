# One dispatcher in the gateway

[Base load](base-load.md) has since added a floor and a shared window.

## Problem

Six limiters chose the next piece: two counts of pieces for each volume, a token bucket that called
large requests occasional or bulk, a spacing and window for each primary, a spacing for the gateway,
and a congestion limit ([fairness.md](fairness.md), [overload.md](overload.md)). A request above
64 KiB waited in order behind the volume's other large requests, at 43 MB/s for each primary. No
scenario mixed sizes, so none showed it. The new `database` scenario did: a log write p99 of 460 ms on
a cluster without any fault.

## Result

`95cf172` against `2f7f848`, alternating, at full size with TLS on an idle 32-core Zen 3 machine. **One
run each.** Both had glibc's `rep movsb` disabled, as the daemons later did themselves.

| | Before | After | Target |
| --- | --- | --- | --- |
| `database`, log p99 up to 256 KiB: idle / storm / checkpoint, ms | 461 / 609 / 765 | 10.5 / 11.7 / 18.3 | 3, **missed** |
| The same up to 1 MiB | 467 / 615 / 778 | 13.7 / 14.2 / 21.8 | 10, **missed** |
| Idle, from submission instead of arrival: 256 KiB / 1 MiB | 50 / 94 | 6.5 / 11.4 | |
| Worst step between sizes, at depth 1 / 16 | 1.61 / 3.99 | 1.19 / 1.31 | 1.5 |
| The twelve scans, MB/s | 256 | 751 | |
| The other disks' write p99: idle / storm, ms | 2.45 / 3.84 | **3.83 / 4.61** | |
| `neighbor`, writing / reading, MB/s | 167 / 174 | 368 / 362 | 500, **missed** |
| Others' write / read p99 without neighbors, ms | 1.48 / 0.88 | 2.29 / 1.32 | |
| With writing neighbors | 1.75 / 1.14 | 3.24 / 2.17 | 1.5×: 1.41 and **1.64** |
| With reading neighbors | 1.90 / 1.32 | 2.56 / 1.84 | 1.5×: 1.12 and 1.39 |
| Beside 50 IOPS / alone, MB/s | 349 / 1,380 | 1,280 / 1,400 | 70%: 91% |
| Those 50 IOPS' write p50, ms | 0.78 | 1.54 | |
| `commit`, commit p99: idle / storm, ms | 2.82 / 3.25 | 2.83 / 2.96 | |

The second `neighbor` run's idle phase was slower than the first's, which flatters its ratios. It had
0.047 stolen cores against 0.004, and `commit` and the half-size runs below show no such difference, so
the machine is the likely cause. Against the first run's idle phase, all four ratios miss: 1.7 to 2.5.
`storm` itself was not run as a pair.

| In the dispatcher and its signal | Before | After |
| --- | --- | --- |
| Limiters, without the user's rate limits | 6 | 1 |
| Named durations | 13 | 6 |
| Thresholds by request size | 2: 64 KiB, and 128 KiB in the NBD server | 0 |
| Lines in `src/gateway` and `src/client`, without tests | 7,191 | 7,114 |

## Roofline

A profile of 1 MiB writes at depth 1 with TLS, on a machine that was also compiling, gave 1.9 ms of
gateway time for each MiB and 6.7 ms over the three nodes, without polling. It is flat: copies, the
cipher and TCP. The primary receives the data once and sends it twice, so we estimate its part at 2.8 ms.
The device needs 1.2 ms. The space credit and the append window are far above one flow's bytes in flight.

- **A large write is bound by one thread.** It lies in one 4 MiB extent, so one primary takes all of
  it. On an idle cluster, 1 MiB took 4.9 ms before and 5.1 ms after. That puts 256 KiB at about 1.8 ms,
  plus 0.3 ms to read an unaligned last block. 3 ms leaves under 1 ms for every queue on the path, and
  for the previous log write: about one arrival in eight finds one in flight.
- **`neighbor` needs about half a gateway thread and a quarter of every node's thread** at 500 MB/s. On
  the Zen 3 machine the nodes are already 65 to 75% busy without it. At that utilization no schedule is likely
  to give both 500 MB/s and 1.5×. The old and the new figures are two points of one trade-off.

So both targets need less CPU time for each byte, or a second thread, more than another scheduler.

## Options and their gains

These runs have half the cluster: 6 nodes with `nvme`, 2 gateways, 30,000 IOPS, one neighbor or six
databases with a checkpoint every 2 s, on 14 cores beside compilers. A temporary build switched variants
within one run, in three rounds. The p99 without any neighbor varied from 2 to 6 ms, so only medians,
rates and large differences mean much. Compare only within a row.

| Change | Without | With |
| --- | --- | --- |
| A window for each flow, against one piece for each flow and node (`9bcba8a`): log p99 up to 1 MiB outside checkpoints, ms | 42.7 | 14.5 |
| The same: others' read p50 beside a reader, ms | 0.64 at 345 MB/s | 0.42 at 291 MB/s |
| A volume's groups take turns: writer, MB/s, at a nearly equal p50 of the others (0.92, 0.98 ms) | 170 | 307 |
| Flows divide one queued cost: others' write p50 while 60 volumes read 256 KiB, ms | 6.5 | 1.2 |
| Small requests yield less: others' write p90 in that test, ms (two runs; the cipher changed too) | 470 | 1.75 |
| Appends go first: log p95 in checkpoints, ms | 36.0 | 11.9 |
| NBD input is throttled by bytes outstanding, not by request size: the same | 24.6 | 11.9 |
| Pieces are spread over the base latency: a quiet volume's read, simulated 2 Gbit/s link, ms | 0.91 | 0.61 |
| Read pieces of 128 KiB, against 64 KiB: alone, MB/s. Not kept. | 1,110 | 1,113 |
| Write pieces of 128 KiB. Not kept. | 785 | 728 |
| At most 128 KiB in one `sendmsg`: others' read p50, ms. Not kept. | 0.40 | 0.41 |

### Why not one window for each node

That was the plan. We measured only its lower bound, one piece for each node, and did not build a
controller or a queue between volumes for it.

- A window that protects small requests is one piece, and a 1 MiB log write then takes 16 round trips.
- The scarcest thread for reads is the gateway's. A flow that spans five nodes keeps five pieces there.
  With 400 nodes, a gateway has about one group on each, so the windows would bound nothing together.
- A read's node is chosen after dispatch, and can change with a hedge.
- A shared window lets one stalled group block other volumes. The old one needed permits that expired.

The two commits on the half cluster. The machine's other load changed between the runs, as the first
row shows.

| | Each node (`9bcba8a`) | Each flow | Each flow, busier machine |
| --- | --- | --- | --- |
| Others' write p50 / p90 without neighbors, ms | 0.64 / 0.90 | 0.61 / 0.81 | 1.00 / 2.74 |
| Writer, MB/s, and the others' write p50, ms | 207, 0.82 | 323, 0.82 | 154, 1.26 |
| Reader, MB/s, and the others' read p50, ms | 329, 0.49 | 321, 0.31 | 161, 0.61 |
| 1 MiB at depth 1 on an idle cluster, ms | 13.2 | 4.5 | 6.3 |
| 60 volumes read: others' write p50 / p90, ms | 11.7 / 576 | 0.89 / 1.52 | 1.97 / 15 |
| Log p99 up to 1 MiB, outside / in checkpoints, ms | 37 / 85 | 11.5 / 17.5 | 54 / 131 |

A window for each node did have one advantage: it spread a sequential writer over several primaries, and reached 241 MB/s
where the first window for each flow reached 145. The turns between groups came from that.

The base latency is still measured for each node. Fairness needs no shared queue: under the rule of TCP
Vegas, flows that meet the same delay get the same rate, also on different gateways. In the unit test's
model, 30 flows with less than one piece in flight each got 18 to 34 MB/s, so it is approximate there.

### Why a log has its own window

Least work left first does not save a log write of 1 MiB. It is the largest and the youngest of 17
requests, and the small log writes wait behind it in the guest. Any aging that serves it soon is nearly
FIFO, which fails the small ones. What distinguishes a log is that it extends an acknowledged write.
Appends first had priority in the write window. They now have their own, because pieces for a stalled
group can fill the other one. A log that does not append gets only the priority of its size.

The order is by request size, not by bytes left. With bytes left, the most advanced of equal requests
always wins, which undoes the turns between groups.

### Why the contention signal stays

Delay alone cannot tell a flow that harms others from one that only queues behind itself. The bit in
each ping became a rate, and the tolerated delay is its inverse. So 50 IOPS cost a flow nearly nothing,
and no rate is a cliff. A volume whose own requests wait does not count, or twelve deep queues would slow
each other for no gain. Over a version-1 connection the rate is missing, so during an upgrade a gateway
yields only to its own volumes, and otherwise queues for 1 ms.

## Traffic that no scenario has

The half cluster, `95cf172` against the dispatcher, two rounds each. Latencies are write p50 / p90 in ms.

| | Before | After |
| --- | --- | --- |
| 60 volumes read 256 KiB at depth 4: the others | 36 / 565, at 870 MB/s | 1.3 / 2.6, at 571 MB/s |
| The same with 32 KiB | 8.0 / 16, at 939 MB/s | 2.3 / 3.5, at 1,012 MB/s |
| One disk with 8 KiB at depth 128: the others | 2.9 / 7.4, at 206 MB/s | 1.3 / 3.0, at 177 MB/s |
| That disk alone; six at depth 64, MB/s | 510; 887 | 575; 862 |
| Bursts of 32 requests; of 128 | 2.0 / 3.4; 4.2 / 6.0 | 1.9 / 3.1; 4.5 / 6.2 |
| Round trip of 2 ms: writer and reader beside 30,000 IOPS, MB/s | 69; 82 | 193; 284 |
| The same: writer alone; depth 128 beside 50 IOPS, MB/s | 391; 135 | 528; 270 |

Many volumes reading at once was the worst gap, before and at first also after. Equal shares gave the
busiest database an estimated 15 MB/s of its 40, and its queue grew without limit. Hence small
requests yield less.

## What failed

- **A fixed queued cost for each flow.** Three scans kept a gateway saturated, and a checkpoint got
  an estimated 85 MB/s. Sharing the cost needs windows below one piece, which are pauses.
- **A time constant of 25 ms.** The window closed during a checkpoint. It is 100 ms, so a heavy flow's
  first tenths of a second queue more than its steady state.
- **Fairness tests on the simulator's default network.** It has no bandwidth limit, so there was no
  delay to measure, and a flow ran at 13 GB/s. The tests now limit the gateway's link.
- **Blaming bursts for 41% utilization at a round trip of 6 ms.** We added a tolerated delay of a quarter
  of the base latency, and then spread the pieces. The cause was the simulator's TCP window of 256 KiB.
  Spreading stayed for its gain above. The quarter stayed because growth on a long path is otherwise only
  0.7 MB a second; its own gain was not measured.

## Second pass

`database` and the writing half of `neighbor` **still miss their targets.** This pass found why, and fixed
four defects that the scenarios' p99 hardly shows.

### Roofline of the devices

`tools/device_queue_model.py` has the storm's load on twelve `fiora` devices. Figures are p99 in ms.

| Added traffic | Others' writes / reads | Log up to 256 KiB / 1 MiB |
| --- | --- | --- |
| None | 0.58 / 0.22 | |
| Twelve logs | 0.97 / 0.44 | 1.62 / 1.97 |
| And scans of 720 MB/s | 1.10 / 0.46 | 1.74 / 2.02 |
| Logs with 1, 2 and 3 ms of software time for each MiB | 0.99 / 0.44 | 1.98 / 2.85, 2.34 / 3.77, 3.29 / 4.73 |
| Writers of 500 MB/s, in bursts of 64 KiB, 256 KiB and 1 MiB | 0.62 / 0.30, 0.84 / 0.48, 2.07 / 1.31 | |
| Readers of 500 MB/s, in bursts of 64 KiB and 1 MiB | 0.60 / 0.25, 1.33 / 0.65 | |

So the devices permit both targets. But 3 ms needs under 2.7 ms of software time for each MiB, with no
fixed cost at all, because a small log write waits in the guest for the large one before it.

### Where the time goes

Full size with TLS on a quiet Zen 3 VM, at `f1f771c` with a temporary trace. Means of the middle half of
the log writes, in ms, for the piece that committed last:

| | NBD payload | Window | Partial block | To the primary | To the backup | Device |
| --- | --- | --- | --- | --- | --- | --- |
| Under 64 KiB, without scans and checkpoints | 0 | 0 | 0.30 | 0.27 | 0.25 | 0.44 |
| 128 to 256 KiB | 0.02 | 0.02 | 0.62 | 0.60 | 0.52 | 0.49 |
| Over 700 KB | 1.06 | 4.19 | 0.77 | 0.91 | 0.68 | 0.53 |
| The same with them (0.2 stolen cores) | 1.52 | 4.62 | 0.98 | 1.04 | 0.69 | 0.50 |

The device never has a queue to speak of. **The busiest gateway's thread is 81 to 88% busy with the storm's
load alone,** and the nodes' 63 to 71%. Any bulk flow takes that gateway to 94% and more. Without any scan
or checkpoint, the best variant below still had a log p99 of 5.9 / 7.5 ms, and the others' write p99 was
2.5 ms or more. So the logs' own bursts cause most of the others' rise; the scans were the wrong guess.

We did not build an order by cost on the nodes. A group's log, the shared journal and each connection
are FIFO, the thread's time is spent before a request could be classified, and the scarcest thread is the
gateway's. Both targets need less time for each packet and byte, or several threads in each daemon.

### Each change's own gain

One build switched the variants within a run on that VM, for 2 to 5 s each, **once**. The VM's speed drifted
by as much as many differences, so only the large ones count. No run alternated with `b206e4c`.

| Cumulative change | Readers, MB/s, and the others' write / read p99 | Writers |
| --- | --- | --- |
| No neighbor | 1.79 / 0.92 | 1.41 / 0.92 |
| Before | 471, 1.63 / 1.13 | 315, 3.31 / 2.28 |
| A time constant of 8 round trips, and bursts no longer than the tolerated delay | 421, 2.02 / 1.58 | 417, 2.77 / 1.77 |
| 64 KiB of NBD data in each iteration. Not kept. | 406, 2.11 / 1.45 | 392, 2.76 / 1.87 |
| Instead, io_uring's workers copy it (`1c30010`) | 528, 1.47 / 0.96 | 460, 2.57 / 1.67 |
| That with one confirmation for each read request. Not kept. | 493, 1.69 / 1.21 | |
| With pieces of 128 KiB. Not kept. | 374, 1.61 / 1.13 | 325, 2.47 / 1.47 |
| With half the queued cost. Not kept. | 341, 1.23 / 0.73 | 242, 2.06 / 1.31 |

These p99 are medians over intervals of 100 ms. The last row is the other end of the trade-off: 1.5x costs
half the rate. We did not fit the constant to it. On half the cluster on Zen 5, in five alternating rounds,
the workers raised one reader from 283 to 327 MB/s, and lowered the others' p99 from 1.80 / 1.28 to
1.43 / 0.95. For a writer they made no clear difference there, and neither did 2, 8 or 32 round trips.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| The partial last block first (`fa59e5a`) | Over 700 KB, sum of the stages, ms | 8.1 | 7.7 |
| A window of 1.2 MB for bursts, not 512 KiB. 1 MiB was kept. | The same | 5.5 | 4.7 |
| Scans get a quarter of the queued cost. Counting the logs among the flows, which was kept, gives about half. | Log p99, ms, and scans, MB/s | 10.0 / 12.1, 854 | 7.0 / 10.0, 240 |
| A hash table of recent writes (`f01482f`) | p50 of a log of 128 KiB beside random writes at depth 64, ms | 9.8, 8.5 | 6.3, 7.4 |
| And a new log displaces no proven one | The same, with fio on three nodes | 9.0, 9.1 | 2.4, 2.7 |
| The probe of the base latency (`3f3b2af`) | Another gateway's write in `FairnessTest`, 0.42 ms when idle | 2.79 | 1.32 |

### Result

At `fa8c886`, one run on another Zen 3 VM, which was slower: its idle p99 was 1.66 / 1.07 ms. The first
column is from the first pass, on a third VM and without spare members.

| | Before | After |
| --- | --- | --- |
| Log p99 up to 256 KiB: idle / storm / checkpoint, ms | 10.5 / 11.7 / 18.3 | 10.2 / 8.7 / 15.5 |
| Up to 1 MiB | 13.7 / 14.2 / 21.8 | 12.5 / 11.5 / 17.8 |
| The other disks' write p99: idle / storm, ms | 3.83 / 4.61 | 3.42 / 3.49 |
| Scans, MB/s | 751 | 410 |
| Writing neighbors, MB/s, and write / read ratio (now phases of 6 s) | 368, 1.4-2.2 / 1.6-2.5 | 322, 2.5 / 2.1 |
| Reading neighbors | 362, 1.1-1.7 / 1.4-2.1 | 354, 1.3 / 1.5 |
| Beside 50 IOPS, share of the rate alone | 91% | 96% |

### Two defects that no scenario showed

**A gateway took its own queue for the base latency.** `2f7f848` had moved the quiet volume of
`FairnessTest` to the bulk volume's gateway, where it supplied unqueued samples. With it on the other
gateway and a FIFO device, the queue was 2.4 ms however busy that gateway was. Letting only lone pieces
raise the base was rejected on paper: small requests behind the same queue look lone too. The probe's first
form let the limit grow while the queue was empty, and its second skipped the limit's floor, which starved
four volumes in `OverloadTest`. It costs 1 to 5% of a flow's rate by calculation; one noisy comparison
gave 302 against 342 MB/s.

**A log was not recognized beside other writes,** since one entry held the last of them. This was the worst
gap in other traffic, as a database's background writer never stops. The rest, as the others' write p99
over idle, on the two VMs:

| | `f1f771c` | `fa8c886` |
| --- | --- | --- |
| One disk with 8 KiB at depth 128 | 1.9 | 1.8 |
| 60 volumes read 256 KiB at depth 4; 32 KiB | 2.1; 3.7 | 1.5; 3.0 |
| Bursts of 128 requests | 1.2 | 1.5 |
| Writes of 66,048 bytes at depth 16: random; sequential | 2.0; 1.6 | 1.7; 1.3 |

### Size

| | `b206e4c` | `ca3760f` | `fa8c886` |
| --- | --- | --- | --- |
| Limiters in the dispatcher and the NBD server, without the user's limits and the memory budget | 7 | 2 | 1 |
| `constexpr` durations in `src/gateway` and `src/client` | 50 | 34 | 31 |
| Lines there, without tests | 6,037 | 7,021 | 6,027 |

`a507ddb` removed 680 of those lines. A search for duplicate text found none; the duplication was in
mechanisms. Change queries, a standby's requests and ordinary requests each had a queue with its own
cancellation, failure and completion, and every session copied parts of its assignment.

## Open points

- Many volumes with requests of 32 KiB saturate a gateway, because small requests yield less.
- An open-loop disk with 8 KiB requests is throttled once its read rate times the queueing delay exceeds
  4.5 requests. The gateway cannot tell it from a closed loop.
- Jitter counts as queueing, since the base is a minimum. On a busy machine a flow therefore gets less
  than its own harm justifies: one disk with 64 KiB at depth 16 fell from 272 to 162 MB/s.
- A request is received whole before its first piece starts, and a read is answered whole. The payload
  of 1 MiB takes up to 1.5 ms on a saturated gateway. At depth 1 on an idle cluster, such writes got
  164 MB/s without the workers and 151 with them.
- Overload is tested in the simulator and in a model. The runs on 60 machines were not repeated.

## Two failures of the restored tests

Unrelated changes shifted the timing of `FairnessTest`, and two cases failed.

- **A window collapsed whenever its requests finished together.** Round-robin dispatch ends six requests of
  1 MiB at once. During that drain the limit followed twice the cost in flight down to 1 MiB, and regrew for 70 ms.
  At a round trip of 6 ms the flow got 38% of the devices. The limit is now compared with the cost in flight at
  the last dispatch, and the case passes its bound of 50%.
- **A mean of 20 requests was 1.434 ms against a bound of 1.428.** The next eight such means were 1.24 to 1.39 ms.
  Averaging over four times the interval passed, but a review found it less strict. The test now sends four times
  the requests in the original interval, with the same bound.

That longer trace showed a fault that is **not fixed**. After about 4 s beside the bulk writer, the other gateway's reader
at 10,000 IOPS stopped counting as latency-sensitive, presumably because it began to wait for its own window.
The tolerated delay rose from 0.09 to 0.95 ms and stayed there, and the quiet volume's mean from 1.3 to 2.1 ms. A first
guess, that synchronized requests suppress the probes, was wrong: the trace had one each second.
