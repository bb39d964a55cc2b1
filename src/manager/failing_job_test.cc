#include <gmock/gmock.h>

#include <cstdint>

#include "control/job_description.h"
#include "manager/manager_fixture.h"
#include "manager/worker_fake.h"

namespace steadydisk {
namespace {

class FailingJobTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(1);
    start_request("change_repositories { add { name: 'r' url: 'file:///r' } }");
    worker_.finish_attempt(wait_for_attempt());
    ASSERT_FALSE(wait_for_reply().has_failure());
    ASSERT_EQ(get_failure("change_schedules { set_schedule { name: 's' interval_seconds: 60 "
                          "keep_count: 9 repository: 'r' backup_keep_count: 1 } }"),
              "");
  }

  uint64_t wait_for_attempt() {
    world_.run_for(100ms);
    EXPECT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }, 10min));
    return worker_.jobs.empty() ? 0 : worker_.jobs.begin()->first;
  }
  // Fails each prune, and completes the next backup.
  void complete_next_backup() {
    uint64_t attempt_id = wait_for_attempt();
    for (; worker_.jobs.at(attempt_id).has_prune(); attempt_id = wait_for_attempt()) {
      proto::JobResult result;
      set_job_error(result, {ErrorCode::kUnavailable, "access denied"});
      worker_.finish_attempt(attempt_id, result);
    }
    worker_.finish_attempt(attempt_id);
  }
  proto::BackupStatus get_backup_status() {
    return run_request("get_status { with_backups: true }").status().backups();
  }

  FakeWorker worker_{world_, "worker", addresses_};
};

TEST_F(FailingJobTest, ReplacementOfAFailingPruneIsFailingUntilItSucceeds) {
  complete_next_backup();
  EXPECT_EQ(get_backup_status().failing_job_count(), 0);
  complete_next_backup();
  const uint64_t attempt_id = wait_for_attempt();
  ASSERT_TRUE(worker_.jobs.at(attempt_id).has_prune());
  EXPECT_EQ(worker_.assignments.at(attempt_id).failure_count(), 0);
  EXPECT_EQ(get_backup_status().failing_job_count(), 1);
  EXPECT_THAT(get_backup_status().last_error(), testing::HasSubstr("access denied"));

  restart_manager();
  world_.run_for(15s);
  EXPECT_EQ(get_backup_status().failing_job_count(), 1);
  worker_.finish_attempt(attempt_id);
  world_.run_for(1s);
  EXPECT_EQ(get_backup_status().unfinished_job_count(), 0);
  EXPECT_EQ(get_backup_status().failing_job_count(), 0);
}

}  // namespace
}  // namespace steadydisk
