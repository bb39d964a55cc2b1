#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "backup/direct_client.h"
#include "backup/stream_format.h"

namespace steadydisk::backup {

// Keeps a bounded number of requests in flight, and retires them in the order of their submission.
// A method blocks while the window is full, and returns the error of any request that it retires.
class RequestWindow {
 public:
  // Receives the range, and its contents in each source.
  using Consumer = std::function<Result<>(Interval bytes, const std::vector<Buffer>& contents)>;

  explicit RequestWindow(const DirectClient& client) : client_(client) {}

  // Splits `bytes` into pieces of at most kMaxRecordBytes. Without sources it stays whole.
  Result<> read_range(const std::vector<Volume*>& sources, Interval bytes,
                      const Consumer& consumer);
  Result<> write_record(Volume& destination, const StreamRecord& record);
  Result<> finish_requests();
  // The end of the last range retired.
  uint64_t get_retired_offset() const { return retired_offset_; }

 private:
  struct Entry {
    Interval bytes;
    uint64_t memory_bytes = 0;
    size_t pending_count = 0;
    Result<> result;
    std::vector<Buffer> contents;
    Consumer consumer;
  };

  Result<> add_entry(std::shared_ptr<Entry> entry);
  Result<> retire_entry();

  const DirectClient& client_;
  std::deque<std::shared_ptr<Entry>> entries_;
  uint64_t memory_bytes_ = 0;
  uint64_t retired_offset_ = 0;
};

}  // namespace steadydisk::backup
