#include "control/late_request_history.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

proto::LateWrite make_write(Duration unix_time, Duration latency) {
  proto::LateWrite write;
  write.set_start_unix_us(unix_time / 1us);
  write.set_latency_us(latency / 1us);
  return write;
}

TEST(LateRequestHistoryTest, SortsRecordsAndIgnoresRepetitions) {
  LateRequestHistory history;
  for (const Duration time : {2s, 1s, 2s, 1s}) {
    history.add_record(make_write(time, 11ms));
  }
  ASSERT_EQ(history.list_records().size(), 2);
  EXPECT_EQ(history.list_records().front().start_unix_us(), 1'000'000);
}

TEST(LateRequestHistoryTest, KeepsTheNewestRecordsAndTheSlowestUntilTheyExpire) {
  LateRequestHistory history;
  history.add_record(make_write(0s, 30ms));
  for (int index = 1; index <= 1000; ++index) {
    history.add_record(make_write(index * 1s, 20ms - index * 1us));
  }
  const std::vector<proto::LateWrite> records = history.list_records();
  ASSERT_EQ(records.size(), 32);
  EXPECT_EQ(records.front().latency_us(), 30'000);
  EXPECT_EQ(records[16].start_unix_us(), 985'000'000);

  history.add_record(make_write(LateRequestHistory::kRetention + 1ms, 11ms));
  EXPECT_EQ(history.list_records().front().start_unix_us(), 1'000'000);
}

}  // namespace
}  // namespace steadydisk
