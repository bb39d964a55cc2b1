#include <map>
#include <memory>

#include "cli/command.h"
#include "daemon/api_daemon.h"
#include "daemon/csi_daemon.h"
#include "daemon/exporter_daemon.h"
#include "daemon/gateway_daemon.h"
#include "daemon/huge_page_heap.h"
#include "daemon/manager_daemon.h"
#include "daemon/memcpy_tunable.h"
#include "daemon/node_daemon.h"
#include "daemon/worker_daemon.h"

namespace steadydisk {
namespace {

using FlagValues = std::map<std::string, std::string>;  // By setting key.

// A flag overrides the file.
Result<> load_settings(const std::optional<std::string>& config_path, const FlagValues& flag_values,
                       SettingTable& table) {
  if (config_path) {
    if (Result<> result = table.load_file(*config_path); !result) {
      return result;
    }
  }
  for (const auto& [key, value] : flag_values) {
    if (const Result<> result = table.set_value(key, value); !result) {
      return make_error(result.error().code, "{}: {}", get_flag_name(key), result.error().message);
    }
  }
  return table.check_required_keys();
}

void add_setting_flag(CLI::App& command, const Setting& setting, FlagValues& flag_values) {
  const auto store_value = [&flag_values, key = setting.key](const std::string& value) {
    flag_values[key] = value;
  };
  const std::string name = get_flag_name(setting.key);
  if (setting.type == SettingType::kBoolean) {
    command.add_flag(name)->description(setting.description)->each(store_value);
    return;
  }
  const std::map<SettingType, std::string> type_names = {{SettingType::kText, "TEXT"},
                                                         {SettingType::kPath, "PATH"},
                                                         {SettingType::kList, "A,B,..."},
                                                         {SettingType::kSize, "SIZE"},
                                                         {SettingType::kDuration, "DURATION"}};
  const char* suffix = setting.presence == Presence::kRequired ? " (required)" : "";
  command.add_option_function<std::string>(name, store_value, setting.description + suffix)
      ->type_name(type_names.at(setting.type));
}

template <typename Daemon>
void add_daemon_command(CLI::App& app, CommandContext& context, const std::string& name,
                        const std::string& description) {
  struct State {
    Daemon daemon;
    SettingTable table;
    FlagValues flag_values;
  };
  const auto state = std::make_shared<State>();
  state->daemon.add_settings(state->table);
  CLI::App& command = context.add_command(app, name, description, [&context, state] {
    if (std::is_same_v<Daemon, NodeDaemon> || std::is_same_v<Daemon, GatewayDaemon>) {
      restart_with_vector_memcpy();
      prepare_huge_page_heap();
    }
    // The controller service is a client, so it finds the cluster as the other commands do.
    const bool is_client = std::is_same_v<Daemon, CsiDaemon> && !context.get_config_path().empty();
    return load_settings(is_client ? context.get_config_path() : context.config_path,
                         state->flag_values, state->table)
        .and_then([&] { return state->daemon.run_daemon(); });
  });
  command.footer("--config FILE reads these settings from TOML, with underscores for hyphens.");
  for (const Setting& setting : state->table.get_settings()) {
    add_setting_flag(command, setting, state->flag_values);
  }
}

}  // namespace

void add_daemon_commands(CLI::App& app, CommandContext& context) {
  add_daemon_command<NodeDaemon>(app, context, "node", "Run a storage node in the foreground");
  add_daemon_command<GatewayDaemon>(app, context, "gateway",
                                    "Run an NBD gateway in the foreground");
  add_daemon_command<ExporterDaemon>(app, context, "exporter",
                                     "Serve metrics to Prometheus in the foreground");
  add_daemon_command<ApiDaemon>(app, context, "api", "Serve the gRPC API in the foreground");
  add_daemon_command<CsiDaemon>(app, context, "csi", "Run the CSI plugin in the foreground");
  add_daemon_command<WorkerDaemon>(app, context, "worker", "Run a backup worker in the foreground");
  add_daemon_command<ManagerDaemon>(app, context, "manager", "Run a manager in the foreground");
}

}  // namespace steadydisk
