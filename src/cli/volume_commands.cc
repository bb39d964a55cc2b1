#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <memory>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/snapshot_commands.h"
#include "cli/volume_operations.h"
#include "config/units.h"

namespace steadydisk {
namespace {

struct VolumeArguments {
  std::vector<std::string> names;
  std::string name;
  std::optional<std::string> size;
  std::string origin;
  std::string consistency_group;
  std::string gateway;
  bool is_forced = false;
  std::optional<std::string> iops;
  std::optional<std::string> bandwidth;
};

// Sends a request that changes the volumes `names`, and reports `action` as done.
Result<> change_volumes(const CommandContext& context, proto::AdminRequest request,
                        const std::vector<std::string>& names, const std::string& action) {
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& /*reply*/) {
    print_changed_names(context.is_json, action, names, "volume");
  });
}

Result<> run_create(const CommandContext& context, const VolumeArguments& arguments) {
  if (!arguments.size && arguments.origin.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--size is required without --from");
  }
  proto::AdminRequest request;
  proto::CreateVolumes& body = *request.mutable_create_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_consistency_group(arguments.consistency_group);
  if (!arguments.origin.empty()) {
    Result<proto::SnapshotName> origin = parse_snapshot_name(arguments.origin);
    if (!origin) {
      return tl::unexpected(origin.error());
    }
    *body.mutable_origin() = std::move(*origin);
  }
  return parse_size(arguments.size.value_or("0")).and_then([&](uint64_t size_bytes) {
    body.set_size_bytes(size_bytes);
    return change_volumes(context, std::move(request), arguments.names, "created");
  });
}

Result<> run_attach(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  proto::AttachVolumes& body = *request.mutable_attach_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_gateway(arguments.gateway);
  return change_volumes(context, std::move(request), arguments.names, "attached");
}

Result<> run_detach(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  proto::DetachVolumes& body = *request.mutable_detach_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_force(arguments.is_forced);
  return change_volumes(context, std::move(request), arguments.names, "detached");
}

Result<> run_delete(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_delete_volumes()->mutable_names()->Add(arguments.names.begin(),
                                                         arguments.names.end());
  return change_volumes(context, std::move(request), arguments.names, "deleted");
}

Result<> run_limit(const CommandContext& context, const VolumeArguments& arguments) {
  if (!arguments.iops && !arguments.bandwidth) {
    return make_error(ErrorCode::kInvalidArgument, "--iops or --bandwidth is required");
  }
  proto::AdminRequest request;
  proto::LimitVolumes& body = *request.mutable_limit_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  if (arguments.iops) {
    uint64_t iops = 0;
    if (!absl::SimpleAtoi(*arguments.iops, &iops)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --iops \"{}\": expected a whole number, or 0 for no limit",
                        *arguments.iops);
    }
    body.set_iops(iops);
  }
  if (arguments.bandwidth) {
    const Result<uint64_t> bytes_per_second = parse_size(*arguments.bandwidth);
    if (!bytes_per_second) {
      return tl::unexpected(bytes_per_second.error());
    }
    body.set_bytes_per_second(*bytes_per_second);
  }
  return change_volumes(context, std::move(request), arguments.names, "limited");
}

std::vector<TableRow> make_limit_rows(const proto::VolumeLimits& limits) {
  return {{"IOPS limit:", limits.iops() > 0 ? fmt::to_string(limits.iops()) : "none"},
          {"Bandwidth limit:",
           limits.bytes_per_second() > 0 ? format_size(limits.bytes_per_second()) + "/s" : "none"}};
}

std::vector<TableRow> make_volume_rows(const proto::AdminReply& reply) {
  std::vector<TableRow> rows = {{"NAME", "SIZE", "USED", "IN SNAPSHOTS", "STATE", "GATEWAY",
                                 "SNAPSHOTS", "CONSISTENCY GROUP"}};
  for (const proto::VolumeInfo& volume : reply.volumes()) {
    rows.push_back({volume.name(), format_size(volume.size_bytes()),
                    format_size(volume.used_bytes()), format_size(volume.snapshot_bytes()),
                    volume.state(), volume.gateway(), fmt::to_string(volume.snapshot_count()),
                    volume.consistency_group()});
  }
  return rows;
}

Result<> run_list(const CommandContext& context, const VolumeArguments& /*arguments*/) {
  proto::AdminRequest request;
  request.mutable_list_volumes();
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    if (!context.is_json) {
      print_table(make_volume_rows(reply));
      return;
    }
    Json volumes = convert_to_json(reply.volumes());
    for (Json& volume : volumes) {
      volume.erase("groups");
    }
    print_json(volumes);
  });
}

Result<> run_show(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_list_volumes()->set_name(arguments.name);
  const Result<proto::AdminReply> reply = context.send_request(std::move(request));
  if (!reply) {
    return tl::unexpected(reply.error());
  }
  for (const proto::VolumeInfo& volume : reply->volumes()) {
    if (context.is_json) {
      print_json(convert_to_json(volume));
      continue;
    }
    std::vector<TableRow> rows = {{"GROUP", "NODES", "PRIMARY", "COMPLETE COPIES"}};
    for (const proto::GroupInfo& group : volume.groups()) {
      rows.push_back({fmt::to_string(group.group_id()), absl::StrJoin(group.nodes(), ","),
                      group.primary(), fmt::to_string(group.complete_copy_count())});
    }
    std::vector<TableRow> details = make_limit_rows(volume.limits());
    if (!volume.standby_gateway().empty()) {
      details.push_back({"Migrating to:", volume.standby_gateway()});
    }
    if (volume.has_copy()) {
      details.push_back({"Copy:", format_copy_progress(volume.copy())});
    }
    fmt::print("{}\n{}\n{}", format_table(make_volume_rows(*reply)), format_table(details),
               format_table(rows));
  }
  return {};
}

}  // namespace

void add_volume_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "volume", "Manage volumes");
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    return context.add_command(group, name, description,
                               [&context, arguments, run] { return run(context, *arguments); });
  };
  const CLI::Validator name_validator = make_name_validator();

  CLI::App& create = add_command("create", "Create thin volumes or clones", run_create);
  CLI::App& attach = add_command("attach", "Export volumes or snapshots on a gateway", run_attach);
  CLI::App& detach = add_command("detach", "End the attachments", run_detach);
  CLI::App& limit = add_command("limit", "Set IOPS and bandwidth limits", run_limit);
  add_command("list", "List the volumes", run_list);
  CLI::App& show = add_command("show", "Show a volume and its replica groups", run_show);
  CLI::App& remove = add_command("delete", "Delete volumes and their data", run_delete);

  for (CLI::App* command : {&create, &attach, &detach, &limit, &remove}) {
    command->add_option("NAME", arguments->names)->required()->check(name_validator);
  }
  show.add_option("NAME", arguments->name)->required()->check(name_validator);
  create.add_option("--size", arguments->size, "Such as 1073741824, 1G or 1.5GiB")
      ->type_name("SIZE");
  create.add_option("--from", arguments->origin, "Start with this snapshot's contents and size")
      ->type_name("VOLUME@SNAPSHOT")
      ->check(name_validator);
  create
      .add_option("--consistency-group", arguments->consistency_group,
                  "Volumes of one group share a gateway and are snapshotted together")
      ->check(name_validator);
  attach.add_option("--gateway", arguments->gateway, "The gateway's name")
      ->required()
      ->check(name_validator);
  limit.add_option("--iops", arguments->iops, "Requests per second, or 0 for no limit")
      ->type_name("COUNT");
  limit
      .add_option("--bandwidth", arguments->bandwidth,
                  "Bytes read and written per second, such as 200MiB, or 0 for no limit")
      ->type_name("SIZE");
  detach.add_flag("--force", arguments->is_forced, "Fence a gateway that is busy or silent");
}

}  // namespace steadydisk
