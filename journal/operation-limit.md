# A limit on background operations

## Problem

The floors counted bytes. On data from random 4 KiB writes, 20 MB/s for each survivor is 4,900 reads a second. On devices
that a cgroup limited to 3,000, a rebuild raised the guests' read p99 from 1.0-1.5 ms to 5-65 ms. The rate controller could not
help: its minimum was above the limit too, and it drops a long pause as a stall.

## Options

| Option | Verdict |
| --- | --- |
| Floors in cost, with 8 KiB for an operation | By calculation still 2,500 reads a second beside the guests'. It also takes the floor from every fast device: 14 MB/s instead of 25 in [pacing.md](pacing.md#the-floor-under-saturation). |
| An operation's cost that adapts | It and the rate would both react to one signal. Not built. |
| Cut only after two or three pauses in a row | By calculation, two random stalls within 250 ms hit some node in two storms of three. Three cost a throttled device too many pauses. Not built. |
| **A second bucket for operations, cut at every pause, and held longer each time that the pause recurs** | Chosen. A random stall costs a quarter of the rate for 100 ms. A throttle is met again after 0.1, 0.8, 6.4 and 51 s. |

The limit starts at 2,000 a second or at the foreground's own rate, and rises by 25% in each 100 ms in which it is used. So a busy
fast device needs no slow start. A pause is a foreground operation 3 ms above twice the baseline's tail. It counts only if background
work made at least a fifth of the operations, and the thread neither stalled nor was saturated. A saturated thread hides
pauses, so there the floors stay in bytes unless a limit is being held.

## Results

In virtual time, with 3,000 operations a second in slices of 100 ms, 500 of them the foreground's, and steps of eight operations of 4 KiB:

| | Write p99, us | Background operations a second |
| --- | --- | --- |
| No background work | 581 | 0 |
| The first 3 s | 630 | 1,700 |
| The next 60 s | 565 | 2,000 |

With `fiora`'s stalls and no throttle, the same steps got 71 MB/s, or 17,000 operations a second.

On four loop devices that a cgroup limited to 3,000 reads a second, with 1,000 IOPS of guests, four runs had a read p99 of 1.6, 1.5, 1.7 and
1.5 ms in the rebuild, and 1.7, 1.3, 0.8 and 0.7 ms idle. They rebuilt 29 to 32 MB/s in all.

## Open

- Each probe above a real limit delays requests for up to 20 ms, once a minute in the end.
- A throttle on bytes is met in the same way, and the limit then depends on the steps' size.
- Each scheduler has its own limit, so threads that share a device find it separately.
