# `health` missed three kinds of unavailable volume

## Who found it

An independent tester (a model) of replication, and the simulator (seed 7320591 at `1cd4f67`).

## How it showed

- An idle volume whose three voters had all been replaced during one fill was only `degraded`, although no read could succeed.
- So was an idle clone whose origin had no reachable copy.
- The seed's volume was a clone, but that was incidental. It had been attached to a gateway that had just lost its link to the manager, and `status` did not name it.

## Cause

The assessment asked only for a quorum and a primary. A gateway that relays its heartbeats through the nodes
was trusted to report its faults, but it cannot report a volume whose assignment it has never received.

## Fix

A group without a reachable complete copy for 3 s makes its volume, and each clone that still reads from it,
unavailable with the new reason `no_complete_copy`. A volume of a disconnected gateway is `export_opening`
until a group has seen the attachment's grant.

A sweep of all 64 combinations of broken links among the manager and three voters then found a false
`unavailable` in 10. In each the manager heard neither of the two voters that served, so it had no report of
their link. Such a node now sends its links through its five relays, as a gateway does. Trusting the gateway's
silence instead would have hidden an idle volume without a quorum.

A new leader has no report of their members, and presumes that they can vote.

One case remains: a manager that hears neither those voters nor any of their relays has no source for that link.

## Test

`HealthTest`, whose three cases failed before the fix, `UnheardVotersTest` and `PartitionHealthTest`, whose last
case is an expected failure.

## Cost

One more reason in `status`. A node without a manager sends five small messages a second.
