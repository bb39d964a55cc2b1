#include "sim/workload/recorder.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/tear_monitor.h"
#include "sim/history/sector_pattern.h"

namespace steadydisk::sim {

Tick Recorder::advance_tick() {
  last_tick_ = std::max(last_tick_ + 1, world_.get_elapsed_time().count());
  return last_tick_;
}

bool Recorder::may_be_lost(const Lineage& lineage, Interval volume_blocks) const {
  return tear_monitor_.may_be_lost(lineage.first_sector, volume_blocks) ||
         (lineage.origin && may_be_lost(*lineage.origin->lineage, volume_blocks));
}

bool Recorder::may_be_lost(const VolumeModel& volume, Interval volume_blocks) const {
  return may_be_lost(*volume.lineage, volume_blocks) ||
         std::ranges::any_of(volume.snapshots, [&](const auto& snapshot) {
           return may_be_lost(*snapshot.second.lineage, volume_blocks);
         });
}

VolumeModel& Recorder::add_volume(uint64_t size_bytes) {
  const std::string name = fmt::format("v{}", lineages_.size());
  Lineage& lineage = add_lineage();
  return volumes_.emplace_back(VolumeModel{
      .name = name,
      .sectors = {lineage.first_sector, lineage.first_sector + size_bytes / kSectorSize},
      .lineage = &lineage});
}

Lineage& Recorder::add_lineage() {
  return lineages_.emplace_back(Lineage{make_sector_address(lineages_.size(), 0)});
}

// The base is a write that is never acknowledged, because it leaves the origin's holes as zeros.
void Recorder::record_restore(VolumeModel& volume, SnapshotModel snapshot) {
  Lineage& lineage = *(volume.lineage = &add_lineage());
  lineage.origin = snapshot;
  lineage.base_value = history_.writes.size();
  history_.writes.push_back(
      {.sectors = {lineage.first_sector, make_sector_address(lineages_.size(), 0)},
       .issued = advance_tick(),
       .fenced = advance_tick()});
  history_.inherited_sectors.insert(history_.writes.back().sectors);
  spdlog::info("{} continues as {} from {}", volume.name, format_sector(lineage.first_sector),
               history_.snapshots[snapshot.index].name);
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
                              AttachmentId attachment_id, bool is_fenced) {
  const WriteId id = history_.writes.size();
  const Tick now = advance_tick();
  history_.writes.push_back({.sectors = sectors,
                             .issued = now,
                             .is_zeroes = is_zeroes,
                             .fenced = is_fenced ? now : kNever});
  writers_by_unresolved_write_[id] = {gateway_index, attachment_id};
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("issue {}", format_write(history_, id));
  }
  return id;
}

void Recorder::acknowledge_write(WriteId id) {
  spdlog::debug("acknowledge write {}", id);
  history_.writes[id].acknowledged = advance_tick();
  writers_by_unresolved_write_.erase(id);
  violations_.report(durability_checker_.check_acknowledgement(history_, id));
}

void Recorder::abandon_write(WriteId id) {
  spdlog::debug("abandon write {}", id);
  history_.writes[id].abandoned = advance_tick();
}

void Recorder::record_request_data(std::span<const std::byte> data) {
  if (request_checksums_.insert(compute_checksum(data)).second) {
    return;
  }
  const Tick now = advance_tick();
  for (size_t offset = 0; offset < data.size(); offset += kSectorSize) {
    if (const WriteId id = decode_label(data.subspan(offset)).value; id != kCorruptValue) {
      history_.writes.at(id).resent = now;
    }
  }
}

void Recorder::record_read(ReadRecord read, std::optional<size_t> snapshot_index, bool is_standby) {
  read.completed = advance_tick();
  world_.add_to_trace(read.values.front());
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{} of {} returned {}", format_read(read),
                  snapshot_index ? history_.snapshots[*snapshot_index].name : "the volume",
                  fmt::join(read.values, ","));
  }
  std::vector<ReadRecord>& volume_reads = is_standby ? history_.standby_reads : history_.reads;
  (snapshot_index ? history_.snapshots[*snapshot_index].reads : volume_reads)
      .push_back(std::move(read));
}

void Recorder::record_attach(VolumeModel& volume, size_t gateway_index) {
  volume.gateway_index = gateway_index;
  add_attachment(volume, gateway_index);
}

void Recorder::record_migration_start(VolumeModel& volume, size_t standby_gateway_index) {
  volume.standby_gateway_index = standby_gateway_index;
  add_attachment(volume, standby_gateway_index);
}

void Recorder::record_abort_request(VolumeModel& volume) {
  add_attachment(volume, *volume.gateway_index);
}

void Recorder::add_attachment(VolumeModel& volume, size_t gateway_index) {
  volume.attachment_ids[gateway_index] = ++last_attachment_id_;
  volume.live_attachment_ids.insert(last_attachment_id_);
}

void Recorder::record_detach(VolumeModel& volume) {
  volume.gateway_index.reset();
  volume.standby_gateway_index.reset();
  end_attachments(volume, [](AttachmentId) { return true; });
}

void Recorder::record_gateway_crash(size_t gateway_index) {
  fence_writes([&](const Writer& writer) { return writer.gateway_index == gateway_index; });
}

void Recorder::record_promotion(VolumeModel& volume, AttachmentId attachment_id) {
  end_attachments(volume, [&](AttachmentId id) { return id < attachment_id; });
}

void Recorder::record_migration_end(VolumeModel& volume, size_t owner_gateway_index) {
  const size_t standby_index = *std::exchange(volume.standby_gateway_index, std::nullopt);
  const AttachmentId standby_id = volume.attachment_ids.at(standby_index);
  volume.gateway_index = owner_gateway_index;
  end_attachments(volume, [&](AttachmentId id) {
    return (id == standby_id) != (owner_gateway_index == standby_index);
  });
}

void Recorder::end_attachments(VolumeModel& volume,
                               absl::FunctionRef<bool(AttachmentId)> predicate) {
  fence_writes([&](const Writer& writer) {
    return volume.live_attachment_ids.contains(writer.attachment_id) &&
           predicate(writer.attachment_id);
  });
  std::erase_if(volume.live_attachment_ids, predicate);
}

void Recorder::fence_writes(absl::FunctionRef<bool(const Writer&)> predicate) {
  const Tick now = advance_tick();
  for (const auto& [id, writer] : writers_by_unresolved_write_) {
    WriteRecord& write = history_.writes[id];
    if (predicate(writer)) {
      write.fenced = std::min(write.fenced, now);
    }
  }
}

}  // namespace steadydisk::sim
