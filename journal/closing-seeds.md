# New simulator seeds before a release

## Before release 0.3.0

Seeds from 41000000 were new. Four of the first 25,000 failed at b27e0c05, and none of them lost data or returned a wrong byte.

| Seed | Checker | Cause | Outcome |
| --- | --- | --- | --- |
| 41014526 | Progress | Below cluster version 4, a power loss garbled a sector of a voter's journal record. The spare's disk was then lost, and the other voters restarted. Those two members could have held the only copies of a write, so the groups waited. | The known issue of garbled sectors before `upgrade finalize`, followed by a documented limit. The simulator does not count that sector as a fault. |
| 41016672 | Decision | An eviction waited 3.5 s for the other voters. A deletion freed the space meanwhile, but the copy was evicted, and rebuilt on the same node. | Fixed: the eviction is abandoned. `EvictionTest.IsAbandonedOnceTheNodeHasSpace` failed first. |
| 41021875 | Status | A port was blocked 3.7 s before all managers stopped. The next leader needs 3 s of its own reports for that verdict, so the detection took longer than the checker's 8 s. | A known issue, by reading. The checker is unchanged. |
| 41024360 | Decision | A working voter lost its vote to a member behind a blocked port. | The seed passes after [that fix](bug-unverified-move-target.md). It was not traced separately. |

Nine of the next 26,000, from 42000000, failed at cb180deb. Again none lost data or returned a wrong byte.

| Seeds | Checker | Cause | Outcome |
| --- | --- | --- | --- |
| 42019660, 42021035, 42023656, 42024301 | Decision | The manager deleted a replaced copy once the new voter was complete. In the three traced seeds, that voter then lost its disk or got a new gap within 7 ms, between two of the checker's samples. | The checker was wrong. It now samples a filling node every 0.5 ms instead of every 20 ms, at no measurable cost, and all four pass. |
| 42005801, 42007330 | Status | As 41021875: the leader changed twice within the detection of a blocked port. | The known issue. Trusting the observers' first reports would close it, but would give false verdicts whenever a partition heals together with a leader change. |
| 42006810, 42009837, 42017275 | Space | With three nodes, a hung device's copies cannot be replaced, and its 256 KiB of metadata filled within 7 to 25 s of continuous administration. | The known issue of `UnreplacedHungDeviceTest`. |

Of the first 13,000 seeds from 43000000, at 464b285e, three failed. 43011781 resembles 41021875. In 43012632, one of six nodes filled its metadata within a second of its
device's hang, which was not traced. In 43009208, with the data ports of two of three nodes blocked and the third down, `status` was
`unavailable`, but counted no group as having one copy. The cause was not traced.

## Before release 0.4.0

Six of 38,000 seeds from 7000000 failed at 45e4c974. Of 5,000 each with `catalog_restores` from 8000000 and `encryption` from 8100000, one failed a few commits later.
None showed lost data or a wrong byte, but a failing run stops before its final check of the data.

| Seeds | Checker | Cause | Outcome |
| --- | --- | --- | --- |
| 7006034, 7025190, 7034019 | Progress | At cluster version 2, a write and its predecessor are corrupt while a member is silent. | The [known issue](bug-unknown-previous-version.md) of `UnfinalizedOverlappingDoubtTest`. |
| 7003865, 7020645 | Replicas | One voter keeps a version that no read can return. | A [known issue](bug-freed-previous-version.md). |
| 7015414 | Status | The checker missed a disk's resume of 2 ms, by the log. | [Not fixed](bug-tracker-misses-short-resume.md). |
| 8004567 | Availability | A second restore kept an abandoned group. | A [known issue](bug-restore-misses-late-replacement.md). |

## After release 0.4.0

Five of 36,000 new seeds failed at 291fcd64. None lost data or returned a wrong byte. The last three need `--feature tail_rot --feature stalling_disks`.

| Seed | Checker | Trace | Outcome |
| --- | --- | --- | --- |
| 104001049 | Replicas | The cluster had been finalized to version 5 before any fault. After a power loss, the writes 185 to 187 to blocks 81920 and 81921 were lost. Both members had the same current versions, and both retained block 81921 of write 184 for the doubt of 187. One also retained block 81920 of write 184, since its own doubt of 185 names that index, while the other has those contents in its substitute. | The checker was wrong. It excuses such a version by its index, and so also removed block 81921 from one member's list, but not from the other's. It now excuses only a version that the other member lacks, and the seed passes to its end. |
| 104011111 | Progress | At cluster version 2, a voter is silent. Write 117 to block 1 is unreadable on one survivor. So is its predecessor 113, which the other survivor, at index 102, never received. | The [wait that version 2 cannot avoid](bug-unknown-previous-version.md#no-fix-exists-for-those-at-cluster-version-2). |
| 107000006 | Progress | At version 2, a voter is silent. Write 48 to block 6 is unreadable on the spare, and the block's previous contents are in doubt. | The same |
| 107000316 | Progress | At version 2, a voter is silent. Write 250 to block 22 is unreadable, and so is its predecessor 242, which is in doubt. | The same |
| 107000904 | Progress | At version 2, a voter is silent. Write 17 to blocks 8 and 9 is unreadable, and its predecessor 15 is corrupt. | The same |

A temporary log line showed that the last three withhold a substitute thousands of times, and that the member has no gap. From version 4 on it would name the previous versions and serve, so that cause ends with the old versions.
The first stall replays only in the `release` build, and was traced from its messages.
