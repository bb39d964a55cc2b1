#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

class StripeTest : public GatewayTest {
 protected:
  static constexpr uint64_t kVolumeSize = uint64_t{4} << 30;

  StripeTest() {
    add_volume(2, kVolumeSize, {kSmallStripeSize});
    publish_assignments();
    volume = open_volume("v2");
  }

  // By group index.
  std::vector<size_t> take_mutation_counts() {
    std::vector<size_t> counts(kGroupsPerStripe);
    for (size_t index = 0; index < counts.size(); ++index) {
      counts[index] = std::exchange(nodes.groups[2000 + index].mutations, {}).size();
    }
    return counts;
  }
};

TEST_F(StripeTest, WriteHasOneMutationForEachStripeUnit) {
  ASSERT_TRUE(write_bytes(kSmallStripeSize - 8192, 8192, 'a'));
  EXPECT_EQ(take_mutation_counts(), (std::vector<size_t>{1, 0, 0, 0, 0, 0, 0, 0}));
  ASSERT_TRUE(write_bytes(kSmallStripeSize, 256 << 10, 'b'));
  EXPECT_EQ(take_mutation_counts(), (std::vector<size_t>{0, 1, 1, 1, 1, 0, 0, 0}));
  EXPECT_EQ(read_sectors(kSmallStripeSize - 1024, 2048).value(), "aabb");
}

TEST_F(StripeTest, TrimHasOneMutationForEachExtent) {
  ASSERT_TRUE(write_zeroes(kExtentRowSize, 3 * kExtentRowSize));
  EXPECT_EQ(nodes.groups[2005].mutations.at(0).blocks,
            (BlockRange{kBlocksPerExtent, kBlocksPerExtent}));
  EXPECT_EQ(take_mutation_counts(), std::vector<size_t>(kGroupsPerStripe, 3));
}

TEST_F(StripeTest, ChangeOfAWholeGroupIsAnsweredInBoundedSteps) {
  BlockRange queried_blocks;
  nodes.find_refusal = [&](NodeId, const Message& message) {
    if (const auto* request = std::get_if<ReadRequest>(&message)) {
      queried_blocks = request->blocks;
    }
    return std::nullopt;
  };
  nodes.filter_reply = [&](NodeId, Message& message) {
    if (auto* reply = std::get_if<ReadReply>(&message)) {
      reply->changes.emplace().end_block = queried_blocks.get_end();
      if (reply->group_id == 2003) {
        reply->changes->changed_blocks.insert({queried_blocks.first, queried_blocks.get_end()});
      }
    }
    return true;
  };
  uint64_t changed_bytes = 0;
  for (uint64_t offset = 0; offset < kVolumeSize;) {
    Future<Volume::Changes> future;
    volume->query_changes("", offset, kVolumeSize - offset, make_callback(future));
    const Volume::Changes changes = wait_for(future).value();
    ASSERT_GT(changes.end_offset, std::exchange(offset, changes.end_offset));
    EXPECT_LE(changes.changed_bytes.get_intervals().size(), kExtentsPerGroup);
    for (const auto [begin, end] : changes.changed_bytes.get_intervals()) {
      ASSERT_EQ(VolumeLayout{kSmallStripeSize}.locate_block(begin / kBlockSize).group_index, 3);
      changed_bytes += end - begin;
    }
  }
  EXPECT_EQ(changed_bytes, kVolumeSize / kGroupsPerStripe);
}

}  // namespace
}  // namespace steadydisk
