#include "gateway/metrics/late_request_log.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

TEST(LateRequestLogTest, ReportsAreBoundedAndIncludeEachVolumesSlowestRequest) {
  constexpr GroupId kVolumeCount = 30;
  constexpr int kHeartbeatCount = 400;
  spdlog::set_level(spdlog::level::warn);
  SimulatedWorld world;
  SimulatedProcess process(world, "gateway");
  LateRequestLog log(process, "write");
  int record_count = 0;
  std::set<GroupId> slowest_group_ids;
  for (int index = 0; index < kHeartbeatCount; ++index) {
    const Duration latency = index == 20 ? 5s : 20ms;
    const Instant now = process.get_time();
    for (GroupId id = 0; id < kVolumeCount; ++id) {
      const CompletedRequest request{
          .volume_name = std::to_string(id), .times = {now - latency}, .reply_time = now};
      log.add_request(request, id, {latency, index % 2 == 0 ? "network" : "device"});
    }
    world.run_for(500ms);
    google::protobuf::RepeatedPtrField<proto::LateWrite> records;
    log.report_records(records);
    record_count += records.size();
    for (const proto::LateWrite& record : records) {
      if (std::cmp_equal(record.latency_us(), 5s / 1us)) {
        slowest_group_ids.insert(record.group_id());
      }
    }
  }
  EXPECT_LE(record_count, 5 * kHeartbeatCount);
  EXPECT_EQ(slowest_group_ids.size(), kVolumeCount);
}

}  // namespace
}  // namespace steadydisk
