#include "store/persistence/replay_starts.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

// Each checkpoint has one page, which is the image of one replica.
TEST(ReplayStartsTest, ParityFollowsTheStartIfAPassHasMoreCheckpointsThanAreKept) {
  constexpr uint64_t kReplicaCount = 2000;
  const auto get_cursor = [](uint64_t position) {
    return PassCursor{1 + position / kReplicaCount, true,
                      static_cast<MemberId>(1 + position % kReplicaCount)};
  };
  const auto make_page = [](uint64_t position) {
    std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words{};
    words.fill(compute_hash(std::as_bytes(std::span(&position, 1))));
    return std::bit_cast<std::array<std::byte, kBlockSize>>(words);
  };
  ReplayStarts starts;
  LogParity expected;
  for (uint64_t start = 0, end = 0; end < 4 * kReplicaCount; ++end) {
    starts.add_checkpoint(end, PassMark::make_from_cursor(get_cursor(end)));
    starts.add_pages(end, make_page(end));
    expected.xor_pages(end, make_page(end));
    for (const uint64_t new_start = starts.advance_start(get_cursor(end + 1)).value_or(start);
         start < new_start; ++start) {
      expected.xor_pages(start, make_page(start));
    }
    ASSERT_EQ(compute_hash(starts.get_parity().get_bytes()), compute_hash(expected.get_bytes()));
    ASSERT_TRUE(start == 0 || end - start >= kReplicaCount) << end;
    ASSERT_LE(end - start, kReplicaCount * 101 / 100);
  }
}

}  // namespace
}  // namespace steadydisk
