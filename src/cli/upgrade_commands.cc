#include "cli/upgrade_commands.h"

#include <map>
#include <memory>

#include "base/version.h"
#include "control/daemon_software.h"
#include "control/export_marks.h"

namespace steadydisk {
namespace {

Result<> run_finalize(const CommandContext& context, bool forgets_clients) {
  uint32_t previous_version = 0;
  proto::AdminRequest request;
  request.mutable_get_status();
  return context.send_request(request)
      .and_then([&](const proto::AdminReply& reply) -> Result<proto::AdminReply> {
        if (const proto::UpgradeStatus& upgrade = reply.status().upgrade();
            upgrade.target_version() == upgrade.cluster_version() &&
            upgrade.cluster_version() < kNewestVersion) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the leading manager supports only version={}: upgrade the managers",
                            upgrade.target_version());
        }
        request.mutable_finalize_upgrade()->set_forget_clients(forgets_clients);
        previous_version = reply.status().upgrade().cluster_version();
        request.mutable_finalize_upgrade()->set_target_version(
            reply.status().upgrade().target_version());
        return context.send_request(request);
      })
      .map([&](const proto::AdminReply& reply) {
        const uint32_t version = reply.status().upgrade().cluster_version();
        context.is_json ? print_json({{"cluster_version", version}})
                        : fmt::print("the cluster version is {}\n", version);
        if (version < kNewestVersion) {
          fmt::print(stderr, "note: repeating the command raises it further, up to version {}\n",
                     kNewestVersion);
        }
        if (!forgets_clients && previous_version < kExportTokenVersion &&
            version >= kExportTokenVersion) {
          fmt::print(stderr,
                     "warning: gateways now refuse the plain names of new exports; once no client "
                     "of an ended attachment or a deleted snapshot runs, confirm that with "
                     "`steadydisk gateway forget-clients --all`\n");
        }
      });
}

}  // namespace

std::vector<TableRow> make_version_rows(const proto::ClusterStatus& status) {
  std::map<std::pair<std::string, uint32_t>, int> daemon_counts;
  visit_daemon_software(status, [&](auto /*role*/, auto& /*name*/, const auto& software) {
    ++daemon_counts[{software.release(), software.supported_version()}];
  });
  const proto::UpgradeStatus& upgrade = status.upgrade();
  std::vector<TableRow> rows = {{"Version:", fmt::to_string(upgrade.cluster_version())}};
  for (const auto& [software, count] : daemon_counts) {
    rows.push_back({"Release:", fmt::format("{} on {} daemons (supports version {})",
                                            software.first, count, software.second)});
  }
  if (upgrade.cluster_version() < kMinServingVersion) {
    rows.push_back(
        {"Upgrade:", fmt::format("no volume is served below version {}", kMinServingVersion)});
  }
  for (const std::string& blocker : upgrade.blockers()) {
    rows.push_back({"Upgrade:", blocker});
  }
  if (upgrade.blockers().empty() && upgrade.cluster_version() < upgrade.target_version()) {
    rows.push_back({"Upgrade:", fmt::format("every daemon supports version {}; `steadydisk upgrade "
                                            "finalize` enables it, and ends rollbacks",
                                            upgrade.target_version())});
  }
  return rows;
}

void add_upgrade_commands(CLI::App& app, CommandContext& context) {
  const auto forgets_clients = std::make_shared<bool>(false);
  CLI::App& finalize = context.add_command(
      add_command_group(app, "upgrade", "Complete a rolling upgrade"), "finalize",
      "Raise the cluster version. No daemon can return to its old release afterwards",
      [&context, forgets_clients] { return run_finalize(context, *forgets_clients); });
  finalize.add_flag("--forget-clients", *forgets_clients,
                    "Confirm that no client of an ended attachment or a deleted snapshot runs");
}

}  // namespace steadydisk
