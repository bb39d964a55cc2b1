# Losses before `upgrade finalize`

**Found by** earlier testers and readings (models), each named in the linked file. Until the finalization, 0.2.1 or 0.3.0 must be able to open every store and the catalog, and
may run beside this release. This file checks each case that loses data or returns older data for a fix within that limit.

## Fixed: an acknowledged write was durable in one rack

**Cause.** Below version 4 a store has no racks. After a restart without a manager, or under one of 0.2.1, a primary took every node for unlabeled, and
[secured a write](bug-write-secured-in-one-rack.md) with a voter in the spare's rack.

**Fix.** The node's own configuration has its label. If the directory lacks that one, the racks are unknown, and the primary secures nothing. It only ignores replies, so no other rule changes.

**Test.** `UnfinalizedRackTest` was the expected failure.

**Cost and limit.** Such a primary's writes wait for two voters' devices. So upgrade the managers first in a cluster with racks. A primary without a label, in a cluster in which others have one, still cannot tell.

## The facts that the old formats lack

| Case | Missing fact | Why nothing else supplies it |
| --- | --- | --- |
| A bad [checkpoint page](bug-checkpoint-page.md) on two nodes | A second copy or parity of the log, and its hash in the superblock | An older release advances the log without updating either, and the page's contents exist nowhere else. |
| A [copied store](copied-store-confirmation.md) runs without a manager | The identity of the admitted file | The copy has the original's bytes. Refusing to vote without a manager would stop every unfinalized cluster that restarts without one. |
| A [former client](export-names.md#the-rise) is not recognized | A token in the export's name | Both clients send the same bytes from the same process or address, and 0.2.1 must serve the name after a rollback. |
| Two faults hit the [last writes of 0.2.0](bug-write-torn-twice.md#no-fix-exists-for-two-corruptions) | Proof that an entry's data was durable | The disks equal those after a plain power loss, before this release starts. |
| 0.2.0 has [cut the term history](bug-term-history.md#no-fix-exists-for-a-history-that-is-already-cut) | The dropped terms | They are gone before this release starts. |
| 0.2.0 has put [two voters on one host](bug-voters-on-one-host.md) | The hosts of a node's peers | No store has them, and a manager of 0.2.1 does not send them. With a newer manager they could be sent, which was not built: that manager moves the voter, and finalizing waits for it. |
| Two copies are [corrupt in different blocks](bug-partial-copies.md#an-attempt-to-keep-the-copies-on-the-device) | A record for a partial copy | The entry's slots must hold the previous contents. A prototype that stored the copy prevented the rollback. |
| A [tear of 0.2.0 beside corruption](bug-write-torn-twice.md#a-tear-beside-a-device-fault) | Each entry's verdict, torn or corrupt | The disks equal those after two corruptions of an acknowledged write. |
| An [intact copy behind a corrupt write](bug-intact-entry-behind-tear.md#two-failed-attempts-for-the-holder-that-is-reported-as-lost) | A record for that copy, and the peers' doubts in their answers | Both attempts without them lost saved data after fewer faults. |
| A [diverged copy](bug-unknown-term.md) rejoins | The mark of an unverified history | A gap alone is filled after a restart or a rollback, which exposes the dropped write. Refusing the install instead would stop the last quorum after no device fault at all. |
| A grant [equals a revert's marker](bug-grant-equals-revert-marker.md) | The revert's phase | The grant is all that a manager of 0.2.1 stores or reads. |
| A restore interrupts a [revert to different epochs](bug-group-revert-after-restore.md) | The snapshot of a prepared fence | A packed grant has no bits for it, and 0.2.1 would complete the revert with its peer's. |
| An [`attachment_id` repeats](bug-handover-evidence.md) | The handover grant of that migration | The manager of 0.2.1 that ends it does not record one. |
| A power loss destroys the [first block of a journal record](bug-journal-block-loss.md) | Parity across blocks, and a second header | A record of one block can be a whole acknowledged write, so its loss proves nothing. |
| It destroys a later block of an inline record | Eight parity sectors | 0.3.0 derives their count from the record's size. |
| It garbles a [sector of a large record](bug-torn-log-tail.md#a-sector-that-the-power-loss-garbles) | Any parity | 0.2.1 cannot read a record that has it. |

The [record of the finalization itself](bug-power-loss-during-finalization.md) is no limit of a format. The remaining rows of that section are stalls and refusals.
