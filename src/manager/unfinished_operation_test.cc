// Reverts and imports that do not reach their end.

#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr const char* kSelection = "{ names { volume: 'v0' snapshot: 's' } }";

// Fake nodes never finish a revert.
class UnfinishedOperationTest : public ManagerTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(1);
    snapshot_ = run_request(std::string("create_snapshots ") + kSelection).snapshots(0);
  }

  void require_success(const std::string& text) { EXPECT_EQ(get_failure(text), "") << text; }
  void start_revert() { require_success(std::string("revert_volumes ") + kSelection); }
  void start_revert_or_import() {
    if (GetParam()) {
      start_revert();
      return;
    }
    require_success(
        fmt::format("change_import {{ volume: 'v0' snapshot: 'i' identity: 'i' base_identity: '{}' "
                    "size_bytes: {} }}",
                    snapshot_.identity(), snapshot_.size_bytes()));
    require_success("change_import { action: START_WRITES volume: 'v0' grant: 1 }");
  }
  proto::VolumeInfo get_volume() { return run_request("list_volumes {}").volumes(0); }
  // Stands for the changes of another release's manager.
  void change_record(absl::FunctionRef<void(proto::VolumeRecord&)> change) {
    proto::VolumeRecord record;
    record.set_id(get_volume().id());
    manager_.reset();
    world_.run_for(100ms);
    SimulatedEtcd::Items items = etcd_.get_items();
    std::string& value = items.at(make_key(record)).value;
    ASSERT_TRUE(record.ParseFromString(value));
    change(record);
    value = record.SerializeAsString();
    etcd_.set_items(std::move(items));
    restart_manager();
  }

  proto::SnapshotInfo snapshot_;
};

TEST_P(UnfinishedOperationTest, SalvageIsNotExact) {
  EXPECT_EQ(run_request("locate_volume { name: 'v0' }").location().inexact_cause(), "");
  start_revert_or_import();
  EXPECT_THAT(run_request("locate_volume { name: 'v0' }").location().inexact_cause(),
              HasSubstr("unfinished"));
}

TEST_P(UnfinishedOperationTest, ForcedDeletionNeedsNoQuorumAndSparesOtherSnapshots) {
  const char* deletion = "delete_volumes { names: 'v0' force: true }";
  EXPECT_THAT(get_failure(deletion), HasSubstr("has snapshots"));
  require_success("create_snapshots { snapshot: 'other' }");
  start_revert_or_import();
  EXPECT_THAT(get_failure(deletion), HasSubstr("has snapshots"));
  require_success("delete_snapshots { snapshot: 'other' }");
  require_success("protect_snapshots { names: 'v0@s' is_protected: true }");
  kill_node(0);
  kill_node(1);
  restart_manager();
  EXPECT_THAT(get_failure(deletion), HasSubstr("has snapshots"));
  require_success("protect_snapshots { names: 'v0@s' }");
  EXPECT_THAT(get_failure("delete_volumes { names: 'v0' }"), HasSubstr("--force"));
  require_success(deletion);
  restart_manager();
  EXPECT_EQ(get_status().volume_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(IsRevert, UnfinishedOperationTest, testing::Bool());

TEST_F(UnfinishedOperationTest, SalvageIsNotExactAfterAnAbortWithoutAQuorum) {
  start_revert();
  world_.run_for(1s);
  groups_.is_commit_paused = true;
  for (const int index : {0, 1}) {
    kill_node(index);
    hosts_[index].store.replicas.clear();
    hosts_[index].store.refuses_creations = true;
    start_node(index);
  }
  world_.run_for(5s);
  EXPECT_THAT(get_failure(std::string("abort_reverts ") + kSelection),
              HasSubstr("has not yet stopped"));
  EXPECT_THAT(run_request("locate_volume { name: 'v0' }").location().inexact_cause(),
              HasSubstr("unfinished revert"));
}

TEST_F(UnfinishedOperationTest, AbortOmitsAVolumeThatIsNotReverting) {
  require_success("create_volumes { names: 'v1' size_bytes: 4096 }");
  require_success("create_snapshots { names { volume: 'v1' snapshot: 's' } }");
  start_revert();
  const proto::AdminReply reply = run_request(
      "abort_reverts { names { volume: 'v0' snapshot: 's' } names { volume: 'v1' snapshot: 's' } "
      "}");
  EXPECT_EQ(reply.failure().message(), "");
  ASSERT_EQ(reply.snapshots_size(), 1);
  EXPECT_EQ(reply.snapshots(0).volume(), "v0");
}

TEST_F(ManagerTest, RevertThatIsRefusedForSpaceStartsInNoVolume) {
  start_cluster(4);
  std::string selection;
  for (int index = 0; index < 8; ++index) {
    ASSERT_EQ(get_failure(fmt::format("create_volumes {{ names: 'v{}' size_bytes: 4096 }}", index)),
              "");
    selection += fmt::format("names {{ volume: 'v{}' snapshot: 's' }} ", index);
  }
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  hosts_[0].store.is_full = true;
  world_.run_for(200ms);
  EXPECT_THAT(get_failure("revert_volumes { " + selection + "}"), HasSubstr("no space"));
  const proto::AdminReply reply = run_request("list_volumes {}");
  for (const proto::VolumeInfo& volume : reply.volumes()) {
    EXPECT_EQ(volume.state(), "detached") << volume.name();
  }
}

TEST_F(UnfinishedOperationTest, RevertByTheFirstReleaseEndsAnAbort) {
  start_revert();
  require_success(std::string("abort_reverts ") + kSelection);
  ASSERT_TRUE(get_volume().is_revert_aborted());
  change_record([](proto::VolumeRecord& record) { record.set_revert_request_id(1); });
  EXPECT_FALSE(get_volume().is_revert_aborted());
}

TEST_F(UnfinishedOperationTest, AbortByTheSecondReleaseIsReported) {
  start_revert();
  change_record([](proto::VolumeRecord& record) {
    record.set_revert_request_id(1);
    record.clear_revert();
    record.set_is_revert_aborted(true);
    record.clear_latest_revert();
  });
  EXPECT_TRUE(get_volume().is_revert_aborted());
}

// The record equals that of AbortByTheSecondReleaseIsReported, so it gets the same, safe answer.
TEST_F(UnfinishedOperationTest, RevertByTheFirstReleaseKeepsAnAbortByTheSecond) {
  start_revert();
  require_success(std::string("abort_reverts ") + kSelection);
  change_record([](proto::VolumeRecord& record) { record.clear_latest_revert(); });
  ASSERT_TRUE(get_volume().is_revert_aborted());
  change_record([](proto::VolumeRecord& record) { record.set_revert_request_id(1); });
  EXPECT_TRUE(get_volume().is_revert_aborted());
}

}  // namespace
}  // namespace steadydisk
