#include "cli/command.h"

#include <absl/strings/escaping.h>

#include <cstdlib>

#include "admin/blocking_admin.h"

namespace steadydisk {

CLI::App& CommandContext::add_command(CLI::App& parent, const std::string& name,
                                      const std::string& description,
                                      std::function<Result<>()> action) {
  return *parent.add_subcommand(name, description)->callback([this, action = std::move(action)] {
    // A subcommand's callback runs first, and takes precedence over its parent's action.
    if (!selected_action) {
      selected_action = action;
    }
  });
}

std::string CommandContext::get_config_path() const {
  const char* environment_path = std::getenv("STEADYDISK_CONFIG");
  return config_path.value_or(environment_path ? environment_path : "");
}

Result<ClientConfig> CommandContext::load_config() const {
  const std::string path = get_config_path();
  if (path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no cluster is selected: pass --config FILE or set STEADYDISK_CONFIG "
                      "(`steadydisk cluster up DIR` writes DIR/client.toml)");
  }
  return load_client_config(path);
}

Result<proto::AdminReply> CommandContext::send_request(proto::AdminRequest request) const {
  request.set_retry_key(request_id);
  return load_config().and_then(
      [&](const ClientConfig& config) { return send_admin_request(config, std::move(request)); });
}

Result<proto::ClusterStatus> CommandContext::fetch_status() const {
  return load_config().and_then(
      [](const ClientConfig& config) { return get_cluster_status(config); });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

CLI::Validator make_name_validator() {
  return {[](const std::string& name) -> std::string {
            if (!name.empty() && google::protobuf::internal::IsStructurallyValidUTF8(name)) {
              return "";
            }
            return fmt::format("invalid name \"{}\": it must be nonempty UTF-8",
                               absl::CHexEscape(name));
          },
          ""};
}

}  // namespace steadydisk
