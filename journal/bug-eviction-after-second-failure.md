# An eviction removed the second live copy

## Who found it

An independent tester (a model) of membership changes.

## How it showed

One host had been rebuilt, and the cluster was 94% full. A second host died, and guests crossed the eviction
threshold within the 600 ms before its timeout. Some volumes never served again, although two complete copies
survived.

## Cause

An eviction changes the voters from {A, B, S} to {A, B, V}, where V is a vacancy on the dead node. The manager
trusted B's last report. Once A had appended the joint configuration, every quorum needed B or V.

## Fix

The manager first commits a generation with the same members, and evicts only when A and B both report that
they have applied it. That proves their processes, devices and links after the decision. A voter that is late
or in maintenance prevents the eviction.

Rejected:

- Testing only whether B is late narrows the window from 600 to 200 ms.
- Superseding the joint configuration is unsafe. B may have committed it, and {A, S} and {B, V} are then disjoint quorums.
- Dropping S's blocks while it stays a voter needs the same proof, or it too removes a second copy. It also needs a new store record, and every overwrite takes the space again.

If B dies after its confirmation, the result is that of a death just after the eviction: a group with two
voters has lost one, and waits for B or V. No eviction can avoid that, since its purpose is to leave two
copies. `volume salvage` reads the group.

## Test

`EvictionTest` in `src/manager/membership_safety_test.cc`.

## Cost

An eviction takes one more commit and up to one more heartbeat of 100 ms. A write that outruns it waits that
much longer. While a group's other voter is in maintenance, its copy is not evicted.
