# Mapping and zeroing a sparse volume

**Problem.** Both took a time that followed the volume's size. The allocation map of 2 TiB with 1 MiB of data took 11 s, and discarding
17 TiB of holes took minutes at depth 1. An allocation query covers one extent of a group, and so does a trim.

**Design.** A change query without a base already lists a whole group's data, and skips absent extents. Release 0.2.1 answers it too, so
the wire format is unchanged. A wider allocation query or trim would have needed a cluster version.

- An allocation query that finds no data continues as a change query. A dense volume never waits for that paced query.
- A write of zeroes of 512 MiB or more sends one too, and skips the rows that precede the first data. It does so only while no earlier write
  overlaps its remainder, and later writes wait for it. So a hole in the answer is still a hole when its trim would take effect.
- A clone that is still copying does neither, because its members refuse the query.

## Measurements

Three nodes on tmpfs, clang -O1, a busy machine, and one run each. The volume has 1 TiB with one block of data. Seconds to discard it at depth 1:

| Request size | 1 GiB | 2 GiB | 4 GiB |
| --- | --- | --- | --- |
| Before | 2.9 | 3.2 | 2.8 |
| A query after the first trim has ended | 3.1 | 2.8 | 1.7 |
| And one before it, for which the trims wait up to 5 ms | 0.36 | 0.14 | 0.09 |

The first version gained almost nothing at the sizes that guests send: a window of 128 trims, which is 512 MiB, preceded its query.
Its test zeroed two segments in one request, and so did not show that.

The map of 2 TiB takes 0.30 s, against 0.19 s for a dirty bitmap.

**Found in review.** A renewal's fence waited for every piece, including a hole query that had outlived its request. Pausing the queue now
cancels the query.

**What remains.** Each request still costs a query and the trims of its last row. After the first data, the trims overlap the next query, so
up to 512 MiB of holes behind each written row are trimmed.
