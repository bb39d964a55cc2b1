# A partitioned gateway served a deleted snapshot under its successor's name

**Found by** an independent tester (a model) of gateways.

**Symptom.** A gateway and one node were cut off. `db@backup` was deleted and created again, and `nbdcopy` then copied
the old contents with exit status 0.

**Cause.** The gateway bound the name with its old assignment, and any one member answers for a snapshot that it still
has.

**Fix.** `NameChecker` holds a handle's requests until a member that has applied a new barrier has the snapshot, and the
base of a dirty bitmap. A new snapshot is acknowledged only after every group has committed the deletion, so the first
group suffices. To keep a snapshot readable from one copy, the manager can confirm instead: it proves its leadership
with a transaction, and sends the current assignments. Trusting a recently heard manager was rejected, because a paused
gateway would then depend on its clock.

**Test.** `StaleGatewayTest.PartitionedGatewayServesNoDeletedSnapshot`. Two more tests there read with only a quorum,
and with only a manager.

**Cost.** One log entry for each connection that reads a snapshot. Without a quorum its first read takes up to 0.5 s
longer. With neither a quorum nor a manager of 0.2.1, it waits.
