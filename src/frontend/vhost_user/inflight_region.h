#pragma once

#include <vector>

#include "base/export_token.h"
#include "frontend/vhost_user/split_ring.h"

namespace steadydisk::vhost_user {

// One queue's part of an InflightRegion: the heads that were taken from the available ring and are
// not in the used ring. It is consistent wherever the process is killed.
class InflightLog {
 public:
  struct Entry {
    uint64_t sequence = 0;  // Rises with each request of the queue, from 1.
    uint16_t head = 0;
  };

  InflightLog(MappingPointer mapping, std::byte* start)
      : mapping_(std::move(mapping)), start_(start) {}

  // Whether any process has called recover_entries().
  bool has_started() const;
  // Returns the requests that an earlier process has left, oldest first.
  Result<std::vector<Entry>> recover_entries(const SplitRing& ring, uint16_t queue_size);

  void add_entry(Entry entry);
  // After publishing a used index, remove its entries and then record it, before any add_entry().
  void remove_entry(uint16_t head) { add_entry({.head = head}); }
  void record_used_index(uint16_t used_index);

 private:
  MappingPointer mapping_;
  std::byte* start_;
};

// Memory that the front end keeps while the back end restarts, and discards at a device reset. Its
// layout is the back end's own. Running guests hold it, so every later release must read it.
class InflightRegion {
 public:
  static Result<InflightRegion> create_region(const MemoryMapper& mapper, ExportToken token,
                                              uint16_t queue_count, uint16_t queue_size);
  static Result<InflightRegion> open_region(const MemoryMapper& mapper, FileDescriptor file,
                                            FileRange range);

  // Of the attachment for which the region was created.
  ExportToken get_token() const { return header_.token; }
  // Of ExportLease::subscribe_to_sole_use().
  uint64_t load_sole_use_stamp() const;
  void store_sole_use_stamp(uint64_t stamp) const;
  const SharedMapping& get_mapping() const { return *mapping_; }
  Result<InflightLog> get_log(uint32_t queue_index, uint16_t queue_size) const;

 private:
  // Each queue follows as 64-bit words: whether it has started, its used index, six unused words,
  // and the sequence of each head, which is zero unless that head is in flight.
  struct Header {
    uint32_t magic = 0;
    uint16_t queue_count = 0;
    uint16_t queue_size = 0;
    ExportToken token = 0;
  };

  InflightRegion(MappingPointer mapping, const Header& header)
      : mapping_(std::move(mapping)), header_(header) {}

  MappingPointer mapping_;
  Header header_;
};

}  // namespace steadydisk::vhost_user
