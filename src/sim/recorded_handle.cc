#include "sim/recorded_handle.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "group/types.h"
#include "sim/sector_pattern.h"

namespace steadydisk::sim {
namespace {

uint64_t get_byte_count(Interval sectors) { return (sectors.end - sectors.begin) * kSectorSize; }

}  // namespace

std::unique_ptr<RecordedHandle> RecordedHandle::open_export(Recorder& recorder,
                                                            VolumeDirectory& directory,
                                                            size_t gateway_index,
                                                            const std::string& name) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(name, '@');
  VolumeModel& model = *recorder.find_volume(parts.first);
  std::optional<size_t> snapshot_index;
  if (!parts.second.empty()) {
    const auto entry = model.snapshot_indexes.find(parts.second);
    if (entry == model.snapshot_indexes.end()) {
      return nullptr;
    }
    snapshot_index = entry->second;
  }
  Result<std::unique_ptr<Volume>> volume = directory.open_volume(name);
  if (!volume) {
    return nullptr;
  }
  return std::make_unique<RecordedHandle>(recorder, std::move(*volume), model, gateway_index,
                                          snapshot_index);
}

RecordedHandle::RecordedHandle(Recorder& recorder, std::unique_ptr<Volume> volume,
                               VolumeModel& model, size_t gateway_index,
                               std::optional<size_t> snapshot_index)
    : recorder_(recorder),
      volume_(std::move(volume)),
      model_(model),
      gateway_index_(gateway_index),
      snapshot_index_(snapshot_index) {
  if (model.gateway_index == gateway_index) {
    attachment_number_ = model.detach_count;
  }
}

RecordedHandle::~RecordedHandle() {
  for (const WriteId id : pending_writes_) {
    recorder_.abandon_write(id);
  }
}

void RecordedHandle::write(Interval sectors, bool is_zeroes, Completion on_done) {
  if (is_fenced()) {
    count_rare_path<"sim.write_of_fenced_gateway">();
  }
  const WriteId id = recorder_.begin_write(sectors, is_zeroes, gateway_index_, is_fenced());
  pending_writes_.insert(id);
  const uint64_t offset = get_offset(sectors.begin);
  const bool is_trim = is_zeroes && (offset | get_byte_count(sectors)) % kBlockSize == 0;
  auto finish = [this, id, sectors, is_trim,
                 on_done = std::move(on_done)](Result<> result) mutable {
    pending_writes_.erase(id);
    if (result) {
      recorder_.acknowledge_write(id);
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
  volume_->read(get_offset(sectors.begin), get_byte_count(sectors),
                [this, sectors, read = begin_read(sectors),
                 on_done = std::move(on_done)](Result<std::vector<Buffer>> result) mutable {
                  on_done(finish_read(sectors, read, result.map([&](const auto& buffers) {
                    return decode_sectors(buffers, sectors.begin);
                  })));
                });
}

void RecordedHandle::query_allocation(Interval sectors, Completion on_done) {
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
      [this, sectors, list_holes, read = begin_read(sectors),
       on_done = std::move(on_done)](Result<Volume::Allocation> result) mutable {
        on_done(finish_read(sectors, read, result.map(list_holes)));
      });
}

std::vector<std::string> RecordedHandle::list_base_names() const {
  std::vector<std::string> names = volume_->list_base_names();
  std::erase_if(names, [&](const std::string& name) {
    return !is_snapshot() || !model_.snapshot_indexes.contains(name);
  });
  return names;
}

void RecordedHandle::query_changes(const std::string& base_name, Interval sectors, Completion on_done) {
  const auto convert_to_sectors = [first = model_.sectors.begin](const IntervalSet& bytes) {
    IntervalSet converted;
    for (const Interval& range : bytes.get_intervals()) {
      converted.insert({first + range.begin / kSectorSize, first + range.end / kSectorSize});
    }
    return converted;
  };
  ++pending_read_count_;
  volume_->query_changes(
      base_name, get_offset(sectors.begin), get_byte_count(sectors),
      [this, sectors, convert_to_sectors, base_index = model_.snapshot_indexes.at(base_name),
       on_done = std::move(on_done)](const Result<Volume::Changes>& changes) mutable {
        --pending_read_count_;
        if (changes) {
          count_rare_path<"sim.changes_recorded">();
          recorder_.record_changes({base_index, *snapshot_index_,
               {sectors.begin, model_.sectors.begin + changes->end_offset / kSectorSize},
               convert_to_sectors(changes->changed_bytes), convert_to_sectors(changes->data_bytes)});
        } else {
          check_error(changes.error(), sectors, /*may_lack_space=*/false);
        }
        on_done(changes.map([](const Volume::Changes&) {}));
      });
}

uint64_t RecordedHandle::get_offset(SectorAddress sector) const {
  return (sector - model_.sectors.begin) * kSectorSize;
}

bool RecordedHandle::is_fenced() const { return attachment_number_ != model_.detach_count; }

ReadRecord RecordedHandle::begin_read(Interval sectors) {
  ++pending_read_count_;
  return {.first_sector = sectors.begin,
          .issued = recorder_.advance_tick(),
          .is_fenced = !is_snapshot() && is_fenced()};
}

Result<> RecordedHandle::finish_read(Interval sectors, ReadRecord read,
                                     Result<std::vector<WriteId>> values) {
  --pending_read_count_;
  if (!values) {
    check_error(values.error(), sectors, /*may_lack_space=*/false);
    return tl::unexpected(values.error());
  }
  if (values->size() != sectors.end - sectors.begin) {
    values->assign(sectors.end - sectors.begin, kCorruptValue);
  }
  read.values = std::move(*values);
  recorder_.record_read(std::move(read), snapshot_index_);
  return {};
}

// One copy of every block is always intact, so kCorruption is never the right answer.
void RecordedHandle::check_error(const Error& error, Interval sectors, bool may_lack_space) {
  spdlog::debug("request at {} failed: {}", format_sector(sectors.begin), error.message);
  if (error.code == ErrorCode::kNoSpace && may_lack_space) {
    count_rare_path<"sim.write_without_space">();
  } else if (error.code != ErrorCode::kFenced &&
             !(error.code == ErrorCode::kNotFound && is_snapshot())) {
    recorder_.get_violations().report(fmt::format("client: request at {} failed: {}",
                                                  format_sector(sectors.begin), error.message));
  }
}

}  // namespace steadydisk::sim
