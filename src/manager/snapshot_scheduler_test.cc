#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

class SnapshotSchedulerTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(2);
  }

  void set_schedule(const std::string& fields) {
    ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 'auto' " + fields + " } }"), "");
  }
  proto::Schedule get_schedule() { return run_request("change_schedules {}").schedules(0); }
  std::vector<std::string> list_snapshots(const std::string& volume) {
    const proto::AdminReply reply = run_request("list_snapshots { volume: '" + volume + "' }");
    std::vector<std::string> names;
    for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
      names.push_back(snapshot.name());
    }
    return names;
  }
  void wait_for_run() {
    const int64_t last_run = get_schedule().last_run_unix_seconds();
    for (int attempt = 0; get_schedule().last_run_unix_seconds() == last_run; ++attempt) {
      ASSERT_LT(attempt, 600);
      world_.run_for(200ms);
    }
  }
};

TEST_F(SnapshotSchedulerTest, RetentionSparesManualProtectedAndHeldSnapshots) {
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 'auto-manual' }"), "");
  set_schedule("interval_seconds: 10 keep_count: 2");
  wait_for_run();
  const std::string first = list_snapshots("v0").back();
  ASSERT_EQ(get_failure("protect_snapshots { names: 'v0@" + first + "' is_protected: true }"), "");
  ASSERT_EQ(
      get_failure("access_snapshots { volume: 'v1' snapshots: '" + first + "' holder_id: 1 }"), "");
  restart_manager();
  for (int count = 0; count < 4; ++count) {
    wait_for_run();
  }
  for (const char* volume : {"v0", "v1"}) {
    EXPECT_THAT(list_snapshots(volume), AllOf(SizeIs(4), Contains("auto-manual"), Contains(first)));
  }

  // Nothing has renewed the hold.
  world_.run_for(30s);
  wait_for_run();
  EXPECT_THAT(list_snapshots("v0"), Contains(first));
  EXPECT_THAT(list_snapshots("v1"),
              AllOf(SizeIs(3), Contains("auto-manual"), Not(Contains(first))));
}

TEST_F(SnapshotSchedulerTest, EachRunHappensOnceWheneverTheManagerRestarts) {
  set_schedule("interval_seconds: 10 offset_seconds: 3 keep_count: 100");
  for (size_t count = 1; count <= 20; ++count) {
    const int64_t due_time = get_schedule().next_run_unix_seconds();
    EXPECT_EQ(due_time % 10, 3);
    // Each restart comes a little later after the run has begun.
    while (list_snapshots("v0").size() < count) {
      world_.run_for(1ms);
    }
    world_.run_for(count * 500us);
    restart_manager();
    world_.run_for(5s);
    EXPECT_EQ(get_schedule().last_run_unix_seconds(), due_time);
    ASSERT_THAT(list_snapshots("v0"), SizeIs(count));
    ASSERT_EQ(list_snapshots("v0"), list_snapshots("v1"));
  }
}

TEST_F(SnapshotSchedulerTest, FailedRunsAreReportedAndDeleteNothing) {
  set_schedule("volumes: 'v1' interval_seconds: 10 keep_count: 1");
  wait_for_run();
  const std::vector<std::string> names = list_snapshots("v1");
  ASSERT_THAT(names, SizeIs(1));
  EXPECT_THAT(list_snapshots("v0"), SizeIs(0));
  kill_node(0);
  kill_node(1);
  kill_node(2);
  world_.run_for(2min);
  EXPECT_THAT(get_schedule().last_error(), HasSubstr("was not snapshotted"));
  restart_manager();
  EXPECT_THAT(get_status().failed_schedules(), Contains("auto"));
  EXPECT_THAT(list_snapshots("v1"), Contains(names.front()));

  start_node(0);
  start_node(1);
  start_node(2);
  wait_for_run();
  EXPECT_EQ(get_schedule().last_error(), "");
  EXPECT_EQ(get_status().failed_schedules_size(), 0);
  EXPECT_THAT(list_snapshots("v1"), AllOf(SizeIs(1), Not(Contains(names.front()))));
}

TEST_F(SnapshotSchedulerTest, RetryDoesNotTakeADeletedSnapshotAgain) {
  limits_.snapshots_per_volume = 2;
  restart_manager();
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v1' snapshot: 'a' } }"), "");
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v1' snapshot: 'b' } }"), "");
  set_schedule("interval_seconds: 600 keep_count: 5");
  for (int count = 0; get_schedule().last_error().empty(); ++count) {
    ASSERT_LT(count, 70);
    world_.run_for(10s);
  }
  const std::vector<std::string> names = list_snapshots("v0");
  ASSERT_THAT(names, SizeIs(1));
  ASSERT_EQ(get_failure("delete_snapshots { names { volume: 'v0' snapshot: '" + names[0] + "' } }"),
            "");
  restart_manager();
  world_.run_for(100s);
  EXPECT_THAT(list_snapshots("v0"), SizeIs(0));
  EXPECT_THAT(get_schedule().last_error(), HasSubstr("v1"));
  world_.run_for(600s);
  EXPECT_THAT(list_snapshots("v0"), AllOf(SizeIs(1), Not(Contains(names[0]))));
}

TEST_F(SnapshotSchedulerTest, RaisedKeepCountAppliesToQueuedDeletions) {
  std::string volume_names;
  for (int index = 100; index < 500; ++index) {
    volume_names += fmt::format("names: 'w{}' ", index);
  }
  ASSERT_EQ(get_failure("create_volumes { " + volume_names + "size_bytes: 4096 }"), "");
  set_schedule("interval_seconds: 5 keep_count: 1");
  wait_for_run();
  const std::string first_name = list_snapshots("v0").at(0);
  for (int attempt = 0; list_snapshots("v0").at(0) == first_name; ++attempt) {
    ASSERT_LT(attempt, 1000);
    world_.run_for(10ms);
  }
  ASSERT_THAT(list_snapshots("w499"), Contains(first_name));
  set_schedule("interval_seconds: 5 keep_count: 7");
  world_.run_for(2s);
  EXPECT_THAT(list_snapshots("w499"), Contains(first_name));
  EXPECT_EQ(get_schedule().last_error(), "");
}

TEST_F(SnapshotSchedulerTest, RunWithoutAnyOfItsVolumesFails) {
  set_schedule("volumes: 'v1' interval_seconds: 100 keep_count: 1");
  ASSERT_EQ(get_failure("delete_volumes { names: 'v1' }"), "");
  world_.run_for(101s);
  EXPECT_THAT(get_schedule().last_error(), HasSubstr("none of its volumes exists"));
  EXPECT_THAT(get_status().failed_schedules(), Contains("auto"));
}

TEST_F(SnapshotSchedulerTest, ExistingSnapshotIsKeptOnlyWithResume) {
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v0' snapshot: 's' } }"), "");
  EXPECT_THAT(get_failure("create_snapshots { snapshot: 's' }"), HasSubstr("already exists"));
  EXPECT_EQ(run_request("create_snapshots { snapshot: 's' resume: true }").snapshots_size(), 1);
  EXPECT_THAT(get_failure("create_snapshots { snapshot: 's' }"), HasSubstr("already exists"));
}

TEST_F(SnapshotSchedulerTest, ResumeDoesNotSplitAConsistencyGroup) {
  ASSERT_EQ(get_failure("set_consistency_group { names: ['v0', 'v1'] consistency_group: 'g' }"),
            "");
  ASSERT_EQ(get_failure("create_snapshots { names { volume: 'v0' snapshot: 's' } }"), "");
  EXPECT_THAT(get_failure("create_snapshots { snapshot: 's' resume: true }"),
              HasSubstr("not taken together with volume 'v1'"));
}

TEST_F(SnapshotSchedulerTest, ReaderOfOneSnapshotRefusesTheWholeDeletion) {
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  ASSERT_EQ(get_failure("access_snapshots { volume: 'v0' snapshots: 's' holder_id: 1 }"), "");
  EXPECT_THAT(get_failure("delete_snapshots { snapshot: 's' }"), HasSubstr("is being read"));
  EXPECT_EQ(run_request("list_snapshots {}").snapshots_size(), 2);
  EXPECT_EQ(get_failure("delete_snapshots { snapshot: 's' force: true }"), "");
}

TEST_F(SnapshotSchedulerTest, InvalidSchedulesAreRefused) {
  for (const auto& [fields, cause] : std::vector<std::pair<std::string, std::string>>{
           {"name: 'a' keep_count: 1", "interval_seconds=0"},
           {"name: 'a' interval_seconds: 1", "keep_count=0"},
           {"name: 'a/b' interval_seconds: 1 keep_count: 1", "a/b"},
           {"name: 'a' interval_seconds: 1 keep_count: 1 volumes: 'x'", "does not exist"}}) {
    EXPECT_THAT(get_failure("change_schedules { set_schedule { " + fields + " } }"),
                HasSubstr(cause));
  }
  EXPECT_EQ(run_request("change_schedules {}").schedules_size(), 0);
}

}  // namespace
}  // namespace steadydisk
