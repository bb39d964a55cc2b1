#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "store/store_state.h"

// The checkpoint log is a sequence of 4 KiB pages, each chained to its predecessor by a hash. Their
// payloads concatenate to frames: a 32-bit size, then that many bytes of encoded changes.
namespace steadydisk {

using FrameSize = uint32_t;

inline constexpr size_t kPagePayloadSize = kBlockSize - 24;

inline uint64_t count_pages(size_t payload_size) {
  return (payload_size + kPagePayloadSize - 1) / kPagePayloadSize;
}

// `last_page_hash` is the hash of the preceding page, and becomes that of the last new page.
Buffer encode_pages(std::span<const std::byte> payload, uint64_t& last_page_hash);

// Replays consecutive pages into a StoreState.
class CheckpointReader {
 public:
  // The page at `start_position` must start with a frame.
  CheckpointReader(StoreState& state, uint64_t start_position)
      : state_(state), position_(start_position) {}

  // Both fail with kCorruption.
  Result<> replay_pages(std::span<const std::byte> pages);
  Result<> check_end(uint64_t expected_last_page_hash) const;

 private:
  StoreState& state_;
  uint64_t position_;
  std::optional<uint64_t> last_page_hash_;
  std::vector<std::byte> unparsed_bytes_;
};

}  // namespace steadydisk
