#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/output.h"
#include "encryption/provider/key_file.h"

namespace steadydisk {
namespace {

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

Result<> run_status(const CommandContext& context) {
  proto::AdminRequest request;
  request.mutable_get_key_status();
  return context.send_request(request).map([&](const proto::AdminReply& reply) {
    context.is_json ? print_json(convert_to_json(reply.key_status()))
                    : print_key_status(reply.key_status());
  });
}

Result<> run_rotate(const CommandContext& context) {
  proto::AdminRequest request;
  request.mutable_rotate_keys();
  return context.send_request(request).and_then(
      [&](const proto::AdminReply&) { return run_status(context); });
}

Result<> run_init(const CommandContext& context, const std::string& path) {
  return create_key_directory(path).map(
      [&] { print_changed_names(context.is_json, "created", {path}, "key directory"); });
}

}  // namespace

void add_key_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "key", "Manage the keys of encrypted volumes");
  context.add_command(group, "status", "Show which wrapping keys the volumes need",
                      [&context] { return run_status(context); });
  context.add_command(group, "rotate", "Wrap every volume's key with a new wrapping key",
                      [&context] { return run_rotate(context); });
  const auto path = std::make_shared<std::string>();
  context
      .bind_command_group(group, path)(
          "init", "Create a key file for the managers' setting key_directory", run_init)
      .add_option("DIR", *path, "A new directory")
      ->required()
      ->check(make_name_validator());
}

}  // namespace steadydisk
