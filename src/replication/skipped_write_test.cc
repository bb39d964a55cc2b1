#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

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

// The same, but member 2 also has a later write. Member 3 installs the state of member 2, including
// the gap, and both then reject reads of blocks that the skipped write has not changed.
TEST_F(SkippedWriteTest, GroupServesOtherBlocksAfterTheGapIsInstalled) {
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
  ASSERT_TRUE(write_block(1, 2, 3));
  world.run_for(2s);
  ASSERT_FALSE(get_gaps(2).empty());
  ASSERT_TRUE(get_gaps(3).empty());
  lose_all_power();
  corrupt_write(3, 2);
  restart_members({2, 3}, 60s);
  ASSERT_NE(elect_any_primary({2, 3}, 60s), 0);
  run_expected_failure([&] { EXPECT_TRUE(has_data(2, 1, 1) || has_data(3, 1, 1)); });

  restart_members({1});
  ASSERT_NE(elect_any_primary(), 0);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 1, 1)) << "member_id=" << id;
    EXPECT_TRUE(has_data(id, 2, 3)) << "member_id=" << id;
  }
}

}  // namespace
}  // namespace steadydisk
