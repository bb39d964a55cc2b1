#include <gmock/gmock.h>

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
  void replace_disk(int index) {
    kill_node(index);
    hosts_[index].store = {.id = 100U + index};
    start_node(index);
    world_.run_for(10s);
    EXPECT_GT(get_status().degraded_group_count(), 0);
  }
};

TEST_F(FinalizationTest, EachGroupMustHaveBeenCompleteOnce) {
  install_manager(kRelease02Version);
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
  install_manager(kRelease03Version);
  start_cluster(5);
  create_volumes(1);
  groups_.is_rebuild_paused = true;
  replace_disk(0);
  hosts_[1].store.recovering_member_count = 1;
  install_manager(kNewestVersion);
  ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease03Version);
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
  EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
}

TEST_F(FinalizationTest, RecoveringMemberPreventsTheRise) {
  install_manager(kRelease02Version);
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
  EXPECT_THAT(get_failure(request), HasSubstr("1 daemons run a release before 0.2.1"));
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
  manager_process_.get_runtime().versions = VersionState(kRelease02Version);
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
  ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease02Version);

  const Duration start_time = world_.get_elapsed_time();
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
  EXPECT_GT(world_.get_elapsed_time() - start_time, options.request_timeout);
  EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
}

}  // namespace
}  // namespace steadydisk
