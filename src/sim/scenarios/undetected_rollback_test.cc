#include "sim/scenarios/cluster_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

// Only the primary and `holder` store a write of seed 2. The device of `holder` then loses it, and
// the primary stays down.
class UndetectedRollbackTest : public ClusterFixture {
 protected:
  UndetectedRollbackTest() : ClusterFixture(3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    const std::vector<NodeHost*> voters = list_voters();
    primary = voters[0];
    holder = voters[1];
    voters[2]->crash(CrashKind::kKill);
  }
  void restart_site_with_image(const SimulatedDisk::Image& holder_image) {
    volume.reset();
    for (Host* host : cluster.get_hosts()) {
      host->crash(CrashKind::kPowerLoss);
    }
    holder->get_disk().restore_image(holder_image);
    for (Host* host : cluster.get_hosts()) {
      if (host != primary) {
        host->start();
      }
    }
    volume = open_export("v");
  }
  // The read may also wait or fail.
  void expect_no_older_data() {
    const auto has_older_data = std::make_shared<bool>();
    volume->read(0, kBlockSize, [has_older_data](const Result<std::vector<Buffer>>& buffers) {
      *has_older_data = buffers && std::ranges::equal(buffers->front().get_bytes(),
                                                      make_test_data({0, 1}, 1).get_bytes());
    });
    world.run_for(30s);
    run_expected_failure([&] { EXPECT_FALSE(*has_older_data); });
  }

  NodeHost* primary = nullptr;
  NodeHost* holder = nullptr;
};

// The power loss drops the device's cache, which still has the write despite its flush.
TEST_F(UndetectedRollbackTest, DeviceThatIgnoresFlushesYieldsNoOlderData) {
  const SimulatedDisk::Image durable_image = holder->get_disk().get_image();
  ASSERT_TRUE(write_chunk(0, 2));
  restart_site_with_image(durable_image);
  expect_no_older_data();
}

TEST_F(UndetectedRollbackTest, RollbackThatTheManagerHasMissedYieldsNoOlderData) {
  cluster.get_managers().front()->crash(CrashKind::kKill);
  const SimulatedDisk::Image old_image = holder->get_disk().get_image();
  ASSERT_TRUE(write_chunk(0, 2));
  world.run_for(60s);
  restart_site_with_image(old_image);
  expect_no_older_data();
}

}  // namespace
}  // namespace steadydisk::sim
