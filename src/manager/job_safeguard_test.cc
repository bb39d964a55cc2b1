#include <gmock/gmock.h>

#include <cstdint>
#include <string>

#include "manager/manager_fixture.h"
#include "manager/worker_fake.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

class JobSafeguardTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(1);
    start_request("change_repositories { add { name: 'r' url: 'file:///r' } }");
    worker_.finish_attempt(wait_for_assignment().attempt_id());
    ASSERT_FALSE(wait_for_reply().has_failure());
  }

  proto::JobAssignment wait_for_assignment() {
    world_.run_for(100ms);
    EXPECT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }, 10min));
    return worker_.jobs.empty() ? proto::JobAssignment()
                                : worker_.assignments.at(worker_.jobs.begin()->first);
  }

  FakeWorker worker_{world_, "worker", addresses_};
};

// Another catalog has written backups that this one does not expect.
TEST_F(JobSafeguardTest, HigherJobNumberInTheRepositoryRestartsTheTracking) {
  constexpr uint64_t kHighestNumber = uint64_t{1} << 50;
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 'a' }"), "");
  ASSERT_EQ(get_failure("start_jobs { repository: 'r' backups { snapshots { snapshot: 'a' } } }"),
            "");
  const proto::JobAssignment fenced = wait_for_assignment();
  const std::string lineage = fenced.job().volumes().at(0).lineage();
  proto::JobResult result;
  result.set_error_code(static_cast<uint32_t>(ErrorCode::kFenced));
  (*result.mutable_highest_job_numbers())[lineage] = kHighestNumber;
  worker_.finish_attempt(fenced.attempt_id(), result);
  const proto::JobAssignment retry = wait_for_assignment();
  worker_.finish_attempt(retry.attempt_id());

  ASSERT_EQ(get_failure("start_jobs { repository: 'r' prunes { selections { volume: 'v0' } } }"),
            "");
  EXPECT_EQ(wait_for_assignment().lineages().at(lineage).first_tracked_job_number(),
            retry.job().volumes().at(0).job_number() - 1);
}

TEST_F(JobSafeguardTest, ImportStopsAtItsProgressReportOnceItsNodesAreFull) {
  const uint64_t grant =
      run_request(
          "change_import { volume: 'v0' snapshot: 's' identity: 'i' size_bytes: 1073741824 }")
          .import_state()
          .grant();
  const auto send_action = [&](const std::string& action) {
    return get_failure(
        fmt::format("change_import {{ action: {} volume: 'v0' grant: {} }}", action, grant));
  };
  ASSERT_EQ(send_action("START_WRITES"), "");
  ASSERT_EQ(send_action("RECORD_PROGRESS"), "");
  for (auto& [group_id, used_bytes] : groups_.used_bytes) {
    used_bytes = hosts_[0].store.capacity_bytes;
  }
  world_.run_for(1s);
  EXPECT_THAT(send_action("RECORD_PROGRESS"), HasSubstr("no space for an import"));
}

}  // namespace
}  // namespace steadydisk
