#include "bench/report/late_requests.h"

#include <gtest/gtest.h>

#include <map>

namespace steadydisk::bench {
namespace {

TEST(LateRequestsTest, NamesTheFaultsThatOverlapEachRequest) {
  Report report;
  const Instant origin = report.start_time;
  const std::vector<Sample> samples = {
      {origin + 100ms, 11, 0, 8192, 0, Operation::kWrite},
      {origin + 995ms, 12, 0, 8192, 0, Operation::kWrite},
      {origin + 1010ms, 9, 0, 8192, 0, Operation::kWrite},
      {origin + 1010ms, 50, 0, 8192, 1, Operation::kWrite},
      {origin + 1040ms, 30, 0, 8192, 0, Operation::kRead},
      {origin + 1500ms, 30, 20, 8192, 0, Operation::kWrite},
      {origin + 5s, 30, 0, 8192, 0, Operation::kWrite},
  };
  report_late_requests(report, samples, {origin, origin + 4s}, {0, 1},
                       {{"black_hole", "gateway-0", {origin + 1050ms, origin + 2s}},
                        {"pause", "node-0", {origin + 1s, origin + 1030ms}}});
  std::map<std::string, double> counts;
  for (const Measurement& measurement : report.measurements) {
    counts[measurement.name] = measurement.value;
  }
  const std::map<std::string, double> expected_counts = {{"late_writes_in_no_fault", 1},
                                                         {"late_writes_in_pause", 1},
                                                         {"late_reads_in_black_hole+pause", 1},
                                                         {"late_writes_in_black_hole+send_lag", 1}};
  EXPECT_EQ(counts, expected_counts);
  ASSERT_EQ(report.details["late_requests"].size(), 4U);
  const size_t fault_index = report.details["late_requests"][1]["fault_indexes"].at(0);
  EXPECT_EQ(report.details["faults"][fault_index]["subject"], "node-0");
}

}  // namespace
}  // namespace steadydisk::bench
