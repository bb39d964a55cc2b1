# A detached group peer blocked a restart without a manager

**Found by** an independent tester (a model) of gateways.

**Symptom.** `log` was detached by force while its gateway was down. The gateway restarted without a manager, and never
served `data`, of the same consistency group.

**Cause.** A volume's groups may have cut a snapshot that its peers' groups have not, so the peers wait for its fence to
learn that epoch. A refused fence never ends that wait.

**Fix.** The gateway reads the detached volume's epochs with barriers, and serves the peers if none is above their
clock. It must not raise the clock instead: the volume may have left the group, and an epoch from another counter would
cut the peers' next snapshots too early. So the peers still wait for a manager if that volume is ahead, or has been
deleted.

**Test.** `StaleGatewayTest.DetachedGroupPeerBlocksNoRestartWithoutAManager`.

**Cost.** One barrier for each group of the detached volume.
