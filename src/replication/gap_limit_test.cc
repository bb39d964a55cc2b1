#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using GapLimitTest = GroupFixture;

TEST_F(GapLimitTest, MemberStopsSkippingAtTheLimitAndStillCatchesUp) {
  drop_messages<FetchRequest>();
  for (uint64_t seed = 1; seed <= 1100; ++seed) {
    isolated_ids = {3};
    ASSERT_TRUE(write_block(1, 0, seed));
    isolated_ids.clear();
    world.run_for(300ms);
    ASSERT_TRUE(write_block(1, 1, seed));
    world.run_for(50ms);
  }
  EXPECT_EQ(get_gaps(3).get_intervals().size(), 1024);

  deliver_all_messages();
  ASSERT_TRUE(wait_until_complete(3));
  EXPECT_TRUE(has_data(3, 0, 1100));
}

}  // namespace
}  // namespace steadydisk
