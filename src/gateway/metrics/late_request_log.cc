#include "gateway/metrics/late_request_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace steadydisk {
namespace {

constexpr Duration kRecordInterval = 1s;
// A record costs the manager about 15 us, and in an incident every volume of a fleet has several a
// second. The rate is one record for each heartbeat and this many late volumes, but at least four.
constexpr int kVolumesPerRecord = 16;
constexpr int kMinRecordsPerHeartbeat = 4;
constexpr int kMaxBurstRecordCount = 64;

}  // namespace

proto::LateWrite* LateRequestLog::add_request(const CompletedRequest& request, GroupId group_id,
                                              const LatencyCause& cause) {
  VolumeLog& volume = volumes_.try_emplace(request.volume_name, loop_).first->second;
  if (!std::exchange(volume.has_open_record, true)) {
    volume.timer.start(kRecordInterval,
                       [this, name = request.volume_name] { close_records(name); });
  }
  proto::LateWrite& record = volume.open_records[cause.name];
  record.set_count(record.count() + 1);
  record.set_total_count(record.total_count() + 1);
  if (record.count() > 1 && std::cmp_less(request.get_latency() / 1us, record.latency_us())) {
    return nullptr;
  }
  const Duration age = loop_.get_time() - request.times.arrival_time;
  record.set_cause(std::string(cause.name));
  record.set_start_unix_us((loop_.get_wall_time().time_since_epoch() - age) / 1us);
  record.set_latency_us(request.get_latency() / 1us);
  record.set_cause_us(cause.duration / 1us);
  record.set_cause_node_id(cause.node_id);
  record.set_group_id(group_id);
  record.set_size_bytes(request.size_bytes);
  return &record;
}

void LateRequestLog::close_records(const std::string& name) {
  VolumeLog& volume = volumes_.at(name);
  for (auto& [cause, record] : volume.open_records) {
    if (record.count() == 0) {
      continue;
    }
    const NodeId node_id = record.cause_node_id();
    spdlog::info("late {}: volume={} latency_us={} cause={} cause_us={}{} group_id={} count={}",
                 operation_, name, record.latency_us(), cause, record.cause_us(),
                 node_id != 0 ? fmt::format(" cause_node_id={}", node_id) : "", record.group_id(),
                 record.count());
    volume.history.add_record(record);
    record.clear_count();
  }
  volume.has_open_record = false;
  unreported_names_.insert(name);
  volume.timer.start(LateRequestHistory::kRetention, [this, name] {
    unreported_names_.erase(name);
    volumes_.erase(name);
  });
}

// The volumes take turns in the order of their names.
void LateRequestLog::report_records(google::protobuf::RepeatedPtrField<proto::LateWrite>& records) {
  const int rate =
      std::max(kMinRecordsPerHeartbeat, static_cast<int>(volumes_.size()) / kVolumesPerRecord);
  spent_record_count_ = std::max(0, spent_record_count_ - rate);
  while (!unreported_names_.empty() &&
         spent_record_count_ + records.size() < kMaxBurstRecordCount) {
    const auto next = unreported_names_.upper_bound(last_reported_name_);
    last_reported_name_ = next != unreported_names_.end() ? *next : *unreported_names_.begin();
    unreported_names_.erase(last_reported_name_);
    volumes_.at(last_reported_name_).history.report_records(records);
  }
  spent_record_count_ += records.size();
}

void LateRequestLog::mark_all_unreported() {
  for (auto& [name, volume] : volumes_) {
    volume.history.mark_all_unreported();
    unreported_names_.insert(name);
  }
}

}  // namespace steadydisk
