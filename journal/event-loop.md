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

Chosen: 50 us, the smallest bound tried. Not measured yet: a whole cluster, where waits are longer
and a higher bound may win. The last column is weak evidence: it equals the 1-core column, so the two
loops probably shared a core.

## Decided without a comparison

- One `io_uring_enter` for each iteration submits and waits, with the next timer as its timeout.
  A 300 us timer fires 31-41 us late at p50 and 82-86 us at p99. That delay is also added to every
  operation of a profiled device whose loop sleeps.
- A timer that is over 1 ms late waits up to 8 iterations while the ring has more events, so that a
  descheduled process sees replies before timeouts.
- Multishot receives share 128 buffers of 32 KiB, so an idle connection owns no buffer.
- The kernel tears down a killed process's ring asynchronously, so binding a port and locking a
  device retry before they report "in use". The first limit, 500 ms, ended a fault run after 448
  faults on a loaded machine, so it is now 5 s.

## Polling beside CPU-bound threads

A full-size storm on a machine that was also compiling had an idle write p99 of 17 ms, even at nice
-19. The poll loop calls `sched_yield()`, and a yield to a CPU-bound thread gives away a whole time
slice. A sleeping loop would have preempted that thread. A hypervisor is exactly such a machine.

A poll that overruns its bound by 0.5 ms now suspends polling for a second. `bench storm --scale 0.1`
on 8 cores shared with 8 busy loops, alternating, with other load on the machine as well:

| Idle write p99, ms | Run 1 | Run 2 |
| --- | --- | --- |
| Always yield | 42.2 | 15.8 |
| Suspend after an overrun | 8.0 | 10.0 |

The busy loops ended during the last run, so its figure is the least comparable.
