#include "replication/member/commit_notice_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;

class CommitNoticeQueueTest : public testing::Test {
 protected:
  void add_notice(MemberId receiver_id, LogIndex commit_index, Duration max_delay) {
    queue.add_notice({.header = {.receiver_id = receiver_id}, .commit_index = commit_index},
                     max_delay);
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  bool is_connected = true;
  std::vector<LogIndex> sent_indexes;
  CommitNoticeQueue queue{process, [this](const AppendRequest& notice) {
                            if (is_connected) {
                              sent_indexes.push_back(notice.commit_index);
                            }
                            return is_connected;
                          }};
};

TEST_F(CommitNoticeQueueTest, SendsAllNoticesAtTheEarliestDeadline) {
  add_notice(1, 10, 4s);
  add_notice(2, 20, 1s);
  add_notice(3, 30, 0s);
  world.run_for(999ms);
  EXPECT_THAT(sent_indexes, ElementsAre(30));
  world.run_for(2ms);
  EXPECT_THAT(sent_indexes, ElementsAre(30, 10, 20));
  world.run_for(100s);
  EXPECT_EQ(sent_indexes.size(), 3);
}

TEST_F(CommitNoticeQueueTest, PiggybacksOnlyTheNoticesOfIdleGroups) {
  add_notice(1, 10, 4s);
  add_notice(2, 20, 4s);
  world.run_for(1s);
  add_notice(1, 11, 4s);
  queue.piggyback_notices();
  EXPECT_THAT(sent_indexes, ElementsAre(20));
  world.run_for(4s);
  EXPECT_THAT(sent_indexes, ElementsAre(20, 11));
}

TEST_F(CommitNoticeQueueTest, RepeatsEveryRemainingNoticeAfterAConnectionLoss) {
  for (MemberId id = 1; id <= 100; ++id) {
    add_notice(id, id, 0s);
  }
  queue.remove_replaced_notice(InstallRequest{.header = {.receiver_id = 100}});
  sent_indexes.pop_back();
  const std::vector<LogIndex> expected_indexes = std::exchange(sent_indexes, {});
  is_connected = false;
  queue.handle_connection_loss();
  world.run_for(200s);
  is_connected = true;
  world.run_for(1s);
  EXPECT_EQ(sent_indexes, expected_indexes);
}

TEST_F(CommitNoticeQueueTest, ForgetsNoticesThatTheConnectionHasOutlived) {
  add_notice(1, 10, 0s);
  world.run_for(61s);
  add_notice(2, 20, 0s);
  queue.handle_connection_loss();
  world.run_for(1s);
  EXPECT_THAT(sent_indexes, ElementsAre(10, 20, 20));
}

}  // namespace
}  // namespace steadydisk
