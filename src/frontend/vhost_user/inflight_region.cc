#include "frontend/vhost_user/inflight_region.h"

#include <algorithm>
#include <array>

namespace steadydisk::vhost_user {
namespace {

constexpr uint32_t kMagic = 0x31494453;  // "SDI1"
constexpr size_t kWordBytes = sizeof(uint64_t);
// Queues on different threads share no cache line.
constexpr size_t kHeaderBytes = 64;
constexpr size_t kSoleUseStampOffset = 2 * kWordBytes;

constexpr size_t get_entry_offset(size_t head) { return kHeaderBytes + head * kWordBytes; }

constexpr size_t get_log_offset(size_t queue_index, size_t queue_size) {
  return kHeaderBytes + queue_index * get_entry_offset(queue_size);
}

}  // namespace

bool InflightLog::has_started() const { return load_shared<uint64_t>(start_) != 0; }

Result<std::vector<InflightLog::Entry>> InflightLog::recover_entries(const SplitRing& ring,
                                                                     uint16_t queue_size) {
  const uint16_t used_index = ring.load_used_index();
  uint16_t index = has_started() ? load_shared<uint64_t>(start_ + kWordBytes) : used_index;
  if (static_cast<uint16_t>(used_index - index) > queue_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "used_index={} does not match used_index={} of the inflight region",
                      used_index, index);
  }
  for (; index != used_index; ++index) {
    remove_entry(ring.load_used_head(index) % queue_size);
  }
  record_used_index(used_index);
  store_shared<uint64_t>(start_, 1);

  std::vector<Entry> entries;
  for (uint16_t head = 0; head < queue_size; ++head) {
    if (const auto sequence = load_shared<uint64_t>(start_ + get_entry_offset(head))) {
      entries.push_back({sequence, head});
    }
  }
  std::ranges::sort(entries, {}, &Entry::sequence);
  return entries;
}

void InflightLog::add_entry(Entry entry) {
  store_shared<uint64_t>(start_ + get_entry_offset(entry.head), entry.sequence);
}

void InflightLog::record_used_index(uint16_t used_index) {
  store_shared<uint64_t>(start_ + kWordBytes, used_index);
}

Result<InflightRegion> InflightRegion::create_region(const MemoryMapper& mapper, ExportToken token,
                                                     uint16_t queue_count, uint16_t queue_size) {
  if (queue_count > kMaxQueueCount || queue_size > kMaxQueueSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue_count={} exceeds {}, or queue_size={} exceeds {}", queue_count,
                      kMaxQueueCount, queue_size, kMaxQueueSize);
  }
  return mapper.create_mapping("steadydisk-inflight", get_log_offset(queue_count, queue_size))
      .map([&](MappingPointer mapping) {
        const Header header{kMagic, queue_count, queue_size, token};
        std::ranges::copy(get_object_bytes(header), mapping->bytes.begin());
        return InflightRegion(std::move(mapping), header);
      });
}

Result<InflightRegion> InflightRegion::open_region(const MemoryMapper& mapper, FileDescriptor file,
                                                   FileRange range) {
  const auto error = make_error(
      ErrorCode::kInvalidArgument,
      "the inflight region (offset={} size_bytes={}) is damaged or from another kind of back end",
      range.offset, range.size_bytes);
  if (range.offset != 0 || range.size_bytes < kHeaderBytes ||
      range.size_bytes > get_log_offset(kMaxQueueCount, kMaxQueueSize)) {
    return error;
  }
  return mapper.map_file(std::move(file), range)
      .and_then([&](MappingPointer mapping) -> Result<InflightRegion> {
        const auto header = std::bit_cast<Header>(
            std::array{load_shared<uint64_t>(mapping->bytes.data()),
                       load_shared<uint64_t>(mapping->bytes.data() + kWordBytes)});
        if (header.magic != kMagic ||
            range.size_bytes != get_log_offset(header.queue_count, header.queue_size)) {
          return error;
        }
        return InflightRegion(std::move(mapping), header);
      });
}

uint64_t InflightRegion::load_sole_use_stamp() const {
  return load_shared<uint64_t>(mapping_->bytes.data() + kSoleUseStampOffset);
}

void InflightRegion::store_sole_use_stamp(uint64_t stamp) const {
  store_shared<uint64_t>(mapping_->bytes.data() + kSoleUseStampOffset, stamp);
}

Result<InflightLog> InflightRegion::get_log(uint32_t queue_index, uint16_t queue_size) const {
  if (queue_index >= header_.queue_count || queue_size > header_.queue_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue_index={} queue_size={} is outside the inflight region, which has "
                      "queue_count={} queue_size={}",
                      queue_index, queue_size, header_.queue_count, header_.queue_size);
  }
  return InflightLog(mapping_,
                     mapping_->bytes.data() + get_log_offset(queue_index, header_.queue_size));
}

}  // namespace steadydisk::vhost_user
