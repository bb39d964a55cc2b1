# Right disks needed a salvage after a restart or a change of the leader

**Found by** the authors (models) of the rules for [a right disk's return](bug-right-disk-rolled-back.md) and for [restored lists](bug-restored-superseded-list.md), as the price of those rules.

Two nodes had started on old images, which never voted, and then on their right disks. Their common groups stayed unavailable in two cases.

## Both nodes restart again before the group serves

**Cause.** An exempt voter must never count as intact. It ensured that by keeping its old mark, which made its next start a rollback.

**Fix.** From version 5, the restart record has `is_former_disk`, and the old mark is cleared. Each later start compares its own mark, so an image of the waiting
right disk is still detected. If that finds no rollback, the voter continues as without a manager's record. For its peers the restart is then a pause of the exempt process.

Such a voter also answers like a rolled-back one about a doubtful write. It used to await a comparison that never came.

Keeping the former disk in the catalog instead needs no stored field. But the voter's one mark would have to be both the old one and that of the
earliest uncompared start, so a start without a manager could hide a rollback.

## The leader changes between the two images

**Cause.** A leader cannot tell a failover from a restore of etcd. So it dropped each inherited former disk when it recorded another, since the list might be stale.

**Fix.** The process that receives the confirmations knows the list too. A leader that has created or verified a list sends it with each registration's reply. The node adds each
member that asks to be listed, and repeats the list when it registers again. The next leader merges it, and counts that former disk as its own. If the second image has registered first,
the leader brings back the former disk that it has just dropped, unless that store has started since. A reply without a verified list, as from 0.3.0, clears the node's copy.

The earlier argument needs only that both lists are complete in the first catalog that has both former disks. That still holds.

**What no fix of the catalog covers.** The first image's process may not reach the new leader. The catalog and both right disks then equal those after the first
image has voted, a restore has emptied its list, and a second restore has done the same to the other's. Serving there returns older data
(`TwoRestoresOfOneEmptyListEachYieldNoOlderData`). Only a record on the third voter, of each rolled-back peer that it has answered, could tell them apart. It was not built.

## Tests

`WrongDiskTest` and `SupersededDiskTest` have the two former expected failures, the other order of registration, and three cases in which the group must wait or the list must
grow. `former_disk.pml` now has restarts and the node's list, and a counterexample without either of its conditions.

## Cost

One byte in a restart record, and the list in each registration of a rolled-back node until it has caught up.
