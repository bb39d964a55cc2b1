# A revert that never started blocked its volumes

**Found by** an independent tester (a model), on real processes.

**Symptom.** The manager died in the first phase of a consistency group's revert. While any two nodes were down, even nodes without a copy, attach and
snapshots timed out, and the error advised another revert.

**Cause.** A prepared grant was in doubt whenever two nodes of the cluster were silent.

**Fix.** There is no doubt if fewer than two nodes have missed the last merge, and a quorum has reported in each group of each volume with that grant or
in that consistency group. The error says that another revert discards the present contents.

**Tests.** `SilentNodesWithoutACopyBlockNoRequest` in `unstarted_revert_test.cc`. `RestoreJointRevertTest` covers the doubt that must remain.

**Cost.** None. The wait remains while a volume of the revert has no reported quorum, because a leader cannot tell a crash from a restore.
