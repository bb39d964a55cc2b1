# A group waits if a gap hides a corrupt write's previous version (open)

**Found by** an independent reading (by a model) of [the suspended tail](suspended-tail.md#rule-4-a-substitute-can-name-its-previous-versions).

**How it shows.** After a power loss a voter is silent. A survivor's last write is corrupt, and that survivor has a gap which no running member can fill. No primary is elected.

**Cause.** A substitute must carry or name the previous contents, since the write may never have been acknowledged. The gap can hide those.

**Not fixed.** These designs were examined, and none was built:

| Design | Why not |
| --- | --- |
| A substitute that can never be undone | One flipped bit in an unacknowledged write destroys saved blocks. |
| The doubt says "the newest version below this index", and members retain as for a snapshot | A member that has resolved the write releases those versions. One that then fills its gap from it takes an *older* version for the previous one. If that source is lost before the repair, the undo returns older data. |
| The same, without a release | It retains up to the group's size for one block, until 256 later doubtful writes. |
| Retain only the versions that the substitute replaces | The store's retention must be monotonic in the successor's index, and knows no blocks. |

A fix would gain little. The same gap already makes each read of a block wait unless that block was written after the gap, so a guest stalls anyway. If the
silent voter's disk is lost, the skipped writes are gone, and the salvage is needed in any case.

**Test.** `UnknownPreviousVersionTest` is the expected failure.

Seeds 330003377, 330007912 and 320004105 (with `encryption`) look similar, but run at cluster version 2 and have no such gap. The previous contents are doubtful in two, and corrupt in the third, which is `UnfinalizedOverlappingDoubtTest`.

## No fix exists for those at cluster version 2

The group serves only once the write's index has committed, with an entry that 0.2.1 can apply. The returning voter may run that release, and may have the only intact copy of the write or of its predecessor.

| Entry at that index | Effect |
| --- | --- |
| The write, or a substitute with the previous contents | No running member has that data. |
| An empty entry | It drops a write that may have been acknowledged. |
| A substitute without previous contents | If the returning voter lacks the write, it frees the last copy of the saved contents. |
| A substitute with the contents from before both doubtful writes | If that voter has only the first write, its denial of the second restores older data. |

So every entry trades the wait for a loss. The seeds keep the voter down during their check of liveness, and fail for that reason. So do about 1 in 6,000 seeds of later commits, such as 430005082, 430008375 and 530005656. The silent member can also be the spare.

Four more seeds have that wait, all at cluster version 2. Their messages show no fill of a gap at the member that withholds the substitute.

| Seed | Silent member | Unreadable write | Previous contents of its blocks |
| --- | --- | --- | --- |
| 7006034 | The spare | Index 55, on a voter | Index 54, which is doubtful |
| 7025190 | A voter | Index 129, on a voter | Index 125, which is corrupt there, and which the other survivor lacks |
| 7034019 | A voter | Index 181, on the spare | Index 180, which is doubtful |
| 22642 | A voter | Index 82, on the spare | Index 81, which is doubtful |

`UnfinalizedOverlappingSpareDoubtTest` is the expected failure for the last two. `FinalizedOverlappingSpareDoubtTest` shows that a finalized cluster serves after the same faults. In both, the silent voter's return restores the acknowledged write.
