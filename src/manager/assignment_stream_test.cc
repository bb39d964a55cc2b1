#include <gmock/gmock.h>

#include "group/layout.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

constexpr uint64_t kVolumeSize = uint64_t{8} << 40;
constexpr size_t kGroupCount = VolumeLayout{kSmallStripeSize}.get_group_count(kVolumeSize);

// The test acts as a gateway.
class AssignmentStreamTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(12);
    ASSERT_EQ(
        get_failure(fmt::format("create_volumes {{ names: 'v' size_bytes: {} }}", kVolumeSize)),
        "");
    ASSERT_TRUE(wait_for_health("ok"));
    ASSERT_EQ(get_failure("attach_volumes { names: 'v' gateway: 'receiver' }"), "");
    ASSERT_EQ(std::exchange(change_count_, 0), kGroupCount);
  }

  void send_registration() {
    proto::ToManager message;
    message.mutable_register_gateway()->set_name("receiver");
    link_.send(message);
  }
  void send_heartbeat() {
    proto::ToManager message;
    message.mutable_gateway_heartbeat()->set_applied_revision(revision_);
    link_.send(message);
    timer_.start(500ms, [this] { send_heartbeat(); });
  }
  void apply_update(const proto::AssignmentUpdate& update) {
    EXPECT_LT(update.ByteSizeLong(), 8 << 10);
    change_count_ += update.group_changes_size();
    for (const proto::GroupChange& change : update.group_changes()) {
      placements_[change.index()] = change.placement();
    }
    for (const proto::VolumeAssignment& volume : update.volumes()) {
      EXPECT_EQ(placements_.size(),
                VolumeLayout{kSmallStripeSize}.get_group_count(volume.size_bytes()));
    }
    revision_ = std::max(revision_, update.revision());
    send_heartbeat();
  }
  size_t count_groups_on_node(NodeId id) const {
    return std::ranges::count_if(placements_, [&](const auto& entry) {
      return std::ranges::count(entry.second.members(), id, &proto::Member::node_id) > 0;
    });
  }

  std::map<uint32_t, proto::GroupPlacement> placements_;
  size_t change_count_ = 0;
  uint64_t revision_ = 0;
  SimulatedProcess process_{world_, "receiver"};
  Timer timer_{process_};
  ManagerLink link_{process_.get_runtime(),
                    addresses_,
                    {[this] { send_registration(); },
                     [this](const auto& message) { apply_update(message.assignment_update()); }}};
};

TEST_F(AssignmentStreamTest, SendsOnlyTheGroupsThatHaveChanged) {
  ASSERT_EQ(get_failure("limit_volumes { names: 'v' iops: 100 }"), "");
  EXPECT_EQ(change_count_, 0);
  ASSERT_EQ(get_failure(fmt::format("resize_volume {{ name: 'v' size_bytes: {} }}",
                                    kVolumeSize + kSegmentSize)),
            "");
  EXPECT_EQ(std::exchange(change_count_, 0), kGroupsPerStripe);

  const proto::ClusterStatus status = get_status();
  const NodeId node_id =
      std::ranges::find(status.nodes(), hosts_[0].process.get_name(), &proto::NodeInfo::name)->id();
  const size_t moved_count = count_groups_on_node(node_id);
  ASSERT_GT(moved_count, 0);
  kill_node(0);
  world_.run_for(10s);
  EXPECT_EQ(count_groups_on_node(node_id), 0);
  EXPECT_EQ(change_count_, moved_count);
}

}  // namespace
}  // namespace steadydisk
