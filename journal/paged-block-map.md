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
