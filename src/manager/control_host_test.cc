#include <gmock/gmock.h>

#include "catalog/catalog.pb.h"
#include "manager/manager_fixture.h"
#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ControlHostTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    start_standby();
    etcd_.get_server_statuses() = {{"first:1", true}, {"second:1", true}};
    world_.run_for(10s);
    ASSERT_THAT(read_status().causes(), IsEmpty());
  }

  void start_standby() {
    standby_store_ = etcd_.create_client(standby_process_);
    standby_ = std::make_unique<Manager>(
        standby_process_.get_runtime(), *standby_store_, ManagerOptions{"other", "other:1"},
        [](const Error& error) { ADD_FAILURE() << error.message; });
  }
  void start_clone() {
    clone_.emplace(clone_process_.get_runtime(), *clone_store_, ManagerOptions{"other", "clone:1"},
                   [this](const Error& error) {
                     EXPECT_EQ(error.code, ErrorCode::kAlreadyExists);
                     world_.schedule_event(0s, [this] { clone_.reset(); });
                   });
  }
  proto::ClusterStatus read_status() { return run_request("get_status {}").status(); }

  SimulatedProcess standby_process_{world_, "other"};
  std::unique_ptr<KeyValueStore> standby_store_;
  std::unique_ptr<Manager> standby_;
  SimulatedProcess clone_process_{world_, "clone"};
  std::unique_ptr<KeyValueStore> clone_store_ = etcd_.create_client(clone_process_);
  std::optional<Manager> clone_;
};

TEST_F(ControlHostTest, StoppedStandbyDegradesTheClusterUntilItReturns) {
  ASSERT_EQ(read_status().managers_size(), 2);
  EXPECT_EQ(read_status().managers(1).state(), "standby");
  standby_.reset();
  world_.run_for(10s);
  EXPECT_EQ(read_status().health(), "degraded");
  EXPECT_THAT(read_status().causes(), ElementsAre(HasSubstr("manager other is down")));

  restart_manager();
  world_.run_for(10s);
  EXPECT_THAT(read_status().causes(), ElementsAre(HasSubstr("manager other is down")));
  start_standby();
  world_.run_for(5s);
  EXPECT_EQ(read_status().health(), "ok");
}

TEST_F(ControlHostTest, AnnouncedStopCountsAtOnceAndCoversTheEtcdMemberOfItsHost) {
  bool has_stopped = false;
  standby_->stop_service([&] { has_stopped = true; });
  ASSERT_TRUE(world_.run_until([&] { return has_stopped; }, 1s));
  standby_.reset();
  world_.run_for(20ms);
  EXPECT_THAT(read_status().causes(), ElementsAre(HasSubstr("manager other is down")));

  etcd_.get_server_statuses()[1].is_up = false;
  start_standby();
  for (int count = 0; count < 100; ++count) {
    world_.run_for(100ms);
    ASSERT_EQ(read_status().health(), "degraded") << count;
  }
  etcd_.get_server_statuses()[1].is_up = true;
  world_.run_for(3s);
  EXPECT_EQ(read_status().health(), "ok");
}

TEST_F(ControlHostTest, StopDoesNotWaitForAnUnreachableEtcd) {
  world_.get_network().set_partitioned("other", SimulatedEtcd::kHost, true);
  bool has_stopped = false;
  standby_->stop_service([&] { has_stopped = true; });
  EXPECT_TRUE(world_.run_until([&] { return has_stopped; }, ManagerOptions().leader_timeout + 1ms));
}

TEST_F(ControlHostTest, RestartedLeaderDoesNotCountADeadStandby) {
  standby_.reset();
  restart_manager();
  for (int count = 0; count < 100; ++count) {
    world_.run_for(100ms);
    ASSERT_EQ(read_status().health(), "degraded") << count;
  }
}

TEST_F(ControlHostTest, DeletingItsKeyRetiresAManager) {
  standby_.reset();
  world_.run_for(10s);
  ASSERT_EQ(read_status().health(), "degraded");
  standby_store_->commit_transaction({}, {{"steadydisk/manager/other", std::nullopt}},
                                     [](const auto&) {});
  world_.run_for(5s);
  EXPECT_EQ(read_status().managers_size(), 1);
  EXPECT_THAT(read_status().causes(), testing::Not(testing::Contains(HasSubstr("other"))));
}

TEST_F(ControlHostTest, CloneExitsAlthoughItHasRunLongerThanItsPausedOriginal) {
  standby_process_.set_paused(true);
  start_clone();
  world_.run_for(60s);
  ASSERT_TRUE(clone_);
  standby_process_.set_paused(false);
  world_.run_for(20s);
  EXPECT_FALSE(clone_);
}

TEST_F(ControlHostTest, CloneExitsAlthoughItReadsJustBeforeItsOriginalWrites) {
  etcd_.get_options().latency = {5ms, 5ms};
  standby_.reset();
  start_standby();
  world_.run_for(5 * ManagerOptions().leader_timeout + 2ms);
  start_clone();
  world_.run_for(20s);
  EXPECT_FALSE(clone_);
}

TEST_F(ControlHostTest, DelayedWriteOfADeadPredecessorNamesNoDuplicate) {
  // Delayed writes of several predecessors can lower the count that the running process has read.
  proto::ManagerRecord record;
  record.set_process_id(1);
  record.set_start_count(100);
  record.set_location("a dead process");
  for (int count = 0; count < 10; ++count) {
    clone_store_->commit_transaction({}, {{"steadydisk/manager/other", record.SerializeAsString()}},
                                     [](const auto&) {});
    world_.run_for(5s);
    ASSERT_THAT(read_status().duplicate_processes(), IsEmpty());
  }
}

TEST_F(ControlHostTest, StandbyThatCannotReachEtcdCountsAsDown) {
  world_.get_network().set_partitioned("other", SimulatedEtcd::kHost, true);
  world_.run_for(10s);
  EXPECT_EQ(read_status().managers(1).state(), "down");
}

TEST_F(ControlHostTest, StatusNamesEachFaultOfAnEtcdMember) {
  KeyValueStore::ServerStatus& server = etcd_.get_server_statuses()[1];
  const auto expect_status = [&](const char* health, const char* cause) {
    world_.run_for(10s);
    EXPECT_EQ(read_status().health(), health);
    EXPECT_THAT(read_status().causes(), ElementsAre(HasSubstr(cause)));
    server = {"second:1", true};
  };
  server.is_up = false;
  expect_status("degraded", "etcd member second:1 is down");
  server.alarms = {"alarm:CORRUPT"};
  expect_status("degraded", "etcd member second:1 reports: alarm:CORRUPT");
  server.database_bytes = 1600 << 20;
  expect_status("ok", "etcd member second:1 uses 1600 MiB");
  server.certificate_expiry_unix_seconds = 1;
  expect_status("ok", "certificates expire within 30 days: etcd member second:1");
  etcd_.get_server_statuses().push_back({"third:1", true});
  world_.run_for(10s);
  EXPECT_THAT(read_status().causes(), ElementsAre(HasSubstr("only 2 of the 3 control hosts")));
}

}  // namespace
}  // namespace steadydisk
