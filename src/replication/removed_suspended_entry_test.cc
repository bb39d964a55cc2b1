#include "replication/unreadable_copies_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

// Members 1 and 2 acknowledge two writes. The first is corrupt on member 2 after one power loss,
// and the second on member 1 after another. Member 1 has resent only the first in between.
class RemovedSuspendedEntryTest : public UnreadableCopiesTest {
 protected:
  // Unlike the base class, it stays at cluster version 1.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(GroupFixture::SetUp());  // NOLINT(bugprone-parent-virtual-call)
    ASSERT_TRUE(write_block(1, 1, 1));
    world.run_for(3s);
  }

  void corrupt_writes_in_two_power_losses() {
    const LogIndex first_index = watermark.index + 1;
    is_dropped = [](NodeId, NodeId destination, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return destination == 3 || (append != nullptr && !append->entry);
    };
    const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
    ASSERT_TRUE(write_block(1, 1, 3) && wait_for_commit(request_id));
    lose_all_power();
    corrupt_write(2, 2);

    is_dropped = [=](NodeId, NodeId, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return append != nullptr && append->entry && append->entry->position.index > first_index;
    };
    restart_members({1, 2, 3}, 1s);
    ASSERT_EQ(elect_any_primary({1}, 1s), 0);  // Its barrier is dropped.
    lose_all_power();
    ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 1, 3), 1);
    restart_members({1, 2, 3});
    elect_any_primary();
  }
};

TEST_F(RemovedSuspendedEntryTest, SecondWriteSurvivesAtClusterVersion2) {
  for (const NodeId id : list_member_ids()) {
    get_member(id).get_context().runtime.versions.raise_cluster_version(2);
  }
  world.run_for(3s);
  ASSERT_NO_FATAL_FAILURE(corrupt_writes_in_two_power_losses());
  EXPECT_TRUE(has_data(3, 1, 3));
}

TEST_F(RemovedSuspendedEntryTest, SecondWriteYieldsNoOlderDataAtClusterVersion1) {
  ASSERT_NO_FATAL_FAILURE(corrupt_writes_in_two_power_losses());
  const bool has_older_data = has_data(3, 1, 1);
  run_expected_failure([&] { EXPECT_FALSE(has_older_data); });
}

}  // namespace
}  // namespace steadydisk
