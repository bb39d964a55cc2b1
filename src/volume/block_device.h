#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/interval_set.h"
#include "base/result.h"
#include "base/time.h"

namespace steadydisk {

inline constexpr uint32_t kSectorSize = 512;
inline constexpr uint32_t kMaxRequestBytes = 32 << 20;

class ReadSink;

struct IoOptions {
  bool is_background = false;  // Yields to every other request. Mutations ignore it.
  // When the client may have sent the request, for the latency metrics. The default is now.
  std::optional<Instant> arrival_time;
  std::shared_ptr<ReadSink> read_sink;  // Optional.
};

// One client connection's block I/O on a volume or snapshot.
//
// Requests wait while a quorum is missing. A completed write is durable, and visible through every
// handle. Errors are kInvalidArgument (see request_validation.h), kNoSpace, kFenced (the attachment
// has ended), kNotFound (the snapshot was deleted) and kCorruption (no copy is intact). Callbacks
// never run inside the call. Destroying the handle, which a callback may do, cancels its callbacks;
// none of its writes then takes effect after an overlapping write that is issued later.
class BlockDevice {
 public:
  struct Allocation {
    uint64_t end_offset = 0;  // The answer covers the request only up to here, and is not empty.
    IntervalSet data_bytes;   // Volume offsets. All other bytes are holes and read as zero.
  };
  using ReadCallback = Callback<Result<std::vector<Buffer>>>;
  using WriteCallback = Callback<Result<>>;
  using AllocationCallback = Callback<Result<Allocation>>;

  virtual ~BlockDevice() = default;

  // It never decreases.
  virtual uint64_t get_size() const = 0;
  virtual bool is_read_only() const = 0;
  // `on_resize` runs after each increase of get_size(), and must not destroy the handle. It
  // replaces the previous subscription.
  virtual void subscribe_to_resize(Callback<> on_resize) = 0;

  // The result is the concatenation of the buffers.
  void read(uint64_t offset, uint32_t size, ReadCallback on_done, const IoOptions& options = {}) {
    submit_read(offset, size, std::move(on_done), options);
  }
  void write(uint64_t offset, Buffer data, WriteCallback on_done, const IoOptions& options = {}) {
    submit_write(offset, std::move(data), std::move(on_done), options);
  }
  // Makes the range read as zero, and frees its whole blocks.
  void write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                    const IoOptions& options = {}) {
    submit_write_zeroes(offset, size, std::move(on_done), options);
  }
  void query_allocation(uint64_t offset, uint64_t size, AllocationCallback on_done,
                        const IoOptions& options = {}) {
    submit_allocation_query(offset, size, std::move(on_done), options);
  }

 private:
  virtual void submit_read(uint64_t offset, uint32_t size, ReadCallback on_done,
                           const IoOptions& options) = 0;
  virtual void submit_write(uint64_t offset, Buffer data, WriteCallback on_done,
                            const IoOptions& options) = 0;
  virtual void submit_write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                                   const IoOptions& options) = 0;
  virtual void submit_allocation_query(uint64_t offset, uint64_t size, AllocationCallback on_done,
                                       const IoOptions& options) = 0;
};

}  // namespace steadydisk
