// One snapshot name in a consistency group stands for one cut.

#include <absl/time/time.h>
#include <gmock/gmock.h>

#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// The volumes v0 and v1 are in the consistency group "g", and "other" is in none.
class SnapshotCutTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(2, "consistency_group: 'g'");
    require_success("create_volumes { names: 'other' size_bytes: 4096 }");
  }

  void require_success(const std::string& text) { EXPECT_EQ(get_failure(text), "") << text; }
  std::vector<std::string> list_snapshots(const std::string& volume) {
    const proto::AdminReply reply = run_request("list_snapshots { volume: '" + volume + "' }");
    std::vector<std::string> names;
    std::ranges::transform(reply.snapshots(), std::back_inserter(names),
                           &proto::SnapshotInfo::name);
    return names;
  }
  void set_schedule(int interval_seconds, int keep_count) {
    require_success(
        fmt::format("change_schedules {{ set_schedule {{ name: 'auto' interval_seconds: {} "
                    "keep_count: {} }} }}",
                    interval_seconds, keep_count));
  }
  proto::Schedule get_schedule() { return run_request("change_schedules {}").schedules(0); }
  std::string get_next_snapshot_name() {
    return absl::FormatTime("auto-%Y%m%d-%H%M%S",
                            absl::FromUnixSeconds(get_schedule().next_run_unix_seconds()),
                            absl::UTCTimeZone());
  }
  void wait_for_due_time() {
    const auto due_time =
        std::chrono::system_clock::from_time_t(get_schedule().next_run_unix_seconds());
    world_.run_for(due_time - manager_process_.get_wall_time() + 2s);
  }
  // An unfinished import makes each snapshot of "other" fail.
  void begin_import() {
    require_success(
        "change_import { volume: 'other' snapshot: 'i' identity: 'i' size_bytes: 4096 }");
  }
};

TEST_F(SnapshotCutTest, EqualNamesShareACutAtAnyPositionInTheRequest) {
  require_success(
      "create_snapshots { names { volume: 'v0' snapshot: 'x' } "
      "names { volume: 'v0' snapshot: 'y' } names { volume: 'v1' snapshot: 'y' } }");
  require_success("revert_volumes { consistency_group: 'g' snapshot: 'y' }");
}

TEST_F(SnapshotCutTest, SeparateCutsOfOneRequestAreNotTakenTogether) {
  require_success("create_snapshots { snapshot: 's' }");
  require_success("set_consistency_group { names: 'other' consistency_group: 'g' }");
  for (const char* request :
       {"revert_volumes { consistency_group: 'g' snapshot: 's' }",
        "create_snapshots { consistency_group: 'g' snapshot: 's' if_not_exists: true }"}) {
    EXPECT_THAT(get_failure(request), HasSubstr("not taken together")) << request;
  }
}

TEST_F(SnapshotCutTest, StoredSnapshotWithoutACutIdIsACutOfItsOwn) {
  require_success("create_snapshots { snapshot: 's' }");
  manager_.reset();
  world_.run_for(100ms);
  SimulatedEtcd::Items items = etcd_.get_items();
  int snapshot_count = 0;
  for (auto& [key, item] : items) {
    if (proto::SnapshotRecord record;
        key.find("/snapshot/") != std::string::npos && record.ParseFromString(item.value)) {
      record.clear_cut_id();
      item.value = record.SerializeAsString();
      ++snapshot_count;
    }
  }
  ASSERT_EQ(snapshot_count, 3);
  etcd_.set_items(std::move(items));
  restart_manager();
  world_.run_for(5s);
  require_success("set_consistency_group { names: 'other' consistency_group: 'g' }");
  EXPECT_THAT(get_failure("revert_volumes { consistency_group: 'g' snapshot: 's' }"),
              HasSubstr("not taken together"));
}

TEST_F(SnapshotCutTest, RepetitionDoesNotCompleteAGroupThatHasGrown) {
  const std::string request =
      "retry_key: 'k' create_snapshots { consistency_group: 'g' snapshot: 's' }";
  require_success("attach_volumes { names: 'v0' gateway: 'gateway' }");
  gateway_process_.set_paused(true);  // The answer waits for it.
  start_request(request);
  world_.run_for(200ms);
  request_.Clear();
  restart_manager();
  gateway_process_.set_paused(false);
  world_.run_for(5s);
  ASSERT_EQ(run_request("list_snapshots { volume: 'v0' }").snapshots(0).state(), "ready");
  require_success("set_consistency_group { names: 'other' consistency_group: 'g' }");
  EXPECT_THAT(get_failure(request), HasSubstr("not taken together"));
  EXPECT_THAT(list_snapshots("other"), IsEmpty());
}

TEST_F(SnapshotCutTest, RetryOfARunSkipsAGroupThatHasItsSnapshot) {
  begin_import();
  set_schedule(1000, 5);
  wait_for_due_time();
  ASSERT_THAT(list_snapshots("v0"), SizeIs(1));
  require_success("create_volumes { names: 'later' size_bytes: 4096 consistency_group: 'g' }");
  require_success("change_import { action: CANCEL volume: 'other' grant: 1 }");
  restart_manager();
  world_.run_for(40s);
  EXPECT_THAT(list_snapshots("later"), IsEmpty());
  EXPECT_EQ(list_snapshots("other"), list_snapshots("v0"));
  EXPECT_EQ(get_schedule().last_error(), "");
}

TEST_F(SnapshotCutTest, RunThatAnEarlierReleaseHasBegunIsFinished) {
  begin_import();
  set_schedule(1000, 5);
  const std::string key = make_key(get_schedule());
  const std::string value = etcd_.get_items().at(key).value;
  wait_for_due_time();
  require_success("change_import { action: CANCEL volume: 'other' grant: 1 }");
  // Such a manager would have recorded no start of the run.
  manager_.reset();
  world_.run_for(100ms);
  SimulatedEtcd::Items items = etcd_.get_items();
  items.at(key).value = value;
  etcd_.set_items(std::move(items));
  restart_manager();
  world_.run_for(5s);
  EXPECT_EQ(get_schedule().last_error(), "");
  EXPECT_THAT(list_snapshots("other"), SizeIs(1));
}

TEST_F(SnapshotCutTest, RunReportsAManualSnapshotOfItsNameAndTakesTheOtherGroups) {
  set_schedule(100, 5);
  const std::string name = get_next_snapshot_name();
  require_success("create_snapshots { names { volume: 'v0' snapshot: '" + name + "' } }");
  wait_for_due_time();
  EXPECT_THAT(get_schedule().last_error(), HasSubstr("v0@" + name));
  EXPECT_THAT(list_snapshots("v1"), IsEmpty());
  EXPECT_THAT(list_snapshots("other"), ElementsAre(name));
  world_.run_for(130s);
  EXPECT_EQ(get_schedule().last_error(), "");
}

TEST_F(SnapshotCutTest, RunReportsASnapshotFromAClockThatWasAhead) {
  set_schedule(100, 50);
  manager_process_.shift_wall_clock(500s);
  world_.run_for(2s);
  const int64_t early_run = get_schedule().last_run_unix_seconds();
  ASSERT_NE(early_run, 0);
  manager_process_.shift_wall_clock(-500s);
  world_.run_for(2s);
  while (get_schedule().next_run_unix_seconds() < early_run) {
    wait_for_due_time();
    ASSERT_EQ(get_schedule().last_error(), "");
  }
  wait_for_due_time();
  EXPECT_THAT(get_schedule().last_error(), HasSubstr("already exists"));
  EXPECT_LT(get_schedule().last_run_unix_seconds(), early_run);
}

TEST_F(SnapshotCutTest, RunDeletesNothingOfAVolumeThatGetsNoSnapshot) {
  set_schedule(10, 3);
  world_.run_for(40s);
  wait_for_due_time();
  begin_import();
  set_schedule(10, 1);
  world_.run_for(30s);
  EXPECT_THAT(list_snapshots("other"), SizeIs(3));
  EXPECT_THAT(list_snapshots("v0"), SizeIs(1));
}

}  // namespace
}  // namespace steadydisk
