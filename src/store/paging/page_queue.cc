#include "store/paging/page_queue.h"

#include <algorithm>
#include <utility>

namespace steadydisk {

void PageQueue::take_extents(PageQueue& other) {
  for (const auto& [map_id, numbers] : std::exchange(other.extent_numbers_, {})) {
    for (const Interval interval : numbers.get_intervals()) {
      insert_extents(map_id, interval);
    }
  }
}

std::optional<PageQueue::Entry> PageQueue::take_page(const PageDirectory& directory) {
  auto entry = extent_numbers_.lower_bound(next_map_id_);
  if (entry != extent_numbers_.end() && entry->first == next_map_id_ &&
      entry->second.get_intervals().back().end <= next_number_) {
    ++entry;
    next_number_ = 0;
  }
  if (entry == extent_numbers_.end()) {
    entry = extent_numbers_.begin();
    next_number_ = 0;
  }
  if (std::exchange(next_map_id_, entry->first) != entry->first) {
    next_number_ = 0;
  }
  Interval numbers =
      *std::ranges::upper_bound(entry->second.get_intervals(), next_number_, {}, &Interval::end);
  numbers.begin = std::max<uint64_t>(numbers.begin, next_number_);
  const PagedMap* map = directory.find_map(entry->first);
  const uint32_t number = map != nullptr ? map->find_next_number(numbers.begin) : kExtentsPerGroup;
  next_number_ = std::min<uint64_t>(numbers.end, number + 1);
  entry->second.erase({numbers.begin, next_number_});
  if (entry->second.empty()) {
    extent_numbers_.erase(entry);
  }
  return number < numbers.end ? std::optional(Entry{*map, number}) : std::nullopt;
}

}  // namespace steadydisk
