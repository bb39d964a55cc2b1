#include "api/backup_conversion.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace steadydisk::api {
namespace {

TEST(BackupConversionTest, BatchWithoutFailuresHasItsWarnings) {
  proto::JobBatch batch;
  batch.set_job_count(1);
  batch.set_succeeded_count(1);
  batch.add_warnings("db: a backup is at risk");

  EXPECT_THAT(convert_batch(batch).warnings(), testing::ElementsAre("db: a backup is at risk"));
}

}  // namespace
}  // namespace steadydisk::api
