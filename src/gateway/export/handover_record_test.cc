#include "gateway/export/handover_record.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr uint64_t kVolumeId = 7;

TEST(HandoverRecordTest, SurvivesTheRestartsOfAnyRelease) {
  const uint64_t restart_count = encode_handover_grant(kVolumeId, 5, 2);
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, restart_count}, 6), 2);
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, restart_count + 1000}, 5), 2);
  EXPECT_LT(restart_count + 1000, encode_handover_grant(kVolumeId, 5, 3));
}

TEST(HandoverRecordTest, WorksForAnyGrant) {
  for (const uint64_t grant : {uint64_t{1} << 23, (uint64_t{5} << 40) + 9, UINT64_MAX - 1}) {
    const auto decode = [&](uint64_t handover_grant) {
      return decode_handover_grant(
          kVolumeId, {grant, encode_handover_grant(kVolumeId, grant, handover_grant)}, grant + 1);
    };
    for (const uint64_t distance : {0, 2, 1000000}) {
      EXPECT_EQ(decode(grant - distance), grant - distance);
      EXPECT_LT(encode_handover_grant(kVolumeId, grant, grant - distance - 1) + 1000,
                encode_handover_grant(kVolumeId, grant, grant - distance));
    }
    EXPECT_GE(decode(1), 1);
    EXPECT_LT(decode(1), grant - 1000000);
  }
}

TEST(HandoverRecordTest, FenceWithoutARecordIsAHandoverOnlyIfItMayBeAnotherGateways) {
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, 1}, 6), 5);
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, 0}, 6), 0);
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, 1}, 5), 0);
}

TEST(HandoverRecordTest, CountOfAnotherVolumeOrGrantIsNoRecord) {
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, encode_handover_grant(kVolumeId + 1, 5, 2)}, 6),
            5);
  EXPECT_EQ(decode_handover_grant(kVolumeId, {5, encode_handover_grant(kVolumeId, 4, 2)}, 6), 5);
}

TEST(HandoverRecordTest, Version4HasItsOwnFieldAndExceedsEveryPackedCount) {
  constexpr uint64_t kGrant = uint64_t{1} << 40;
  Fence fence{.attachment = {kGrant, 1}};
  store_handover_grant(fence, /*handover_grant=*/1);
  EXPECT_EQ(fence.handover_grant, 1U);
  EXPECT_GT(fence.attachment.restart_count,
            encode_handover_grant(kVolumeId, kGrant, kGrant) + 1000);
}

TEST(HandoverRecordTest, UnpackedCountWithoutTheFieldRecordsNothing) {
  Fence fence{.attachment = {5, 1}};
  store_handover_grant(fence, /*handover_grant=*/2);
  EXPECT_EQ(decode_handover_grant(kVolumeId, fence.attachment, /*own_grant=*/5), 0);
  EXPECT_EQ(decode_handover_grant(kVolumeId, fence.attachment, /*own_grant=*/6), 5);
}

}  // namespace
}  // namespace steadydisk
