# The paged block map

## The problem

Every block version is in memory, and a start replays them all. That is 3.0 to 3.9 GiB for each TiB,
and 30 to 40 s at 4 TB. The targets are 1 GiB for each TiB (goal 0.5), with write p99 within 1.1x and
read p99 within 1.2x, and 3 s to serve at 4 TB and at 15 TB.

## The design

The map gets two levels, as in an LSM tree.

- **The buffer** is today's `VersionMap`, unchanged. The journal and the checkpoint log persist it, and
  it releases a slot as soon as it can tell that no snapshot needs it. A write touches nothing else.
- **A page** is the immutable image of one extent's `ExtentVersions`, on the device. Its descriptor, with
  its hash and its highest index, is in the checkpoint log.
- **An extent's versions are the union of both.** The higher index wins, and at equal indexes the
  buffer's data does, which is a repair. This is sound because the store already accepts versions in any
  order, and a version that a subset of the versions makes unneeded is unneeded in the union too.
- **A flush** merges an extent's buffer into its page, writes a new page, and then journals one record.
  That replaces the descriptor, empties the extent's buffer, and updates a bitmap of the slots that
  pages own. An extent with few versions has no page, or loses it.
- **A start** replays the checkpoint log as today, but that now holds only the buffer, the descriptors and
  the bitmap. The used slots are the bitmap's and the buffer's.
- **Pages live in the checkpoint log's area,** which is 21 GiB for each TiB. One superblock write shrinks
  the ring to the half that starts at the log's start, so no block moves. The other half holds pages.
- **Conversion is no separate state.** A version-5 store is one whose buffer holds everything, and paced
  flushes drain it. It takes no data slot, so 94% full is no special case.
- **The cache** holds decoded pages. If they do not all fit, an evicted page leaves an *address table*:
  a slot and one combined checksum for each 8 KiB of its newest versions. A read through it is one
  device read, and is verified. Only a mismatch loads the page, to name the corrupt version. If the
  tables do not fit either, they lose their checksums, and a read then loads its page in parallel.

### What it changes from the first plan, and why

| First plan | Chosen | Reason |
| --- | --- | --- |
| A new buffer, and a merge that decides retention | Today's map as the buffer | Trims, retention, doubts and their replay have many rules, each from a bug. None is written again. Hot blocks still free their slots at once. |
| A tree of pages with roots and bitmap pages, in data slots | Descriptors and the bitmap in the checkpoint log, pages in its area | No second commit protocol. No slot reserve, no conflict with the inline replay, and no conversion that can lack space. The log's parity and scrub cover the descriptors. |
| Resident slots, with the map page read in parallel | That too, but first with resident checksums | One device operation instead of two while 1 GiB for each TiB of *newest* data is available. |
| The bitmap and the buffers load on demand | A start reads them | By calculation 1 to 1.5 GB at 15 TB. It avoids a store that runs without knowing its free slots. |

### Crash rules

1. A page is durable before the record that names it. Until then its blocks belong to nobody, and a
   start derives the free page blocks from the descriptors.
2. `ReplacePage` and its `UpdatePagedSlots` share a journal record. Both only overwrite: a descriptor,
   an extent's whole buffer, and bits. So a replay from any checkpoint converges, given the rolling images.
3. A slot has one owner: a buffered version, a tail entry, a partial copy, or the bitmap. Only a flush
   moves a slot into or out of the bitmap. It frees a slot once its record is durable and no read uses it.
4. A flush commits only if the extent's buffer has not changed while its page was written. So no page
   names a slot that the buffer has released. The first version of this rule withheld such slots, and
   kept the newer versions in the record. An abort is much simpler. It starves only an extent with
   thousands of writes a second, which then keeps one page's slots.
5. A replaced page's blocks are freed once a *checkpoint* holds the record, and no read refers to the
   page. So a damaged last journal record cannot lead back to an overwritten page.
6. A deleted replica's pages stay in the directory, marked, until records have released them one by one.
   The directory has its own map ids, because a member id can be created again at once.
7. No flush commits for a pinned extent. `merge_versions()` pins, because only the buffer can tell a
   duplicate from a repair. The deletion of a snapshot or replica aborts that replica's flushes.
8. No page is written before both superblocks hold the split of the log's area.

### Damage

A page is verified against its descriptor's hash, so a stale one is a damaged one. **A page that cannot be
loaded is never "no version":** a read reports its blocks as corrupt, a scan makes no progress and says
so, and a pin fails. Each access reads it again, so a transient error costs nothing.

The first plan for the repair was a gap of all indexes up to the page's highest. The review rejected it:
two members with bad pages in different extents would both be incomplete. Instead **the damaged page
stays until it is repaired, and is itself the durable mark.** The member merges all of the extent's
versions from a peer as repairs, which go to the buffer, and then calls `discard_damaged_page()`. Blocks
written since stay readable throughout.

The discarded page's slots are unknown, so they stay in the bitmap. That then has more bits than the
descriptors have slots, which a start sees too, and a mark and sweep over all pages frees the difference.
Fewer bits than slots fail the start.

### The users of the map

| User | Lookup | With pages |
| --- | --- | --- |
| Appends, applies, journal replay, inline replay | The buffer only | Unchanged. No page is read. |
| `read_blocks()`, `read_versions()` | Resolve during the call | On a miss they capture the buffer's part and pin its slots, so the result is that of the call's moment. |
| `merge_versions()` | Is the version held? | Pins its extents first. |
| Reclaiming, replica deletion | Every retained version | The flusher visits the pages. |
| Trims: `can_trim_free_space()`, `is_trim_retaining()`, `widen_trim()` | Admission and simplification | Exact if the page is loaded. Otherwise the safe answer: not redundant, retaining if a snapshot exists, not widened. |
| Resends (`resend_rules`), doubts (`log_reader`, `tail_restorer`), gap and clone checks and allocation reads (`read_server`, `base_copier`, `version_source`), `parallel_scan`, reverts and diffs (`list_changes()`) | Synchronous and exact | They must hold `pin_map()`, and check the log again after it. A lookup that misses is an assertion failure. |
| Scrub | | Reads every page. |

The audit that the review asked for found no rule in `ExtentVersions` or `RetainedTrims` that drops a
tombstone because nothing precedes it. Such rules exist only in `trim_analysis` and `change_scan`, which
get the merged extent.

## The code

| File under `src/store` | Job |
| --- | --- |
| `versions/page_descriptor.h`, `change.h`, `page_directory`, `slot_bitmap` | The stored state, and its rolling image |
| `persistence/log_ring.h`, `paging/page_area` | The two halves of the log's area |
| `paging/page_writer` | Every change of the directory, and so the crash rules |
| `paging/pager`, `buffer_sweep`, `page_queue`, `page_scrubber` | Which page is visited next, and at which priority |
| `paging/page_cache`, `address_table`, `merged_extents` | Memory |
| `replica_map`, `block_reader` | Lookups, reads and scans over both levels |

Flushes start above a buffer of 1/32 of the slots, and at most 16 million versions. The limit falls to the
room below the write limit, so that hidden slots do not fill a store. A sweep that loses ground becomes
critical work, and then unpaced. The first version became unpaced only at a fixed excess, and paused for
200 ms after a conflict. Random overwrites then filled a store that had 1.3% left.

## Tests

- `PagedStoreModelTest` is the store's model test with pages of any size, three cache sizes, a conversion
  at a random moment, and scans that overlap changes. 6,800 seeds have passed, and 800 are in CI.
- `paged_map_test.cc` applies the same entries to a paged store and to an ordinary one, with dense
  extents. It compares reads, scans, diffs, the analysis of trims and the used space (206 seeds), and
  converts a store that is 94% full across power losses (43 seeds).
- `paged_map_damage_test.cc` has garbled, zeroed, unreadable and stale pages, and their repair.

The larger seed counts ran before the tier without checksums was added. The older tests of journal and
checkpoint damage, the fuzzers and the simulator still run only without pages.

## Measurements

All are of `steadydisk_store_benchmark metadata` in a release build, with the `nvme` profile, seven
snapshots and 10,000 IOPS. So they are of one store, without a node. Times are from ten reserved cores.
"Today" is the same program without `--paged`.

### The start

With `--generated-pages --keep`, after enough writes to fill the buffer and to replace the log. Three
runs each. A node needs about 0.7 s more to rejoin, which was not measured here.

| Change | 4 TB, s | 15 TB, s |
| --- | --- | --- |
| Today, from earlier runs with 30 snapshots | 30 to 40 | |
| Pages, with the allocator indexed in parallel | 2.25 to 2.70 | 4.5 to 6.4, on busy cores |
| Windows of 32 MiB instead of 128, sparse images loaded without a search, and the allocator created during the replay. These three were not timed separately. | 1.63 to 1.76 | 3.37 to 3.83 |
| `PoolThreadCache`, and an inline bit count | **1.38 to 1.69** | **2.23 to 2.60** |
| Limit: the bytes read, and the journal's reset | 0.77 | 1.23 |

The expectation was that the bitmap would be the problem at 15 TB. It takes about 1 s, in one shard. But
the buffers took 1.5 s, most of it waiting for the memory pool's lock. Spinning before that lock slept
gained nothing, and was removed.

### Memory

| Store | Resident | GiB for each TiB |
| --- | --- | --- |
| Today, 256 GiB | 1.0 GiB | 3.9 to 4.0 |
| 1 TiB, 93% full, warm, `--cache 700MB`. One run, before the tier without checksums. | 1.00 GiB | 1.00 |
| The same store, before the cache fills | 0.33 GiB | 0.33 |
| 4 TB, likewise | 0.79 GiB | 0.22 |
| 15 TB, likewise | 1.7 GiB | 0.13 |

The tables of this store take 0.5 GiB for each TiB, or 0.27 without checksums. So by calculation 4 TB needs
0.72 or 0.49. Without snapshots a full store's tables take twice as much.

### Latency

A store of 256 GiB, in alternating runs of 4 s.

| Cache | Write p99, ms | Read p99, ms |
| --- | --- | --- |
| Today (5 runs) | 0.61 to 0.64 | 0.22 to 0.24 |
| Tables with checksums, no flush due (2) | 0.62 to 0.64 | 0.23 to 0.24 |
| The same, with the small buffer of a 15 TB store (3) | 0.63 to 0.66: 1.03 to 1.10x | 0.24 to 0.30: **1.07 to 1.33x** |
| Every page loaded, with that buffer (1) | 0.66 | 0.27 |
| Tables without checksums, no flush due (2) | 0.64 to 0.67 | 0.32 to 0.33: **1.3 to 1.4x** |
| The first 4 s after a start (4) | 0.70 to 0.78, and once 12 | 0.54 to 0.61, and once 10 |

The 12 ms are unexplained. The runs with flushes had only 160 to 280 of them, because each run repeats the
same writes, so **they understate the cost of flushes**. By calculation a full 15 TB store under uniform
writes rewrites a page of 27 KB for every ten writes. The tier without checksums is slow because it reads
and decodes a whole page. Filling the cache took 51 s at 1 TiB, on busy cores.

## What remains, in order

The format is not whole until item 6 is done. If it is removed instead, `PoolThreadCache` and the faster
sparse load are worth keeping.

1. **Pin in the members.** Each of these ends the process on a miss today. Test `is_map_loaded()`, and
   otherwise call `pin_map()` and run the request again from its start.
   - `read_server.cc`: the gap check, `list_uncopied_blocks()`, allocation reads and `list_changes()`.
   - `primary.cc`: a resend (`may_need_rewrite()`, `is_stored_write()`, and `needs_rewrite()` after its
     read, so hold the pin), and `is_replacing_revert_write()`. On a full store, also load before a trim is
     refused. `kBusy` with a started load keeps the order of requests.
   - `log_reader.cc` and `tail_restorer.cc`: hold pins on the blocks of the doubtful and unreadable entries.
   - `base_copier.cc`, `parallel_scan.cc` and `reverter.cc`. Search again for the methods that
     `stored_replica.h` marks "Needs the map", since fills, clones and salvage are changing.
2. **Repair from peers.** No caller reads `is_map_damaged`. A source must refuse such a step, and a read must
   go to another member without listing index 0 as an unrepaired version. Add a task for
   `list_damaged_extents()`: scan the extent at a source without gaps, including `kBaseIndex`, merge as
   repairs, wait until the source's applied index is applied, and discard. Decide what a member with a damaged
   page counts as for the manager, and what a salvage does if all three have lost the same page.
3. **The simulator.** Add a feature that sets `paged_map` with a small `min_page_bytes` and cache, and
   damages pages. Run the fixtures of journal and checkpoint damage and overflow with pages, and seed
   `recovery_fuzz` with a paged store.
4. **Bound a step.** A page is a whole extent, so 30 full rewrites make 500 KB, which one step decodes,
   copies and encodes, and 1,000 make 16 MB. Split such pages by block range, which changes the format, or
   process them in the ranges of `find_step_range()`.
5. **Space.** Hidden slots and the pages' pending scans are missing from `reclaim_backlog_bytes`. Once the
   log is split, one replica above about 70% of the metadata limit can overflow it into data slots, and the
   scrubber then keeps trying to move it back. `widen_trim()` stops at pages, so the tombstones of a trimmed
   dense volume merge only at a later trim. A store whose log never fits half of the ring does not say so.
6. **Turn it on.** Set the option in the node, lower the default of `memory_budget` (the cache takes 90% of the
   maps' share), export `PagingStatistics`, add an archive of a paged store, and rewrite "Memory" and
   "Recovery" in `store-format.md`. Then run `bench terabyte`, and have the format tested independently.
7. **Latency and bytes.** Measure flushes with new writes in each run. A page that encodes pairs would be 45%
   smaller. Retained versions in a second page would cut a flush and a miss to the newest 12 KiB, and a hash for each
   block would cut the parallel read to 4 KiB. Items 4 and 7 both change the page, so do them together, and before 6.
   A flush also copies the page through its image, and a start scans all pages again.
8. Extents below 128 versions have no page, so a store full of very sparse volumes costs what it does today.
