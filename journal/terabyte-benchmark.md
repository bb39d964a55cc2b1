# The terabyte benchmark

## Design

Four nodes of 1 TiB do not fit on a machine, and writing their history would take hours.

| Option | Verdict |
| --- | --- |
| A device that drops every payload, and reads a constant | The first measurements used it. No read can be verified, and a wrong setting would lose real data. |
| **A sparse file that keeps zeros as holes** | Chosen. It loses nothing, so the load's data is stored and verified. Only a file on tmpfs with a marker after its last block behaves so. |
| Append generated versions to the checkpoint log | Fast, but tied to the store's format. The store benchmark still does so. |
| **Merge them through the store's interface** | Chosen. It works for every format, and for 0.4.0's daemons. 26 GiB took 5 s. |

The base is sequential, and each night's pages get slots in random order. The load covers 32 KiB of each extent, which bounds its real data.

The first version killed the nodes one after another. Each exit took long enough for the manager to create new members on the others, so they are now all stopped first.

## Results

`--scale 0.03`, which is 31 GiB a node at the full 12,000 IOPS, on ten Zen 4 cores of a busy machine. One run each, and most events last about a second.
0.4.0 is a GCC `-O2` build, and the others are Clang `-O1`. **The full size has not run.**

| Write p99, ms | 0.4.0 | Slot order, deferred freeing, new pacing | Also the gateway's charge for discards, and a budget of one actual step |
| --- | --- | --- | --- |
| Idle | 0.73 | 0.74 | 0.88 |
| Restart | 1.13 | **2.74** | **2.34** |
| Discard | **4.24** | **8.14** | 1.08 |
| 28 snapshots deleted | 1.02 | 0.75 | 0.94 |
| Volume deleted | 1.02 | 0.68 | 0.88 |
| Clone | 0.89 | **1.13** | 1.03 |
| Rebuild | 0.77 | 0.77 | 1.08 |
| Clone, MB/s: with history; sequential | 64; 163 | 136; 167 | 147; 148 |
| Rebuild, MB/s for each survivor: with history; sequential | 67; 120 | 74; 136 | 100; 130 |

- Deferred freeing alone did nothing for this discard. Its slots are sequential, so the cost is presumably in applying the trims, which only the gateway's charge spreads.
- With history, the rebuild first stayed at 54% of the sequential rate, although the p99 did not move. A step of eight reads occupies the device for 131 us, and the delay budget
  was a contiguous step's 74 us. The budget now follows the longest step of the last 50 ms, up to twice that, which gave 77%.
- The restart's p99 is worse than 0.4.0's, and the cause is not known. The suspect is the catch-up, which now starts at 200 MB/s of cost instead of 120.
- Resident memory means nothing at this size, since each process has a fixed part. It was 17 to 19 GiB for each TiB.

## Open

- The single stores of 4 and 15 TB are not part of the scenario. The store benchmark has seven snapshots, and ends at 8 TiB.
- The generator opens a device as one store, so the nodes have one shard.
