#include "gateway/metrics/volume_activity.h"

#include <algorithm>
#include <utility>

namespace steadydisk {
namespace {

constexpr int kVolumesPerRanking = 8;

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
  // The name breaks ties, so the hash table's order has no effect.
  for (int index = 0; index < 2 * kVolumesPerRanking && !entries.empty(); ++index) {
    const auto highest = std::ranges::max_element(entries, {}, [&](const auto* entry) {
      const auto& [reads, writes] = entry->second;
      const uint64_t maximum_ns = std::max(reads.maximum, writes.maximum).count();
      return std::pair(index < kVolumesPerRanking ? maximum_ns : reads.count + writes.count,
                       std::string_view(entry->first));
    });
    const auto* entry = std::exchange(*highest, entries.back());
    entries.pop_back();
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
