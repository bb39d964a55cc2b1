#include "worker/standby_plan.h"

#include <gmock/gmock.h>

#include <string>

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kUnixSeconds = 100;

// The snapshot's name, identity and cut are its epoch. All have the same time.
BackupHeader make_header(uint64_t job_number, uint64_t epoch, const std::string& base = "") {
  const std::string name = std::to_string(epoch);
  return {{"l", job_number},
          {.name = name,
           .identity = name,
           .cut_identity = name,
           .created_unix_seconds = kUnixSeconds,
           .epoch = epoch},
          base};
}

TEST(StandbyPlanTest, SelectsTheNewestCompleteCutByEpochUnlessAnImportIsUnfinished) {
  proto::StandbyJob job;
  job.add_volumes();
  job.add_volumes();
  const Candidates first = {make_header(1, 6), make_header(2, 5), make_header(3, 7)};
  const Candidates second = {make_header(1, 6), make_header(2, 5)};
  EXPECT_THAT(select_next_cut(job, {first, second}), ElementsAre(first[0], second[0]));
  job.mutable_volumes(1)->set_import_identity("5");
  EXPECT_THAT(select_next_cut(job, {first, second}), ElementsAre(first[1], second[1]));
  job.mutable_standby()->set_source_epoch(6);
  EXPECT_THAT(select_next_cut(job, {first, second}), IsEmpty());
}

TEST(StandbyPlanTest, DemotedVolumeIgnoresBackupsFromBeforeItsDemotion) {
  proto::StandbyJob job;
  job.add_volumes();
  job.mutable_standby()->set_cut_unix_seconds(kUnixSeconds + 1);
  EXPECT_THAT(select_next_cut(job, {{make_header(1, 6)}}), IsEmpty());
}

TEST(StandbyPlanTest, FollowsIncrementsToALocalSnapshotOrRewritesEverything) {
  proto::StandbyJob::LocalVolume volume;
  volume.add_snapshots()->set_identity("1");
  volume.add_snapshots()->set_identity("diverged");
  const Candidates chain = {make_header(7, 2, "1"), make_header(8, 3, "2")};
  EXPECT_THAT(plan_import(volume, chain, chain[1]).job_numbers, ElementsAre(7, 8));
  const Candidates cycle = {make_header(7, 2, "3"), chain[1]};
  const ImportPlan plan = plan_import(volume, cycle, chain[1]);
  EXPECT_THAT(plan.job_numbers, IsEmpty());
  EXPECT_EQ(plan.base.value_or(proto::StandbyJob::LocalSnapshot()).identity(), "diverged");
}

}  // namespace
}  // namespace steadydisk::worker
