#include "sim/workload/recorded_handle.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/export_token.h"
#include "base/rare_path.h"
#include "group/types.h"
#include "sim/history/sector_pattern.h"
#include "sim/workload/memory_sink.h"

namespace steadydisk::sim {
namespace {

uint64_t get_byte_count(Interval sectors) { return (sectors.end - sectors.begin) * kSectorSize; }

}  // namespace

std::unique_ptr<RecordedHandle> RecordedHandle::open_export(Recorder& recorder,
                                                            VolumeDirectory& directory,
                                                            size_t gateway_index,
                                                            const std::string& name) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(get_plain_name(name)), '@');
  VolumeModel& model = *recorder.find_volume(parts.first);
  std::optional<SnapshotModel> snapshot;
  if (!parts.second.empty()) {
    const auto entry = model.snapshots.find(parts.second);
    if (entry == model.snapshots.end()) {
      return nullptr;
    }
    snapshot = entry->second;
  }
  Result<std::unique_ptr<Volume>> volume = directory.open_volume(name);
  if (!volume) {
    return nullptr;
  }
  return std::make_unique<RecordedHandle>(recorder, std::move(*volume), model, gateway_index,
                                          snapshot);
}

RecordedHandle::RecordedHandle(Recorder& recorder, std::unique_ptr<Volume> volume,
                               VolumeModel& model, size_t gateway_index,
                               std::optional<SnapshotModel> snapshot)
    : recorder_(recorder),
      volume_(std::move(volume)),
      model_(model),
      gateway_index_(gateway_index),
      snapshot_index_(snapshot ? std::optional(snapshot->index) : std::nullopt),
      lineage_(snapshot ? *snapshot->lineage : *model.lineage),
      attachment_id_(model.attachment_ids[gateway_index]) {}

RecordedHandle::~RecordedHandle() {
  for (const WriteId id : pending_writes_) {
    recorder_.abandon_write(id);
  }
}

void RecordedHandle::write(Interval sectors, bool is_zeroes, Completion on_done) {
  if (is_fenced()) {
    count_rare_path<"sim.write_of_fenced_gateway">();
  }
  sectors = map_sectors(sectors);
  if (is_zeroes) {
    lineage_.zeroed_sectors.insert(sectors);
  }
  const WriteId id =
      recorder_.begin_write(sectors, is_zeroes, gateway_index_, attachment_id_, is_fenced());
  pending_writes_.insert(id);
  const uint64_t offset = get_offset(sectors.begin);
  const bool is_trim = is_zeroes && (offset | get_byte_count(sectors)) % kBlockSize == 0;
  auto finish = [this, id, sectors, is_trim,
                 on_done = std::move(on_done)](Result<> result) mutable {
    pending_writes_.erase(id);
    if (result) {
      recorder_.acknowledge_write(id);
      if (is_standby()) {
        recorder_.record_promotion(model_, attachment_id_);
      }
    } else {
      recorder_.abandon_write(id);
      check_error(result.error(), sectors, /*may_lack_space=*/!is_trim);
    }
    on_done(std::move(result));
  };
  if (is_zeroes) {
    volume_->write_zeroes(offset, get_byte_count(sectors), std::move(finish));
  } else {
    volume_->write(offset, encode_sectors(id, sectors), std::move(finish));
  }
}

void RecordedHandle::read(Interval sectors, Completion on_done) {
  sectors = map_sectors(sectors);
  IoOptions options = options_;
  std::shared_ptr<MemorySink> sink;
  if (sectors.end % 3 != 0) {
    options.read_sink = sink = std::make_shared<MemorySink>(get_byte_count(sectors), sectors.begin);
  }
  volume_->read(
      get_offset(sectors.begin), get_byte_count(sectors),
      [this, sectors, sink, read = begin_read(),
       on_done = std::move(on_done)](Result<std::vector<Buffer>> result) mutable {
        if (result && sink) {
          sink->complete_result(*result);
        }
        on_done(finish_read(sectors, read, result.map([](const auto&) {}), [&](Interval labels) {
          return decode_sectors(*result, labels.begin);
        }));
      },
      options);
}

void RecordedHandle::query_allocation(Interval sectors, Completion on_done) {
  sectors = map_sectors(sectors);
  const auto list_holes = [this, sectors](const Volume::Allocation& allocation) {
    std::vector<WriteId> values;
    for (SectorAddress sector = sectors.begin; sector < sectors.end; ++sector) {
      const uint64_t offset = get_offset(sector);
      const bool is_hole =
          offset < allocation.end_offset && !allocation.data_bytes.contains(offset);
      values.push_back(is_hole ? kZeroValue : kUnknownValue);
    }
    return values;
  };
  volume_->query_allocation(
      get_offset(sectors.begin), get_byte_count(sectors),
      [this, sectors, list_holes, read = begin_read(),
       on_done = std::move(on_done)](Result<Volume::Allocation> result) mutable {
        on_done(finish_read(sectors, read, result.map([](const auto&) {}),
                            [&](Interval) { return list_holes(*result); }));
      },
      options_);
}

std::vector<std::string> RecordedHandle::list_base_names() const {
  std::vector<std::string> names = volume_->list_base_names();
  std::erase_if(names, [&](const std::string& name) {
    const auto base = model_.snapshots.find(name);
    return !is_snapshot() || base == model_.snapshots.end() || base->second.lineage != &lineage_;
  });
  return names;
}

void RecordedHandle::query_changes(const std::string& base_name, Interval sectors,
                                   Completion on_done) {
  sectors = map_sectors(sectors);
  const auto convert_to_sectors = [first = lineage_.first_sector](const IntervalSet& bytes) {
    IntervalSet converted;
    for (const Interval& range : bytes.get_intervals()) {
      converted.insert({first + range.begin / kSectorSize, first + range.end / kSectorSize});
    }
    return converted;
  };
  ++pending_read_count_;
  volume_->query_changes(
      base_name, get_offset(sectors.begin), get_byte_count(sectors),
      [this, sectors, convert_to_sectors, base_index = model_.snapshots.at(base_name).index,
       on_done = std::move(on_done)](const Result<Volume::Changes>& changes) mutable {
        --pending_read_count_;
        if (changes) {
          count_rare_path<"sim.changes_recorded">();
          recorder_.record_changes(
              {base_index,
               *snapshot_index_,
               {sectors.begin, lineage_.first_sector + changes->end_offset / kSectorSize},
               convert_to_sectors(changes->changed_bytes),
               convert_to_sectors(changes->data_bytes)});
        } else {
          check_error(changes.error(), sectors, /*may_lack_space=*/false);
        }
        on_done(changes.map([](const Volume::Changes&) {}));
      });
}

Interval RecordedHandle::map_sectors(Interval sectors) const {
  const uint64_t sector_count = get_size() / kSectorSize;
  return {lineage_.first_sector + std::min(sectors.begin - model_.sectors.begin, sector_count - 1),
          lineage_.first_sector + std::min(sectors.end - model_.sectors.begin, sector_count)};
}

uint64_t RecordedHandle::get_offset(SectorAddress sector) const {
  return (sector - lineage_.first_sector) * kSectorSize;
}

bool RecordedHandle::is_fenced() const {
  return !model_.live_attachment_ids.contains(attachment_id_);
}

RecordedHandle::PendingRead RecordedHandle::begin_read() {
  ++pending_read_count_;
  return {{.issued = recorder_.advance_tick(), .is_fenced = !is_snapshot() && is_fenced()},
          is_standby()};
}

// Records the read in its own lineage, and the sectors that it inherits in each origin's snapshot.
Result<> RecordedHandle::finish_read(Interval sectors, PendingRead read, Result<> result,
                                     Decoder decode) {
  --pending_read_count_;
  if (!result) {
    check_error(result.error(), sectors, /*may_lack_space=*/false);
    return result;
  }
  const size_t sector_count = sectors.end - sectors.begin;
  std::vector<bool> is_inherited(sector_count, true);
  std::optional<size_t> snapshot_index = snapshot_index_;
  for (const Lineage* lineage = &lineage_;; lineage = lineage->origin->lineage) {
    const SectorAddress first = lineage->first_sector + (sectors.begin - lineage_.first_sector);
    std::vector<WriteId> values = decode({first, first + sector_count});
    if (values.size() != sector_count) {
      values.assign(sector_count, kCorruptValue);
    }
    for (size_t index = 0; index < sector_count; ++index) {
      WriteId& value = values[index];
      value = is_inherited[index] ? value : kUnknownValue;
      is_inherited[index] =
          value == kCorruptValue ||
          (value == kZeroValue && !lineage->zeroed_sectors.contains(first + index));
      value = value == kCorruptValue && lineage->origin ? lineage->base_value : value;
    }
    read.record.first_sector = first;
    read.record.values = std::move(values);
    recorder_.record_read(read.record, snapshot_index, read.is_standby);
    if (!lineage->origin || std::ranges::count(is_inherited, true) == 0) {
      return {};
    }
    count_rare_path<"sim.inherited_sectors_read">();
    snapshot_index = lineage->origin->index;
  }
}

void RecordedHandle::check_error(const Error& error, Interval sectors, bool may_lack_space) {
  spdlog::debug("request at {} failed: {}", format_sector(sectors.begin), error.message);
  if (error.code == ErrorCode::kNoSpace && may_lack_space) {
    count_rare_path<"sim.write_without_space">();
  } else if (error.code == ErrorCode::kCorruption &&
             recorder_.may_be_lost(lineage_, {get_offset(sectors.begin) / kBlockSize,
                                              get_offset(sectors.end - 1) / kBlockSize + 1})) {
    count_rare_path<"sim.request_for_lost_block">();
  } else if (error.code != ErrorCode::kFenced &&
             !(error.code == ErrorCode::kNotFound && is_snapshot())) {
    recorder_.get_violations().report(fmt::format("client: request at {} failed: {}",
                                                  format_sector(sectors.begin), error.message));
  }
}

}  // namespace steadydisk::sim
