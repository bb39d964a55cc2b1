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

}  // namespace
}  // namespace steadydisk
