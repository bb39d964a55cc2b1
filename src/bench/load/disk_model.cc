#include "bench/load/disk_model.h"

#include <algorithm>
#include <cstring>

namespace steadydisk::bench {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr Version kUnacknowledged = std::numeric_limits<Version>::max();

// A counter-based generator with one multiplication per word and no dependency between words.
uint64_t generate_word(uint64_t key, uint64_t index) {
  const uint64_t state = key + index * 0x9e3779b97f4a7c15;
  const auto product = static_cast<__uint128_t>(state) * (state ^ 0xd6e8feb86659fd93);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

uint64_t load_word(const std::byte* data, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, data + index * kWordBytes, kWordBytes);
  return word;
}

void store_word(std::byte* data, size_t index, uint64_t word) {
  std::memcpy(data + index * kWordBytes, &word, kWordBytes);
}

void raise_floors(std::span<Version> floors, uint32_t unit_bytes, const WriteLog::Record& write) {
  for (Version& floor : floors.subspan(write.offset / unit_bytes, write.size_bytes / unit_bytes)) {
    floor = std::max(floor, write.version);
  }
}

}  // namespace

DiskModel::DiskModel(uint64_t disk_key, uint64_t size_bytes, uint32_t unit_bytes,
                     DiskStripes stripes)
    : disk_key_(disk_key),
      unit_bytes_(unit_bytes),
      stripes_(stripes),
      floors_(size_bytes / unit_bytes) {}

DiskModel::DiskModel(std::unique_ptr<WriteLog> log, DiskStripes stripes)
    : DiskModel(log->get_header().disk_key, log->get_header().size_bytes,
                log->get_header().unit_bytes, stripes) {
  log_ = std::move(log);
  last_concurrent_versions_.resize(log_->get_header().last_issued_version + 1, kUnacknowledged);
  for (const WriteLog::Record& write : log_->get_records()) {
    last_concurrent_versions_[write.version] = write.last_issued_version;
    raise_floors(floors_, unit_bytes_, write);
  }
}

uint64_t DiskModel::get_unit_key(uint64_t unit, Version version) const {
  return generate_word(generate_word(disk_key_, unit), version);
}

Version DiskModel::begin_write(uint64_t offset, std::span<std::byte> data) {
  last_concurrent_versions_.push_back(kUnacknowledged);
  const Version version = get_last_version();
  if (log_) {
    log_->record_issue(version);
  }
  const size_t word_count = unit_bytes_ / kWordBytes;
  for (size_t position = 0; position < data.size(); position += unit_bytes_) {
    const uint64_t key = get_unit_key((offset + position) / unit_bytes_, version);
    std::byte* unit_data = &data[position];
    store_word(unit_data, 0, version);
    for (size_t index = 1; index < word_count; ++index) {
      store_word(unit_data, index, generate_word(key, index));
    }
  }
  return version;
}

void DiskModel::acknowledge_write(Version version, uint64_t offset, uint64_t size_bytes) {
  WriteLog::Record write{.version = version,
                         .last_issued_version = get_last_version(),
                         .offset = offset,
                         .size_bytes = size_bytes};
  last_concurrent_versions_[version] = write.last_issued_version;
  raise_floors(floors_, unit_bytes_, write);
  if (log_) {
    write.acknowledgement_time = std::chrono::system_clock::now();
    log_->append_record(write);
  }
}

void DiskModel::acknowledge_discard(uint64_t offset, uint64_t size_bytes) {
  discard_versions_.push_back(begin_write(offset, {}));
  acknowledge_write(discard_versions_.back(), offset, size_bytes);
}

VersionBounds DiskModel::compute_snapshot_bounds(WallTime request_time,
                                                 WallTime acknowledgement_time) const {
  VersionBounds bounds{.ceiling = get_last_version()};
  bounds.floors.resize(floors_.size());
  for (const WriteLog::Record& write : log_->get_records()) {
    if (write.acknowledgement_time < request_time) {
      raise_floors(bounds.floors, unit_bytes_, write);
    } else if (write.acknowledgement_time > acknowledgement_time) {
      bounds.ceiling = write.last_issued_version;
      break;
    }
  }
  return bounds;
}

VersionBounds DiskModel::capture_bounds(uint64_t offset, uint64_t size_bytes) const {
  const auto floors = std::span(floors_).subspan(offset / unit_bytes_, size_bytes / unit_bytes_);
  return {.first_unit = offset / unit_bytes_, .floors = {floors.begin(), floors.end()}};
}

Result<> DiskModel::verify_data(uint64_t offset, std::span<const std::byte> data,
                                const VersionBounds& bounds) const {
  for (size_t position = 0; position < data.size(); position += unit_bytes_) {
    if (auto result = verify_unit((offset + position) / unit_bytes_, &data[position], bounds);
        !result) {
      return result;
    }
  }
  return {};
}

Result<> DiskModel::verify_unit(uint64_t unit, const std::byte* data,
                                const VersionBounds& bounds) const {
  const uint64_t offset = unit * unit_bytes_;
  const Version floor = bounds.floors[unit - bounds.first_unit];
  const uint64_t version = load_word(data, 0);
  const uint64_t key = get_unit_key(unit, version);
  const size_t word_count = unit_bytes_ / kWordBytes;
  uint64_t difference = 0;
  for (size_t index = 1; index < word_count; ++index) {
    difference |= load_word(data, index) ^ generate_word(key, index);
  }
  if (difference != 0 || version > get_last_version()) {
    const bool is_zero =
        std::all_of(data, data + unit_bytes_, [](std::byte byte) { return byte == std::byte{}; });
    if (is_zero && std::ranges::binary_search(discard_versions_, floor)) {
      return {};
    }
    return make_error(ErrorCode::kCorruption, "{} data at offset={}: expected version={}",
                      is_zero ? "zeroed" : "corrupt", offset, floor);
  }
  if (version < floor && last_concurrent_versions_[version] < floor) {
    return make_error(ErrorCode::kCorruption,
                      "stale data at offset={}: version={} precedes acknowledged version={}",
                      offset, version, floor);
  }
  if (version > bounds.ceiling) {
    return make_error(ErrorCode::kCorruption,
                      "data at offset={} was written after the snapshot: version={}, ceiling={}",
                      offset, version, bounds.ceiling);
  }
  return {};
}

}  // namespace steadydisk::bench
