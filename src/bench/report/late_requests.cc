#include "bench/report/late_requests.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

namespace steadydisk::bench {
namespace {

constexpr size_t kMaxListedRequestCount = 10'000;
// The backlog of a fault also delays the requests that arrive just after it.
constexpr Duration kBacklogDuration = 20ms;

std::vector<size_t> find_overlapping_faults(const Sample& sample,
                                            std::span<const InjectedFault> faults) {
  const Instant end_time = sample.intended_time + from_seconds(sample.latency_ms / 1e3);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < faults.size(); ++index) {
    const Interval& interval = faults[index].interval;
    if (interval.start <= end_time && sample.intended_time <= interval.end + kBacklogDuration) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

void report_late_requests(Report& report, std::span<const Sample> samples, Interval interval,
                          DiskRange disks, std::vector<InjectedFault> faults) {
  std::ranges::stable_sort(faults, {},
                           [](const InjectedFault& fault) { return fault.interval.start; });
  auto listed_faults = nlohmann::ordered_json::array();
  for (const InjectedFault& fault : faults) {
    listed_faults.push_back({{"kind", fault.kind},
                             {"subject", fault.subject},
                             {"seconds", report.get_elapsed_seconds(fault.interval.start)},
                             {"duration_ms", fault.interval.get_seconds() * 1e3}});
  }
  std::vector<Sample> late_samples;
  std::ranges::copy_if(samples, std::back_inserter(late_samples), [&](const Sample& sample) {
    return sample.latency_ms > kLateWriteMilliseconds && disks.contains(sample.disk_index) &&
           sample.intended_time >= interval.start && sample.intended_time < interval.end;
  });
  const size_t stride = late_samples.size() / kMaxListedRequestCount + 1;
  auto listed_requests = nlohmann::ordered_json::array();
  std::map<std::string, uint64_t> counts;
  for (size_t index = 0; index < late_samples.size(); ++index) {
    const Sample& sample = late_samples[index];
    const char* operation = sample.operation == Operation::kRead ? "read" : "write";
    const std::vector<size_t> fault_indexes = find_overlapping_faults(sample, faults);
    std::set<std::string_view> kinds;
    for (const size_t fault_index : fault_indexes) {
      kinds.insert(faults[fault_index].kind);
    }
    if (sample.send_lag_ms > kLateWriteMilliseconds / 2) {
      kinds.insert("send_lag");
    }
    ++counts[fmt::format("late_{}s_in_{}{}", operation, kinds.empty() ? "no_fault" : "",
                         fmt::join(kinds, "+"))];
    if (index % stride == 0) {
      listed_requests.push_back({{"seconds", report.get_elapsed_seconds(sample.intended_time)},
                                 {"operation", operation},
                                 {"disk_index", uint32_t{sample.disk_index}},
                                 {"latency_ms", sample.latency_ms},
                                 {"send_lag_ms", sample.send_lag_ms},
                                 {"fault_indexes", fault_indexes}});
    }
  }
  for (const auto& [name, count] : counts) {
    report.add_measurement(name, count);
  }
  report.details["faults"] = std::move(listed_faults);
  report.details["late_request_stride"] = stride;
  report.details["late_requests"] = std::move(listed_requests);
}

}  // namespace steadydisk::bench
