#include "gateway/metrics/volume_activity.h"

#include <gtest/gtest.h>

#include <set>

namespace steadydisk {
namespace {

CompletedRequest make_request(const std::string& volume_name, Duration end_time, Duration latency) {
  return {volume_name, 4096, {.arrival_time = Instant(end_time - latency)}, Instant(end_time)};
}

proto::GatewayHeartbeat make_heartbeat(VolumeActivityTable& table, Duration time) {
  proto::GatewayHeartbeat heartbeat;
  table.fill_heartbeat(Instant(time), heartbeat);
  return heartbeat;
}

proto::GatewayStatistics get_statistics(const VolumeActivityTable& table, Duration time) {
  proto::GatewayStatistics statistics;
  table.fill_statistics(Instant(time), statistics);
  return statistics;
}

TEST(VolumeActivityTest, ReportsOnlyTheLastWholeSecond) {
  VolumeActivityTable table;
  table.record_write(make_request("disk", 10'100ms, 1ms));
  table.record_write(make_request("disk", 10'900ms, 3ms));
  EXPECT_EQ(get_statistics(table, 10'950ms).volume_activities_size(), 0);
  table.record_read(make_request("disk", 11'100ms, 5ms));
  const proto::VolumeActivity activity = get_statistics(table, 11'500ms).volume_activities(0);
  EXPECT_EQ(activity.write_count(), 2);
  EXPECT_EQ(activity.written_bytes(), 8192);
  EXPECT_EQ(activity.write_mean_us(), 2000);
  EXPECT_EQ(activity.write_max_us(), 3000);
  EXPECT_EQ(activity.read_count(), 0);
  EXPECT_EQ(get_statistics(table, 12'500ms).volume_activities(0).read_max_us(), 5000);
  EXPECT_EQ(get_statistics(table, 13s).volume_activities_size(), 0);
}

TEST(VolumeActivityTest, KeepsTheSlowestAndTheBusiestOfManyVolumes) {
  VolumeActivityTable table;
  for (int index = 0; index < 100; ++index) {
    table.record_write(make_request(std::to_string(index), 10s, 1ms * (index + 1)));
  }
  table.record_read(make_request("0", 10s, 1us));
  const proto::GatewayStatistics statistics = get_statistics(table, 11s);
  ASSERT_EQ(statistics.volume_activities_size(), 16);
  EXPECT_EQ(statistics.volume_activities(0).name(), "99");
  EXPECT_EQ(statistics.volume_activities(8).name(), "0");
}

TEST(VolumeActivityTest, IncrementsCoverEachWholeSecondOnce) {
  VolumeActivityTable table;
  table.record_read(make_request("disk", 10s, 11ms));
  table.record_read(make_request("disk", 12s, 10ms));
  table.record_write(make_request("disk", 15s, 1ms));
  const proto::VolumeCounters first = make_heartbeat(table, 15'500ms).volume_increments(0);
  EXPECT_EQ(first.reads().request_count(), 2);
  EXPECT_EQ(first.reads().transferred_bytes(), 8192);
  EXPECT_EQ(first.reads().latency_sum_us(), 21'000);
  EXPECT_EQ(first.reads().late_count(), 1);
  EXPECT_EQ(first.writes().request_count(), 0);
  const proto::VolumeCounters second = make_heartbeat(table, 16s).volume_increments(0);
  EXPECT_EQ(second.reads().request_count(), 0);
  EXPECT_EQ(second.writes().request_count(), 1);
  EXPECT_EQ(make_heartbeat(table, 17s).volume_increments_size(), 0);
}

TEST(VolumeActivityTest, BusyVolumesTakeTurnsInBoundedHeartbeats) {
  constexpr int kLimit = VolumeActivityTable::kMaxIncrementsPerHeartbeat;
  VolumeActivityTable table;
  std::set<std::string> reported_names;
  for (const Duration time : {10s, 11s, 12s}) {
    for (int index = 0; index < 3 * kLimit; ++index) {
      table.record_write(make_request(std::to_string(index), time, 1ms));
    }
    const proto::GatewayHeartbeat heartbeat = make_heartbeat(table, time + 1s);
    EXPECT_EQ(heartbeat.volume_increments_size(), kLimit);
    for (const proto::VolumeCounters& increment : heartbeat.volume_increments()) {
      reported_names.insert(increment.name());
    }
  }
  EXPECT_EQ(reported_names.size(), 3 * kLimit);
}

}  // namespace
}  // namespace steadydisk
