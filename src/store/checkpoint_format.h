#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "store/replay_starts.h"
#include "store/store_state.h"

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

// Verifies consecutive pages.
class PageChain {
 public:
  // False if `page` is damaged or does not follow the previous one.
  [[nodiscard]] bool verify_page(std::span<const std::byte> page);
  bool ends_with(uint64_t page_hash) const {
    return last_page_hash_.value_or(page_hash) == page_hash;
  }

 private:
  std::optional<uint64_t> last_page_hash_;
};

// Replays consecutive pages into a StoreState.
class CheckpointReader {
 public:
  // The page at `start_position` must start with a frame.
  CheckpointReader(StoreState& state, uint64_t start_position)
      : state_(state), position_(start_position) {}

  // Both fail with kCorruption.
  Result<> replay_pages(std::span<const std::byte> pages);
  Result<> check_end(uint64_t expected_last_page_hash) const;
  const ReplayStarts& get_replay_starts() const { return replay_starts_; }

 private:
  StoreState& state_;
  uint64_t position_;
  PageChain chain_;
  ReplayStarts replay_starts_;
  std::vector<std::byte> unparsed_bytes_;
};

}  // namespace steadydisk
