#include <gmock/gmock.h>

#include <set>

#include "sim/cluster/random_choice.h"
#include "sim/scenarios/cluster_fixture.h"
#include "store/test_corruption.h"

namespace steadydisk::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

enum class Variant : uint8_t {
  kPlain,
  kGatewaySurvives,
  kSecondPowerLoss,
  kMembershipChange,
  kSurvivorWithGaps,
  kRebuild,
};

// Every host loses power under 2,500 writes of 8 KiB a second, and one voter stays down. The
// parameters are the variant and a seed.
class PowerLossTest : public ClusterFixture,
                      public testing::WithParamInterface<std::tuple<Variant, int>> {
 protected:
  static constexpr uint32_t kPageBlocks = 2;
  static constexpr uint32_t kPageBytes = kPageBlocks * kBlockSize;
  static constexpr uint32_t kPageCount = kBlocksPerExtent / kPageBlocks;

  PowerLossTest() : ClusterFixture(5) { allowed_seeds_.fill({1}); }

  void SetUp() override {
    ClusterFixture::SetUp();
    const auto [variant, seed] = GetParam();
    random_ = Random(seed * 100 + static_cast<int>(variant));
    std::vector<NodeHost*> voters = list_voters();
    std::ranges::shuffle(voters, random_.get_engine());
    missing_node = voters[0];
    run_load(1s);
    prepare_survivor(variant, *voters[1]);
    lose_site_power(variant != Variant::kGatewaySurvives);
    if (variant == Variant::kSecondPowerLoss) {
      run_until_message(draw_one_of(
          random_, {get_message_type<RestartQuery>(), get_message_type<VoteRequest>(),
                    get_message_type<AppendRequest>(), get_message_type<FetchRequest>()}));
      lose_site_power(true);
    }
    read_all_pages();
  }

  // Reads every page, and leaves in `waiting_pages` those that are unanswered after 60 s.
  void read_all_pages() {
    for (uint32_t page = 0; page < kPageCount; ++page) {
      waiting_pages.insert(page);
      // A write that is acknowledged during the read may or may not be visible to it.
      volume->read(page * kPageBytes, kPageBytes,
                   [this, page, seeds = allowed_seeds_[page]](const auto& buffers) {
                     waiting_pages.erase(page);
                     if (buffers) {
                       verify_page(page, seeds, *buffers);
                     } else {
                       failed_pages.insert(page);
                     }
                   });
    }
    wait_for_reads();
  }
  void wait_for_reads() {
    world.run_until([&] { return waiting_pages.empty(); }, 60s);
  }
  bool write_page(uint32_t page) {
    start_page_write(page);
    return world.run_until([&] { return !writing_pages_.contains(page); }, 1s);
  }
  void expect_doubt_only_about_unanswered_writes() {
    RecordProperty("doubtful_page_count", static_cast<int>(waiting_pages.size()));
    for (const uint32_t page : waiting_pages) {
      ASSERT_GT(allowed_seeds_[page].size(), 1) << "waiting_page_count=" << waiting_pages.size();
    }
    if (!waiting_pages.empty()) {
      EXPECT_NE(std::get<Variant>(GetParam()), Variant::kGatewaySurvives);
      EXPECT_THAT(
          get_status().causes(),
          Contains(testing::AllOf(HasSubstr("in doubt"), HasSubstr(missing_node->get_name()))));
    }
    EXPECT_TRUE(write_page(0));
  }

  NodeHost* missing_node = nullptr;
  std::set<uint32_t> waiting_pages;
  std::set<uint32_t> failed_pages;

 private:
  static Buffer make_page(uint32_t page, uint64_t seed) {
    return make_test_data({page * kPageBlocks, kPageBlocks}, seed);
  }
  static void verify_page(uint32_t page, const std::vector<uint64_t>& seeds,
                          const std::vector<Buffer>& buffers) {
    std::vector<std::byte> bytes;
    for (const Buffer& buffer : buffers) {
      bytes.insert(bytes.end(), buffer.data(), buffer.data() + buffer.size());
    }
    EXPECT_TRUE(std::ranges::any_of(seeds,
                                    [&](uint64_t seed) {
                                      return std::ranges::equal(bytes,
                                                                make_page(page, seed).get_bytes());
                                    }))
        << "page=" << page;
  }
  void start_page_write(uint32_t page) {
    if (!writing_pages_.insert(page).second) {
      return;
    }
    const uint64_t seed = ++last_seed_;
    allowed_seeds_[page].push_back(seed);
    volume->write(page * kPageBytes, make_page(page, seed), [=, this](const Result<>& result) {
      EXPECT_TRUE(result);
      writing_pages_.erase(page);
      allowed_seeds_[page] = {seed};
    });
  }
  // Page 0 is left out, so it is never in doubt.
  void run_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration;) {
      start_page_write(1 + random_.draw_below(kPageCount - 1));
      const Duration interval = random_.draw_duration(1us, 800us);
      world.run_for(interval);
      elapsed += interval;
    }
  }
  // Runs the load until shortly after a host has received a message of `type`.
  void run_until_message(MessageType type) {
    bool is_received = false;
    cluster.set_message_observer([&](Host&, MessageType other) { is_received |= other == type; });
    for (Duration elapsed{}; !is_received && elapsed < 60s; elapsed += 400us) {
      run_load(1us);
    }
    cluster.set_message_observer([](Host&, MessageType) {});
    ASSERT_TRUE(is_received);
    run_load(draw_log_uniform(random_, 1us, 3ms));
  }
  void prepare_survivor(Variant variant, NodeHost& survivor) {
    if (variant == Variant::kSurvivorWithGaps) {
      survivor.crash(CrashKind::kKill);
      run_load(300ms);
      survivor.start();
      run_until_message(get_message_type<FetchRequest>());
    } else if (variant == Variant::kMembershipChange || variant == Variant::kRebuild) {
      proto::AdminRequest request;
      request.mutable_change_nodes()->add_names(survivor.get_name());
      request.mutable_change_nodes()->set_action(proto::ChangeNodes::DRAIN);
      cluster.send_admin_request(request, [](const auto&) {});
      run_until_message(variant == Variant::kRebuild ? get_message_type<FetchRequest>()
                                                     : get_message_type<InstallRequest>());
    }
  }
  void lose_site_power(bool includes_gateways) {
    if (includes_gateways) {
      volume.reset();
      writing_pages_.clear();
    }
    for (Host* host : cluster.get_hosts()) {
      if (includes_gateways || host != &get_gateway(0)) {
        host->crash(CrashKind::kPowerLoss);
      }
    }
    world.run_for(1s);
    for (Host* host : cluster.get_hosts()) {
      if (host != missing_node) {
        host->start();
      }
    }
    if (includes_gateways) {
      volume = open_export("v");
    }
  }

  Random& random_ = world.get_random("test");
  // The last acknowledged write of each page, and the unanswered ones since.
  std::array<std::vector<uint64_t>, kPageCount> allowed_seeds_;
  std::set<uint32_t> writing_pages_;
  uint64_t last_seed_ = 1;
};

TEST_P(PowerLossTest, VolumeServesAndNoDoubtRemainsOnceTheMissingNodeReturns) {
  ASSERT_NO_FATAL_FAILURE(expect_doubt_only_about_unanswered_writes());
  missing_node->start();
  wait_for_reads();
  EXPECT_THAT(waiting_pages, IsEmpty());
  EXPECT_THAT(failed_pages, IsEmpty());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_P(PowerLossTest, VolumeServesAndOnlyDoubtfulBlocksFailAfterAForcedRemoval) {
  ASSERT_NO_FATAL_FAILURE(expect_doubt_only_about_unanswered_writes());
  const std::set<uint32_t> doubtful_pages = waiting_pages;
  world.run_for(20s);
  const auto reply = execute_request(fmt::format(
      "change_nodes {{ names: '{}' action: REMOVE force: true }}", missing_node->get_name()));
  ASSERT_TRUE(reply) << reply.error().message;
  wait_for_reads();
  EXPECT_EQ(failed_pages, doubtful_pages);
  for (const uint32_t page : std::exchange(failed_pages, {})) {
    EXPECT_TRUE(write_page(page));
  }
  read_all_pages();
  EXPECT_THAT(waiting_pages, IsEmpty());
  EXPECT_THAT(failed_pages, IsEmpty());
  world.run_for(20s);
  EXPECT_EQ(get_status().health(), "ok") << get_status().causes(0);
}

INSTANTIATE_TEST_SUITE_P(
    Seeds, PowerLossTest,
    testing::Combine(testing::Values(Variant::kPlain, Variant::kGatewaySurvives,
                                     Variant::kSecondPowerLoss, Variant::kMembershipChange,
                                     Variant::kSurvivorWithGaps, Variant::kRebuild),
                     testing::Range(0, 3)));

// Only one voter has stored an unanswered write to chunk 0, and cannot read it after a power loss
// of all hosts. The primary stays down.
class UnreadableTailTest : public ClusterFixture {
 protected:
  UnreadableTailTest() : ClusterFixture(5) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    const std::vector<NodeHost*> voters = list_voters();
    missing_node = voters[0];
    const SimulatedDisk::Image primary_image = missing_node->get_disk().get_image();
    missing_node->get_disk().set_hanging(true);
    for (const auto& node : cluster.get_nodes()) {
      if (node.get() != voters[0] && node.get() != voters[1]) {
        node->crash(CrashKind::kPowerLoss);  // The third voter, and the spare.
      }
    }
    volume->write(0, make_chunk(0, 2), [](const Result<>&) {});
    world.run_for(2ms);
    volume.reset();
    for (Host* host : cluster.get_hosts()) {
      host->crash(CrashKind::kPowerLoss);
    }
    missing_node->get_disk().restore_image(primary_image);
    missing_node->get_disk().set_hanging(false);
    ASSERT_EQ(corrupt_test_data(voters[1]->get_disk(), /*block=*/0, /*seed=*/2), 1);
    for (Host* host : cluster.get_hosts()) {
      if (host != missing_node) {
        host->start();
      }
    }
    volume = open_export("v");
    start_reads(*volume, acknowledged_seeds);
  }

  NodeHost* missing_node = nullptr;
};

TEST_F(UnreadableTailTest, ForcedRemovalIsAllowedWhileTheReplacementCannotCommit) {
  world.run_for(14s);
  ASSERT_EQ(pending_count, kChunkCount);
  ASSERT_THAT(list_voters(), testing::Not(Contains(missing_node)));
  const auto reply = execute_request(fmt::format(
      "change_nodes {{ names: '{}' action: REMOVE force: true }}", missing_node->get_name()));
  ASSERT_TRUE(reply) << reply.error().message;
  wait_for_requests();
  EXPECT_EQ(pending_count, 0);
  EXPECT_THAT(last_errors, testing::ElementsAre(ErrorCode::kCorruption));
  ASSERT_TRUE(write_chunk(0, 3));
  EXPECT_TRUE(verify_volume());
}

TEST_F(UnreadableTailTest, RetiredMemberEndsTheDoubtAfterAnotherPowerLoss) {
  world.run_for(60s);
  EXPECT_EQ(pending_count, 1);
  EXPECT_EQ(get_group().complete_copy_count(), 3);
  for (const auto& node : cluster.get_nodes()) {
    node->crash(CrashKind::kPowerLoss);
    node->start();
  }
  EXPECT_TRUE(wait_for_requests());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

TEST_F(UnreadableTailTest, WriteOrTrimOfTheWholeBlocksEndsTheDoubt) {
  world.run_for(60s);
  ASSERT_THAT(get_status().causes(), Contains(testing::HasSubstr("in doubt")));
  volume = open_export("v");  // Cancels the read that waits.
  pending_count = 2;
  const auto count_success = [this](const Result<>& result) { pending_count -= result ? 1 : 0; };
  volume->write(0, Buffer::allocate_zeroed(kChunkBytes / 2), count_success);
  volume->write_zeroes(kChunkBytes / 2, kChunkBytes / 2, count_success);
  ASSERT_TRUE(wait_for_requests());
  acknowledged_seeds[0] = 0;
  EXPECT_TRUE(verify_volume());
  world.run_for(10s);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(UnreadableTailTest, EmptyDiskMakesTheBlocksFailUntilTheyAreOverwritten) {
  world.run_for(60s);
  missing_node->get_disk().wipe();
  missing_node->start();
  wait_for_requests();
  EXPECT_THAT(last_errors, testing::ElementsAre(ErrorCode::kCorruption));
  ASSERT_TRUE(write_chunk(0, 3));
  EXPECT_TRUE(verify_volume());
  EXPECT_EQ(wait_until_healthy(), std::nullopt);
}

class RestartWithoutManagerTest : public ClusterFixture {
 protected:
  RestartWithoutManagerTest() : ClusterFixture(3) {}
};

// Nothing but the manager's record tells this restart from that of
// ThreeNodeTest.OldDiskAndStaleVoterFormNoQuorum.
TEST_F(RestartWithoutManagerTest, WritesResumeWithAManagerOrWithTheThirdVoter) {
  const std::vector<NodeHost*> voters = list_voters();
  Host& manager = *cluster.get_managers().front();
  for (Host* returning_host : std::initializer_list<Host*>{&manager, voters[2]}) {
    for (Host* host : std::initializer_list<Host*>{&manager, voters[2], voters[1]}) {
      host->crash(CrashKind::kKill);
    }
    voters[1]->start();
    start_write(0, acknowledged_seeds[0] + 1);
    EXPECT_FALSE(wait_for_requests(30s));
    returning_host->start();
    EXPECT_TRUE(wait_for_requests(30s));
    EXPECT_TRUE(verify_volume());
  }
}

}  // namespace
}  // namespace steadydisk::sim
