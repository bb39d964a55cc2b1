#pragma once

#include <sys/uio.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace steadydisk {

// The unsent bytes of one socket. Appending never moves bytes that are already queued.
class SendQueue {
 public:
  void append_bytes(std::span<const std::byte> bytes);
  void append_buffer(Buffer buffer);
  size_t get_size() const { return size_; }

  // Replaces `vectors` with a prefix of the queue that one sendmsg() can take.
  void gather_vectors(std::vector<iovec>& vectors) const;
  // Returns at most `max_size` bytes from `offset` on.
  std::string copy_bytes(size_t offset, size_t max_size) const;
  void remove_prefix(size_t size);

 private:
  struct Segment {
    Buffer owner;
    std::span<std::byte> bytes;
  };

  std::deque<Segment> segments_;
  size_t size_ = 0;
  // Copied bytes share this buffer. An empty queue releases it.
  Buffer copy_buffer_;
  size_t copy_offset_ = 0;
};

}  // namespace steadydisk
