# What a discard costs

## Problem

One guest's discard of 3 GiB made 48 to 102 writes of other disks late, in each of five trials, with a longest write of 28 ms.
At 256 GiB, their p99 was 26 to 75 ms. A trim of a 4 MiB extent frees up to 1,024 blocks on three nodes, but the gateway charged it
8 KiB, like any request without data. Three things followed:

- The window's burst of 1 MiB held 128 trims, or 512 MiB. Its maximum held 2 GiB.
- The window treats requests without data as small. Such a flow may keep eight times as much queued, and yields slowly.
- A span of a discard has a piece in each of eight groups, but only one of them was tested against the window.

## Options

| Option | Verdict |
| --- | --- |
| Charge 1/64 of the length | In a prototype, no write was late at 3 GiB. The discard took 70 ms instead of 25. |
| Charge 1/32 | With 64 GiB, a prototype's p99 fell from 51-68 ms to 6-9 ms, and to 2.5-2.7 ms once the nodes also freed slots in steps. |
| Have the primary report what it freed | Not built. It needs a new message field, and the first window would still be blind. |
| **Charge 1/32 in every use of a request's size, in a flow of its own** | Chosen |

The prototypes changed only the cost of a piece. Now the arrival, the whole span and the latency sample use the same charge, so
the window treats a discard as the large transfer that it is. A burst is one row of extents, 32 MiB, for any request size
(`DiscardTest`). Writes of zeroes take the same path.

One span costs 1.06 MiB. In the flow of ordinary writes, the volume's own page writes would wait for it and for the pause behind
it. So zeroings above 64 KiB have their own flow. The rule that orders overlapping writes now covers any number of flows: a write
joins the one flow in which an overlapping write waits, and is held if there are several.

## Cost

Holes are charged too, unless a [query](sparse-ranges.md) skips them. A discard starts at 32 MiB for each round trip instead of 512.
