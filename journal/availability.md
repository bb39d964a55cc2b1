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
- **A gateway that the manager cannot hear counts**, although it may serve. The manager cannot tell it
  from a dead one, and the cause says so.
- **A fenced source of a migration does not count** while its destination is up. Every live migration
  passes through that state.

## The invariant

`AvailabilityChecker` reads each attached volume through its gateway once a second, and shares no code
with the report. Ten statuses in a row that omit a volume whose reads do not succeed are a violation.
`CheckerRejectsAStatusThatHidesTheVolume` falsifies the status in two ways.

## Not detected

An idle volume whose gateway is cut off from the nodes, or whose primary is cut off from both backups, is
reported only 3 s after its next request. So is an idle source of a migration whose destination fenced it and died
while no manager ran. A gateway that restarts more often than every 3 s is not reported.
