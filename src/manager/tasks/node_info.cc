#include "manager/tasks/node_info.h"

#include <algorithm>
#include <string_view>

namespace steadydisk {
namespace {

// Each list starts with the value that takes precedence.
constexpr auto kStates = std::to_array<std::string_view>({"failed", "down", "up"});
constexpr auto kModes =
    std::to_array<std::string_view>({"draining", "maintenance", "active", "drained"});

template <typename Values>
bool has_precedence(const Values& order, const std::string& value, const std::string& other) {
  return std::ranges::find(order, value) < std::ranges::find(order, other);
}

// A quantile of the node is at most the highest of its shards.
void merge_latency(const proto::LatencySummary& shard, proto::NodeStatistics& total) {
  auto& latencies = *total.mutable_latencies();
  const auto stage = std::ranges::find(latencies, shard.stage(), &proto::LatencySummary::stage);
  if (stage == latencies.end()) {
    *latencies.Add() = shard;
    return;
  }
  stage->set_count(stage->count() + shard.count());
  stage->set_sum_us(stage->sum_us() + shard.sum_us());
  stage->set_p50_us(std::max(stage->p50_us(), shard.p50_us()));
  stage->set_p99_us(std::max(stage->p99_us(), shard.p99_us()));
  stage->set_p999_us(std::max(stage->p999_us(), shard.p999_us()));
  stage->set_max_us(std::max(stage->max_us(), shard.max_us()));
}

// By reflection, so that a new counter or flag needs no change here.
void merge_statistics(const proto::NodeStatistics& shard, proto::NodeStatistics& total) {
  using Field = google::protobuf::FieldDescriptor;
  const uint64_t device_delay_us = std::max(total.device_delay_us(), shard.device_delay_us());
  const google::protobuf::Reflection& reflection = *proto::NodeStatistics::GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(shard, &fields);
  for (const Field* field : fields) {
    if (field->is_repeated()) {
      continue;
    }
    if (field->cpp_type() == Field::CPPTYPE_UINT64) {
      reflection.SetUInt64(&total, field,
                           reflection.GetUInt64(total, field) + reflection.GetUInt64(shard, field));
    } else if (field->cpp_type() == Field::CPPTYPE_UINT32) {
      reflection.SetUInt32(&total, field,
                           reflection.GetUInt32(total, field) + reflection.GetUInt32(shard, field));
    } else if (field->cpp_type() == Field::CPPTYPE_BOOL) {
      reflection.SetBool(&total, field, true);
    }
  }
  total.set_device_delay_us(device_delay_us);
  if (total.certificate_expiry_unix_seconds() == 0) {
    total.set_certificate_expiry_unix_seconds(shard.certificate_expiry_unix_seconds());
  }
  if (total.background_limit().empty()) {
    total.set_background_limit(shard.background_limit());
  }
  for (const proto::LatencySummary& latency : shard.latencies()) {
    merge_latency(latency, total);
  }
}

void merge_state(const proto::NodeInfo& shard, proto::NodeInfo& node) {
  if (has_precedence(kStates, shard.state(), node.state())) {
    node.set_state(shard.state());
    node.set_state_unix_seconds(shard.state_unix_seconds());
  } else if (shard.state() == node.state()) {
    const auto [earlier, later] =
        std::minmax({node.state_unix_seconds(), shard.state_unix_seconds()});
    node.set_state_unix_seconds(node.state() == "up" ? later : earlier);
  }
  if (has_precedence(kModes, shard.mode(), node.mode())) {
    node.set_mode(shard.mode());
  }
  if (node.failure().empty()) {
    node.set_failure(shard.failure());
  }
  if (node.fault().empty()) {
    node.set_fault(shard.fault());
  }
  if (!node.is_slow()) {
    node.set_is_slow(shard.is_slow());
    node.set_slow_cause(shard.slow_cause());
  }
  node.set_has_unconfirmed_copy(node.has_unconfirmed_copy() || shard.has_unconfirmed_copy());
  node.set_maintenance_remaining_seconds(
      std::max(node.maintenance_remaining_seconds(), shard.maintenance_remaining_seconds()));
}

}  // namespace

proto::NodeInfo merge_shard_infos(std::vector<proto::NodeInfo> shards) {
  std::ranges::stable_sort(shards, {}, &proto::NodeInfo::shard_index);
  proto::NodeInfo node = shards.front();
  node.set_shard_count(shards.size());
  if (shards.size() == 1) {
    return node;
  }
  for (proto::NodeInfo& shard : shards) {
    if (!node.shards().empty()) {
      merge_state(shard, node);
      merge_statistics(shard.statistics(), *node.mutable_statistics());
      node.set_replica_count(node.replica_count() + shard.replica_count());
      node.set_primary_count(node.primary_count() + shard.primary_count());
      node.set_spare_count(node.spare_count() + shard.spare_count());
    }
    shard.mutable_statistics()->clear_latencies();
    *node.add_shards() = std::move(shard);
  }
  return node;
}

}  // namespace steadydisk
