#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

using SkippedWriteTest = UnreadableCopiesTest;

// Member 3 has the write only in its log, where it is corrupt. Member 2 has skipped it in a
// catch-up.
TEST_F(SkippedWriteTest, GroupServesWithoutThePrimary) {
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    return destination == 2 || (append != nullptr && !append->entry);
  };
  ASSERT_TRUE(write_block(1, 0, 2));
  world.run_for(2s);
  is_dropped = [](NodeId, NodeId destination, const Message& message) {
    return destination == 3 || std::holds_alternative<FetchRequest>(message);
  };
  world.run_for(2s);
  ASSERT_FALSE(get_gaps(2).empty());
  lose_all_power();
  corrupt_write(3, 2);
  restart_members({2, 3}, 60s);
  const NodeId primary_id = elect_any_primary({2, 3});
  ASSERT_NE(primary_id, 0);
  EXPECT_TRUE(write_block(primary_id, 1, 3));

  restart_members({1});
  ASSERT_NE(elect_any_primary(), 0);
  EXPECT_TRUE(has_data(2, 0, 2));
}

}  // namespace
}  // namespace steadydisk
