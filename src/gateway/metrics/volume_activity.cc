#include "gateway/metrics/volume_activity.h"

#include <algorithm>
#include <span>

namespace steadydisk {
namespace {

constexpr ptrdiff_t kVolumesPerRanking = 8;

}  // namespace

VolumeActivityTable::Activity& VolumeActivityTable::find_activity(std::string_view volume_name,
                                                                  Instant now) {
  if (const int64_t second = now.time_since_epoch() / 1s; second > current_second_) {
    previous_ = second == current_second_ + 1 ? std::move(current_) : Window();
    current_ = Window(previous_.size());
    current_second_ = second;
  }
  return current_[absl::string_view(volume_name.data(), volume_name.size())];
}

void VolumeActivityTable::fill_statistics(Instant now, proto::GatewayStatistics& statistics) const {
  const int64_t age = now.time_since_epoch() / 1s - current_second_;
  if (age > 1) {
    return;
  }
  std::vector<const Window::value_type*> entries;
  for (const auto& entry : age == 1 ? current_ : previous_) {
    entries.push_back(&entry);
  }
  auto selected_end = entries.begin();
  // The name breaks ties, so the hash table's order has no effect.
  const auto select_highest = [&](auto get_rank) {
    const auto first = std::exchange(
        selected_end, selected_end + std::min(kVolumesPerRanking, entries.end() - selected_end));
    std::ranges::partial_sort(
        first, selected_end, entries.end(), std::greater(), [&](const auto* entry) {
          return std::pair(get_rank(entry->second), std::string_view(entry->first));
        });
  };
  select_highest([](const Activity& activity) {
    return std::max(activity.reads.maximum, activity.writes.maximum);
  });
  select_highest(
      [](const Activity& activity) { return activity.reads.count + activity.writes.count; });
  for (const auto* entry : std::span(entries.begin(), selected_end)) {
    const auto& [reads, writes] = entry->second;
    proto::VolumeActivity& volume = *statistics.add_volume_activities();
    volume.set_name(entry->first);
    volume.set_read_count(reads.count);
    volume.set_read_mean_us(reads.sum / std::max<uint64_t>(reads.count, 1) / 1us);
    volume.set_read_max_us(reads.maximum / 1us);
    volume.set_write_count(writes.count);
    volume.set_write_mean_us(writes.sum / std::max<uint64_t>(writes.count, 1) / 1us);
    volume.set_write_max_us(writes.maximum / 1us);
  }
}

}  // namespace steadydisk
