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
