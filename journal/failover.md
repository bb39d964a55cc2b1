# Failover driven by the gateway

## Problem

No write may take more than 10 ms when its primary is killed, paused or cut off. Healthy devices
stall for 20 ms now and then, and a commit waits whenever two of a group's three stall together. A
takeover needs durable writes on those same devices, so it only adds to that wait.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
| --- | --- |
| One deadline for each request | It must be under 10 ms for a dead node and over 20 ms for two stalled devices. |
| Heartbeats every millisecond | An idle gateway would never sleep, and each node would answer every gateway. |
| Ping a node only while it owes a reply | A ping needs no device, so it separates the two cases. It costs nothing while replies arrive. |

## Mechanism

- A failed connection makes a node suspect at once, for all groups.
- After 1 ms of silence the gateway pings the node, and 2.5 ms later it is suspect. Both grow with
  the round trip. Another node must have been heard in between, and the gateway pings one if needed.
  So a gateway that is cut off, or a cluster that is slow everywhere, causes no takeover.
- A suspect that answers within 200 ms was only delayed. Each such case lengthens the pong timeout
  for all nodes ([overload.md](overload.md)).
- A primary that answers pings has 62.5 ms to commit something. This doubles with each expiry and
  follows the observed commit time, so a slow device cannot cause a livelock.
- Requests never go to a suspect. It is pinged at most every 10 ms while requests want it, and is
  cleared by one prompt pong.
- Every request names the last known term. The primary ignores it, and any other member takes it as
  a takeover request, so following a hint and replacing a primary are one code path.

## Numbers

The write that meets the fault, in virtual time, against the fake nodes of `failover_test.cc`. They
elect instantly, so these show the detection and the resend. A real takeover adds its pre-vote, its
vote and a commit.

| Fault | Round trip | Write |
| --- | --- | --- |
| Primary killed | 0.2 ms | 0.25 ms |
| Primary paused | 0.2 ms | 3.75 ms |
| Primary paused | 2.5 ms | 9.4 ms |
| Primary answers only pings | 0.2 ms | 62.6 ms |
| Devices stall for 25 ms | 0.2 ms | 25.1 ms, no takeover |
| All nodes paused for 30 ms | 0.2 ms | 30.1 ms, no takeover |

With a 2.5 ms round trip, a real takeover therefore exceeds 10 ms.

## What went wrong

- The first commit timeout recognized a descheduled gateway by a timer that was late by a quarter of
  the timeout. A test that paused the gateway repeatedly for 5 s got a takeover: the first pause had
  raised the timeout to 4 s, and the next one no longer looked late. Now every expiry is followed by
  one short extension, and nothing has to be recognized.
- A session id for each process is not enough. A volume that is removed and listed again under one
  grant would restart its sequence numbers under an accepted fence, and the primary would acknowledge
  new writes as duplicates. The id is drawn for each attachment, so the groups refuse the second
  fence and the gateway raises its restart count. This was found while designing, and has a test.

## The first real storms

The [baseline](baseline.md) broke P5 over the rebuild interval. Its p99 sat at 5.6 ms, the latency of
the slow node, because groups with that node as a survivor waited for it until the dead voter was
replaced. Three changes followed:

- A group with a slow survivor replaces a voter after a third of the node timeout, 200 ms. A shorter
  timeout for all groups would do the same, but every pause of 200 ms would then start a whole
  rebuild.
- A candidate that one voter refuses releases its requests after 1 ms. It used to wait 100 ms for the
  dead primary's answer. We suspect that this caused the longest writes of 57 and 65 ms, through a
  race between the gateway's takeover and the manager's, but did not trace it.
- Polling stops beside CPU-bound threads ([event-loop.md](event-loop.md)).

`bench storm`, alternating on one idle machine. The changes were not measured one by one, and
`d5e1250` also has unrelated fixes.

| ms | `baseline`, three runs | `d5e1250`, three runs |
| --- | --- | --- |
| Write p99 during the rebuild | 5.81, 5.68, 2.40 | 2.85, 2.78, 2.74 |
| Storm write p99 | 1.80, 1.60, 1.84 | 1.80, 1.80, 1.46 |
| Idle write p99 | 1.51, 1.58, 2.01 | 1.69, 2.09, 1.35 |
| Longest write | 31.2, 22.7, 21.5 | 21.5, 23.2, 23.3 |

The step is gone in all three runs, where the baseline was on it in four of its six. The other rows
do not differ beyond their spread.

One of 20 `failover` trials with a hung device had a write of 1,442 ms. [slow-hosts.md](slow-hosts.md)
explains it.

## Replacing early, copying late

`storm --pause-second-node` broke P5 by a factor of 100. The second node paused when the first byte
was rebuilt, which was 200 ms after the fault, for the groups with a slow survivor. The other groups
still had the dead voter, and the 4.5% of them that were also on the paused node stopped for 2 s.

| Option | Assessment |
| --- | --- |
| A node timeout of 200 ms | Every pause of 200 ms starts a whole rebuild. |
| No early replacement | The first bytes would still arrive while other groups are being replaced, and the slow survivors' step returns. |
| Replace every voter at 200 ms, and defer the backfill to the node timeout | Built. A short pause costs two membership changes for each group and copies only changed blocks. |

The manager renews the deferral as a lease, so a lost manager cannot stop a rebuild. Maintenance and
mass failures use the same lease. A cancelled replacement used to go on filling until it was deleted,
beside the catch-up that it waited for. A member that is not a voter now fills nothing.

| `storm --pause-second-node` | Idle p99, ms | Rebuild p99, ms | Longest write, ms |
| --- | --- | --- | --- |
| Before, scale 0.4, shared machine | 3.17 | 996 | 2,175 |
| After, the same | 1.55 | 1.73 | 14.5 |
| After, full size, idle machine | 1.25 | 2.26 | 31.4 |

One run each. The idle p99 fell through other changes, above all polling. A second failure within
about 300 ms of the first still stops the groups on both nodes, as P4 allows.

## Full size, at `a1e3dc5`

One run each on an idle machine.

| Write latency, ms | Idle p99 | Storm p99 | Rebuild p99 | Longest | Late disk-seconds, idle and storm |
| --- | --- | --- | --- | --- | --- |
| `storm` | 1.08 | 1.26 | 2.12 | 53.5 | 0.31%, 0.99% |
| `--victim slow` | 1.01 | 1.03 | 1.24 | 9.4 | 0.16%, 0% |
| `--pause-second-node` | 1.25 | 1.39 | 2.26 | 31.4 | 0.04%, 1.11% |

| `failover`: longest write of a trial, ms | Median | Worst of 20 |
| --- | --- | --- |
| Kill | 4.8 | 6.6 |
| Pause | 5.1 | 6.9 |
| Hung device | 4.4 | 6.6 |

The gateways gave these causes for the 62 late writes of the plain storm:

- 19 `device`. Two of a group's devices were slow or stalled, or the third voter was dead.
- 16 `election`. With the slow node as a survivor, the vote and the commit take 5.3 ms each.
- 27 `silent_primary`, stalls and network. We did not find what stalled those processes, and so
  cannot explain the write of 53 ms.

Two ways to shorten the elections were not built. The gateway could take over a suspect's idle groups
before their next write, but a false suspicion would then move every primary of a node. The vote
could carry the first entries, which changes the protocol and still takes 9.5 ms.

The idle phases had 14 to 121 takeovers among 2,880 groups. One suspicion moves every group that
has a write in flight. Of the 61 late writes in those three phases, one had the cause `election`.

## Early takeovers

The late writes of a half-size `storm --pause-second-node` had two causes. About half had waited for
the slow node twice, 6 ms for the vote and 6.5 ms for the commit, up to 260 ms after the fault: each
was the first write of a group that the victim had led. The others met a stall of one survivor before
the dead voter was replaced, or two stalls together.

The objection to taking over idle groups was the cost of a false suspicion. So the gateway does it
only for the groups that it has written and that have a survivor with a device delay above 3 ms, and
not while the typical commit is that slow. A write that arrives during this election still waits
for it. One run each on 18 reserved cores of a shared machine:

| Half size, in the storm | Late writes: `election`, `device` | Rebuild interval's p99.9, ms | Late disk-seconds, % |
| --- | --- | --- | --- |
| Before | 13, 37 | 11.7 | 1.19 |
| After | 0, 34 | 7.6 | 0.63 |
| After, with this switched off | 14, 58 | 11.2 | 2.06, in a disturbed run |

## Early takeovers with a spare

With a [spare](spare-member.md), a write after an election no longer waits for the slow survivor a second
time. We compared three designs in a simulated storm: 12 nodes, 2,880 groups, 60,000 IOPS, the delays and
stalls of `fiora`, and a snapshot of every disk. The simulator has no CPU cost.

| Design | Late writes of each seed | Writes that waited for an election |
| --- | --- | --- |
| A queued barrier for groups with a slow survivor (`9ea34e9`), with a longer warm-up | 1, 4, 3 | Not counted |
| An unqueued barrier for every idle group, after 15 ms (`ab22b30`) | 6, 2, 0, 1, 1, 1, 3, 3 | 72 to 96 |
| The same, and the hedge starts at once after an election | 1, 5, 3, 3, 1, 1, 6, 1 | 76 to 87 |
| None | 12, 0, 1, 1, 1, 4, 4, 1 | 141 to 157 |

The last three rows count only the cause `election`. The queued barrier caused late writes of its own: one
that arrived behind it waited for the vote, the barrier's commit and its own, 12 to 15 ms. The unqueued one
halves the exposure, but a device stall during its burst of elections then meets many of them. The
differences are within the spread, so `818f731` removed the mechanism, which also spares the primaries
of a node that only pauses. A group without a spare again waits twice for a slow survivor, once.

The immediate hedge was kept. A resent write is a duplicate without data, whose size class had a hedge delay
of 5 ms, so it took 15.5 to 17.3 ms. It now takes 10.6 to 11.4 ms.

Two causes remain, each with one or two writes a run:

- A write in the first 1.5 ms, to a group with the slow survivor: 3.6 ms of detection and 6.5 ms of election.
- An election that meets a device stall. Both votes must be durable, and the spare stores none.

Only a vote that needs no device would remove them.

## Details in release 0.3.0

The manual has a summary of these.

### What reacts, and when

| Fault | After | Reaction |
| --- | --- | --- |
| A primary's connection fails | At once | The gateway asks a backup to take over. |
| A primary is silent while another node answers | 3.5 ms | The same. |
| A primary answers pings but commits nothing | 62 ms | The same. |
| A read is slower than 1.5 times the recent 90th percentile | 0.3 ms or more | The gateway also asks another copy. |
| A primary's node is slow, or its device hangs | 100-300 ms, up to 0.8 s under load | The gateway hands the group to the fastest voter. |
| A node is slow | 0.6 s for a device, 3-7 s otherwise | `status` names it and the cause, and the manager moves its other primaries, in each group in which two voters' devices respond. |
| A node sends no heartbeat | 200-600 ms | Its voters get replacements at an even rate, which acknowledge new writes. Groups with a slow voter are first, then the largest. |
| The node is still silent | 600 ms (`node_timeout`) | It is down, and the replacements start their backfill. |
| A voter lags on a node that is up | 30 s (`member_timeout`) | It is replaced. On a node that has been slow for a third of that time, it is replaced at once. |
| A node with incomplete copies receives no data for them | 30 s (`member_timeout`) | They are replaced, and the manager logs the node. |
| A new group waits for a hung device | 1 s | It is placed on other nodes, if three hosts remain. |
| A node stays slow | 5 min (10 times `member_timeout`) | Its copies move away, two at a time. |

A node that returns before its replacement is complete takes its place again, unless it is slow. It
receives only the blocks that changed, and the backfill stops. The backfill also waits during
maintenance and during a mass failure, unless the group has fewer than two complete voters.

A mass failure begins when three or more hosts have silent nodes, and those are over a third of all nodes, or all
nodes of over a third of the hosts. While a whole rack is silent, the limit is 40%. Silent hosts then keep their members while others are returning, and for 30 s after the last return.

### Overload

Requests beyond the cluster's capacity wait in their gateway, with the cause `volume_queue`. Each volume
keeps its base load, and those that send more take turns.

Takeovers, retries and new connections add to an overload, so the timeouts grow with it. A real
failure is then detected later.

| Timeout | Grows by | Up to |
| --- | --- | --- |
| Silent primary | 8 times the queueing delay in the gateway's median commit | 0.5 s |
| Silent primary | Half, plus 0.5 ms, for each suspect that answers within 200 ms. This halves every 2 s. | 0.5 s |
| No commit | To 32 times the gateway's median commit | 4 s |
| Election | Twice the delay of a voter that has answered after a timeout | 4 s more |
| Read | Its hedge, timeout and retry delay follow the recent 90th percentile. | 4 s |
| Silent connection to a node, 2 s | 8 times the silent primary's timeout | |
| Silent connection to the manager, 1 s | 1 s at a time, while the event loop is over two thirds busy | 3 s |
| No heartbeat | 4 times the recent peak delay of the median node's heartbeats. A node's own peak delays only its replacement. | Twice `node_timeout` |
