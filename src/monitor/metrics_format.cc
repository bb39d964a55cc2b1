#include "monitor/metrics_format.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "base/histogram.h"
#include "control/daemon_software.h"

namespace steadydisk {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

constexpr double kSecondsPerMicrosecond = 1e-6;

// A LatencyHistogram's counts are exact at these bounds.
const std::set<Duration>& get_bucket_bounds() {
  static const std::set<Duration> kBounds = [] {
    std::set<Duration> bounds = {kLateWriteLatency};
    for (int exponent = 16; exponent <= 30; ++exponent) {
      bounds.emplace(int64_t{1} << exponent);
    }
    return bounds;
  }();
  return kBounds;
}

Labels append_label(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

class MetricSet {
 public:
  // As Prometheus's conventions have it, a name that ends in "_total" is a counter.
  template <typename Number>
  void add_value(std::string_view name, const char* help, Number value, const Labels& labels = {}) {
    auto& metric = add_metric(
        name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge, labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  // A summary without buckets gives only a count and a sum.
  void add_latency(std::string_view name, const char* help, const proto::LatencySummary& latency,
                   const Labels& labels, MetricType type) {
    auto& metric = add_metric(name, help, type, append_label(labels, "stage", latency.stage()));
    metric.summary.sample_count = metric.histogram.sample_count = latency.count();
    metric.summary.sample_sum = metric.histogram.sample_sum =
        static_cast<double>(latency.sum_us()) * kSecondsPerMicrosecond;
    if (type != MetricType::Histogram) {
      return;
    }
    const int bucket_count =
        std::min(latency.bucket_bounds_us_size(), latency.bucket_counts_size());
    uint64_t count = 0;
    int index = 0;
    for (const Duration bound : get_bucket_bounds()) {
      const auto bound_ns = static_cast<uint64_t>(bound.count());
      while (index < bucket_count && latency.bucket_bounds_us(index) <= bound_ns / 1000) {
        count += latency.bucket_counts(index++);
      }
      metric.histogram.bucket.push_back({count, static_cast<double>(bound_ns) / 1e9});
    }
    metric.histogram.bucket.push_back({latency.count(), std::numeric_limits<double>::infinity()});
  }

  void add_certificate_expiry(int64_t unix_seconds, const std::string& role,
                              const std::string& name) {
    if (unix_seconds != 0) {
      add_value("certificate_expiry_timestamp_seconds", "When the certificate in use expires.",
                unix_seconds, {{"role", role}, {"name", name}});
    }
  }

  std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_metric(std::string_view name, const char* help, MetricType type,
                                       Labels labels) {
    const auto [entry, is_new] = indexes_.try_emplace(name, families_.size());
    if (is_new) {
      families_.push_back({"steadydisk_" + std::string(name), help, type, {}});
    }
    return families_[entry->second].metric.emplace_back(
        prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::map<std::string_view, size_t> indexes_;  // The names are literals.
  std::vector<prometheus::MetricFamily> families_;
};

void add_cluster(const proto::ClusterStatus& status, MetricSet& metrics) {
  for (const char* health : {"ok", "degraded", "unavailable"}) {
    metrics.add_value("health", "1 for the current health.", status.health() == health,
                      {{"health", health}});
  }
  metrics.add_value("volumes", "Volumes.", status.volume_count());
  metrics.add_value("unavailable_volumes", "Attached volumes that cannot serve.",
                    status.unavailable_volume_count());
  for (const proto::UnavailableVolume& volume : status.unavailable_volumes()) {
    metrics.add_value(
        "volume_unavailable", "1 for an attached volume that cannot serve.", 1,
        {{"volume", volume.name()}, {"gateway", volume.gateway()}, {"reason", volume.reason()}});
  }
  metrics.add_value("duplicate_processes",
                    "Daemons of which a clone was refused within ten minutes.",
                    status.duplicate_processes_size());
  metrics.add_value("groups", "Replica groups.", status.group_count());
  metrics.add_value("degraded_groups", "Groups with fewer than three complete, reachable copies.",
                    status.degraded_group_count());
  metrics.add_value("single_copy_groups", "Groups with at most one complete, reachable copy.",
                    status.single_copy_group_count());
  metrics.add_value("unavailable_groups", "Groups whose I/O stalls.",
                    status.unavailable_group_count());
  metrics.add_value("rack_exposed_groups",
                    "Groups that one rack's outage can stall. 0 with fewer than three racks.",
                    status.rack_exposed_group_count());
  metrics.add_value("unrepaired_groups", "Groups with a corrupt block that no copy has repaired.",
                    status.unrepaired_group_count());
  metrics.add_value("moving_groups", "Groups with a copy that is moving between live nodes.",
                    status.moving_group_count());
  metrics.add_value("missing_spares",
                    "Groups that lack a usable spare member. 0 on three hosts or racks.",
                    status.missing_spare_count());
  metrics.add_value("failed_schedules", "Snapshot schedules whose latest attempt failed.",
                    status.failed_schedules_size());
  metrics.add_value("used_bytes", "Space in use on the live nodes.", status.used_bytes());
  metrics.add_value("capacity_bytes", "Capacity of the live nodes.", status.capacity_bytes());
  metrics.add_value("used_ratio_after_failure",
                    "Share of the remaining capacity that three copies need after the loss of the "
                    "largest host or rack.",
                    status.used_fraction_after_failure());
  metrics.add_value("rebuild_remaining_bytes", "Data that rebuilds have yet to copy.",
                    status.rebuild_remaining_bytes());
}

void add_tenants(const proto::ClusterStatus& status, MetricSet& metrics) {
  metrics.add_value("provisioned_bytes", "The sum of the volumes' sizes.",
                    status.provisioned_bytes());
  for (const proto::TenantInfo& tenant : status.tenants()) {
    const auto add_value = [&](std::string_view name, const char* help, uint64_t value) {
      metrics.add_value(name, help, value, {{"tenant", tenant.name()}});
    };
    const proto::TenantQuota& quota = tenant.quota();
    add_value("tenant_provisioned_bytes", "The sum of its volumes' sizes.",
              tenant.provisioned_bytes());
    if (!tenant.is_used_bytes_incomplete()) {
      add_value("tenant_used_bytes", "Space that one copy of its data uses.", tenant.used_bytes());
    }
    add_value("tenant_volumes", "Its volumes.", tenant.volume_count());
    add_value("tenant_snapshots", "Its snapshots.", tenant.snapshot_count());
    add_value("tenant_max_provisioned_bytes", "The quota, or 0.", quota.provisioned_bytes());
    add_value("tenant_max_volumes", "The quota, or 0.", quota.volume_count());
    add_value("tenant_max_snapshots", "The quota, or 0.", quota.snapshot_count());
  }
}

void add_versions(const proto::ClusterStatus& status, MetricSet& metrics) {
  if (status.has_upgrade()) {
    metrics.add_value("cluster_version", "The version of the formats in use.",
                      status.upgrade().cluster_version());
  }
  visit_daemon_software(status, [&](const char* role, const auto& name, const auto& software) {
    metrics.add_value("supported_version", "The newest version that a running daemon supports.",
                      software.supported_version(),
                      {{"role", role}, {"name", name}, {"release", software.release()}});
  });
}

void add_control_hosts(const proto::ClusterStatus& status, MetricSet& metrics) {
  const auto add_process = [&](const char* role, const std::string& name, const auto& info) {
    metrics.add_value("control_up", "0 if this manager or etcd member is down.",
                      info.state() != "down", {{"role", role}, {"name", name}});
    metrics.add_certificate_expiry(info.certificate_expiry_unix_seconds(), role, name);
  };
  for (const proto::ManagerInfo& manager : status.managers()) {
    add_process("manager", manager.name(), manager);
  }
  for (const proto::ClientCertificate& client : status.client_certificates()) {
    metrics.add_certificate_expiry(client.certificate_expiry_unix_seconds(), client.role(),
                                   client.name());
  }
  for (const proto::EtcdMemberInfo& member : status.etcd_members()) {
    add_process("etcd", member.endpoint(), member);
    const Labels labels = {{"name", member.endpoint()}};
    metrics.add_value("etcd_database_bytes", "Size of the member's database file.",
                      member.database_bytes(), labels);
    metrics.add_value("etcd_alarms", "Alarms, which `steadydisk status` spells out.",
                      member.alarms_size(), labels);
  }
}

using Statistic = uint64_t (proto::NodeStatistics::*)() const;

// A node refuses writes once one shard reaches its limit, which a sum would hide from the alerts.
const proto::NodeStatistics& find_fullest_shard(const proto::NodeInfo& node, Statistic get_used,
                                                Statistic get_limit) {
  const auto compute_fraction = [&](const proto::NodeInfo& shard) {
    return static_cast<double>((shard.statistics().*get_used)()) /
           static_cast<double>(std::max<uint64_t>((shard.statistics().*get_limit)(), 1));
  };
  return node.shards().empty()
             ? node.statistics()
             : std::ranges::max_element(node.shards(), {}, compute_fraction)->statistics();
}

void add_node(const proto::NodeInfo& node, MetricSet& metrics) {
  const Labels labels = {{"node", node.name()}};
  metrics.add_value("node_info", "Always 1.", 1,
                    {labels[0],
                     {"host", node.host()},
                     {"rack", node.rack()},
                     {"state", node.state()},
                     {"mode", node.mode()}});
  metrics.add_value("node_up", "1 if the node is serving.",
                    node.state() == "up" && node.fault().empty(), labels);
  if (!node.fault().empty()) {
    metrics.add_value("node_fault", "Always 1. Present while the node runs, but cannot serve.", 1,
                      {labels[0], {"fault", node.fault()}});
  }
  if (!node.slow_cause().empty()) {
    metrics.add_value("node_slow_cause", "Always 1. Present while the node is slow.", 1,
                      {labels[0], {"cause", node.slow_cause()}});
  }
  if (node.state() != "up") {
    return;  // Its statistics are stale.
  }
  const proto::NodeStatistics& statistics = node.statistics();
  const auto add_value = [&](std::string_view name, const char* help, auto value) {
    metrics.add_value(name, help, value, labels);
  };
  add_value("node_slow", "1 if the device, CPU or network is much slower than the other nodes'.",
            node.is_slow());
  add_value("node_full", "1 if the node refuses writes for lack of space.", statistics.is_full());
  add_value("node_replicas", "Copies on the node.", node.replica_count());
  add_value("node_primaries", "Groups that the node leads.", node.primary_count());
  add_value("node_spares", "Spare members on the node.", node.spare_count());
  add_value("node_hedged_entries_total", "Late entries that its primaries sent to a spare.",
            statistics.hedged_entry_count());
  add_value("node_secured_writes_total", "Writes that it acknowledged with a spare's copy.",
            statistics.secured_write_count());
  add_value("node_capacity_bytes", "Capacity of the store.", statistics.capacity_bytes());
  add_value("node_used_bytes", "Space in use.", statistics.used_bytes());
  add_value("node_retained_bytes", "Space that only snapshots hold.", statistics.retained_bytes());
  add_value("node_reclaim_backlog_bytes", "Space that deletions are estimated to free yet.",
            statistics.reclaim_backlog_bytes());
  using Statistics = proto::NodeStatistics;
  const Statistics& metadata =
      find_fullest_shard(node, &Statistics::metadata_bytes, &Statistics::metadata_limit_bytes);
  add_value("node_metadata_bytes", "Metadata in use, in the shard nearest to its limit.",
            metadata.metadata_bytes());
  add_value("node_metadata_limit_bytes", "Metadata above which that shard refuses writes.",
            metadata.metadata_limit_bytes());
  const Statistics& memory =
      find_fullest_shard(node, &Statistics::memory_bytes, &Statistics::memory_limit_bytes);
  add_value("node_memory_bytes",
            "Memory of the replicas and their block maps, in the shard nearest to its limit.",
            memory.memory_bytes());
  add_value("node_memory_limit_bytes", "Block map memory above which that shard refuses writes.",
            memory.memory_limit_bytes());
  add_value("node_memory_budget_bytes", "Memory budget of the whole process.",
            statistics.memory_budget_bytes());
  add_value("node_device_read_bytes_total", "Bytes read from the device.",
            statistics.device_read_bytes());
  add_value("node_device_written_bytes_total", "Bytes written to the device.",
            statistics.device_written_bytes());
  add_value("node_rebuild_received_bytes_total", "Bytes received by rebuilds.",
            statistics.rebuild_received_bytes());
  add_value("node_scrubbed_bytes_total", "Bytes verified by the scrubber.",
            statistics.scrubbed_bytes());
  add_value("node_corrupt_blocks_total", "Blocks that failed their checksum.",
            statistics.corrupt_block_count());
  add_value("node_repaired_blocks_total", "Blocks repaired from another copy.",
            statistics.repaired_block_count());
  add_value("node_damaged_metadata_blocks_total",
            "Journal and checkpoint blocks that failed their checksum.",
            statistics.damaged_metadata_block_count());
  add_value("node_takeovers_total", "Groups that the node took over.", statistics.takeover_count());
  add_value("node_event_loop_stalls_total", "Stalls of the event loop.",
            statistics.event_loop_stall_count());
  metrics.add_certificate_expiry(statistics.certificate_expiry_unix_seconds(), "node", node.name());
  for (const proto::LatencySummary& latency : statistics.latencies()) {
    metrics.add_latency("node_latency_seconds", "Duration of each stage.", latency, labels,
                        MetricType::Summary);
  }
}

void add_gateway(const proto::GatewayInfo& gateway, MetricSet& metrics) {
  const Labels labels = {{"gateway", gateway.name()}};
  const auto add_value = [&](std::string_view name, const char* help, auto value) {
    metrics.add_value(name, help, value, labels);
  };
  add_value("gateway_up", "1 if the gateway is connected to the manager.", gateway.state() == "up");
  add_value("gateway_volumes", "Attached volumes.", gateway.volume_count());
  if (gateway.state() != "up") {
    return;
  }
  const proto::GatewayStatistics& statistics = gateway.statistics();
  add_value("gateway_alarms", "Alarms, which `steadydisk status` spells out.",
            gateway.alarms_size());
  add_value("gateway_reads_total", "Completed reads.", statistics.read_count());
  add_value("gateway_writes_total", "Completed writes.", statistics.write_count());
  add_value("gateway_written_bytes_total", "Bytes written.", statistics.written_bytes());
  add_value("gateway_hedged_reads_total", "Reads sent to a second copy.",
            statistics.hedged_read_count());
  add_value("gateway_takeover_requests_total", "Requests for a new primary.",
            statistics.takeover_request_count());
  add_value("gateway_event_loop_stalls_total", "Stalls of the event loop.",
            statistics.event_loop_stall_count());
  metrics.add_certificate_expiry(statistics.certificate_expiry_unix_seconds(), "gateway",
                                 gateway.name());
  for (const proto::LateWriteCount& entry : statistics.late_write_counts()) {
    metrics.add_value("gateway_late_writes_total", "Writes above 10 ms.", entry.count(),
                      append_label(labels, "cause", entry.cause()));
  }
  for (const proto::LatencySummary& latency : statistics.latencies()) {
    metrics.add_latency("gateway_latency_seconds", "Duration of requests and of their stages.",
                        latency, labels, MetricType::Histogram);
  }
}

void add_backups(const proto::BackupStatus& status, MetricSet& metrics) {
  for (const proto::VolumeBackup& backup : status.volumes()) {
    metrics.add_value("volume_backup_timestamp_seconds",
                      "When the snapshot of the newest backup was taken, or 0 without a backup.",
                      backup.snapshot_unix_seconds(),
                      {{"volume", backup.volume()}, {"repository", backup.repository()}});
  }
  metrics.add_value("overdue_backups", "Newest backups older than two intervals of their schedule.",
                    std::ranges::count_if(status.volumes(), &proto::VolumeBackup::is_overdue));
  metrics.add_value(
      "paused_repositories", "Repositories whose pruning a catalog restore has paused.",
      std::ranges::count_if(status.repositories(), &proto::Repository::is_pruning_paused));
  for (const proto::Standby& standby : status.standbys()) {
    metrics.add_value(
        "standby_recovery_point_timestamp_seconds",
        "When the snapshots that a promotion uses were taken, or 0 without any.",
        standby.is_lag_unknown() && standby.is_overdue() ? 0 : standby.cut_unix_seconds(),
        {{"volume", standby.members(0).volume()},
         {"consistency_group", standby.consistency_group()}});
  }
  metrics.add_value("overdue_standbys",
                    "Standbys whose recovery point is older than their max-lag.",
                    std::ranges::count_if(status.standbys(), &proto::Standby::is_overdue));
  metrics.add_value("workers", "Connected backup workers.", status.workers_size());
  metrics.add_value("unfinished_jobs", "Waiting and running jobs.", status.unfinished_job_count());
  metrics.add_value("failing_jobs",
                    "Unfinished jobs that have failed, or have replaced such a job.",
                    status.failing_job_count());
}

void add_late_writes(const proto::AdminReply& reply, MetricSet& metrics) {
  for (const proto::VolumeLateWriteCounts& volume : reply.late_write_counts()) {
    for (const proto::LateWriteCount& entry : volume.counts()) {
      metrics.add_value("volume_late_writes_total", "Writes above 10 ms.", entry.count(),
                        {{"volume", volume.volume()}, {"cause", entry.cause()}});
    }
  }
}

void add_request_counters(const proto::RequestCounters& counters, const Labels& labels,
                          MetricSet& metrics) {
  metrics.add_value("volume_requests_total", "Completed requests.", counters.request_count(),
                    labels);
  metrics.add_value("volume_transferred_bytes_total", "Bytes read or written.",
                    counters.transferred_bytes(), labels);
  metrics.add_value("volume_latency_seconds_total", "The sum of the requests' latencies.",
                    static_cast<double>(counters.latency_sum_us()) * kSecondsPerMicrosecond,
                    labels);
  metrics.add_value("volume_late_requests_total", "Requests above 10 ms.", counters.late_count(),
                    labels);
}

}  // namespace

std::string format_metrics(const proto::AdminReply* reply,
                           const std::vector<proto::EtcdMemberInfo>& alarmed_members) {
  MetricSet metrics;
  metrics.add_value("manager_up", "1 if a leading manager has answered this scrape.",
                    reply != nullptr);
  if (reply != nullptr) {
    const proto::ClusterStatus& status = reply->status();
    add_cluster(status, metrics);
    add_late_writes(*reply, metrics);
    for (const proto::VolumeCounters& volume : reply->volume_counters()) {
      add_request_counters(volume.reads(), {{"volume", volume.name()}, {"operation", "read"}},
                           metrics);
      add_request_counters(volume.writes(), {{"volume", volume.name()}, {"operation", "write"}},
                           metrics);
    }
    add_tenants(status, metrics);
    add_backups(status.backups(), metrics);
    add_versions(status, metrics);
    add_control_hosts(status, metrics);
    for (const proto::NodeInfo& node : status.nodes()) {
      add_node(node, metrics);
    }
    for (const proto::GatewayInfo& gateway : status.gateways()) {
      add_gateway(gateway, metrics);
    }
  } else {
    proto::ClusterStatus partial_status;
    partial_status.mutable_etcd_members()->Add(alarmed_members.begin(), alarmed_members.end());
    add_control_hosts(partial_status, metrics);
  }
  return metrics.format_text();
}

}  // namespace steadydisk
