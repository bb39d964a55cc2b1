#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

uint64_t sum_received_bytes(const proto::ClusterStatus& status) {
  uint64_t received_bytes = 0;
  for (const proto::NodeInfo& node : status.nodes()) {
    received_bytes += node.statistics().rebuild_received_bytes();
  }
  return received_bytes;
}

// Four nodes, of which one voter has lost power and missed a write. Its replacement has received
// part of the group.
class RebuildTest : public ClusterFixture {
 protected:
  explicit RebuildTest(size_t node_count = 4) : ClusterFixture(node_count) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    cluster.set_message_observer([this](Host& receiver, MessageType type) {
      if (type == get_message_type<FetchRequest>() && &receiver != target) {
        source = &receiver;
      } else if (type == get_message_type<FetchReply>() && (!target || &receiver == target)) {
        // A restarted source also fetches, for its own catch-up.
        target = &receiver;
        ++step_count_;
      }
    });
    voters = list_voters();
    voters[0]->crash(CrashKind::kPowerLoss);
    ASSERT_TRUE(write_chunk(kChunkCount - 1, 2));
    ASSERT_TRUE(wait_for_steps(4));
  }

  bool wait_for_steps(size_t count) {
    const size_t expected_count = step_count_ + count;
    return world.run_until([&] { return step_count_ >= expected_count; });
  }

  std::vector<NodeHost*> voters;
  Host* source = nullptr;
  Host* target = nullptr;

 private:
  size_t step_count_ = 0;
};

class PausedTargetTest : public RebuildTest {
 protected:
  PausedTargetTest() : RebuildTest(6) {}
};

TEST_F(PausedTargetTest, ResumesItsFillAfterItsEarlyReplacement) {
  Host* const paused_node = target;
  paused_node->get_process().set_paused(true);
  world.run_for(500ms);
  ASSERT_EQ(std::ranges::count(list_voters(), paused_node), 0);
  paused_node->get_process().set_paused(false);
  world.run_for(10s);
  EXPECT_EQ(std::ranges::count(list_voters(), paused_node), 1);
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  EXPECT_EQ(sum_received_bytes(get_status()), kExtentSize);
  EXPECT_TRUE(verify_volume());
}

// A drain has moved part of a copy, and its target has been paused until the original voted again.
class PausedMoveTest : public ClusterFixture {
 protected:
  PausedMoveTest() : ClusterFixture(5) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    cluster.set_message_observer([this](Host& receiver, MessageType type) {
      if (type == get_message_type<FetchReply>() && ++step_count_ == 16) {
        target = &receiver;
      }
    });
    original = list_voters().back();
    ASSERT_TRUE(execute_request(
        fmt::format("change_nodes {{ names: '{}' action: DRAIN }}", original->get_name())));
    ASSERT_TRUE(world.run_until([&] { return target != nullptr; }, 60s));
    target->get_process().set_paused(true);
    world.run_for(450ms);
    ASSERT_EQ(std::ranges::count(list_voters(), original), 1);
  }

  NodeHost* original = nullptr;
  Host* target = nullptr;

 private:
  size_t step_count_ = 0;
};

class ResumedMoveTest : public PausedMoveTest, public testing::WithParamInterface<Duration> {};

TEST_P(ResumedMoveTest, KeepsItsProgressAndReceivesTheMissedWrite) {
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(GetParam());
  target->get_process().set_paused(false);
  world.run_for(5s);
  EXPECT_EQ(std::ranges::count(list_voters(), target), 1);
  EXPECT_TRUE(original->get_store()->list_replicas().empty());
  EXPECT_EQ(sum_received_bytes(get_status()), kExtentSize + kChunkBytes);
  EXPECT_EQ(check_replicas(cluster), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

// Pauses below and above the manager's node_timeout.
INSTANTIATE_TEST_SUITE_P(AddedPauses, ResumedMoveTest, testing::Values(0s, 2s));

TEST_F(PausedMoveTest, DrainChoosesAnotherTargetAfterTheMemberTimeout) {
  world.run_for(40s);
  EXPECT_TRUE(original->get_store()->list_replicas().empty());
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  target->get_process().set_paused(false);
  const BlockStore& store = *static_cast<NodeHost*>(target)->get_store();
  EXPECT_TRUE(world.run_until([&] { return store.get_statistics().used_bytes == 0; }));
}

class InterruptedRebuildTest : public RebuildTest, public testing::WithParamInterface<Duration> {};

TEST_P(InterruptedRebuildTest, FinishesAfterRepeatedCrashesOfSourceTargetAndManager) {
  for (uint32_t round = 0; round < 12; ++round) {
    // The rebuild continues without the manager, so the target stops with it.
    Host* manager = cluster.get_managers().front().get();
    const std::array<std::vector<Host*>, 3> victims{{{source}, {manager, target}, {target}}};
    const bool is_source = round % 3 == 0;
    start_write(round, 3);
    for (Host* host : victims[round % 3]) {
      host->crash(round % 2 == 0 ? CrashKind::kPowerLoss : CrashKind::kKill);
    }
    // The other survivor could otherwise finish the rebuild during a source's outage.
    target->get_process().set_paused(is_source);
    world.run_for(GetParam());
    target->get_process().set_paused(false);
    std::ranges::for_each(victims[round % 3], &Host::start);
    ASSERT_TRUE(wait_for_steps(2)) << "round=" << round;
  }
  ASSERT_TRUE(wait_for_requests());
  world.run_for(30s);
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  EXPECT_TRUE(verify_volume());
  voters[0]->start();
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

// Outages below and above the manager's node_timeout.
INSTANTIATE_TEST_SUITE_P(Outages, InterruptedRebuildTest, testing::Values(10ms, 3s));

// The parameters are the index of a permutation of the four holders, and whether the replaced
// voter returns with an empty disk.
class RestartOrderTest : public RebuildTest,
                         public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(RestartOrderTest, PartialCopyNeverWins) {
  const auto [permutation_index, is_wiped] = GetParam();
  // Only the replacement and one survivor store this write.
  voters[1]->get_disk().set_hanging(true);
  ASSERT_TRUE(write_chunk(0, 3));
  const std::array<Host*, 4> holders{voters[0], voters[1], voters[2], target};
  const BlockStore& target_store = *static_cast<NodeHost*>(target)->get_store();
  ASSERT_LT(target_store.get_statistics().used_bytes, kExtentSize);
  for (Host* holder : std::span(holders).subspan(1)) {
    holder->crash(CrashKind::kPowerLoss);
  }
  voters[1]->get_disk().set_hanging(false);
  if (is_wiped) {
    voters[0]->get_disk().wipe();
  }

  std::array order{0, 1, 2, 3};
  for (int count = 0; count < permutation_index; ++count) {
    std::ranges::next_permutation(order);
  }
  for (const int index : order) {
    holders[index]->start();
    for (const uint32_t chunk : {0U, kChunkCount - 2, kChunkCount - 1}) {
      start_read(*volume, chunk, acknowledged_seeds[chunk]);
    }
    world.run_for(7s);
  }
  ASSERT_TRUE(wait_for_requests());
  ASSERT_TRUE(write_chunk(1, 4));
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
  EXPECT_TRUE(verify_volume());
}

INSTANTIATE_TEST_SUITE_P(Orders, RestartOrderTest,
                         testing::Combine(testing::Range(0, 24), testing::Bool()));

}  // namespace
}  // namespace steadydisk::sim
