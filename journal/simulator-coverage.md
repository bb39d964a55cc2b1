# What 424,000 seeds missed

## Problem

Release 0.1.0 passed all but one of 424,000 seeds. Trials on real clusters then found a dozen outages
from ordinary events. More seeds could not have found them: each lay outside what a seed could draw,
or what a checker would reject.

| Blind spot | Hid |
| --- | --- |
| The end of a round restarted every host, before any check of progress | A torn write that blocks elections while one voter never returns |
| `ENOSPC` was a correct answer to any write | Stores filled by metadata, or by a rebuild |
| The filler was deleted before anything had to finish | A revert that blocks the deletions which would free its space |
| Stores were nearly empty or completely full | A rebuild that takes the last free space |
| Volumes had at most 48 MiB, and trims stayed within a written extent | Costs that grow with a volume's size instead of its data |
| One administrator on one ordered connection, with a timeout ten times a round | A request that arrives after its successors |
| The simulated device completed each operation or failed it | `EAGAIN` and short transfers |
| At most three live snapshots | State that outgrows a frame |

The first three are the main cause. The simulator checked safety under faults, but liveness only after
it had itself repaired everything. The operator that it modelled was perfect.

Name resolution, gRPC, file systems, udev and the NBD server are outside the simulator, and stay so.
Limits are tested with small values in the manager's tests: 33,500 snapshots took 189 s to create.

## Decisions

**Features.** Each new dimension has a probability, and `--feature` forces it. So a dimension could
land with probability zero before its fix, and a fix can be tested with a hundred seeds instead of
thousands.

**Thin instead of large.** A volume of 100 GiB with a dozen scattered blocks has real offsets and two
stripes, and costs a quarter more CPU time. Each trimmed extent is a log entry, so most trims of free
space span up to 4 extents, and one in fifty up to 256.

**A reason for each `ENOSPC`.** A store may refuse writes only if data fills half of it. After a
rebuild, guests must be able to write what would have fitted before it.

**Liveness before repair.** With the host still down, all requests must finish and each group must
serve a write and a read. Blocks in doubt legitimately wait. While the status reports some, only the
probe of each group is required, and the host then returns with its disk instead of an empty one.

**Exclusions.** Lost hosts, trims of free space and clones run without mixed versions, because their
fixes need version 2. Clones meet only faults that leave the originals reachable. A host is not lost
while a volume fills the stores, since that can leave a group with one copy.

## Does it find the faults?

Seeds 1 to 100 with the feature forced, on the code of release 0.1.0. CPU time is on a busy machine,
where a seed without a forced feature took 0.16 s.

| Feature | Fault | First failing seed | Failing seeds | CPU seconds a seed |
| --- | --- | --- | --- | --- |
| `site_power_loss` | A group without a primary for good | 5 | 5 | 0.13 |
| `host_loss` | The same symptom | 5 | 2 | 0.12 |
| `free_space_trims` | Trims refused, and clones and reverts stalled, on stores with little data | 79 | 4 | 0.29 |
| `nearly_full_stores` | `ENOSPC` after a rebuild | 1 | 79 | 0.10 |
| `deletion_while_full` | A revert that blocks deletions | 1 | 27 | 0.70 |
| `delayed_requests` | A request that acts after its timeout | 1 | 37 | 0.18 |
| `thin_volumes` | None: that release did not count its memory | | 0 | 0.20 |

The delayed forced detach was known. Most of the first failures were a sibling that was not: a late
`snapshot create` brings back a snapshot that the administrator has since deleted.

With the space checker, `free_space_trims` failed 6 of 100 seeds, the first at seed 30, on stores that
were 4% to 10% full. The memory of thin extents has no check here: a dozen scattered blocks cost less
than their replicas do. Transient device errors and cloned daemons joined after their fixes.

The fix for delayed requests made a client read the catalog's clock first. Blocking its link would then
have delayed only that harmless query, and passed. The fault now lets the query through; in 100 seeds
the manager refused 81 requests as expired.

`cloned_daemons` found a hole in its fix in 6 of 300 seeds. The manager admitted a cloned node as soon
as the original's connection was closed, also by a reset from which it recovered within 100 ms. Waiting
for an original that was heard after the clone's arrival left 2 of 500. A node at another address now
always waits until the original has been silent for the node timeout.

One of 600 seeds still failed: a cloned gateway acknowledged a write although the original was running.
The original announced itself to its relays at most once a second. In both seeds that were read, the
clone started inside that second: after the cluster's start, and 56 ms after a reset of the original's
connections. It then served without waiting for the manager's verdict. The feature had probability zero
until [that was fixed](cloned-daemons.md#the-window-after-a-connection-reset).

`deletion_while_full` then had its load halved, and has the lowest probability.
