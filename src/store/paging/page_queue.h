#pragma once

#include <map>
#include <optional>

#include "base/interval_set.h"
#include "store/versions/page_directory.h"

namespace steadydisk {

// A set of extents whose pages await a visit. It is served in circular order, so an extent that is
// inserted again cannot delay the others.
class PageQueue {
 public:
  struct Entry {
    const PagedMap& map;
    uint32_t extent_number;
  };

  bool empty() const { return extent_numbers_.empty(); }
  void insert_extents(MapId map_id, Interval numbers) { extent_numbers_[map_id].insert(numbers); }
  void insert_map(MapId map_id) { insert_extents(map_id, {0, kExtentsPerGroup}); }
  // Moves all extents of `other` into this queue.
  void take_extents(PageQueue& other);
  // Removes the next extents up to one with a page, and returns that. The queue is not empty. None
  // if the next interval has no page.
  std::optional<Entry> take_page(const PageDirectory& directory);

 private:
  std::map<MapId, IntervalSet> extent_numbers_;  // No set is empty.
  MapId next_map_id_ = 0;
  uint32_t next_number_ = 0;
};

}  // namespace steadydisk
