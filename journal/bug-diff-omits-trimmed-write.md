# A dirty bitmap omitted a block that was written and then trimmed

**Found by** an independent tester (a model) of the gateway.

**How it showed.** A mirror that had received the block from an intermediate snapshot kept its data.

**Cause.** The change scan omitted every block that is a hole at both ends, so that a [wide trim](trims.md#wide-trims) would not
count as a change.

**Fix.** A client's query lists every tombstone above the base. A revert and the search for exclusive versions keep the old
rule. No format changes.

An exact list is impossible while metadata follows the stored data. After a snapshot, write and trim any subset of n holes. The
2^n subsets need 2^n answers, so n bits, although no data is stored. A store that merges tombstones must therefore list too few
blocks or too many, and only too many is safe.

To keep that rare, a group with a snapshot widens no trim below 16 runs without data. Up to there the list is exact.

| Other option | Verdict |
| --- | --- |
| List a hole only if a snapshot in between holds data for it | Not built. It fails once that snapshot is deleted, and for a copy of the live volume. |
| Under a snapshot, widen only a trim that merges 16 tombstones | It failed `MetadataStopsGrowingUnderARetentionOfSnapshots`, because the limit applied between each two extents with data. |
| A limit of 32 runs | It failed `test_writes_and_trims_over_a_thin_volume_leave_no_metadata`, with 8,352 bytes. |

**Test.** `TrimmedChangeTest` and `test_diff_has_a_block_that_was_written_and_then_trimmed`. The simulator's checker now rejects
such an omission.

**Cost and limits.** After a wide trim, the list can have up to 8 GiB of holes for each group, which
[an export omits](bug-wide-trims-inflate-increments.md). A group
with a snapshot keeps up to 16 more runs. The simulator's volumes rarely have that many, so mainly unit tests cover a wide trim under a snapshot. Its
checker accepts further holes only if a trim lies between the snapshots. A node of release 0.3.0 still omits the block.

A reviewer (a model) found that the checker at first let the answer itself say what is a hole, and so accepted a hole over
unchanged data. It now excuses no sector that the history proves to be data in either snapshot
(`RejectsAHoleOverUnchangedDataAfterAnUnrelatedTrim`).
