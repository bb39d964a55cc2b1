# Groups that wait after a restart

Found by a check of the documented promises (by a model), and by the tests of the spare. Each case is a stall, and none loses data.

## Fixed: the spare's unreadable entry follows the log of a running voter

**Symptom.** A secured write was on a silent voter and, corrupt, on the spare. One voter had restarted without that entry's predecessor. The
other had the predecessor, and had not restarted. The group elected no primary until the silent voter returned.

**Cause.** The restarted voter's floor covers the spare's entry, so it refuses the other's log. Only a voter whose log ends at the predecessor can
store a substitute, and only during its restart check. A restart of the second voter ended the wait.

**Fix.** A voter that is still offered the same unreadable entry after 5 s starts a restart check, as for an intact store. The protocol
tolerates a restart at any time, and this one loses nothing. The delay lets an election with the holder come first. It does so only while
another voter is still in its restart check. The first version lacked that condition, and an independent reading (by a model) found that it then
made an entry doubtful that all voters had already ruled out.

**Test.** `UnreadableSpareEntryTest`, in which the predecessor's holder keeps running, fails without it.

**Cost.** The group serves about 20 s after the restart. The voter takes no part until it has a floor, which needs the spare, a primary or both other voters.

## Waits that are necessary

In each row, the running hosts cannot tell the harmless execution from one in which serving returns older data or loses an acknowledged
write: their disks and all messages are equal. A, B and C are the voters.

| The group waits | Harmless execution | Indistinguishable from | It ends with |
| --- | --- | --- | --- |
| No manager runs, A is down, and B restarts | B's disk is current. | A and B committed a write while C was cut off, and B's disk is an older image. | The start of a manager or of A |
| No manager runs, the spare is silent, and several voters restart | Their disks are current. | A and the spare secured a write, and A's disk is an older image. | The start of a manager or of the spare |
| No manager runs, all restart, and only A has a write, corrupt | It was never acknowledged. | A and B committed it, and B's disk is an older image. | The start of a manager |
| B and C restart, and A and the spare are silent | No write was secured. | A and the spare secured a write that B and C had only in memory. | The start of either, or `volume salvage` |
| B's journal ends in an unreadable record, and A's disk is lost | The record was never written, or not this group's. | It was a write that A and B committed. Its blocks are unknown. | `volume salvage` |
| Old images of A and B have run, and their current disks are put back | The images acknowledged nothing. | An image acknowledged a write or granted a vote, which the disk that replaces it lacks. | `volume salvage` |

The first three follow from the rule that a node with an old disk catches up before it votes. Only the manager's record tells an old disk from a
current one. Without a manager, `status` itself fails and says that none answers. In the third, the group could serve its other blocks with a
doubtful write. But the unverified voters could then never deny that write, so one flipped bit would destroy saved blocks that a manager would
have kept.

The fourth is the price of [the spare](bug-hung-devices.md): release 0.1.0 did not wait, and acknowledged no write while two devices were late. In
the sixth, C's log shows what this group committed only if C took part in every commit, and A and B alone are a quorum.

`status` listed the running voters of the fourth as unavailable, and named neither the spare nor a remedy. It now names each node whose start ends
the wait, and otherwise the salvage.

**Tests.** `MissingHoldersTest` fails without that. `test_recovery_waits.py` ends the first wait with a manager, and the fifth with a salvage.
`UnreadableCopiesTest` ends the third, and `test_current_disks_are_salvaged_after_old_images_have_run` the sixth.

## Waits for which no fix has been tried

In each case one voter is silent, and a survivor's copy of a recent write is corrupt. The blocks of that write must wait, since the
silent voter may have acknowledged it. Nothing shows that the group's other blocks must.

| The whole group waits if | Because | Expected failure |
| --- | --- | --- |
| The previous contents of those blocks are corrupt too | The member stores no substitute that it could not undo, until the voter is reported as lost. | `CorruptWriteWaitTest` |
| The cluster version is 1 | A doubtful write is a record that 0.1.0 cannot read. | `UnfinalizedCorruptWriteWaitTest` |

Both have since ended. From cluster version 4 a substitute [names its previous versions](suspended-tail.md#rule-4-a-substitute-can-name-its-previous-versions), and no member runs at version 1.

## A loss that cannot be avoided

Only B has stored a write, its copy is corrupt, and A's disk is lost. The saved blocks then give `EIO`. The survivors have the same
bytes if A and B have acknowledged that write, and the previous contents are then older data. `volume salvage` returns them.
`CorruptWriteWaitTest.SavedBlocksAreReadAfterTheLossOfAVotersDisk` is the expected failure.
