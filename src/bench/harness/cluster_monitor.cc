#include "bench/harness/cluster_monitor.h"

#include <algorithm>
#include <cmath>

#include "admin/blocking_admin.h"
#include "bench/report/statistics.h"

namespace steadydisk::bench {

double StatusHistory::get_value(Counter counter, Instant time) const {
  if (samples_.empty()) {
    return kNotMeasured;
  }
  const auto next = std::ranges::upper_bound(samples_, time, {}, &StatusSample::time);
  if (next == samples_.begin() || next == samples_.end()) {
    return (next == samples_.end() ? samples_.back() : *next).*counter;
  }
  const StatusSample& previous = *std::prev(next);
  return std::lerp(static_cast<double>(previous.*counter), static_cast<double>(*next.*counter),
                   to_seconds(time - previous.time) / to_seconds(next->time - previous.time));
}

double StatusHistory::get_increase(Counter counter, Interval interval) const {
  return get_value(counter, interval.end) - get_value(counter, interval.start);
}

double StatusHistory::get_nonzero_seconds(Counter counter, Interval interval) const {
  Duration total{};
  for (size_t index = 0; index + 1 < samples_.size(); ++index) {
    if (samples_[index].*counter > 0) {
      total += std::max(Duration{}, std::min(samples_[index + 1].time, interval.end) -
                                        std::max(samples_[index].time, interval.start));
    }
  }
  return to_seconds(total);
}

double StatusHistory::get_longest_nonzero_seconds(Counter counter, Interval interval) const {
  Duration longest{};
  Instant start_time = interval.start;
  for (size_t index = 0; index + 1 < samples_.size(); ++index) {
    const Instant next_time = samples_[index + 1].time;
    if (samples_[index].*counter > 0) {
      longest = std::max(longest, std::min(next_time, interval.end) - start_time);
    } else {
      start_time = std::max(start_time, next_time);
    }
  }
  return to_seconds(longest);
}

std::optional<Interval> StatusHistory::find_degraded_interval(Instant fault_time) const {
  // Lagging members also degrade groups briefly, which must not pass for the rebuild.
  const auto first = std::find_if(
      std::ranges::lower_bound(samples_, fault_time, {}, &StatusSample::time), samples_.end(),
      [](const StatusSample& sample) { return sample.down_node_count > 0; });
  const auto last = std::find_if(first, samples_.end(), [](const StatusSample& sample) {
    return sample.degraded_group_count == 0;
  });
  if (last == samples_.end()) {
    return std::nullopt;
  }
  return Interval{first->time, last->time};
}

ClusterMonitor::ClusterMonitor(ClientConfig config, Duration poll_interval)
    : thread_([this, config = std::move(config), poll_interval](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          const Instant request_time = get_time();
          if (auto status = get_cluster_status(config, {.request_timeout = 5s})) {
            record_status(std::move(*status), request_time);
          }
          std::this_thread::sleep_for(poll_interval);
        }
      }) {}

proto::ClusterStatus ClusterMonitor::get_latest_status() const {
  const std::lock_guard lock(mutex_);
  return latest_status_;
}

StatusSample ClusterMonitor::get_latest_sample() const {
  const std::lock_guard lock(mutex_);
  return samples_.empty() ? StatusSample{} : samples_.back();
}

StatusHistory ClusterMonitor::get_history() const {
  const std::lock_guard lock(mutex_);
  return StatusHistory(samples_);
}

GatewayHistory ClusterMonitor::get_gateway_history() const {
  const std::lock_guard lock(mutex_);
  return gateway_history_;
}

void ClusterMonitor::record_status(proto::ClusterStatus status, Instant request_time) {
  using proto::NodeStatistics;
  StatusSample sample = get_latest_sample();
  sample.time = get_time();
  sample.degraded_group_count = status.degraded_group_count();
  sample.single_copy_group_count = status.single_copy_group_count();
  sample.used_bytes = status.used_bytes();
  sample.capacity_bytes = status.capacity_bytes();
  sample.request_microseconds = (sample.time - request_time) / 1us;
  sample.down_node_count = 0;
  sample.down_node_replica_count = 0;
  for (const proto::NodeInfo& node : status.nodes()) {
    if (node.state() != "up") {
      ++sample.down_node_count;
      sample.down_node_replica_count += node.replica_count();
      continue;
    }
    NodeStatistics& previous = node_statistics_[node.name()];
    const auto get_increase = [&](uint64_t (NodeStatistics::*get_counter)() const) {
      const uint64_t value = (node.statistics().*get_counter)();
      const uint64_t previous_value = (previous.*get_counter)();
      return value >= previous_value ? value - previous_value : value;  // A restart resets it.
    };
    sample.device_read_bytes += get_increase(&NodeStatistics::device_read_bytes);
    sample.device_written_bytes += get_increase(&NodeStatistics::device_written_bytes);
    sample.rebuild_received_bytes += get_increase(&NodeStatistics::rebuild_received_bytes);
    sample.scrubbed_bytes += get_increase(&NodeStatistics::scrubbed_bytes);
    sample.checkpoint_count += get_increase(&NodeStatistics::checkpoint_count);
    sample.takeover_count += get_increase(&NodeStatistics::takeover_count);
    previous = node.statistics();
  }
  const std::lock_guard lock(mutex_);
  samples_.push_back(sample);
  gateway_history_.record_status(sample.time, status);
  latest_status_ = std::move(status);
}

}  // namespace steadydisk::bench
