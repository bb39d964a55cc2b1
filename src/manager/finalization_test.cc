#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using FinalizationTest = ManagerTest;

// A finalization must see each standby anew, and the leader looks once in each leader_timeout.
TEST_F(FinalizationTest, WaitsForTheStandbyBeyondTheRequestTimeout) {
  manager_process_.get_runtime().versions = VersionState(kPreviousVersion);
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
  ASSERT_EQ(get_status().upgrade().cluster_version(), kPreviousVersion);

  const Duration start_time = world_.get_elapsed_time();
  EXPECT_EQ(get_failure("finalize_upgrade {}"), "");
  EXPECT_GT(world_.get_elapsed_time() - start_time, options.request_timeout);
  EXPECT_EQ(get_status().upgrade().cluster_version(), kNewestVersion);
}

}  // namespace
}  // namespace steadydisk
