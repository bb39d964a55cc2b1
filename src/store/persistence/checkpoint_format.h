#pragma once

#include <cstdint>
#include <span>

#include "store/persistence/replay_starts.h"

// The checkpoint log is a sequence of 4 KiB pages, each chained to its predecessor by a hash. Their
// payloads concatenate to frames: a 32-bit size, then that many bytes of encoded changes.
namespace steadydisk {

using FrameSize = uint32_t;

inline constexpr size_t kPagePayloadSize = kBlockSize - 40;

inline uint64_t count_pages(size_t payload_size) {
  return (payload_size + kPagePayloadSize - 1) / kPagePayloadSize;
}

// `last_page_hash` is the hash of the preceding page, and becomes that of the last new page.
// `start_mark` is given if the first page starts a checkpoint.
Buffer encode_pages(std::span<const std::byte> payload, std::optional<PassMark> start_mark,
                    uint64_t& last_page_hash);

// A view of one page. Its getters are safe on a damaged one.
class CheckpointPage {
 public:
  explicit CheckpointPage(std::span<const std::byte> bytes) : bytes_(bytes) {}

  bool is_intact() const;
  uint64_t get_hash() const;
  uint64_t get_previous_hash() const;
  std::span<const std::byte> get_payload() const;
  std::optional<PassMark> get_start_mark() const;

 private:
  std::span<const std::byte> bytes_;
};

// Checks that pages follow each other.
class PageChain {
 public:
  // False if `page` does not name the previous one as its predecessor.
  [[nodiscard]] bool append_page(const CheckpointPage& page);
  bool ends_with(uint64_t page_hash) const {
    return last_page_hash_.value_or(page_hash) == page_hash;
  }

 private:
  std::optional<uint64_t> last_page_hash_;
};

}  // namespace steadydisk
