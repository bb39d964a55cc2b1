# Wide trims inflated increments and slowed imports

**Found by** an independent tester (a model) of the [fix to dirty bitmaps](bug-diff-omits-trimmed-write.md), which had caused it.

**How it showed.** On a thin volume of 64 GiB, 512 scattered blocks were written and trimmed. The increment had 7 MB, and its
import took 29 s. After the same writes to a copy and a revert, an import of 4 KiB took 15 s.

**Cause.** A change query lists the holes of wide trims, which are one range for each stripe unit. The export wrote a zero record
for each, and the import's comparison sent one query to the base for each.

**Fix.** An export writes zeros only where the base has data. Both it and the comparison get the base's data from
`AllocationCursor`, whose queries cover at least 64 MiB. The increment now has 224 bytes and takes 0.1 s, and the import after the
revert takes 0.7 s (one run each, on a loaded machine).

A query kind for the exact difference would also shorten the scan, but it changes the wire format, and needs a fallback for nodes
of 0.3.0. It was not built.

**Test.** `test_increment_omits_the_holes_of_wide_trims`. No test counts the comparison's queries.

**Cost and limits.** An export with trims also queries its base. An isolated changed range makes the nodes scan 64 MiB of the
base's metadata. `snapshot diff` and dirty bitmaps still list the holes, and an export or import still receives that list.
