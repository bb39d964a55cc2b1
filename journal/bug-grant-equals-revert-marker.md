# An ordinary grant was taken for a prepared revert

**Found by** a code review (a model).

**Symptom.** After a catalog restore had lost an attach, `gateway fence` succeeded without fencing that gateway's grant.

**Cause.** The phase of a [joint revert](bug-group-revert-after-restore.md) was the form of its grant: at least 2^40, and a multiple of 2^20.
After one such revert, all of a volume's grants are above 2^40. They rise by about 2,000 under each leader, so after some 260 leaders one can equal the next
multiple. The manager then believes that a revert depends on the grant, and leaves it alone.

**Fix.** From cluster version 4 on, the fence and the volume's record have a `RevertIntent`: a random 64-bit id and a phase. A grant's value means nothing.

- The record's intent names its grant, so any later grant ends it. No other task has to clear it.
- Prepared grants have no random bits now, and can be equal in unrelated volumes. `are_revert_peers_confirmed()` compared grants, and now compares ids.
- A revert that is in its first phase at the rise prepares its volumes again, with an intent.
- `upgrade finalize` is refused while a revert of version 2 has started and has not reached every group. After the rise, every group of such a revert
  therefore has it, and a restored catalog needs no old marker.

**Rejected.** Reading a grant without an intent as an old marker, also after the rise: that keeps the bug. Skipping the markers when a grant is issued:
a migration's destination must get exactly the next grant, and 0.2.1 would not skip them.

**Wrong guess.** With the phase in its own field, the first version prepared under the next unused grant. But the large step had a second use. A restored catalog
that force-detaches a silent volume raises its grant by up to 4, which could reach the prepared one. The merge then saw nothing newer, and left that volume unreverted
(`ForcedDetachOfASilentVolumeDoesNotHideItsPreparedGrant`). Each phase now raises the grant by 2^19.

**Tests.** `PackedFieldsTest.FenceCoversALostAttachAfterAnyGrant` and `PackedRevertTest`. `RestoreJointRevertTest` runs at both versions.

**What remains.** Below cluster version 4, a manager of 0.2.1 may lead next, and the grant is all that it stores or reads. The bug ends with `upgrade finalize`.
`FenceCoversALostAttachAfterAnyGrantBeforeTheRise` is the expected failure.
