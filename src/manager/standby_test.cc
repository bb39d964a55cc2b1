#include "base/rare_path.h"
#include "catalog/catalog_keys.h"
#include "catalog/leader_election.h"
#include "manager/manager_fixture.h"
#include "simio/expected_failure.h"
#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

class StandbyTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(4);
    create_volumes(1);
    // The election then ends before the mirror has noticed a stalled watch.
    standby_.emplace(
        standby_process_.get_runtime(), *standby_store_,
        ManagerOptions{
            .name = "standby", .listen_address = addresses_.back(), .leader_timeout = 1s},
        [](const Error& error) { ADD_FAILURE() << error.message; });
    world_.run_for(1s);
  }

  void create_second_volume() {
    ASSERT_EQ(get_failure("create_volumes { names: 'second' size_bytes: 8388608 }"), "");
  }

  // An old catalog would lack the second volume until a merge had found it.
  void fail_over_and_check_catalog(Duration timeout) {
    const uint64_t merge_count = rare_path_counter<"manager.catalog_restored">;
    manager_process_.crash();
    manager_.reset();
    ASSERT_TRUE(world_.run_until([&] { return standby_->is_leader(); }, timeout));
    EXPECT_EQ(get_failure("list_volumes { name: 'second' }"), "");
    EXPECT_TRUE(wait_for_health("ok"));
    EXPECT_EQ(rare_path_counter<"manager.catalog_restored">, merge_count);
  }

  SimulatedProcess standby_process_{world_, "standby"};
  std::unique_ptr<KeyValueStore> standby_store_ = etcd_.create_client(standby_process_);
  std::optional<Manager> standby_;
};

TEST_F(StandbyTest, LeadsWithTheChangesThatItHasWatched) {
  const uint64_t restart_count = rare_path_counter<"catalog.mirror_restarted">;
  create_second_volume();
  fail_over_and_check_catalog(1200ms);
  EXPECT_EQ(rare_path_counter<"catalog.mirror_restarted">, restart_count);
}

TEST_F(StandbyTest, NeverLeadsWithAMirrorThatIsBehind) {
  etcd_.stall_watches();
  create_second_volume();
  fail_over_and_check_catalog(5s);
}

TEST_F(StandbyTest, NeverLeadsWithAMirrorWhoseWatchHadAGap) {
  etcd_.set_watches_skipping(true);
  create_second_volume();
  etcd_.set_watches_skipping(false);
  world_.run_for(1s);
  fail_over_and_check_catalog(5s);
}

TEST_F(StandbyTest, NeverLeadsWithARecordWhoseDeletionItsWatchOmitted) {
  ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 'nightly' "
                        "interval_seconds: 86400 keep_count: 1 } }"),
            "");
  etcd_.set_watches_omitting_deletions(true);
  const std::string deletion = "change_schedules { delete_name: 'nightly' }";
  ASSERT_EQ(get_failure(deletion), "");
  create_second_volume();
  etcd_.set_watches_omitting_deletions(false);
  fail_over_and_check_catalog(5s);
  EXPECT_NE(get_failure(deletion), "");
}

// The parameter says whether the watch delivers a later revision.
class StandbyEditTest : public StandbyTest, public testing::WithParamInterface<bool> {};

TEST_P(StandbyEditTest, NeverLeadsWithAValueThatAnotherProgramHasReplaced) {
  ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 'nightly' "
                        "interval_seconds: 86400 keep_count: 1 } }"),
            "");
  proto::Schedule schedule = run_request("change_schedules {}").schedules(0);
  schedule.set_keep_count(7);
  create_second_volume();
  manager_process_.set_paused(true);
  world_.run_for(50ms);
  etcd_.set_watches_skipping(true);
  standby_store_->commit_transaction({}, {{make_key(schedule), schedule.SerializeAsString()}},
                                     [](const auto&) {});
  world_.run_for(50ms);
  if (GetParam()) {
    etcd_.set_watches_skipping(false);
    manager_process_.set_paused(false);
    world_.run_for(1s);
  } else {
    world_.schedule_event(2s, [this] { etcd_.set_watches_skipping(false); });
  }
  fail_over_and_check_catalog(5s);
  EXPECT_EQ(run_request("change_schedules {}").schedules(0).keep_count(), 7);
}

INSTANTIATE_TEST_SUITE_P(HasLaterRevision, StandbyEditTest, testing::Bool());

TEST_F(StandbyTest, NoticesAGapThatEndsWithItsOwnElection) {
  etcd_.set_watches_skipping(true);
  create_second_volume();
  manager_process_.set_paused(true);
  world_.run_for(10ms);
  etcd_.set_watches_skipping(false);
  fail_over_and_check_catalog(5s);
}

TEST_F(StandbyTest, DisplacesAManagerThatOnlyClaimsTheKeyAgainAndAgain) {
  manager_process_.crash();
  manager_.reset();
  const std::unique_ptr<KeyValueStore> store = etcd_.create_client(standby_process_);
  // Release 0.1.0 does this at each start, and then exits.
  for (uint64_t session_id = 1; session_id <= 12 && !standby_->is_leader(); ++session_id) {
    read_leader_key(*store, [&store, session_id](const Result<KeyValueStore::Item>& item) {
      proto::LeaderRecord record;
      if (record.ParseFromString(item.value().value) && record.name() == "manager") {
        record.set_sequence(record.sequence() + 1);
        record.set_session_id(session_id);
        store->commit_transaction({{kLeaderKey, item->revision}},
                                  {{kLeaderKey, record.SerializeAsString()}}, [](const auto&) {});
      }
    });
    world_.run_for(500ms);
  }
  EXPECT_TRUE(standby_->is_leader());
}

TEST_F(StandbyTest, LeaderResignsOnlyIfMoreDaemonsReachTheStandby) {
  world_.get_network().set_partitioned("manager", "node-0", true);
  EXPECT_FALSE(world_.run_until([&] { return !manager_->is_leader(); }, 60s));
  for (const char* host : {"node-1", "node-2", "node-3", "gateway"}) {
    world_.get_network().set_partitioned("manager", host, true);
  }
  ASSERT_TRUE(world_.run_until([&] { return standby_->is_leader(); }, 12s));
  EXPECT_FALSE(world_.run_until([&] { return !standby_->is_leader(); }, 60s));
  EXPECT_TRUE(wait_for_health("ok"));
}

// The leader runs often enough for its renewals, and the standby is idle.
TEST_F(StandbyTest, LeaderThatIsStarvedOfCpuDelaysNoSnapshot) {
  const auto run_time_slice = [&] {
    manager_process_.set_paused(true);
    world_.run_for(200ms);
    manager_process_.set_paused(false);
    world_.run_for(1ms);
  };
  for (int count = 0; count < 300; ++count) {
    run_time_slice();
  }
  start_request("create_snapshots { snapshot: 's' }");
  int slice_count = 0;
  for (; !reply_; ++slice_count) {
    ASSERT_LT(slice_count, 300);
    run_time_slice();
  }
  ASSERT_EQ(reply_->snapshots_size(), 1);
  run_expected_failure([&] { EXPECT_EQ(slice_count, 1); });
}

TEST_F(StandbyTest, DeposedLeaderAnswersNoRequest) {
  world_.get_network().set_partitioned("manager", SimulatedEtcd::kHost, true);
  ASSERT_TRUE(world_.run_until([&] { return standby_->is_leader(); }));
  ASSERT_TRUE(manager_->is_leader());  // Its timeout is longer.
  start_request("list_volumes {}");
  ASSERT_TRUE(world_.run_until([&] { return reply_.has_value(); }));
  EXPECT_FALSE(manager_->is_leader());
}

TEST_F(StandbyTest, LeaderStaysWhileEveryNodeIsDown) {
  for (int index = 0; index < 4; ++index) {
    kill_node(index);
  }
  gateway_process_.set_paused(true);
  EXPECT_FALSE(world_.run_until([&] { return !manager_->is_leader(); }, 60s));
}

TEST_F(StandbyTest, DiscardsItsPreparationWhenTheLeaderResumes) {
  const SimulatedEtcd::Revision revision = etcd_.get_revision();
  ASSERT_TRUE(world_.run_until([&] { return etcd_.get_revision() > revision; }));
  manager_process_.set_paused(true);
  world_.run_for(500ms);
  const uint64_t discard_count = rare_path_counter<"manager.preparation_discarded">;
  etcd_.stall_watches();  // Only the polls reveal the leader's return.
  manager_process_.set_paused(false);
  create_second_volume();
  fail_over_and_check_catalog(5s);
  EXPECT_GT(rare_path_counter<"manager.preparation_discarded">, discard_count);
}

}  // namespace
}  // namespace steadydisk
