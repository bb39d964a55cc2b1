# The event loop

## Problem

A write crosses four processes and a device. The rooflines said that waking a thread, not copying
or system calls, is the largest software cost. Yet 400 nodes must fit on one machine, and an idle
daemon must use no CPU.

All figures come from a throwaway program on a 32-core VM (Linux 7.3) that was compiling at the same
time (load average 16), two runs each. They rank the options; they are not benchmark results.

## Device operations on tmpfs

| Durable 8 KiB write, queue depth 1 | p50, us | p99, us |
| --- | --- | --- |
| io_uring, which hands it to a kernel thread | 60-65 | 89-137 |
| `pwritev2` on the loop's thread, completion in the next iteration | 1.6-2.0 | 2.1-2.7 |

Chosen: the inline call, with the same `RWF_DSYNC`, for a regular file on tmpfs only. It cannot wait
for a device unless the host swaps. Block device nodes are on devtmpfs, which reports the same magic
number, so the test also requires a regular file. Everything else uses `O_DIRECT` through io_uring.

## Polling before sleeping

An 8 KiB TCP echo between two loops, as p50 / p99 of the round trip in us:

| `max_poll_duration` | 32 cores | 2 cores | 1 core | 2 cores, 2 busy processes |
| --- | --- | --- | --- | --- |
| 0 | 80-84 / 120-223 | 73 / 137 | 18 / 43 | 19 / 49 |
| 50 us | 19-20 / 38-60 | 19 / 41 | 17 / 40 | 17 / 28 |
| 200 us | 13-19 / 22-33 | 20 / 36 | 17 / 38 | 17 / 24 |

CPU time per round trip also fell, from 67-75 us to 24-29 us: in this VM, sleeping and waking cost
more than a short poll. The poll reads the ring's flags and calls `sched_yield`, so that a producer
on the same core can run. It happens only while the moving average of recent waits is below the
bound, so a lightly loaded loop does not poll.

Chosen at first: 50 us, the smallest bound tried. A whole cluster needs more; see below. The last column is weak evidence: it equals the 1-core column, so the two
loops probably shared a core.

## Decided without a comparison

- One `io_uring_enter` for each iteration submits and waits, with the next timer as its timeout.
  A 300 us timer fires 31-41 us late at p50 and 82-86 us at p99. That delay is also added to every
  operation of a profiled device whose loop sleeps.
- A timer that is over 1 ms late waits up to 8 iterations while the ring has more events, so that a
  descheduled process sees replies before timeouts.
- Multishot receives share 32 buffers of 32 KiB, so an idle connection owns no buffer. Sockets that
  find none are re-armed in FIFO order; re-arming all at once starved some of a manager's 2,000.
- The kernel tears down a killed process's ring asynchronously, so binding a port and locking a
  device retry before they report "in use". The first limit, 500 ms, ended a fault run after 448
  faults on a loaded machine, so it is now 5 s.

## Polling beside CPU-bound threads

A full-size storm on a machine that was also compiling had an idle write p99 of 17 ms, even at nice
-19. The poll loop calls `sched_yield()`, and a yield to a CPU-bound thread gives away a whole time
slice. A sleeping loop would have preempted that thread. A hypervisor is exactly such a machine.

A poll that overruns its bound by 0.5 ms then suspended polling for a second. `bench storm --scale 0.1`
on 8 cores shared with 8 busy loops, alternating, with other load on the machine as well:

| Idle write p99, ms | Run 1 | Run 2 |
| --- | --- | --- |
| Always yield | 42.2 | 15.8 |
| Suspend after an overrun | 8.0 | 10.0 |

The busy loops ended during the last run, so its figure is the least comparable.

### A short time slice

"A sleeping loop would have preempted that thread" is not true of EEVDF, which lets a running thread
finish its slice. Since Linux 6.12, a thread can ask for a slice of 100 us with `sched_setattr`. A
throwaway program shared one core with a thread that computed for 3 ms in each 23:

| Long gaps of the loop, p90, us | Default slice | 100 us |
| --- | --- | --- |
| Yielding; the other thread is in the same scheduling group | 2,840 | 104 |
| Yielding; another group, as for another service | 3,050 | 2,120 |
| Sleeping; another group | 3,190 | 283 |

A cluster did not repeat that gain. At 2,000 IOPS on 8 cores, on a shared machine:

| Write p50 / p99, ms | Default slice | 100 us |
| --- | --- | --- |
| 8 busy loops | 1.87 / 8.1 | 1.75 / 7.7 |
| 2 busy loops | 0.63 / 1.10 | 0.65 / 1.04 |

The reason was not found. It was not adopted, because 5% is within the noise and its effect on 400 nodes
on one machine was not measured. It is worth trying again on a real hypervisor.

## The bound in a whole cluster

The echo test had misled: in a cluster no wait is under 50 us, so the loops never polled, and a write
paid for six wake-ups of 50 us. Six nodes and four gateways on tmpfs, on a shared machine:

| Bound | Write at queue depth 1, mean, us | Write p50 at 3,000 IOPS, us | Cores of all daemons at 3,000 IOPS |
| --- | --- | --- | --- |
| 50 us | 396 | 450 | 1.4 |
| 200 us | 190 | 324 | 3.5 |
| **500 us** | 151 | 274 | 5.6 |
| 1 ms | 126 | 232 | 7.5 |

Chosen: 500 us, the smallest bound that met the read target too ([data-path.md](data-path.md)). The
price is CPU time at moderate load, taken only from otherwise idle cores. After these runs, the cap on
one wait in the moving average rose from twice to four times the bound, so that a sparse request's
burst of events does not start the polling. An idle node then used 0.18% of a core and a gateway 0.06%.
The manager never polls, yet used 1.4%: it wakes for each heartbeat.

With a longer bound, one stray preemption cost a whole second of polling. Three rules for backing off,
as write p50 / p99 in ms at 2,000 IOPS on `nvme`, on 8 cores shared with 8 busy loops:

| Rule | p50 / p99 |
| --- | --- |
| Never poll | 0.89 / 6.5 |
| Suspend for 1 s after an overrun | 0.81 / 6.3 |
| A token bucket that allows 2% of the time to be lost in yields | 1.45 / 9.5 |
| The same with 0.3% | 1.07 / 31.9 |

The token bucket was the expected winner, and lost. Chosen: a yield over 0.5 ms suspends polling for
16 ms, and for four times longer, up to 4 s, each time that it recurs within 50 ms of polling. The idle
phase of `bench storm --scale 0.02`, one run each, shows no harm where cores are scarce:

| Write p50 / p99, ms | Never poll | Default |
| --- | --- | --- |
| 2 cores | 1.41 / 4.2 | 1.25 / 3.8 |
| 8 cores, 8 busy loops | 0.90 / 6.4 | 1.05 / 6.7 |
