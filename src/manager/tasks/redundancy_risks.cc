#include "manager/tasks/redundancy_risks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "group/space_level.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

// Three quarters of etcd's default quota, at which it refuses every write.
constexpr uint64_t kMaxDatabaseBytes = uint64_t{1536} << 20;
constexpr int64_t kCertificateWarningDays = 30;
constexpr int kRecommendedManagerCount = 3;

void add_control_host_causes(proto::ClusterStatus& status) {
  for (const proto::ManagerInfo& manager : status.managers()) {
    if (manager.state() == "down") {
      status.add_causes(fmt::format("manager {} is down, or cannot reach etcd", manager.name()));
    } else if (manager.state() == "unknown") {
      status.add_causes(fmt::format("manager {} has not yet reported", manager.name()));
    }
  }
  for (const proto::EtcdMemberInfo& member : status.etcd_members()) {
    if (member.state() == "down") {
      status.add_causes(fmt::format("etcd member {} is down", member.endpoint()));
    } else if (member.state() == "unknown") {
      status.add_causes(fmt::format("etcd member {} has not yet answered", member.endpoint()));
    }
    for (const std::string& alarm : member.alarms()) {
      status.add_causes(fmt::format("etcd member {} reports: {}", member.endpoint(), alarm));
    }
  }
  if (status.managers_size() < std::min(kRecommendedManagerCount, status.etcd_members_size())) {
    status.add_causes(fmt::format("only {} of the {} control hosts have ever run a manager",
                                  status.managers_size(), status.etcd_members_size()));
  }
}

// Placement trusts the host labels, so two copies may then share a machine.
void add_shared_address_causes(proto::ClusterStatus& status) {
  std::map<std::string, std::set<std::string>> hosts_by_address;
  for (const proto::NodeInfo& node : status.nodes()) {
    const size_t colon_index = node.address().rfind(':');
    const std::string address = node.address().substr(0, colon_index);
    const bool is_local = address.starts_with("127.") || address == "[::1]" ||
                          address == "localhost" || address == "unix";
    if (node.state() == "up" && colon_index != std::string::npos && !is_local) {
      hosts_by_address[address].insert(node.host());
    }
  }
  for (const auto& [address, hosts] : hosts_by_address) {
    if (hosts.size() > 1) {
      status.add_causes(
          fmt::format("the hosts {} share the address {}; give their nodes one `host`",
                      format_name_list({hosts.begin(), hosts.end()}), address));
    }
  }
}

// The outage of that host's real rack may then take two copies.
void add_split_host_cause(proto::ClusterStatus& status) {
  std::map<std::string_view, std::string_view> racks_by_host;
  std::set<std::string> hosts;
  for (const proto::NodeInfo& node : status.nodes()) {
    if (node.state() == "up" &&
        racks_by_host.emplace(node.host(), node.rack()).first->second != node.rack()) {
      hosts.insert(node.host());
    }
  }
  if (!hosts.empty()) {
    status.add_causes(
        fmt::format("the hosts {} have several rack labels; give each host's nodes one `rack`",
                    format_name_list({hosts.begin(), hosts.end()})));
  }
}

void add_certificate_cause(proto::ClusterStatus& status, int64_t unix_seconds) {
  std::vector<std::string> names;
  const auto check_expiry = [&](const char* role, const std::string& name, const auto& info) {
    const int64_t expiry = info.certificate_expiry_unix_seconds();
    if (expiry != 0 && expiry - unix_seconds < kCertificateWarningDays * 24 * 3600) {
      names.push_back(fmt::format("{} {}", role, name));
    }
  };
  for (const proto::ManagerInfo& manager : status.managers()) {
    check_expiry("manager", manager.name(), manager);
  }
  for (const proto::EtcdMemberInfo& member : status.etcd_members()) {
    check_expiry("etcd member", member.endpoint(), member);
  }
  for (const proto::NodeInfo& node : status.nodes()) {
    check_expiry("node", node.name(), node.statistics());
  }
  for (const proto::GatewayInfo& gateway : status.gateways()) {
    check_expiry("gateway", gateway.name(), gateway.statistics());
  }
  for (const proto::ClientCertificate& client : status.client_certificates()) {
    check_expiry(client.role().c_str(), client.name(), client);
  }
  if (!names.empty()) {
    status.add_causes(fmt::format("certificates expire within {} days: {}", kCertificateWarningDays,
                                  format_name_list(names)));
  }
}

using Statistic = uint64_t (proto::NodeStatistics::*)() const;

// The failure of a host or rack that leaves fewer than three hosts starts no rebuild, and so takes
// no space. Each of exactly three hosts has a whole copy, so it rebuilds a failed node by itself.
void add_rebuild_space_cause(proto::ClusterStatus& status, std::string_view resource,
                             Statistic get_used_bytes, Statistic get_capacity_bytes,
                             uint64_t unbuilt_bytes = 0) {
  struct FailureDomain {
    uint64_t capacity_bytes = 0;
    const proto::NodeInfo* largest_node = nullptr;
    std::set<std::string_view> hosts;
  };
  const auto get_capacity = [&](const proto::NodeInfo& node) {
    return (node.statistics().*get_capacity_bytes)();
  };
  FailureDomain cluster;
  std::map<std::string, FailureDomain> domains;
  uint64_t used_bytes = unbuilt_bytes;
  for (const proto::NodeInfo& node : status.nodes()) {
    if (node.state() != "up" || !node.fault().empty()) {
      continue;
    }
    used_bytes += (node.statistics().*get_used_bytes)();
    const auto add_node = [&](FailureDomain& domain) {
      domain.capacity_bytes += get_capacity(node);
      domain.hosts.insert(node.host());
      if (domain.largest_node == nullptr ||
          get_capacity(node) > get_capacity(*domain.largest_node)) {
        domain.largest_node = &node;
      }
    };
    if (!node.mode().starts_with("drain")) {
      add_node(cluster);
      add_node(domains["host " + node.host()]);
      if (!node.rack().empty()) {
        add_node(domains["rack " + node.rack()]);
      }
    }
  }
  std::string largest_name;
  uint64_t remaining_bytes = cluster.capacity_bytes;
  for (const auto& [name, domain] : domains) {
    if (cluster.hosts.size() - domain.hosts.size() >= kReplicaCount &&
        cluster.capacity_bytes - domain.capacity_bytes < remaining_bytes) {
      largest_name = name;
      remaining_bytes = cluster.capacity_bytes - domain.capacity_bytes;
    }
    // The host must hold a third of the data in the capacity that remains to it.
    const uint64_t sibling_bytes = domain.capacity_bytes - get_capacity(*domain.largest_node);
    if (cluster.hosts.size() == kReplicaCount && domain.hosts.size() == 1 && sibling_bytes > 0 &&
        (largest_name.empty() || kReplicaCount * sibling_bytes < remaining_bytes)) {
      largest_name = "node " + domain.largest_node->name();
      remaining_bytes = kReplicaCount * sibling_bytes;
    }
  }
  if (largest_name.empty() || remaining_bytes == 0) {
    return;
  }
  const double fraction = static_cast<double>(used_bytes) / static_cast<double>(remaining_bytes);
  status.set_used_fraction_after_failure(std::max(fraction, status.used_fraction_after_failure()));
  if (fraction > kMaxUsedFractionForCopy) {
    status.add_causes(
        fmt::format("space is low: if {} fails, three copies need {:.0f}% of the remaining {}",
                    largest_name, 100 * fraction, resource));
  }
}

}  // namespace

bool add_risk_causes(proto::ClusterStatus& status, int64_t unix_seconds,
                     uint64_t reserved_metadata_bytes) {
  const int first_index = status.causes_size();
  add_control_host_causes(status);
  const bool is_degraded = status.causes_size() > first_index;
  add_shared_address_causes(status);
  add_split_host_cause(status);
  using Statistics = proto::NodeStatistics;
  add_rebuild_space_cause(status, "capacity", &Statistics::used_bytes, &Statistics::capacity_bytes,
                          status.rebuild_remaining_bytes());
  add_rebuild_space_cause(status, "metadata space", &Statistics::metadata_bytes,
                          &Statistics::metadata_limit_bytes, reserved_metadata_bytes);
  add_rebuild_space_cause(status, "memory", &Statistics::memory_bytes,
                          &Statistics::memory_limit_bytes);
  add_certificate_cause(status, unix_seconds);
  for (const proto::EtcdMemberInfo& member : status.etcd_members()) {
    if (member.database_bytes() > kMaxDatabaseBytes) {
      status.add_causes(fmt::format("etcd member {} uses {} MiB, and its default quota is 2048 MiB",
                                    member.endpoint(), member.database_bytes() >> 20));
    }
  }
  return is_degraded;
}

}  // namespace steadydisk
