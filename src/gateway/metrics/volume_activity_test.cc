#include "gateway/metrics/volume_activity.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

proto::GatewayStatistics get_statistics(const VolumeActivityTable& table, Duration time) {
  proto::GatewayStatistics statistics;
  table.fill_statistics(Instant(time), statistics);
  return statistics;
}

TEST(VolumeActivityTest, ReportsOnlyTheLastWholeSecond) {
  VolumeActivityTable table;
  table.record_write("disk", Instant(10'100ms), 1ms);
  table.record_write("disk", Instant(10'900ms), 3ms);
  EXPECT_EQ(get_statistics(table, 10'950ms).volume_activities_size(), 0);
  table.record_read("disk", Instant(11'100ms), 5ms);
  const proto::VolumeActivity activity = get_statistics(table, 11'500ms).volume_activities(0);
  EXPECT_EQ(activity.write_count(), 2);
  EXPECT_EQ(activity.write_mean_us(), 2000);
  EXPECT_EQ(activity.write_max_us(), 3000);
  EXPECT_EQ(activity.read_count(), 0);
  EXPECT_EQ(get_statistics(table, 12'500ms).volume_activities(0).read_max_us(), 5000);
  EXPECT_EQ(get_statistics(table, 13s).volume_activities_size(), 0);
}

TEST(VolumeActivityTest, KeepsTheSlowestAndTheBusiestOfManyVolumes) {
  VolumeActivityTable table;
  for (int index = 0; index < 100; ++index) {
    table.record_write(std::to_string(index), Instant(10s), 1ms * (index + 1));
  }
  table.record_read("0", Instant(10s), 1us);
  const proto::GatewayStatistics statistics = get_statistics(table, 11s);
  ASSERT_EQ(statistics.volume_activities_size(), 16);
  EXPECT_EQ(statistics.volume_activities(0).name(), "99");
  EXPECT_EQ(statistics.volume_activities(8).name(), "0");
}

}  // namespace
}  // namespace steadydisk
