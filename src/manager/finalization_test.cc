#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "control/export_marks.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

class FinalizationTest : public ManagerTest {
 protected:
  void install_manager(FormatVersion version) {
    manager_process_.crash();
    manager_.reset();
    manager_process_.get_runtime().versions = VersionState(version);
    restart_manager();
    world_.run_for(10s);
  }
  // The next manager loads a catalog that a release with `version` has created.
  void create_catalog(FormatVersion version) {
    install_manager(version);
    install_manager(kNewestVersion);
  }
  // Restarts the manager on the present catalog, as if it had `version` and `ledger`.
  void rewrite_catalog(FormatVersion version, const proto::ExportClients& ledger = {}) {
    manager_process_.crash();
    world_.run_for(1s);
    SimulatedEtcd::Items items = etcd_.get_items();
    const auto edit_record = [&](auto record, const auto& edit) {
      std::string& value = items.at(make_key(record)).value;
      ASSERT_TRUE(record.ParseFromString(value));
      edit(record);
      value = record.SerializeAsString();
    };
    edit_record(proto::ClusterRecord(), [&](auto& record) { record.set_format_version(version); });
    proto::GatewayRecord gateway;
    gateway.set_name("gateway");
    edit_record(gateway, [&](auto& record) {
      *record.mutable_clients() = ledger;
      if (version < kExportTokenVersion) {
        record.clear_export_marks();
      }
    });
    etcd_.set_items(std::move(items));
    install_manager(kNewestVersion);
  }
  bool is_plain_name_refused(const std::string& name, const std::string& arguments = "") {
    return run_request("attach_volumes { gateway: 'gateway' names: '" + name + "' " + arguments +
                       "}")
        .exports(0)
        .is_plain_name_refused();
  }
  // Leaves "v0" attached, and "v1" detached.
  void create_attachment() {
    start_cluster(3);
    create_volumes(2);
    ASSERT_FALSE(is_plain_name_refused("v0"));
  }
  void replace_disk(int index) {
    kill_node(index);
    hosts_[index].store = {.id = 100U + index};
    start_node(index);
    world_.run_for(10s);
    EXPECT_GT(get_status().degraded_group_count(), 0);
  }
};

TEST_F(FinalizationTest, EachGroupMustHaveBeenCompleteOnce) {
  create_catalog(kRelease02Version);
  start_cluster(5);
  create_volumes(1);
  groups_.is_rebuild_paused = true;
  replace_disk(0);
  install_manager(kNewestVersion);
  EXPECT_THAT(get_failure("finalize_upgrade {}"), HasSubstr("copies on three hosts: v0"));

  groups_.is_rebuild_paused = false;
  world_.run_for(60s);
  EXPECT_THAT(get_status().upgrade().blockers(), testing::IsEmpty());
  groups_.is_rebuild_paused = true;
  replace_disk(1);
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
}

TEST_F(FinalizationTest, DegradedGroupDoesNotPreventTheRiseFromVersion4) {
  create_catalog(kRelease03Version);
  start_cluster(5);
  create_volumes(1);
  groups_.is_rebuild_paused = true;
  replace_disk(0);
  hosts_[1].store.recovering_member_count = 1;
  install_manager(kNewestVersion);
  ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease03Version);
  for (const FormatVersion version : {kMinServingVersion, kNewestVersion}) {
    EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
    EXPECT_EQ(get_status().upgrade().cluster_version(), version);
  }
}

TEST_F(FinalizationTest, NoVolumeGetsAWriterBelowTheServingVersion) {
  create_attachment();
  rewrite_catalog(kRelease03Version);
  for (const char* request :
       {"attach_volumes { names: 'v1' gateway: 'gateway' }",
        "migrate_volumes { names: 'v0' gateway: 'other' }",
        "change_import { volume: 'v1' snapshot: 's' identity: 'i' size_bytes: 4194304 }"}) {
    EXPECT_THAT(get_failure(request), HasSubstr("needs cluster_version=5")) << request;
  }
}

TEST_F(FinalizationTest, RiseFromVersion2MarksEveryNameExceptThoseOfPresentExports) {
  create_attachment();
  rewrite_catalog(kRelease02Version);
  ASSERT_EQ(get_failure("finalize_upgrade {}"), "");
  EXPECT_FALSE(is_plain_name_refused("v0"));
  EXPECT_TRUE(is_plain_name_refused("v1"));
  ASSERT_EQ(get_failure("forget_clients { all_gateways: true }"), "");
  install_manager(kNewestVersion);
  EXPECT_FALSE(is_plain_name_refused("v1"));

  // The confirmation does not cover an export that spans the rise.
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' force: true }"), "");
  EXPECT_TRUE(is_plain_name_refused("v0"));
}

TEST_F(FinalizationTest, RiseFromVersion2WithAConfirmationMarksOnlyLaterEnds) {
  create_attachment();
  rewrite_catalog(kRelease02Version);
  ASSERT_EQ(get_failure("finalize_upgrade { forget_clients: true }"), "");
  install_manager(kNewestVersion);
  EXPECT_FALSE(is_plain_name_refused("v1"));
  ASSERT_EQ(get_failure("detach_volumes { names: 'v0' force: true }"), "");
  EXPECT_TRUE(is_plain_name_refused("v0"));
}

TEST_F(FinalizationTest, StoredLedgerBecomesMarksOnce) {
  create_attachment();
  proto::ExportClients ledger;
  ledger.add_clients()->set_export_name("v0");
  ledger.mutable_clients(0)->set_has_export_ended(true);
  ledger.add_clients()->set_export_name("v1");
  for (const FormatVersion version : {kRelease02Version, kRelease04Version}) {
    rewrite_catalog(version, ledger);
    if (version < kMinServingVersion) {
      ASSERT_EQ(get_failure("finalize_upgrade { forget_clients: true }"), "");
    }
    EXPECT_TRUE(is_plain_name_refused("v0"));
    EXPECT_FALSE(is_plain_name_refused("v1"));
    EXPECT_FALSE(is_plain_name_refused("v0", "forget_clients: true"));
    install_manager(kNewestVersion);
    EXPECT_FALSE(is_plain_name_refused("v0"));
  }
}

TEST_F(FinalizationTest, RecoveringMemberPreventsTheRise) {
  create_catalog(kRelease02Version);
  start_cluster(3);
  hosts_[1].store.recovering_member_count = 1;
  install_manager(kNewestVersion);
  EXPECT_THAT(get_failure("finalize_upgrade {}"), HasSubstr("their recovery: node-1"));
  hosts_[1].store.recovering_member_count = 0;
  world_.run_for(1s);
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
}

TEST_F(FinalizationTest, FirstVersionRisesOneStepOnceNoDaemonOfItRuns) {
  install_manager(kOldestVersion);
  install_manager(kNewestVersion);
  for (const FormatVersion version : {kOldestVersion, kNewestVersion}) {
    Host& host = hosts_.emplace_back(world_, fmt::format("node-{}", hosts_.size()));
    host.store.id = hosts_.size();
    host.process.get_runtime().versions = VersionState(version);
    start_node(hosts_.size() - 1);
  }
  const char* request = "finalize_upgrade { target_version: 2 }";
  EXPECT_THAT(get_failure(request), HasSubstr("1 daemons run a release before 0.4.0"));
  EXPECT_EQ(get_status().nodes_size(), 0);
  EXPECT_FALSE(hosts_[0].node->is_refused());

  kill_node(0);
  for (int attempt = 0; attempt < 2; ++attempt) {
    world_.run_for(5s);
    EXPECT_EQ(get_failure(request), "");
    EXPECT_EQ(get_status().upgrade().cluster_version(), kRelease02Version);
  }
  EXPECT_EQ(get_status().nodes_size(), 1);
}

// A finalization must see each standby anew, and the leader looks once in each leader_timeout.
TEST_F(FinalizationTest, WaitsForTheStandbyBeyondTheRequestTimeout) {
  manager_process_.get_runtime().versions = VersionState(kRelease04Version);
  start_cluster(3);
  manager_process_.crash();
  manager_.reset();
  manager_process_.restart();
  store_ = etcd_.create_client(manager_process_);
  manager_process_.get_runtime().versions = VersionState(kNewestVersion);
  ManagerOptions options{.name = "manager", .listen_address = addresses_.front()};
  options.leader_timeout = 2 * options.request_timeout;
  const auto report_error = [](const Error& error) { ADD_FAILURE() << error.message; };
  manager_ =
      std::make_unique<Manager>(manager_process_.get_runtime(), *store_, options, report_error);
  ASSERT_TRUE(world_.run_until([&] { return manager_->is_leader(); }, 2min));
  SimulatedProcess standby_process(world_, "standby");
  const std::unique_ptr<KeyValueStore> standby_store = etcd_.create_client(standby_process);
  options.name = "standby";
  options.listen_address = addresses_.back();
  Manager standby(standby_process.get_runtime(), *standby_store, options, report_error);
  world_.run_for(3 * options.leader_timeout);
  ASSERT_EQ(get_status().managers_size(), 2);
  ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease04Version);

  const Duration start_time = world_.get_elapsed_time();
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
  EXPECT_GT(world_.get_elapsed_time() - start_time, options.request_timeout);
  EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
}

}  // namespace
}  // namespace steadydisk
