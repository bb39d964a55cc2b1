#pragma once

#include "store/paging/page_cache.h"
#include "store/persistence/data_area.h"
#include "store/stored_replica.h"

// The ways to read the blocks of one extent. In each, `on_done` never runs inside the call,
// and gets the versions that were current at the call.
namespace steadydisk {

// `versions` has one version for each block from `first_block` on.
void read_resolved_blocks(StoreDevice& device, DataArea& data_area, BlockNumber first_block,
                          const DataArea::VersionList& versions, IoClass io_class,
                          const Lifetime& lifetime, Callback<BlockData> on_done);

// A read that depends on a page that is not loaded.
struct PagedRead {
  BlockRange blocks;
  LogIndex as_of_index = 0;
  IoClass io_class = IoClass::kForeground;
  DataArea::VersionList buffered_versions;  // What the buffer alone resolves each block to.
  PageHandle page;
  Callback<BlockData> on_done;
};

// Uses the page's address table if that can resolve the blocks, and otherwise loads the page first.
// A table without checksums loads it in parallel.
void read_paged_blocks(StoreDevice& device, DataArea& data_area, PageCache& cache, PagedRead read);

}  // namespace steadydisk
