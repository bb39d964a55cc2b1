# The spare member

[The rules](../docs/internals/replication.md#the-spare) are in the manual, and [their verification](spare-model.md) has its own entry.

## The problem

A write commits on any two of three voters, so it is late when two devices stall together. That was 20
to 70 writes in a million above 10 ms in `storm`, with no failure. A queueing model with no software cost
gives 22, so no tuning could help. It gives none with a fourth member that stores only the late writes.

## What the spare's copy counts for

| Option | Verdict |
| --- | --- |
| The entry commits on any two of four | A voter can then skip an entry that only one other voter holds. The spare becomes a source for fills and repairs, and counts in lost verdicts and in retirement. Not built. |
| The gateway completes the write early, but keeps it pending and locked | The next log write to the same block would wait for the stalled devices. Not built. |
| **The entry is acknowledged early, and commits as before** | Chosen. It stays in the log tails, so gaps, installs, retirement and space credits keep their rules. |

The price is a second position in the gateway. A read's watermark commits entries, so it must stay a
committed position. Reads overlay the secured mutations from memory, since waiting for their commit would only move
the stall to the read of a partial block.

The spare does not vote. [The three ways to elect](spare-model.md#three-ways-to-elect) were compared in the model.

## The spare's storage

It is an ordinary stored replica, for which applying an entry frees its slots. That took about 20 lines in the store, and
reuses checkpoints, the proof of torn writes, rollback detection and the manager's commands. One log for all
spares of a node would save memory, but needs each of those again. An idle spare measures 2,720 bytes of heap, over 10,000
of them: 1.1 MB a node at 400,000 groups on 1,000 hosts. A primary grows by 192 bytes.

## Why voters record a hedge

After a power loss with the spare's host missing, a voter's unreadable entry is either torn, or a secured write
that has rotted.

| Option | Verdict |
| --- | --- |
| Drop it once all voters answer without it, as before | Returns older data after two faults that the protocol reported before. |
| Always make it a doubtful write | Every ordinary tear would wait for the spare, and fail if that never returns. |
| Write a marker after the entry is durable, and count the copy only then | Proves rot, so no new doubt arises. But two serial writes on the 5 ms node take 10.6 ms, which would be about 1.8 late writes in a million. |
| **Write the marker together with the entry** | Chosen. Only a tear of a hedged entry needs the spare. The marker also keeps the vote floors of all other restarts as they were. |

## Results

These are from the simulator, which has no CPU cost. `DeviceStallFixture` has 12 nodes, 96 groups and 4,000 writes of 8 KiB a
second. The runs gave devices 200 to 380 µs with a tail to 630 µs, a 20 ms stall every 4 s, and one node 5 ms
more. The round trip was 120 µs. "Without" is the same build with hedging refused.

| 3 runs of 100 s, 1.2 million writes | Without | With the spare |
| --- | --- | --- |
| p50 and p99, ms | 0.51 and 0.71 | 0.51 and 0.71 |
| p99.9, ms | 5.65 to 5.76 | 1.23 to 1.24 |
| p99.99, ms | 7.0 to 7.5 | 1.39 to 1.40 |
| Writes above 10 ms | 54, or 45 in a million | 0 |
| Entries sent to the spare | | 0.5% |
| p99 of the second in which a node stops, ms | 0.77, 5.43, 4.54 | 0.80, 1.08, 1.18 |

Two later changes each removed a cause of late writes after a failure. These runs have 30,000 writes a second.

| 30 stops of a node, no stalls | Without | With the spare | Also hedging at once after an election |
| --- | --- | --- | --- |
| Longest write of a stop: median, ms | 4.8 | 4.8 | 4.8 |
| The five worst, ms | 13.4 to 16.9 | 8.4 to 11.5 | 7.0 to 10.1 |
| Writes above 10 ms | 38 | 7 | 1 |

| 10 stops, with one device always stalled during the replacements; 121,000 writes | Without | With the spare | Also hedging in a joint configuration |
| --- | --- | --- | --- |
| Writes above 10 ms | 1,923 | 34 | 22 |
| Of those, with the cause `device` | 1,875 | 33 | 7 |

Twelve of the last 22 had the cause `redirection`, probably all in one stop. That was not investigated.

| Groups that stall, of 96 in each trial | Without | With the spare |
| --- | --- | --- |
| Two of 12 hosts die, 8 trials | 4.5%, calculated | 5.2%; calculated 4.5% |
| A power loss with one host missing, 4 trials | 0 | 0 |
| A power loss with two hosts missing, 8 trials | 4.5%, calculated | 9.2%; calculated 9.1% |

The last row is the design's cost. A group whose voter and spare are both missing cannot know whether they held an
acknowledged write. It also waits if both are reported lost, because only a salvage tells the operator what may be missing.

### Real processes

Two runs of `storm` with TLS, on a quiet Zen 3 machine at commit 08ac62f, had 0 and 3 late writes in the 900,000 of the idle phase,
and 3 and 4 in the storm. Nearly all waited for an election: 3 and 6 a run, against a target of 2. p99.9 was 2.27 and 2.18 ms, where
it had been about 6. One run of `commit` had no late write while idle, and 68 in 861,000 in the storm, which misses its target. Those
were stalls of processes and takeovers during the rebuild.

In a profile of `storm`, the hedger, the spare and all timers together had 809 of the daemons' 264,737 samples. That omits the
kernel's share of the timers and of the hedged packets. No pair of runs with and without spares was quiet enough to compare.

## The hedge delay

The same setup, with runs of 20 to 30 s. Each cell has p99.9 in ms and the share of hedged entries.

| Delay | Round trip of 120 µs | Round trip of 2.4 ms | Devices 6 times slower |
| --- | --- | --- | --- |
| No hedging | 5.65 | 10.16 | 5.95 |
| 1 ms | 1.55, 0.2% | 10.17, 12.5% | 5.70, 12.5% |
| 1.5 times p90, as for reads | 1.28, 0.3% | 9.27, 0.2% | 5.70, 0.5% |
| **Upper quartile plus three interquartile ranges** | 1.24, 0.5% | 8.28, 0.2% | 5.51, 0.9% |

A constant spends the whole budget on timely writes as soon as the hardware differs. A multiple of a percentile also multiplies
the round trip, which has no variance. At 2.4 ms the last two rules had 3 and 8 late writes in 80,000, against 115
without hedging, so that count does not favor the chosen one.

## What the first version got wrong

The model and the simulator found most of these.

- A voter with an old disk lost its hedged position for good. It now keeps its vote floor instead.
- A spare that returned after a doubtful write had committed learned of that commit, and dropped the only intact copy.
- The spare offered its entries only if its promise exceeded their term. A lagging voter's seal can be lower.
- In a joint configuration, a restart waited for the incoming voter, which can share the old spare's host.
- Only the watermark kept a member with an undetected rollback from leading, and it omitted secured writes.
- Joint configurations were excluded as too short to matter. But each needs both survivors of a failure, so a single stall made writes late.
- With the primary's and a backup's device hung, the gateway handed off a primary that was securing writes, and the election stalled.
- A release had no reply, so the transport would have reset an otherwise idle connection after 3 s.

## What remains

- A takeover needs a durable vote from both survivors. With the 5 ms node among them it ends near 10 ms, and with a stalled one after 20 ms.
- Nothing is hedged from the commit of a joint configuration to that of the final one.
- The spare does not help when the primary's process or the gateway stalls.
- A group waits for its silent voter if the spare's entry is unreadable, and no restarted voter's log ends at its predecessor.
