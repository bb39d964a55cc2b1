#include <set>

#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

// The parameters are the size of each discard, and the stripe size.
class DiscardTest : public GatewayTest,
                    public testing::WithParamInterface<std::tuple<uint64_t, uint32_t>> {
 protected:
  static constexpr uint64_t kDiscardedBytes = uint64_t{4} << 30;

  DiscardTest() {
    add_volume(2, 2 * kDiscardedBytes, {std::get<1>(GetParam())});
    publish_assignments();
    volume = open_volume("v2");
    // Without an answer, the gateway skips no hole, as on a written volume.
    nodes.find_refusal = [this](NodeId, const Message& message) -> std::optional<Reason> {
      if (const auto* read = std::get_if<ReadRequest>(&message)) {
        return read->is_change_query() ? std::optional(Reason::kIncomplete) : std::nullopt;
      }
      const auto* request = std::get_if<CommitRequest>(&message);
      const auto* trim = request != nullptr ? std::get_if<Mutation>(&request->operation) : nullptr;
      if (trim == nullptr || trim->kind != Mutation::Kind::kTrim || !refuses_trims) {
        return std::nullopt;
      }
      if (sent_trims.emplace(request->header.group_id, trim->sequence).second) {
        sent_bytes += uint64_t{trim->blocks.count} * kBlockSize;
      }
      return Reason::kBusy;
    };
  }

  void start_discards() {
    const uint64_t size_bytes = std::get<0>(GetParam());
    for (uint64_t offset = 0; offset < std::min(kDiscardedBytes, 256 * size_bytes);
         offset += size_bytes) {
      volume->write_zeroes(offset, size_bytes, make_callback(discards.emplace_back()));
    }
  }
  void wait_for_discards() {
    for (const Future<void>& discard : discards) {
      ASSERT_TRUE(wait_for(discard));
    }
  }

  bool refuses_trims = false;
  std::set<std::pair<GroupId, uint64_t>> sent_trims;
  uint64_t sent_bytes = 0;
  std::vector<Future<void>> discards;
};

TEST_P(DiscardTest, BlocksInFlightAreBounded) {
  refuses_trims = true;
  start_discards();
  world.run_for(100ms);
  EXPECT_GT(sent_bytes, 0);
  EXPECT_LE(sent_bytes, kExtentRowSize);
  refuses_trims = false;
  wait_for_discards();
}

TEST_P(DiscardTest, OtherWritesOfTheVolumeDoNotWaitForItsWindow) {
  start_discards();
  world.run_for(6ms);
  const Instant start_time = process.get_time();
  ASSERT_TRUE(write_bytes(kDiscardedBytes, kBlockSize, 'a'));
  const Duration latency = process.get_time() - start_time;
  wait_for_discards();
  const Instant idle_time = process.get_time();
  ASSERT_TRUE(write_bytes(kDiscardedBytes, kBlockSize, 'b'));
  EXPECT_LT(latency, 2 * (process.get_time() - idle_time));
}

TEST_P(DiscardTest, OverlappingWritesAndDiscardsKeepTheirOrder) {
  const uint64_t size_bytes = std::get<0>(GetParam());
  const uint64_t offset = std::min(kDiscardedBytes, 256 * size_bytes) - (2 << 20);
  const Future<void> first_write = start_write(*volume, offset - (2 << 20), 4 << 20, 'a');
  start_discards();
  ASSERT_TRUE(write_bytes(offset, kSectorSize, 'b'));
  ASSERT_TRUE(wait_for(first_write));
  wait_for_discards();
  EXPECT_EQ(read_sectors(offset - kSectorSize, 3 * kSectorSize), ".b.");
  EXPECT_EQ(read_sectors(offset + (2 << 20) - kSectorSize, kSectorSize), ".");
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, DiscardTest,
    testing::Combine(testing::Values(uint64_t{1} << 20, uint64_t{32} << 20, uint64_t{4} << 30),
                     testing::Values(kSmallStripeSize, uint32_t{kExtentSize})));

}  // namespace
}  // namespace steadydisk
