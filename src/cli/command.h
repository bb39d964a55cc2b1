#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "config/client_config.h"
#include "control/admin.pb.h"

namespace steadydisk {

// The global options, and the command that the parser selected.
struct CommandContext {
  std::optional<std::string> config_path;
  bool is_json = false;
  std::string request_id;  // Of the change that send_request() sends. Empty for none.
  std::function<Result<>()> selected_action;

  // Adds a subcommand whose `action` runs after the whole command line has been parsed.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        std::function<Result<>()> action);

  // Returns a function (name, description, run) that adds a subcommand of `parent`, whose action is
  // run(context, *arguments).
  template <typename Arguments>
  auto bind_command_group(CLI::App& parent, const std::shared_ptr<Arguments>& arguments) {
    return [this, &parent, arguments](const char* name, const char* description,
                                      auto run) -> CLI::App& {
      return add_command(parent, name, description,
                         [this, arguments, run] { return run(*this, *arguments); });
    };
  }

  // These use the cluster that --config or STEADYDISK_CONFIG names.
  std::string get_config_path() const;  // Empty if neither is set.
  Result<ClientConfig> load_config() const;
  Result<proto::AdminReply> send_request(proto::AdminRequest request) const;
  Result<proto::ClusterStatus> fetch_status() const;
};

// Adds a subcommand that only groups others.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Refuses text that a request cannot carry: an empty name would select everything, and Protobuf
// requires UTF-8. The manager applies the naming rules.
CLI::Validator make_name_validator();

void add_cluster_commands(CLI::App& app, CommandContext& context);
void add_daemon_commands(CLI::App& app, CommandContext& context);
// The commands that move volumes between gateways: `volume migrate` and `gateway fence`.
void add_handover_commands(CLI::App& volume_group, CLI::App& gateway_group,
                           CommandContext& context);
void add_key_commands(CLI::App& app, CommandContext& context);
void add_node_commands(CLI::App& group, CommandContext& context);
// `repository` and `backup`.
void add_repository_commands(CLI::App& app, CommandContext& context);
void add_backup_job_commands(CLI::App& app, CommandContext& context);
void add_salvage_command(CLI::App& volume_group, CommandContext& context);
void add_snapshot_commands(CLI::App& app, CommandContext& context);
void add_standby_commands(CLI::App& app, CommandContext& context);
void add_status_command(CLI::App& app, CommandContext& context);
void add_deploy_commands(CLI::App& app, CommandContext& context);
void add_generate_commands(CLI::App& app, CommandContext& context);
void add_tls_commands(CLI::App& app, CommandContext& context);
void add_top_command(CLI::App& app, CommandContext& context);
void add_volume_commands(CLI::App& group, CommandContext& context);

}  // namespace steadydisk
