# An eviction put two voters on one host

## Who found it

An independent tester (a model) of membership changes.

## How it showed

A host had two nodes. One stopped and was rebuilt, the other received moved copies, guests filled the cluster,
and the first returned. A fifth of the groups then had two voters on that host, with `health` ok. They
acknowledged writes with only that host running, and its loss took them.

## Cause

Each planner had its own test of a safe membership. An eviction replaces the rebuilt copy by a vacancy on the
failed node, and checked only that the group had no voter on that node. The cancellation of a move checked
nothing. A node could also take the host label of a retired member, which votes until its replacement has
committed. Nothing detected the state afterwards.

## Fix

`shares_host_with_voter` is the one test, and `GroupReconciler::change_voters`, through which every change of
voters passes, asserts that no change raises the number of voters that share a host. A group that already has
such voters is degraded and fails `node ok-to-stop`. The planner moves the less useful of the two, with the
space allowance of a second copy. A spare on a voter's host is replaced too.

Until that move has a target, such a group still acknowledges writes as before, because the nodes do not know
each other's hosts.

## Test

`MembershipSafetyTest` in `src/manager/membership_safety_test.cc`. The simulator's feature `shared_hosts`
checks the invariant on the stored memberships.

## Cost

A rebuilt copy is not evictable once another voter of its group has moved to the failed node's host. That host
then supplies the space instead.
