# After a restore, rebuilt copies were never evicted

**Found by** an independent tester (a model) of operations.

**How it showed.** A host died after the etcd backup, and its copies were rebuilt. After the restore, guests got `ENOSPC` at 71% of the original capacity instead of 85%.

**Cause.** Only the catalog records which voter makes up for a failed node, and which is vacant. The merge took each changed group from its members, without those marks.

**Fix.** A node that is silent in the merge, and had a voter according to the backup or to the group's retired members, counts as failed. The group's newest live voter makes up for it. A silent voter that the backup has
as vacant stays so. One that became vacant since is an ordinary absent voter, which is replaced when there is space.

**Tests.** `CatalogMergeTest.RebuiltCopyStillMakesUpForItsSilentNode` and `VacantVoterStaysVacant`.

**Cost.** The merge cannot tell a rebuild from a planned move off a node that is now down, so such a copy can be evicted from a full node too, until that node returns or is removed. If the lost history
has deleted the former member, its node's return does not restore the third copy by itself, and the manager rebuilds it. A group that is newer than the backup gets no mark once its log has dropped the retired member.
