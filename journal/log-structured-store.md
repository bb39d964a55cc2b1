# Free-slot redirect against a log-structured store

A batch of the block store is at least two durable device writes: its data, and a journal record. A
log-structured store needs one, and pays with garbage collection. Both were built and measured.
**The redirect store stays.** The log-structured one is in commit `7a7cd4c`, as
`src/bench/store/log_structured_store.cc`, and commit `55f4bf9` removed it.

## What the alternative implemented

| | |
| --- | --- |
| Writes | A record is one header block and its data, in one durable write. Records fill segments of 512 KiB, and are acknowledged in order. |
| Reads | The product's block map, with checksums. |
| Cleaning | It reads a victim, finds the live blocks from the headers, and appends them to a colder stream. There are four streams: new writes, and one, two and more cleanings survived. |
| Victim | The highest (1 − u) / (1 + u) × √age, where u is the live fraction. |
| Pacing | Cleaning starts below 36 free segments, under 1% of 2 GiB. One more cleaning runs for every 4 missing, and writes wait below 12. |
| **Not implemented** | Recovery, checkpoints, snapshots, trims, log tails and truncation, scans, merges, and the `BlockStore` interface itself. It never ran in a node. |

Each omission favors it: it wrote no checkpoints, and could use the whole device for segments.

## Method

`steadydisk_store_benchmark traffic`, with `--log-structured` at that commit. One store has 90
replicas and receives the cluster benchmarks' skewed 8 KiB traffic, three quarters writes, as a node
does. Every read is verified. Latency is open-loop, and the peak is at queue depth 128. *Fresh* is
25% full. *Aged* has live data on 85% of the device, and has been overwritten three times.

## `nvme` profile

2 GiB on tmpfs, at a storm node's 10,000 IOPS for 10 s. Medians of three runs, on reserved cores of a
shared machine.

| | Redirect, fresh | Log, fresh | Redirect, aged | Log, aged |
| --- | --- | --- | --- | --- |
| Write p50, ms | 0.41 | **0.36** | **0.41** | 0.43 |
| Write p99 | 0.64 | **0.59** | **0.64** | 0.75 |
| Write p99.9 | 0.75 | **0.70** | **0.75** | 0.87 |
| Read p99 | 0.22 | 0.21 | **0.22** | 0.43 |
| Read p99.9 | 0.28 | 0.26 | **0.28** | 0.51 |
| Device writes per client write | 1.98 | **0.98** | 1.99 | **1.22** |
| Bytes written per client byte | 1.52 | 1.49 | **1.53** | 4.74 |
| Bytes read for cleaning, per client byte | 0 | 0 | **0** | 4.74 |
| Peak IOPS | 61,300 | 60,400 | **47,000** | 21,400 |
| Resident memory, MiB | 32 | 18 | 38 | 23 |

Both use the same map. The difference in memory is the queue of checkpoint frames, which a complete
log-structured store would have too. The fresh log's peak already includes some cleaning; in a
shorter run without any it reached 76,600.

## Real disk

1 GiB on the VM's disk with no profile, at 4,000 IOPS for 5 s. Both of two runs are shown. Other work
shared the disk, so the tails say little.

| | Redirect, fresh | Log, fresh | Redirect, aged | Log, aged |
| --- | --- | --- | --- | --- |
| Write p50, ms | 0.24, 0.29 | 0.18, 0.23 | 0.28, 0.32 | 0.23, 0.28 |
| Write p99 | 1.6, 2.9 | 2.4, 1.2 | 1.4, 1.9 | 2.0, 4.9 |
| Write p99.9 | 10.0, 6.4 | 5.6, 4.8 | 5.9, 6.3 | 7.3, 10.9 |
| Bytes written per client byte | 1.52, 1.52 | 1.49, 1.48 | 1.53, 1.53 | 5.18, 5.04 |
| Peak IOPS | 133,000, 115,000 | 134,000, 105,000 | 49,800, 35,000 | 31,800, 26,900 |

The log's median is about 50 µs lower here even when aged, because this load leaves the disk mostly
idle. This disk is limited by operations, so scattered free slots cost the redirect store two thirds
of its peak. It still leads the aged log.

## Tuning the cleaner

Aged, as above. One run each, six at a time.

| Exponent of age | Free segments at the start | Step, KiB | Bytes written per client byte | Peak IOPS |
| --- | --- | --- | --- | --- |
| 0.5 | 56 | 64 | 5.85 | 16,400 |
| 0.5 | 36 | 96 | 4.70 | 19,400 |
| 0.5 | 56 | 128 | 4.57 | 22,600 |
| **0.5** | **36** | **128** | **4.47** | **21,900** |
| 1 | 56 | 128 | 5.62 | 22,600 |
| 1 | 36 | 128 | 5.42 | 21,300 |

The first guess was that small steps would protect the foreground. They made it worse, because each
step adds a header block that is garbage at once. Greedy selection, which ignores age, wrote 6.4
bytes where the exponent 0.5 wrote 5.0, on a 1 GiB store under overload.

## Why it loses

- One write instead of the slower of two saves 50 µs under the profile.
- The header is a whole block, like a journal record. The journal overwrites its blocks for free,
  whereas the cleaner must read and reclaim a third of every new segment.
- The traffic is only mildly skewed, so at 85% full the victims are still about three quarters live.
  Cleaning then takes over half of the device at the storm's load, which a rebuild needs.
- Its latency depends on how full it is. The redirect store's did not change with age.

The redirect store does age in throughput. Its free slots scatter, so a deep queue needs 1.23 device
writes per client write instead of 0.61, and under the profile the peak falls by a quarter.

Not built: a redirect store that writes the record beside its data when the allocator finds room.
That would give the fresh log's latency without a cleaner, but recovery would have to find records
among the data slots.
