#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

// Starts with the volumes v0 and v1, of 8 groups each.
class GrowthLimitTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(2);
  }

  void set_limits(const ClusterLimits& limits) {
    limits_ = limits;
    restart_manager();
    ASSERT_TRUE(wait_for_health("ok"));
  }
  std::string change_snapshot(const std::string& verb, const std::string& volume,
                              const std::string& name) {
    return get_failure(fmt::format("{}_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                                   verb, volume, name));
  }
  std::string attach_export(const std::string& name) {
    return get_failure("attach_volumes { names: '" + name + "' gateway: 'gateway' }");
  }
};

TEST_F(GrowthLimitTest, VolumeAboveTheSnapshotLimitKeepsWorkingAndCanShrink) {
  for (const char* name : {"a", "b", "c"}) {
    ASSERT_EQ(change_snapshot("create", "v0", name), "");
  }
  set_limits({.snapshots_per_volume = 2, .snapshot_count = 4});
  EXPECT_THAT(change_snapshot("create", "v0", "d"), HasSubstr("3 snapshots, and the limit is 2"));
  EXPECT_EQ(attach_export("v0"), "");
  EXPECT_EQ(change_snapshot("create", "v1", "a"), "");
  EXPECT_THAT(change_snapshot("create", "v1", "b"), HasSubstr("5 snapshots, and the limit is 4"));

  EXPECT_EQ(change_snapshot("delete", "v0", "a"), "");
  EXPECT_EQ(change_snapshot("delete", "v0", "b"), "");
  EXPECT_EQ(change_snapshot("create", "v0", "d"), "");
}

TEST_F(GrowthLimitTest, RequestAboveALimitCreatesNoneOfItsVolumes) {
  set_limits({.volume_count = 3});
  EXPECT_THAT(get_failure("create_volumes { names: ['a', 'b'] size_bytes: 4096 }"),
              HasSubstr("4 volumes, and the limit is 3"));
  set_limits({.group_count = 17});
  EXPECT_THAT(get_failure("create_volumes { names: ['a', 'b'] size_bytes: 4096 }"),
              HasSubstr("18 replica groups, and the limit is 17"));
  EXPECT_EQ(get_status().volume_count(), 2);
}

// Each node has 1 TiB. The three copies of the origin, and those of each clone, take 384 GiB.
class CloneSpaceTest : public ManagerTest {
 protected:
  void create_origin(int node_count) {
    constexpr uint64_t kSizeBytes = uint64_t{128} << 30;
    start_cluster(node_count);
    ASSERT_EQ(
        get_failure(fmt::format("create_volumes {{ names: 'origin' size_bytes: {} }}", kSizeBytes)),
        "");
    for (const auto& [id, state] : groups_.states) {
      groups_.used_bytes[id] = kSizeBytes / groups_.states.size();
    }
    ASSERT_EQ(get_failure("create_snapshots { names { volume: 'origin' snapshot: 's' } }"), "");
    world_.run_for(1s);
  }
  // The fake nodes never copy a clone's data.
  std::string create_clones(int count) {
    std::string names;
    for (int index = 0; index < count; ++index) {
      names += fmt::format("names: 'clone-{}' ", next_clone_index_++);
    }
    return get_failure("create_volumes { " + names + "origin { volume: 'origin' snapshot: 's' } }");
  }

 private:
  int next_clone_index_ = 0;
};

TEST_F(CloneSpaceTest, ClonesLeaveTheSpaceForTheRebuildOfAHost) {
  create_origin(5);
  const std::string failure = create_clones(9);
  EXPECT_THAT(failure, HasSubstr(fmt::format("required_bytes={}", uint64_t{9} * 384 << 30)));
  EXPECT_THAT(failure, HasSubstr("8 would fit"));
  EXPECT_EQ(get_status().volume_count(), 1);
  EXPECT_EQ(create_clones(8), "");
}

TEST_F(CloneSpaceTest, RefusedDeletionNamesNoCloneOfAnotherTenant) {
  start_cluster(3);
  ASSERT_EQ(get_failure("change_tenant { name: 'a' }"), "");
  ASSERT_EQ(get_failure("change_tenant { name: 'b' }"), "");
  ASSERT_EQ(get_failure("create_volumes { names: 'a/image' size_bytes: 1048576 }"), "");
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'a/image' snapshot: 's' } }"), "");
  ASSERT_EQ(get_failure("create_volumes { names: ['a/own', 'b/secret'] "
                        "origin { volume: 'a/image' snapshot: 's' } }"),
            "");
  EXPECT_THAT(get_failure("delete_snapshots { names { volume: 'a/image' snapshot: 's' } }"),
              testing::EndsWith("clones: 1 outside its tenant, a/own"));
}

TEST_F(CloneSpaceTest, FailedHostIsNotReservedTwice) {
  create_origin(5);
  kill_node(0);
  world_.run_for(5s);
  EXPECT_THAT(create_clones(9), HasSubstr("8 would fit"));
}

TEST_F(CloneSpaceTest, UnfinishedClonesKeepTheirSpaceAfterAFailover) {
  create_origin(3);
  ASSERT_EQ(create_clones(4), "");
  restart_manager();
  EXPECT_THAT(create_clones(2), HasSubstr("1 would fit"));
  EXPECT_EQ(create_clones(1), "");
  EXPECT_THAT(create_clones(1), HasSubstr("0 would fit"));
  EXPECT_EQ(get_failure("create_volumes { names: 'empty' size_bytes: 4096 }"), "");
}

TEST_F(GrowthLimitTest, VolumesAndGroupsAreLimited) {
  set_limits({.volume_count = 3, .group_count = 20});
  EXPECT_THAT(get_failure("create_volumes { names: 'a' size_bytes: 1073741824 }"),
              HasSubstr("24 replica groups, and the limit is 20"));
  EXPECT_EQ(get_failure("create_volumes { names: 'a' size_bytes: 4194304 }"), "");
  EXPECT_THAT(get_failure("resize_volume { name: 'a' size_bytes: 1073741824 }"),
              HasSubstr("24 replica groups, and the limit is 20"));
  EXPECT_THAT(get_failure("create_volumes { names: 'b' size_bytes: 4194304 }"),
              HasSubstr("4 volumes, and the limit is 3"));
}

TEST_F(GrowthLimitTest, ExportsOfAGatewayAreLimited) {
  set_limits({.assignment_bytes_per_gateway = 1500});
  EXPECT_EQ(attach_export("v0"), "");
  EXPECT_EQ(change_snapshot("create", "v0", "a"), "");
  for (const std::string& failure :
       {attach_export("v1"), attach_export("v0@a"), change_snapshot("create", "v0", "b"),
        get_failure("resize_volume { name: 'v0' size_bytes: 137438953472 }")}) {
    EXPECT_THAT(failure, HasSubstr("the limit is 1500"));
  }
  EXPECT_EQ(get_failure("detach_volumes { names: 'v0' force: true }"), "");
  EXPECT_EQ(attach_export("v1"), "");
}

TEST_F(GrowthLimitTest, HoldsOfASnapshotAreLimited) {
  set_limits({.holds_per_snapshot = 1});
  ASSERT_EQ(change_snapshot("create", "v0", "a"), "");
  const auto hold_snapshot = [&](int holder_id) {
    return get_failure(
        fmt::format("access_snapshots {{ volume: 'v0' snapshots: 'a' holder_id: {} }}", holder_id));
  };
  EXPECT_EQ(hold_snapshot(1), "");
  EXPECT_THAT(hold_snapshot(2), HasSubstr("the limit is 1"));
  EXPECT_EQ(hold_snapshot(1), "");
}

TEST_F(GrowthLimitTest, KnownNodesRegisterAboveTheLimitButNewOnesDoNot) {
  set_limits({.node_count = 2});
  hosts_.emplace_back(world_, "node-3").store.id = 4;
  start_node(3);
  world_.run_for(3s);
  EXPECT_EQ(get_status().nodes_size(), 3);
}

}  // namespace
}  // namespace steadydisk
