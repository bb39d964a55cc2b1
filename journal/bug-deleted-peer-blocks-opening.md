# A deleted volume stopped its consistency group

**Found by** an independent tester (a model) of restores.

**Symptom.** A restore with one node down listed a deleted volume as attached. After the gateway's next restart, the
other volumes of its consistency group waited for good.

**Cause.** The merge kept the attachment, whose opening cannot end. A volume serves only once its peers' snapshot epochs
are known.

**Fix.** The merge detaches a volume of which no node has a copy, if its gateway has answered without it.

**Second case.** An independent tester (a model) of operations found that a gateway which registered before the nodes got the old
assignment, which the merge then took for evidence. Without a merge it also stayed. The merge now removes a volume that no node has, whatever the
gateways list. The leader detaches one of which at most one copy can exist, if two voters' own stores lack each group and
[were not rolled back](bug-old-disks-detach-volume.md). Such a volume delays no
snapshot of its peers, and cannot be cloned (`RestoreDeletedPeerTest`). Withholding assignments until the nodes have reported was rejected, because a peer without a quorum must block its group.

**What cannot be fixed without a manager.** A gateway that was down still lists a peer in its state file.

- If no node knows the peer's groups, it was deleted, or they have moved to nodes that the gateway does not know. In the second case
  the peer may have a snapshot's cut that the volume lacks. Serving would put a write into that snapshot which follows one
  that it omits. Nodes keep no record of a deletion.
- If the peer is fenced and has a higher epoch, it is still in the group, or has left it. The volume must adopt the epoch in the first case,
  and must not in the second, or its next snapshots lack writes. Only the catalog has the membership.

**Test.** `RestoreEvidenceTest.DeletedVolumeThatIsListedAgainStopsNoGroupPeer`. `DetachedPeerTest` has both open cases as expected failures.

**Cost.** A live volume is detached if all its copies are silent and its gateway has also lost its state file.
