#include "cli/command.h"
#include "cli/node_table.h"
#include "cli/output.h"
#include "cli/tenant_commands.h"
#include "cli/upgrade_commands.h"
#include "config/units.h"
#include "group/types.h"

namespace steadydisk {
namespace {

void add_backup_rows(const proto::BackupStatus& status, std::vector<TableRow>& rows) {
  for (const proto::Repository& repository : status.repositories()) {
    const proto::VolumeBackup* oldest = nullptr;
    int volume_count = 0;
    int overdue_count = 0;
    for (const proto::VolumeBackup& backup : status.volumes()) {
      if (backup.repository() != repository.name()) {
        continue;
      }
      overdue_count += backup.is_overdue() ? 1 : 0;
      if (!backup.snapshot().empty()) {
        ++volume_count;
        if (oldest == nullptr || backup.snapshot_unix_seconds() < oldest->snapshot_unix_seconds()) {
          oldest = &backup;
        }
      }
    }
    std::string text =
        fmt::format("{} volumes in {}, {} overdue", volume_count, repository.name(), overdue_count);
    if (oldest != nullptr) {
      text += fmt::format("; the least recent is {}@{} of {} UTC", oldest->volume(),
                          oldest->snapshot(), format_unix_time(oldest->snapshot_unix_seconds()));
    }
    rows.push_back(
        {"Backups:", text + (repository.is_pruning_paused() ? "; pruning is paused" : "")});
  }
  if (!status.repositories().empty()) {
    rows.push_back({"Jobs:", fmt::format("{} unfinished ({} failing), {} workers",
                                         status.unfinished_job_count(), status.failing_job_count(),
                                         status.workers_size())});
  }
  if (!status.standbys().empty()) {
    rows.push_back({"Standbys:", fmt::format("{} ({} overdue)", status.standbys_size(),
                                             std::ranges::count_if(status.standbys(),
                                                                   &proto::Standby::is_overdue))});
  }
  if (!status.last_error().empty()) {
    rows.push_back({"Job error:", status.last_error()});
  }
}

std::vector<TableRow> make_summary_rows(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows = {{"Health:", status.health()}};
  for (const std::string& cause : status.causes()) {
    rows.push_back({"Cause:", cause});
  }
  rows.push_back({"Volumes:", fmt::to_string(status.volume_count())});
  rows.push_back(
      {"Groups:", fmt::format("{} ({} degraded, {} with one copy, {} unavailable)",
                              status.group_count(), status.degraded_group_count(),
                              status.single_copy_group_count(), status.unavailable_group_count())});
  rows.push_back({"Used:", fmt::format("{} of {}", format_size(status.used_bytes()),
                                       format_size(status.capacity_bytes()))});
  if (status.provisioned_bytes() > 0) {
    rows.push_back(
        {"Provisioned:",
         fmt::format("{}, which as three copies is {}", format_size(status.provisioned_bytes()),
                     format_size(kReplicaCount * status.provisioned_bytes()))});
  }
  if (status.reclaim_backlog_bytes() > 0) {
    rows.push_back({"Reclaiming:", "about " + format_size(status.reclaim_backlog_bytes())});
  }
  if (!status.failed_schedules().empty()) {
    rows.push_back(
        {"Failed schedules:", fmt::format("{}", fmt::join(status.failed_schedules(), ", "))});
  }
  add_backup_rows(status.backups(), rows);
  if (status.missing_spare_count() > 0) {
    rows.push_back({"Spares:", fmt::format("missing in {} groups", status.missing_spare_count())});
  }
  if (status.moving_group_count() > 0) {
    rows.push_back({"Moving:", fmt::format("{} copies", status.moving_group_count())});
  }
  if (status.rebuild_remaining_bytes() > 0) {
    std::string progress = format_size(status.rebuild_remaining_bytes()) + " remaining";
    if (status.rebuild_bytes_per_second() > 0) {
      progress += fmt::format(", {}/s, about {} s", format_size(status.rebuild_bytes_per_second()),
                              status.rebuild_remaining_seconds());
    }
    if (!status.rebuild_limit().empty()) {
      progress += fmt::format(" (limit: {})", status.rebuild_limit());
    }
    rows.push_back({"Rebuild:", progress});
  }
  std::ranges::move(make_version_rows(status), std::back_inserter(rows));
  return rows;
}

std::vector<TableRow> make_gateway_rows(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows = {{"GATEWAY", "STATE", "VOLUMES", "RELEASE", "ALARMS"}};
  for (const proto::GatewayInfo& gateway : status.gateways()) {
    rows.push_back({gateway.name(), gateway.state(), fmt::to_string(gateway.volume_count()),
                    gateway.software().release(),
                    fmt::to_string(fmt::join(gateway.alarms(), "; "))});
  }
  return rows;
}

std::vector<TableRow> make_control_rows(const proto::ClusterStatus& status) {
  std::vector<TableRow> rows = {{"CONTROL", "ROLE", "STATE", "RELEASE"}};
  for (const proto::ManagerInfo& manager : status.managers()) {
    rows.push_back({manager.name(), "manager", manager.state(), manager.software().release()});
  }
  for (const proto::EtcdMemberInfo& member : status.etcd_members()) {
    rows.push_back({member.endpoint(), "etcd", member.state(), ""});
  }
  return rows;
}

Result<> run_status(const CommandContext& context) {
  proto::AdminRequest request;
  request.mutable_get_status()->set_with_backups(true);
  return context.send_request(std::move(request)).map([&](proto::AdminReply reply) {
    proto::ClusterStatus& status = *reply.mutable_status();
    sort_by_name(*status.mutable_nodes());
    sort_by_name(*status.mutable_gateways());
    sort_by_name(*status.mutable_managers());
    if (context.is_json) {
      print_json(convert_to_json(status));
    } else {
      fmt::print("{}\n{}\n{}\n{}", format_table(make_summary_rows(status)),
                 format_table(make_node_rows(status)), format_table(make_gateway_rows(status)),
                 format_table(make_control_rows(status)));
      if (!status.tenants().empty()) {
        fmt::print("\n{}", format_table(make_tenant_rows(status.tenants())));
      }
    }
  });
}

}  // namespace

void add_status_command(CLI::App& app, CommandContext& context) {
  context.add_command(app, "status", "Show the cluster's health, nodes, gateways and control hosts",
                      [&context] { return run_status(context); });
}

}  // namespace steadydisk
