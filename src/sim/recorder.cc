#include "sim/recorder.h"

#include <spdlog/spdlog.h>

#include "volume/volume.h"

namespace steadydisk::sim {

Tick Recorder::advance_tick() {
  last_tick_ = std::max(last_tick_ + 1, world_.get_elapsed_time().count());
  return last_tick_;
}

VolumeModel& Recorder::add_volume(uint64_t size_bytes) {
  const size_t index = volumes_.size();
  return volumes_.emplace_back(VolumeModel{
      fmt::format("v{}", index),
      {make_sector_address(index, 0), make_sector_address(index, size_bytes / kSectorSize)}});
}

VolumeModel* Recorder::find_volume(std::string_view name) {
  const auto volume = std::ranges::find(volumes_, name, &VolumeModel::name);
  return volume == volumes_.end() ? nullptr : &*volume;
}

size_t Recorder::add_snapshot(std::string name, Tick requested) {
  history_.snapshots.push_back({std::move(name), requested, advance_tick()});
  return history_.snapshots.size() - 1;
}

WriteId Recorder::begin_write(Interval sectors, bool is_zeroes, size_t gateway_index,
                              bool is_fenced) {
  const WriteId id = history_.writes.size();
  const Tick now = advance_tick();
  history_.writes.push_back({.sectors = sectors,
                             .issued = now,
                             .is_zeroes = is_zeroes,
                             .fenced = is_fenced ? now : kNever});
  gateways_by_unresolved_write_[id] = gateway_index;
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("issue {}", format_write(history_, id));
  }
  return id;
}

void Recorder::acknowledge_write(WriteId id) {
  spdlog::debug("acknowledge write {}", id);
  history_.writes[id].acknowledged = advance_tick();
  gateways_by_unresolved_write_.erase(id);
  violations_.report(durability_checker_.check_acknowledgement(history_, id));
}

void Recorder::abandon_write(WriteId id) {
  spdlog::debug("abandon write {}", id);
  history_.writes[id].abandoned = advance_tick();
}

void Recorder::record_read(ReadRecord read, std::optional<size_t> snapshot_index) {
  read.completed = advance_tick();
  world_.add_to_trace(read.values.front());
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{} of {} returned {}", format_read(read),
                  snapshot_index ? history_.snapshots[*snapshot_index].name : "the volume",
                  fmt::join(read.values, ","));
  }
  (snapshot_index ? history_.snapshots[*snapshot_index].reads : history_.reads)
      .push_back(std::move(read));
}

void Recorder::record_detach(VolumeModel& volume) {
  ++volume.detach_count;
  volume.gateway_index.reset();
  fence_writes([&](const WriteRecord& write, size_t) {
    return write.sectors.begin >= volume.sectors.begin && write.sectors.end <= volume.sectors.end;
  });
}

void Recorder::record_gateway_crash(size_t gateway_index) {
  fence_writes([&](const WriteRecord&, size_t index) { return index == gateway_index; });
}

void Recorder::fence_writes(absl::FunctionRef<bool(const WriteRecord&, size_t)> predicate) {
  const Tick now = advance_tick();
  for (const auto& [id, gateway_index] : gateways_by_unresolved_write_) {
    WriteRecord& write = history_.writes[id];
    if (predicate(write, gateway_index)) {
      write.fenced = std::min(write.fenced, now);
    }
  }
}

}  // namespace steadydisk::sim
