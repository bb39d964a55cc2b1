#include "store/versions/extent_table.h"

#include "base/check.h"

namespace steadydisk {

VersionUsage ExtentRun::get_usage() const {
  VersionUsage usage = versions.get_usage();
  usage.image_bytes *= end - first;  // Only a thin image can describe several extents.
  usage.memory_bytes += round_to_size_class(sizeof(ExtentRun));
  return usage;
}

uint32_t ExtentTable::find_next_number(uint32_t number) const {
  const size_t index = find_run_index(number);
  return index < runs_.size() ? std::max<uint32_t>(number, runs_[index]->first) : kExtentsPerGroup;
}

ExtentRun& ExtentTable::create_run(uint32_t first, uint32_t end) {
  static_assert(sizeof(ExtentRun) <= 128);
  STEADYDISK_CHECK(first < end && end <= find_next_number(first), "first={} end={}", first, end);
  words_.resize(std::max<size_t>(words_.size(), first / kExtentsPerWord + 1),
                {.preceding_count = static_cast<uint32_t>(runs_.size())});
  set_run_start(first, true);
  ExtentRun& run =
      **runs_.insert(runs_.begin() + count_predecessors(first), std::make_unique<ExtentRun>());
  run.first = first;
  run.end = end;
  return run;
}

void ExtentTable::erase_run(uint32_t first) {
  set_run_start(first, false);
  runs_.erase(runs_.begin() + count_predecessors(first));
  if (runs_.size() < runs_.capacity() / 4) {
    runs_ = Runs(std::make_move_iterator(runs_.begin()), std::make_move_iterator(runs_.end()));
  }
}

void ExtentTable::set_run_start(uint32_t number, bool is_start) {
  STEADYDISK_CHECK(is_run_start(number) != is_start, "extent_number={}", number);
  words_[number / kExtentsPerWord].mask ^= get_bit(number);
  for (Word& word : std::span(words_).subspan(number / kExtentsPerWord + 1)) {
    word.preceding_count += is_start ? 1 : -1;
  }
}

}  // namespace steadydisk
