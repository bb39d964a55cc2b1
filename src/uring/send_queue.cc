#include "uring/send_queue.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kMaxVectorCount = 256;
// sendmsg() copies on the loop's thread, so this bounds the delay of other connections.
constexpr size_t kMaxGatheredBytes = 512 << 10;

}  // namespace

void SendQueue::append_bytes(std::span<const std::byte> bytes) {
  if (bytes.empty()) {
    return;
  }
  if (bytes.size() > copy_buffer_.size() - copy_offset_) {
    copy_buffer_ = Buffer::allocate(std::max(bytes.size(), Buffer::kAlignment));
    copy_offset_ = 0;
  }
  const auto destination = copy_buffer_.get_bytes().subspan(copy_offset_, bytes.size());
  std::copy(bytes.begin(), bytes.end(), destination.begin());
  copy_offset_ += bytes.size();
  size_ += bytes.size();
  if (!segments_.empty() && segments_.back().owner.data() == copy_buffer_.data()) {
    auto& last_bytes = segments_.back().bytes;
    last_bytes = {last_bytes.data(), last_bytes.size() + bytes.size()};
  } else {
    segments_.push_back({copy_buffer_, destination});
  }
}

void SendQueue::append_buffer(Buffer buffer) {
  if (const auto bytes = buffer.get_bytes(); !bytes.empty()) {
    size_ += bytes.size();
    segments_.push_back({std::move(buffer), bytes});
  }
}

void SendQueue::gather_vectors(std::vector<iovec>& vectors) const {
  vectors.clear();
  size_t remaining_size = kMaxGatheredBytes;
  for (const Segment& segment : segments_) {
    vectors.push_back({segment.bytes.data(), std::min(segment.bytes.size(), remaining_size)});
    remaining_size -= vectors.back().iov_len;
    if (remaining_size == 0 || vectors.size() == kMaxVectorCount) {
      return;
    }
  }
}

std::string SendQueue::copy_bytes(size_t offset, size_t max_size) const {
  std::string result;
  for (auto segment = segments_.begin(); segment != segments_.end() && result.size() < max_size;
       ++segment) {
    const auto rest = segment->bytes.subspan(std::min(offset, segment->bytes.size()));
    offset -= segment->bytes.size() - rest.size();
    result.append(reinterpret_cast<const char*>(rest.data()),
                  std::min(rest.size(), max_size - result.size()));
  }
  return result;
}

void SendQueue::remove_prefix(size_t size) {
  size_ -= size;
  while (size > 0 && size >= segments_.front().bytes.size()) {
    size -= segments_.front().bytes.size();
    segments_.pop_front();
  }
  if (segments_.empty()) {
    copy_buffer_ = {};
    copy_offset_ = 0;
  } else {
    segments_.front().bytes = segments_.front().bytes.subspan(size);
  }
}

}  // namespace steadydisk
