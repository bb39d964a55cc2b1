#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/cluster_layout.h"
#include "deploy/deployment.h"
#include "encryption/provider/key_file.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

void print_key_status(const proto::KeyStatus& status) {
  std::vector<TableRow> rows = {
      {"Encrypted volumes:", fmt::to_string(status.encrypted_volume_count())},
      {"Unencrypted volumes:", fmt::to_string(status.unencrypted_volume_count())},
      {"Current wrapping key:", status.current_wrapping_key()}};
  for (const proto::KeyStatus::WrappingKey& key : status.wrapping_keys()) {
    rows.push_back(
        {fmt::format("Volumes under {}:", key.id()), fmt::to_string(key.volume_count())});
  }
  for (const proto::KeyStatus::Manager& manager : status.managers()) {
    rows.push_back({fmt::format("Provider of {}:", manager.name()), manager.provider()});
  }
  print_table(rows);
}

Result<proto::KeyStatus> fetch_key_status(const CommandContext& context) {
  proto::AdminRequest request;
  request.mutable_get_key_status();
  return context.send_request(request).map(
      [](const proto::AdminReply& reply) { return reply.key_status(); });
}

Result<> run_status(const CommandContext& context) {
  return fetch_key_status(context).map([&](const proto::KeyStatus& status) {
    context.is_json ? print_json(convert_to_json(status)) : print_key_status(status);
  });
}

// `directory` is a local cluster, a deployment directory, or else itself a key directory.
KeyDirectories list_target_directories(const fs::path& directory) {
  if (const Result<ClusterLayout> layout = ClusterLayout::load_layout(directory)) {
    return {layout->get_key_directory()};
  }
  const KeyDirectories directories = list_key_directories(directory);
  return directories.empty() ? KeyDirectories{directory} : directories;
}

// A key that is added to only some control hosts' directories is lost with those hosts.
Result<> check_whole_deployment(const fs::path& directory, size_t manager_count) {
  std::error_code error;
  const size_t host_count = list_key_directories(directory).size();
  const bool is_partial = host_count > 0 ? host_count < manager_count
                                         : !ClusterLayout::load_layout(directory) &&
                                               (fs::exists(directory / "client.toml", error) ||
                                                fs::exists(directory / "../manager.toml", error));
  if (is_partial) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not the whole deployment directory, which must have a new key before "
                      "it is used: it has {} of {} control hosts. Pass that directory as DIR",
                      directory.string(), host_count, manager_count);
  }
  return {};
}

Result<> send_rotation(const CommandContext& context, const std::string& wrapping_key_id) {
  proto::AdminRequest request;
  request.mutable_rotate_keys()->set_wrapping_key_id(wrapping_key_id);
  return context.send_request(request).map([](const proto::AdminReply&) {});
}

Result<> rotate_key_files(const CommandContext& context, const std::string& path,
                          const proto::KeyStatus& status) {
  const fs::path directory =
      path.empty() ? fs::absolute(context.get_config_path()).parent_path() : fs::path(path);
  const KeyDirectories directories = list_target_directories(directory);
  return check_whole_deployment(directory, status.managers_size())
      .and_then([&] { return add_key_file(directories, status.current_wrapping_key()); })
      .and_then([&](const std::string& new_id) {
        return send_rotation(context, new_id).map_error([&](Error error) {
          if (error.code == ErrorCode::kFailedPrecondition) {
            std::vector<std::string> names;
            for (const proto::KeyStatus::Manager& manager : status.managers()) {
              names.push_back(manager.name());
            }
            error.message += fmt::format(
                ". The new key is in {}: copy it to every control host ({}) and to your copy at "
                "another site, and repeat this command",
                directories.front().string(), fmt::join(names, ", "));
          }
          return error;
        });
      });
}

Result<> run_rotate(const CommandContext& context, const std::string& path) {
  return fetch_key_status(context)
      .and_then([&](const proto::KeyStatus& status) {
        return is_key_file_id(status.current_wrapping_key())
                   ? rotate_key_files(context, path, status)
                   : send_rotation(context, "");
      })
      .and_then([&] { return run_status(context); });
}

Result<> run_init(const CommandContext& context, const std::string& path) {
  const KeyDirectories directories = list_target_directories(path);
  return create_key_directories(directories).map([&] {
    print_changed_names(context.is_json, "created",
                        std::vector<std::string>(directories.begin(), directories.end()),
                        "key directory");
  });
}

}  // namespace

void add_key_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "key", "Manage the keys of encrypted volumes");
  context.add_command(group, "status", "Show which wrapping keys the volumes need",
                      [&context] { return run_status(context); });
  const auto path = std::make_shared<std::string>();
  const auto add_command = context.bind_command_group(group, path);
  add_command("rotate", "Wrap every volume's key with a new wrapping key", run_rotate)
      .add_option(
          "DIR", *path,
          "With key files, as for `key init`; default: the deployment directory of --config")
      ->check(make_name_validator());
  add_command("init", "Create a key file for the managers' setting key_directory", run_init)
      .add_option("DIR", *path,
                  "The deployment directory, or a new directory from which you install the "
                  "managers' key files")
      ->required()
      ->check(make_name_validator());
}

}  // namespace steadydisk
