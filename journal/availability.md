# Health from whether volumes can serve

## Problem

At b206e4c, `health` was `unavailable` only if two voters of a group were down or unverified, or a
group had lost committed writes. Trials found guests that hung or got `EIO` under `ok` or `degraded`: a
vote floor that blocked every election, an export that a dead process had fenced, a cloned gateway, and
a gateway that could not write its state file. The status described nodes, and these faults were elsewhere.

## Options

| Option | Verdict |
| --- | --- |
| Add a rule for each known cause, such as vote floors in the members' reports | Misses the next cause. Not built. |
| Probe every volume periodically | 400,000 groups at 50,000 volumes, and an idle group must cost no message. Not built. |
| Observe outcomes at both ends | Chosen |

Gateways report the oldest request or fence in flight, the last failed request, and ended exports. That
is one visit for each volume and request in flight, twice a second. It replaced a scan of all groups.

For idle volumes the manager already has a probe: it sends a barrier to every group without a primary.
A group that still has none after 3 s cannot elect, whatever the reason. A status visits only unsettled
groups, the groups of full nodes and the volumes of dead gateways, 1,024 in a step.

## Decisions

- **3 s.** A takeover takes milliseconds, a node's timeout 0.6 s and a gateway's 2 s.
  `AvailabilityTest.OrdinaryFailoversAreNeverUnavailable` polls every 50 ms through each of them.
- **The age of a piece, not of a request.** Zeroing a volume or waiting for an IOPS limit takes long and
  is no stall.
- **A full node counts, also for an idle volume.** QEMU pauses its guest after `ENOSPC`, so the gateway
  sees one failure and then silence.
- **A gateway that neither the manager nor its relays hear counts.** Nothing tells it from a dead one.
- **A fenced source of a migration does not count** while its destination is up. Every live migration
  passes through that state.

## The invariant

`AvailabilityChecker` reads each attached volume through its gateway once a second, and shares no code
with the report. Ten statuses in a row that omit a volume whose reads do not succeed are a violation.
`CheckerRejectsAStatusThatHidesTheVolume` falsifies the status in two ways.

## Idle volumes, and a manager that is cut off

Outcomes need requests. The first version missed an idle volume behind a partition, an idle source whose
migration's destination had fenced it and died, and a gateway that restarted before it could report a stall.
It also said `unavailable` in 8 of 79 samples of random partitions in which no request stalled.

| Option | Verdict |
| --- | --- |
| TCP keepalive | A paused process answers it, and two backups of a group may have no connection. Not built. |
| The manager asks a gateway to commit barriers in doubtful groups | Exact, but something must first raise the doubt. Not built. |
| Ping each link, and let the manager map links to groups | Chosen |

Each node and gateway pings each node once a second, and at most 160 a second. The cost does not depend on
the groups. By these constants a broken link is reported within 4.5 s up to 160 nodes, and 10 s at 1,000.
A status visits the groups of only those processes that report one.

The gateway first sent these pings through its failure detector, which suspects a node after 3.5 ms. That caused a
takeover in `RequestsNoTakeoverAfterTheGatewayWasPaused`, and any idle node's short stall could have done the same. Now only
a ping that follows an unanswered one arms the detector.

The same reports remove the false verdicts:

- **Two voters that only the manager cannot hear** still form a quorum if the third and the gateway hear one.
  That needs a recent answer, not just the lack of a complaint, so a report has two lists, at 0.3 s and at 3 s. Two
  dead nodes are now reported up to 1.3 s after their death instead of 0.6 s, and later in a large fleet.
- **A gateway that hears no manager** sends its faults and links through the five nodes that already relay
  its [identity](cloned-daemons.md). Calling it `degraded` without those would have hidden its real stalls.

The other two cases needed no pings. Members report each new grant, so the manager sees the destination's fence; that
adds one report for each member at an attach or detach. And the manager counts a gateway's short runs: an operator's
single restart is not one.

## Not detected

An idle volume is reported only 3 s after its next request if two of its devices hang, or if its links drop only
large packets. A volume counts as unavailable, although it may serve, if the manager hears none of a group's nodes.
