#include "catalog/id_ranges.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"

namespace steadydisk {
namespace {

TEST(IdRangesTest, JoinedRangesStayBoundedAndKeepEverySkippedIdUnknown) {
  Random random(1);
  proto::ClusterRecord cluster;
  cluster.set_next_id(1);
  std::vector<uint64_t> skipped_ids;
  for (int count = 0; count < 3000; ++count) {
    skipped_ids.push_back(cluster.next_id());
    skip_unknown_ids(cluster, /*highest_foreign_id=*/0, random.draw_bits());
    skipped_ids.push_back(cluster.next_id() - 1);
    cluster.set_next_id(cluster.next_id() + 1 + random.draw_below(100));
    ASSERT_TRUE(was_id_issued(cluster, cluster.next_id() - 1));
  }
  EXPECT_EQ(cluster.unknown_ids_size(), 2048);
  for (const uint64_t id : skipped_ids) {
    ASSERT_FALSE(was_id_issued(cluster, id)) << "id=" << id;
  }
}

TEST(IdRangesTest, IdsStayIssuedThroughYearsOfDailyFailovers) {
  proto::ClusterRecord cluster;
  cluster.set_next_id(1);
  std::vector<uint64_t> issued_ids;
  for (uint64_t count = 0; count < 2000; ++count) {
    skip_unknown_ids(cluster, /*highest_foreign_id=*/0, count);
    issued_ids.push_back(cluster.next_id());
    cluster.set_next_id(cluster.next_id() + 1);
  }
  for (const uint64_t id : issued_ids) {
    ASSERT_TRUE(was_id_issued(cluster, id)) << "id=" << id;
  }
}

TEST(IdRangesTest, UnrecordedIdsAreUnknown) {
  proto::ClusterRecord cluster;
  cluster.set_next_id(100);
  cluster.set_first_unrecorded_id(90);
  abandon_unrecorded_ids(cluster);
  EXPECT_TRUE(was_id_issued(cluster, 89));
  EXPECT_FALSE(was_id_issued(cluster, 90));
  EXPECT_FALSE(was_id_issued(cluster, 99));
}

}  // namespace
}  // namespace steadydisk
