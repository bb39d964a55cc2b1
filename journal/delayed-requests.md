# Delayed administrative requests

## Problem

A `volume detach --force` that the network delayed past its timeout ended a newer attachment. Requests
name their subjects, so nearly every request had this fault. With delayed requests, the simulator failed
37 of 100 seeds.

## Options

| Option | Verdict |
| --- | --- |
| Each command looks up ids and grants, and sends them | Code in every command, and `--all` would send 50,000 ids |
| A deadline by the wall clock | Depends on synchronized clocks, and misses a repetition after a failover |
| The manager asks the client to confirm | The confirmation can be delayed as well |
| The request carries the catalog's clock | Chosen. One more round trip, and one check for all requests |

The id allocator already orders creations. An accepted request takes an id from it too, and stamps its
subjects. The client keeps its first clock through every repetition, so a new leader refuses as the old
one would. It does not retry a refused request: the operator may have replaced the attachment from another shell.

A volume has one stamp for its attachment and one for its limits, and snapshots stamp neither. With a
single stamp, a nightly snapshot would make a concurrent detach fail.

## What stamps missed

- **A creation has no subject.** With stamps and the expiry below, 9 of 200 seeds still failed when clients
  gave up after 200 ms. In the three that were traced, a snapshot appeared after its deletion had answered "not
  found". The leader now remembers deleted names for as long as a request stays valid.
- **A request that conflicts with nothing** could still run an hour after its command had failed. The
  clock therefore has the leader's monotonic time, and expires after 4 s. A waiting client gets a new time.
- **A stamp in memory** was lost in a failover for `snapshot protect`, which saves its record before the
  stamp is set. The test with a failover found it. Snapshots and nodes are now saved with the stamp.

A volume's stamp is saved with its next change, so that attaching 12,000 volumes does not write 12,000
records at once. A request that changed nothing therefore orders others only until a failover.

## Under a manager of release 0.1.0

Seed 5008167 failed at `ca3760f`: a forced detach that was held for 6 s ended a newer attachment. The upgrade's
driver had rolled the manager back to version 1 at 15.17 s, and the request was issued at 15.81 s. So the client
sent it without a clock, as it must. That release's `DetachVolumes` has only `names` and `force`, so nothing that
a client can send makes it conditional. Refusing forced detaches until the managers are upgraded would block
the recovery from a dead hypervisor. The limit stays, and is documented.

The simulator now drops a held request only on connections to a manager of version 1. A new manager still
receives it, also at cluster version 1. The case is rare even with both features forced (400 such seeds passed
before the change): the delayer lets a client's first message pass, which for an old leader is the request itself,
unless it has to wait for an election.

## Details in release 0.3.0

The manual has a summary of these.

### Delayed commands

A command reads the catalog's clock before it sends a request that changes anything. The manager
refuses the request if another one has since created, deleted or changed what it names. So a delayed
`volume detach --force` never ends a newer attachment, and a delayed `snapshot delete` never deletes a
newer snapshot of that name. Requests of different kinds, such as a snapshot and a detach, do not
conflict, nor do two that ask for the same attachment or deletion. `snapshot create --all` omits the volumes
that were created after it, and those that are deleted, or lose the snapshot, while it runs.

A request that takes over 4 s to arrive starts only if its command is still waiting. One that has
started runs to its end, except that a later request for the opposite cancels a waiting attach, detach, migration or abort.
An unforced detach or an abort cancels nothing if it is refused.
A command repeats its request after a lost connection. A repeated creation fails if
an object that it may have created has been deleted since. After a failover, that is any volume, or any snapshot of its
volume, that is newer than the command.
