#include "cli/volume_operations.h"

#include <memory>
#include <thread>

#include "cli/output.h"
#include "cli/progress_line.h"
#include "config/units.h"

namespace steadydisk {
namespace {

using Migration = proto::MigrateVolumes;

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;

struct OperationArguments {
  std::vector<std::string> names;
  std::string name;
  std::string size;
  std::string consistency_group;
  std::string gateway;
  bool is_aborted = false;
  bool is_finished = false;
  bool is_removed = false;
};

// Shows where each volume of the reply is attached now.
void print_attachments(const CommandContext& context, const proto::AdminReply& reply) {
  Json volumes = Json::array();
  std::vector<TableRow> rows = {{"NAME", "STATE", "GATEWAY", "DESTINATION"}};
  for (const proto::VolumeInfo& volume : reply.volumes()) {
    volumes.push_back(convert_to_json(volume));
    volumes.back().erase("groups");
    rows.push_back({volume.name(), volume.state(), volume.gateway(), volume.standby_gateway()});
  }
  context.is_json ? print_json(volumes) : print_table(rows);
}

Result<> run_migrate(const CommandContext& context, const OperationArguments& arguments) {
  proto::AdminRequest request;
  Migration& body = *request.mutable_migrate_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_gateway(arguments.gateway);
  if (arguments.gateway.empty()) {
    body.set_action(arguments.is_aborted ? Migration::ABORT : Migration::FINISH);
  }
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_attachments(context, reply);
  });
}

Result<> run_fence(const CommandContext& context, const OperationArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_fence_gateway()->set_name(arguments.name);
  request.mutable_fence_gateway()->set_remove(arguments.is_removed);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_attachments(context, reply);
  });
}

Result<> run_resize(const CommandContext& context, const OperationArguments& arguments) {
  return parse_size(arguments.size)
      .and_then([&](uint64_t size_bytes) {
        proto::AdminRequest request;
        request.mutable_resize_volume()->set_name(arguments.name);
        request.mutable_resize_volume()->set_size_bytes(size_bytes);
        return context.send_request(std::move(request));
      })
      .map([&](const proto::AdminReply& /*reply*/) {
        print_changed_names(context.is_json, "resized", {arguments.name}, "volume");
      });
}

Result<> run_regroup(const CommandContext& context, const OperationArguments& arguments) {
  proto::AdminRequest request;
  proto::SetConsistencyGroup& body = *request.mutable_set_consistency_group();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_consistency_group(arguments.consistency_group);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& /*reply*/) {
    print_changed_names(context.is_json,
                        arguments.consistency_group.empty() ? "ungrouped" : "grouped",
                        arguments.names, "volume");
  });
}

Result<> run_wait(const CommandContext& context, const OperationArguments& arguments) {
  return wait_for_copies(context, arguments.names).map([&] {
    print_changed_names(context.is_json, "finished", arguments.names, "volume");
  });
}

}  // namespace

std::string format_copy_progress(const proto::CopyProgress& progress) {
  return fmt::format("{} from {}, {}% done{}{}", progress.operation(), progress.snapshot(),
                     100 * progress.done_bytes() / progress.total_bytes(),
                     progress.stall_cause().empty() ? "" : ", waiting because ",
                     progress.stall_cause());
}

Result<> wait_for_copies(const CommandContext& context, const std::vector<std::string>& names) {
  ProgressLine show_progress;
  Duration interval = kMinPollInterval;
  for (size_t index = 0; index < names.size();) {
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_name(names[index]);
    const auto start_time = std::chrono::steady_clock::now();
    const Result<proto::AdminReply> reply = context.send_request(std::move(request));
    if (!reply) {
      return make_error(reply.error().code, "cannot follow the progress of volume '{}': {}",
                        names[index], reply.error().message);
    }
    if (!reply->volumes(0).has_copy()) {
      ++index;
      continue;
    }
    const proto::CopyProgress& progress = reply->volumes(0).copy();
    const std::string& cause = progress.stall_cause();
    show_progress(fmt::format("{} of {} ({} of {}){}{}", progress.operation(), names[index],
                              index + 1, names.size(), cause.empty() ? "" : ": ", cause),
                  progress.done_bytes(), progress.total_bytes());
    // A reply lists every group, so for a large volume it occupies the manager for milliseconds.
    const Duration request_time = std::chrono::steady_clock::now() - start_time;
    std::this_thread::sleep_for(std::max(interval, std::min(4 * request_time, kMaxPollInterval)));
    interval = std::min(interval * 5 / 4, kMaxPollInterval);
  }
  return {};
}

void add_volume_operation_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<OperationArguments>();
  const auto add_command = [&](const char* parent, const char* name, const char* description,
                               auto run) -> CLI::App& {
    return context.add_command(*app.get_subcommand(parent), name, description,
                               [&context, arguments, run] { return run(context, *arguments); });
  };
  const CLI::Validator name_validator = make_name_validator();

  CLI::App& migrate = add_command("volume", "migrate", "Prepare a live migration", run_migrate);
  CLI::App& resize = add_command("volume", "resize", "Grow a volume", run_resize);
  CLI::App& join = add_command("volume", "join", "Add volumes to a consistency group", run_regroup);
  CLI::App& leave =
      add_command("volume", "leave", "Remove volumes from their consistency groups", run_regroup);
  CLI::App& wait =
      add_command("volume", "wait", "Wait until clone copies and reverts have ended", run_wait);
  CLI::App& fence =
      add_command("gateway", "fence", "Take every volume from a gateway by force", run_fence);

  for (CLI::App* command : {&migrate, &join, &leave, &wait}) {
    command->add_option("NAME", arguments->names)->required()->check(name_validator);
  }
  for (CLI::App* command : {&resize, &fence}) {
    command->add_option("NAME", arguments->name)->required()->check(name_validator);
  }
  CLI::App& action = *migrate.add_option_group("Action")->require_option(1);
  action
      .add_option("--to", arguments->gateway,
                  "The destination, which takes over at its first write")
      ->type_name("GATEWAY")
      ->check(name_validator);
  action.add_flag("--abort", arguments->is_aborted, "Fence the destination, unless it has written");
  action.add_flag("--finish", arguments->is_finished,
                  "Fence the source without waiting for a write");
  resize.add_option("--size", arguments->size, "The new size")->type_name("SIZE")->required();
  join.add_option("--consistency-group", arguments->consistency_group, "It need not exist yet")
      ->type_name("GROUP")
      ->required()
      ->check(name_validator);
  fence.footer("");
  fence.add_flag("--remove", arguments->is_removed, "Also remove the stopped gateway's record");
}

}  // namespace steadydisk
