// Promise P5, in virtual time.

#include "sim/scenarios/gray_fixture.h"

namespace steadydisk::sim {
namespace {

class StormTest : public GrayFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kVolumeCount = 4;

  void fill_volumes() {
    const Buffer data = make_test_data({0, kBlocksPerExtent / 4}, 2);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const std::unique_ptr<Volume> target = open_export(fmt::format("v{}", index), index % 2);
      for (uint64_t offset = 0; offset < 8 * kExtentSize; offset += data.size()) {
        ++pending_count;
        target->write(offset, data, [this](const auto& result) {
          EXPECT_TRUE(result);
          --pending_count;
        });
        ASSERT_TRUE(wait_for_requests());
      }
    }
  }

  void start_request(const std::string& text) {
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    ++running_request_count;
    cluster.send_admin_request(request, [this](const Result<proto::AdminReply>& reply) {
      EXPECT_TRUE(reply);
      --running_request_count;
    });
  }

  int running_request_count = 0;
};

TEST_P(StormTest, WriteP99StaysBelowThreeTimesIdleDuringRebuildAndSnapshots) {
  ASSERT_NO_FATAL_FAILURE(fill_volumes());
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's0' }"));
  run_load(1s);
  const Duration idle_p99 = run_load(2s).writes.get_quantile(0.99);

  GetParam() ? victim.crash(CrashKind::kPowerLoss) : victim.get_process().set_paused(true);
  LatencyHistogram writes;
  int snapshot_count = 0;
  do {
    if (running_request_count == 0) {
      start_request(fmt::format("delete_snapshots {{ snapshot: 's{}' }}", snapshot_count));
      start_request(fmt::format("create_snapshots {{ snapshot: 's{}' }}", ++snapshot_count));
    }
    writes.merge(run_load(1s).writes);
    ASSERT_LT(snapshot_count, 60);
  } while (get_status().degraded_group_count() > 0);

  EXPECT_EQ(get_victim_info().replica_count(), 0);
  EXPECT_LT(writes.get_quantile(0.99) / 1us, 3 * idle_p99 / 1us);
  EXPECT_TRUE(world.run_until([&] { return running_request_count == 0; }));
}

// The parameter selects a power loss instead of a pause.
INSTANTIATE_TEST_SUITE_P(Faults, StormTest, testing::Bool());

}  // namespace
}  // namespace steadydisk::sim
