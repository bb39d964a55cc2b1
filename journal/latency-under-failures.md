# Latency under a second failure, rack outages and gray nodes

## Problem

Noisy runs had shown a rebuild p99 of 8.9 times idle with a second failure, and ratios of 107 and 416 in [`gray`](false-verdicts.md). `rack` had not run at full size.

## The simulator

`OutageFixture` has the storm's twelve nodes and device model, but no CPU time, and here had 480 or 960 groups and up to 4,000 writes a second. At `07746da` it showed none of those figures. The longest write took
10.2 ms with a second failure, 14.7 ms with a host's two nodes and 11.5 ms with two racks in turn. Both gray conditions stayed within 1.1 times idle after their first second. So the guess of a stall in the protocol was wrong.

## Full size

`24126ca`, before inline writes and the new takeover, with TLS on an idle 32-core machine. No phase lost over 0.02 cores. Each row is one run, and the idle write p99 was 2.1 to 2.4 ms.

| Scenario | Write p99 / idle | Target | Longest write, ms | Target | Main cause of late writes |
| --- | --- | --- | --- | --- | --- |
| Second failure: storm, rebuild | **3.6, 4.7** | 3 | **199** | 20 | `primary_stall` |
| The same again | 1.9, 2.3 | 3 | **26** | 20 | `primary_stall` |
| One host of two nodes | 1.0 | 2 | 16 | 50 | `election` |
| A rack stops, returns, and another stops | 1.2, 1.0, 1.2 | 2 | **62**, 36, 27 | 50 | `device` |
| 100 Mbit/s, worst 5 s | 1.34 | 1.5 | 259, at the onset | | `commit_timeout` |
| A tenth of a core, worst 5 s | 1.24 | 1.5 | 14 | | `gateway_stall` |

**Gray.** Neither ratio recurred without stolen time, which supports the earlier guess of pauses of the machine. `status` named the causes after 1.1 and 1.5 s, and groups were degraded for 22 s.

**Second failure.** The median write rose to 2 to 7 ms for 1.5 s, from the second node's replacements on, so the nodes' threads were saturated. Nine nodes then lead the groups of eleven, and three kinds of work do not yield to requests:
the changes of voters, the last snapshot commits, and the [floor](../docs/pacing.md) of the groups with one complete copy. By calculation those are about 130 groups, whose 600 MB take 1.2 s at that floor, which matches. A profile at scale 0.2 showed only more
copying and encryption. The shares of the three were not measured apart. A lower floor was not tried, because it lengthens the time on one copy.

**Racks.** With three racks left, each spare shares a voter's rack and [cannot pair with that voter](bug-write-secured-in-one-rack.md). Beside the slow node, one stall of the third voter then made a write wait for the slow device.
Such a spare now goes to the slow voter's rack. In the simulator, with inline writes, that alone cut the writes above 3 ms from 54, 73 and 72 to 26, 52 and 27, of 150,000 in each seed. The write of 62 ms waited for a handoff, whose reason we did not find.
