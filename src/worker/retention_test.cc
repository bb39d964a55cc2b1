#include "worker/retention.h"

#include <gmock/gmock.h>

#include <string>

namespace steadydisk::worker {
namespace {

using repository::BackupHeader;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kNowUnixSeconds = 1000;

BackupHeader make_header(uint64_t job_number, uint64_t epoch) {
  const std::string name = std::to_string(epoch);
  return {{"l", job_number}, {.name = name, .identity = name, .epoch = epoch}};
}

class RetentionTest : public testing::Test {
 protected:
  std::set<uint64_t> select_removals(uint32_t keep_count) {
    job_.mutable_prune()->set_keep_count(keep_count);
    return select_removed_backups(job_, volume_, state_, listing_, kNowUnixSeconds);
  }

  proto::Job job_;
  proto::JobVolume volume_;
  proto::LineageState state_;
  repository::BackupListing listing_{{make_header(1, 10), make_header(2, 30), make_header(3, 20)}};
};

TEST_F(RetentionTest, KeepsTheNewestSnapshotsAndNotTheNewestJobs) {
  EXPECT_THAT(select_removals(1), ElementsAre(1, 3));
  EXPECT_THAT(select_removals(4), IsEmpty());
}

TEST_F(RetentionTest, DuplicatesAndUnusableBackupsDisplaceNone) {
  listing_.backups.push_back(make_header(4, 30));
  listing_.unusable_backups = {{{"l", 5}, {ErrorCode::kCorruption, ""}, make_header(5, 40)}};
  EXPECT_THAT(select_removals(2), ElementsAre(1));
}

TEST_F(RetentionTest, SparesTheBaseLockedBackupsAndUnreadableManifests) {
  volume_.set_base_job_number(3);
  listing_.backups[0].retain_until_unix_seconds = kNowUnixSeconds + 1;
  listing_.unusable_backups = {{{"l", 4}, {ErrorCode::kUnsupportedVersion, ""}}};
  EXPECT_THAT(select_removals(1), IsEmpty());
  EXPECT_THAT(select_removals(0), ElementsAre(2, 3));
}

TEST_F(RetentionTest, CorruptBackupsAndTheirIncrementsDisplaceNone) {
  listing_.backups = {make_header(1, 10), make_header(2, 20), make_header(3, 30)};
  listing_.backups[2].base_identity = "20";
  state_.add_corrupt_job_numbers(2);
  EXPECT_THAT(select_removals(1), IsEmpty());
  listing_.backups.push_back(make_header(4, 40));
  EXPECT_THAT(select_removals(1), ElementsAre(1, 2, 3));
}

TEST_F(RetentionTest, MemberOfADamagedCutDisplacesNoneButItsIncrementDoes) {
  listing_.backups = {make_header(1, 10), make_header(2, 20)};
  state_.add_uncounted_job_numbers(2);
  EXPECT_THAT(select_removals(1), IsEmpty());
  listing_.backups.push_back(make_header(3, 30));
  listing_.backups[2].base_identity = "20";
  EXPECT_THAT(select_removals(1), ElementsAre(1, 2));
}

TEST_F(RetentionTest, SparesTheSourcesOfRestoresAndBackupsThatFollowTheRequest) {
  state_.add_restore_sources()->set_snapshot("10");
  state_.set_job_number_limit(3);
  job_.mutable_prune()->add_removals()->set_snapshot("20");
  EXPECT_THAT(select_removals(0), ElementsAre(2));
}

TEST_F(RetentionTest, ScheduleCountsAndRemovesOnlyItsOwnBackups) {
  job_.set_schedule("s");
  listing_.backups[0].snapshot.schedule = listing_.backups[2].snapshot.schedule = "s";
  listing_.backups.push_back(make_header(4, 5));
  EXPECT_THAT(select_removals(1), ElementsAre(1));
}

}  // namespace
}  // namespace steadydisk::worker
