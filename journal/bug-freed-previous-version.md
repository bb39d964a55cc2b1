# Only one voter retains the previous version of a lost write (open)

**Found by** the simulator: seed 7003865 of the `release` preset. It and the variant below were the two such failures in 21,000 default seeds.

**How it shows.** The replica checker reports that two voters differ. Both have the same doubt for the write at index 91, and count that version as lost.
One also retains the previous version, with index 89, which is corrupt. The other does not have it.

**Cause.** After a power loss, both copies of the write are corrupt. Voter A has not applied it, so it stores a substitute. Its previous contents are corrupt too, so the doubt
[names their index](suspended-tail.md#rule-4-a-substitute-can-name-its-previous-versions). Voter B has applied the original, and has freed the previous version. Voter C had lagged.
It installs A's state with the doubt, but fills its gap from B. An intact write would make A release the version. A lost one does not.

**Effect.** No client sees the difference. The version has a successor and is in no snapshot, so only an undo could return it, and B never denies a write that it has applied.
Every voter answers a read with `kCorrupt`. A keeps one slot for each block, and counts it as a second unrepaired version, until the write's version is overwritten and in no snapshot.

**A variant.** In seed 7020645, both voters have a doubt that names index 49 for block 2. Only one also retains block 0 of that write, which was overwritten later and is in no snapshot.
Retention goes by the index and its successor, and knows no blocks. So it probably depends on whether the voter ever held the direct successor. All readable versions are equal. No test has this variant.

**Not fixed.** These designs were examined, and none was built:

| Design | Why not |
| --- | --- |
| Release the previous versions once the write is lost | A voter that was reported as lost can return and deny the write. The undo then needs them. |
| Release them once a named voter answers as a former holder | It needs a proof that this answer never changes, also for a rolled-back store. An error would free saved data, and the gain is one slot for each block. |
| C fetches the versions that its doubt names | It is a new kind of transfer, for data that no read returns. |
| The checker accepts it if a third voter has applied the original | The checker is then weaker. Its present exception covers only voters whose doubts differ. |

So the checker is unchanged, and such a seed still fails.

**Test.** `FreedPreviousVersionTest` has the expected failure. It also shows that reads agree, and that an overwrite releases the version.
