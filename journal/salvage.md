# Salvage from one copy

## Problem

A group that loses two disks at once never has a quorum again, and its volume stalls although the
third disk holds nearly everything. The operator needs that data, and an honest list of what may be
missing.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Force a new membership on the survivor | Fastest, but irreversible. If the two "dead" nodes return, they are a quorum of the old membership, with the better log: two histories under one group id. |
| The same under a new group id | No split brain, but the manager would delete the returning, better copies as dropped members. |
| Read a stopped node's store offline | A volume lies on 24 nodes, most of them healthy and serving other volumes. |
| Read from any member into an image | Chosen. It changes nothing, so a mistaken salvage costs only time. It copies the whole volume. |

## Details that matter

- A member applies an entry only when it hears of the commit, about 10 ms later in an idle group.
  The last acknowledged writes are therefore in the survivor's unapplied tail, so salvage reads
  overlay it. Sending the tail's end as a watermark would have been less code, but it commits those
  entries, which is wrong if the other two return.
- An ordinary read refuses a block that may have a version in a gap. For a survivor that once
  lagged, that is nearly every block, and nearly all of them are right. Salvage returns them, and
  lists them as damaged.
- A group is exact if at most one of its voters and retired members is silent or
  [may have lost entries](bugs.md#salvage-called-a-rolled-back-image-exact). Counting only the
  catalog's voters would be wrong while a membership change is uncommitted.
