// A restore of an earlier backup places a new volume's groups again, and a later backup still has
// the original ones.
#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class RestoreReplacedGroupsTest : public RestoreEvidenceFixture {
 protected:
  RestoreReplacedGroupsTest() : RestoreEvidenceFixture(/*node_count=*/7) {}

  // Afterwards the next restore is that of the later backup. Two members of the original group
  // remain, since their nodes lose the manager before they can delete them.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    take_backup_once([](const auto& record) { return !record.is_ready(); });
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    const SimulatedEtcd::Items later_backup = cluster.get_etcd().get_items();
    const proto::GroupInfo original = get_volume("w").groups(0);
    const std::vector<NodeHost*> original_nodes = list_group_nodes(original, 2);
    world.get_network().set_partitioned(original_nodes[0]->get_name(), "manager0", true);
    start_restore();
    const auto is_replaced = [&] {
      return std::ranges::none_of(list_records<proto::StripeRecord>("stripe"),
                                  [&](const proto::StripeRecord& stripe) {
                                    return stripe.groups(0).id() == original.group_id();
                                  });
    };
    ASSERT_TRUE(world.run_until(is_replaced, 60s));
    world.get_network().set_partitioned(original_nodes[1]->get_name(), "manager0", true);
    world.run_for(30s);
    ASSERT_TRUE(attach_volume("w"));
    volume = open_export("w");
    ASSERT_TRUE(write_all_chunks(2));
    detach_volume("w");
    set_backup(later_backup);
    mark_backup();
  }

  void restore_with_original_members() {
    start_restore();
    world.get_network().heal_partitions();
    wait_for_merge();
    expect_stable_leader();
  }
};

TEST_F(RestoreReplacedGroupsTest, LaterBackupAdoptsTheGroupThatHasData) {
  restore_with_original_members();
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, OneCopyOfTheReplacementPreventsAnEmptyVolume) {
  const std::vector<NodeHost*> nodes = list_group_nodes(get_volume("w").groups(0), 2);
  crash_nodes(nodes);
  restore_with_original_members();
  EXPECT_FALSE(attach_volume("w"));
  ASSERT_NO_FATAL_FAILURE(start_nodes(nodes));
  ASSERT_TRUE(attach_volume("w"));
  EXPECT_TRUE(verify_export("w", 2));
}

TEST_F(RestoreReplacedGroupsTest, SilentReplacementPreventsAnEmptyVolume) {
  crash_nodes(list_group_nodes(get_volume("w").groups(0), 3));
  restore_with_original_members();
  const bool is_attached = attach_volume("w");
  run_expected_failure([&] { EXPECT_FALSE(is_attached); });
}

}  // namespace
}  // namespace steadydisk::sim
