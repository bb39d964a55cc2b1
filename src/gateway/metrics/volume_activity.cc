#include "gateway/metrics/volume_activity.h"

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

namespace steadydisk {
namespace {

constexpr int kVolumesPerRanking = 8;

}  // namespace

void VolumeActivityTable::advance_time(Instant now) {
  const int64_t second = now.time_since_epoch() / 1s;
  if (second <= current_second_) {
    return;
  }
  const ptrdiff_t earlier_count = std::ssize(unreported_names_);
  for (const auto& [name, activity] : current_) {
    const auto [entry, is_new] = unreported_.try_emplace(name);
    entry->second.reads.counters.add_counters(activity.reads.counters);
    entry->second.writes.counters.add_counters(activity.writes.counters);
    if (is_new) {
      unreported_names_.push_back(name);
    }
  }
  // The hash table's order must have no effect on a simulation.
  std::sort(unreported_names_.begin() + earlier_count, unreported_names_.end());
  previous_ = second == current_second_ + 1 ? std::move(current_) : Window();
  current_ = Window(previous_.size());
  current_second_ = second;
}

VolumeActivityTable::Activity& VolumeActivityTable::find_activity(const CompletedRequest& request) {
  advance_time(request.reply_time);
  return current_[request.volume_name];
}

void VolumeActivityTable::fill_heartbeat(Instant now, proto::GatewayHeartbeat& heartbeat) {
  advance_time(now);
  for (; !unreported_names_.empty() &&
         heartbeat.volume_increments_size() < kMaxIncrementsPerHeartbeat;
       unreported_names_.pop_front()) {
    const auto entry = unreported_.extract(unreported_names_.front());
    proto::VolumeCounters& increment = *heartbeat.add_volume_increments();
    increment.set_name(entry.key());
    entry.mapped().reads.counters.fill_message(*increment.mutable_reads());
    entry.mapped().writes.counters.fill_message(*increment.mutable_writes());
  }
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
      return std::pair(index < kVolumesPerRanking
                           ? maximum_ns
                           : reads.counters.request_count + writes.counters.request_count,
                       std::string_view(entry->first));
    });
    const auto* entry = std::exchange(*highest, entries.back());
    entries.pop_back();
    const auto& [reads, writes] = entry->second;
    proto::VolumeActivity& volume = *statistics.add_volume_activities();
    volume.set_name(entry->first);
    volume.set_read_count(reads.counters.request_count);
    volume.set_read_bytes(reads.counters.transferred_bytes);
    volume.set_read_mean_us(reads.counters.get_mean_us());
    volume.set_read_max_us(reads.maximum / 1us);
    volume.set_write_count(writes.counters.request_count);
    volume.set_written_bytes(writes.counters.transferred_bytes);
    volume.set_write_mean_us(writes.counters.get_mean_us());
    volume.set_write_max_us(writes.maximum / 1us);
  }
}

}  // namespace steadydisk
