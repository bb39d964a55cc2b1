# Slow hosts

## Problem

One of 20 `failover` trials with a hung device had a write of 1,442 ms. Also, nothing moved a primary
off a node that was slow but alive.

A primary with a hung device goes on committing through its backups until 16 MiB wait for the device.
It then refused a write with `kUnavailable`, which makes the gateway move on, but only if the group's
commit index was above its durable index. A group with no write since the hang got `kBusy`, and the
gateway retried there until the device returned. The backlog fills in about 0.6 s at that load, and
the hang lasts 2 s, which gives the 1.4 s. We found this by reading the code, and have no trace of
that trial. Under overload the same test sent any group away whose primary happened to be the slowest
of its three members.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| The node judges its own device | It cannot tell a failing device from an overloaded cluster. |
| The manager moves the primaries | It samples once a second, does not see a slow link, and may be down. |
| Move every copy off a slow node | It removes the step at 5.6 ms from the p99.9, but copies 4 TB for what may be a passing fault. |
| The gateway compares the primary with the other voters | Every reply already reports the device delay, and a handoff is an ordinary takeover. |

The protocol and its model are unchanged: a handoff only chooses another receiver for a request.
[node-health.md](node-health.md) describes the rule that has since replaced this one.

## Numbers

The worst of 20 hang trials fell from 1,442 to 6.6 ms, one full-size run each on an idle machine. The
median rose from 3.4 to 4.4 ms. Each of the node's groups now has a takeover on the path of one write.

The gain for the node that adds 5 ms was not measured alone. It should be small, because such a group
waits for both fast members whichever of the three leads it. With that node as the victim, a
full-size storm had no takeover at all, since the node led no group by then.

## What went wrong

- The first rule used whatever the peers had last reported. A gateway that only writes hears nothing
  from backups, so when all devices slowed down the peers still looked fast, and the primary moved.
  The simulator test for overload failed on it. A peer's report must now be under 100 ms old.
- Under saturation the rule made 150 to 180 handoffs in 12 s, because every node was the slowest in
  turn. Once the median commit is above 10 ms, the delay must also be four times that median. That
  left 4 to 24, in runs that also had the new backpressure of [overload.md](overload.md).
- The manager's balancer does not see a slow link, and would return the primaries for ever. It now
  notices a target that loses primaries within 15 s, and waits four times as long each time. In the
  simulator, the second 100 s with a slow link had 24 handoffs without this and at most 2 with it.
