# The hedge delay raised itself

## Problem

With [reserved terms](reserved-terms.md), simulated pauses of one node still left writes of 20 ms. Their groups had a paused voter and a
stalled device, but the third voter and the spare were healthy. Nothing had been hedged.

A secured write's latency includes the hedge delay, and was a sample for that delay. Once over a quarter of a primary's writes
needed the spare, each update multiplied the delay, until it exceeded the slow survivor's latency. That latency then kept it near 20 ms.

## Changes

Six simulated nodes, of which one adds 5 ms, with the stalls of `fiora` and 15,000 writes a second. Each healthy node pauses once for 250 ms,
among 131,000 writes. There are three seeds.

| | Above 10 ms | Above 5 ms | Longest, ms |
| --- | --- | --- | --- |
| Before | 3, 27, 6 | 332, 433, 335 | 20.7 |
| A burst of 1,024 hedged entries instead of 256 | 3, 27, 6 | 281, 423, 291 | 20.7 |
| Secured writes are no samples | 1, 6, 5 | 123, 186, 205 | 19.9 |
| **Both** | 0, 3, 1 | 5, 120, 55 | 12.0 |

My first guess was the budget, which alone changed no late write. It became the limit once the delay stayed low.

A cluster that slows down everywhere still raises the delay, because its writes commit before the spare answers. Under overload, the
larger burst adds 768 entries once, and the rate stays at one for every 8 writes. Neither change was measured on real processes.
