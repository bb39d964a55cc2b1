#include "store/versions/extent_table.h"

#include "base/check.h"

namespace steadydisk {

uint32_t ExtentTable::find_next_number(uint32_t number) const {
  for (; number / kExtentsPerWord < words_.size();
       number += kExtentsPerWord - number % kExtentsPerWord) {
    if (const uint32_t mask = words_[number / kExtentsPerWord].mask >> number % kExtentsPerWord) {
      return number + std::countr_zero(mask);
    }
  }
  return kExtentsPerGroup;
}

ExtentVersions& ExtentTable::create_extent(uint32_t number) {
  words_.resize(std::max<size_t>(words_.size(), number / kExtentsPerWord + 1),
                {.preceding_count = static_cast<uint32_t>(extents_.size())});
  set_presence(number, true);
  return **extents_.insert(extents_.begin() + count_predecessors(number),
                           std::make_unique<ExtentVersions>());
}

void ExtentTable::erase_extent(uint32_t number) {
  set_presence(number, false);
  extents_.erase(extents_.begin() + count_predecessors(number));
}

void ExtentTable::set_presence(uint32_t number, bool is_present) {
  STEADYDISK_CHECK((find_extent(number) == nullptr) == is_present, "extent_number={}", number);
  words_[number / kExtentsPerWord].mask ^= get_bit(number);
  for (Word& word : std::span(words_).subspan(number / kExtentsPerWord + 1)) {
    word.preceding_count += is_present ? 1 : -1;
  }
}

}  // namespace steadydisk
