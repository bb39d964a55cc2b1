#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/load/recording.h"

namespace steadydisk::bench {

// A non-blocking connection to one export, which sends and receives requests in batches.
class DiskTransport {
 public:
  // The size of a virtio-blk queue.
  static constexpr size_t kMaximumQueueDepth = 256;

  class ReplyHandler {
   public:
    virtual ~ReplyHandler() = default;
    // Zero unless the request is a read. Nothing if no pending request has `cookie`.
    virtual std::optional<uint32_t> find_read_bytes(uint64_t cookie) const = 0;
    virtual void handle_reply(uint64_t cookie, int error_number, std::span<const std::byte> data,
                              Instant now) = 0;
  };

  DiskTransport(std::string uri, uint64_t size_bytes)
      : uri_(std::move(uri)), size_bytes_(size_bytes) {}
  virtual ~DiskTransport() = default;

  const std::string& get_uri() const { return uri_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  // Call receive_replies() when one is readable.
  virtual std::vector<int> list_descriptors() const = 0;

  // Returns the memory of a write's data, which the caller fills before its next call.
  virtual std::span<std::byte> add_request(uint64_t cookie, Operation operation, uint64_t offset,
                                           uint32_t size_bytes) = 0;
  // Returns false if the call must be repeated once the descriptors are writable.
  virtual Result<bool> send_requests() = 0;
  // It may overwrite `buffer`.
  virtual Result<> receive_replies(std::span<std::byte> buffer, ReplyHandler& handler) = 0;
  virtual void release_buffers() = 0;

 private:
  std::string uri_;
  uint64_t size_bytes_;
};

}  // namespace steadydisk::bench
