# Decisions that depend on links

## Problem

`node ok-to-stop` took the absence of a bad report for evidence that a link works. With 20 nodes under load, it approved the
third voter 2 s after the link between the other two was cut. The simulator shows two causes, and neither needs load:

- A link is reported as unreachable after 3 s of silence, up to 4 s after the cut. Load only hid that for the links of a primary, which reports a
  lagging backup after 1 s. Four nodes have the same bug.
- Two backups exchange no request. Above 17 nodes they [do not ping](ping-mesh.md) each other either, so the approval lasted as long as the cut.

A forced removal ignored links. An eviction had both remaining voters apply an entry, which proves no link between them if the evicted
voter is the primary. A move accepted any pong of the last second. A device that had hung for under 3 s counted everywhere.

## Decision

All four decisions ask `LinkChecker` for evidence that is newer than their start. The manager draws a random token for each link. Its source writes to its
device, sends an `Echo` of 12 KiB with that token on the connection that carries requests, and reports the answer. The token orders
the evidence after the request without a clock. Gateways answer the same probes.

| Option, by reasoning | Assessment |
| --- | --- |
| Ping every node that shares a group | At 400 hosts that is nearly the whole mesh again, and the evidence is still seconds old. |
| Wait for the periodic reports | Each answer takes 2 s, and idle links stay unknown. It remains for a gateway that only relays its heartbeats, and below cluster version 4, where all nodes ping each other. |
| Commit an entry without the stopping voter | Exact, but it needs an election in every group that the node leads, for a read-only command. |
| **Probes on demand** | Four round trips for each group, shared by the groups of one pair of nodes. No background traffic, apart from 10 s of pings after a probe. |

A link has one outstanding token. A new one for each request would let frequent requests cancel each other's probes.

## Cost and limits

A refusal because of an unreported fault takes 4 s, and more in a large cluster. A probe opens a connection that then stays open, as the stop itself would. Below cluster version 4, moves start 2 s later. The other decisions wait 4.6 s, the time in which a node reports
an idle device as hung: with 2 s, `node ok-to-stop` counted such a device. That report is from reads, so a device that stalls only writes still counts there. A move checks only links between nodes. `status` sends no probe. Nothing covers a link that breaks after its probe.
