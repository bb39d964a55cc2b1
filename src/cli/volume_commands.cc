#include <absl/strings/str_join.h>

#include <memory>
#include <set>

#include "cli/command.h"
#include "cli/copy_progress.h"
#include "cli/export_output.h"
#include "cli/output.h"
#include "cli/snapshot_commands.h"
#include "cli/unit_options.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

struct VolumeArguments {
  std::vector<std::string> names;
  std::string name;
  std::optional<uint64_t> size_bytes;
  std::optional<uint64_t> stripe_size_bytes;
  std::string origin;
  std::string consistency_group;
  std::string gateway;
  bool is_forced = false;
  bool forgets_clients = false;
  bool if_not_exists = false;
  bool if_exists = false;
  bool prints_libvirt_xml = false;
  std::optional<uint64_t> iops;
  std::optional<uint64_t> bandwidth;
};

// Sends a request that changes the volumes `names`, and reports `action` as done.
Result<> change_volumes(const CommandContext& context, proto::AdminRequest request,
                        const std::vector<std::string>& names, const std::string& action) {
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    const std::set<size_t> unchanged_indexes(reply.unchanged_name_indexes().begin(),
                                             reply.unchanged_name_indexes().end());
    std::vector<std::string> changed_names;
    for (size_t index = 0; index < names.size(); ++index) {
      if (!unchanged_indexes.contains(index)) {
        changed_names.push_back(names[index]);
      }
    }
    print_changed_names(context.is_json, action, changed_names, "volume");
  });
}

Result<> run_create(const CommandContext& context, const VolumeArguments& arguments) {
  if (!arguments.size_bytes && arguments.origin.empty()) {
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
  body.set_size_bytes(arguments.size_bytes.value_or(0));
  body.set_stripe_size_bytes(arguments.stripe_size_bytes.value_or(0));
  body.set_if_not_exists(arguments.if_not_exists);
  return change_volumes(context, std::move(request), arguments.names, "created");
}

Result<> run_attach(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  proto::AttachVolumes& body = *request.mutable_attach_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_gateway(arguments.gateway);
  body.set_forget_clients(arguments.forgets_clients);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_plain_name_warnings(reply);
    Json exports = Json::object();
    Json sockets = Json::object();
    std::string lines;
    for (const proto::ExportInfo& info : reply.exports()) {
      if (!info.nbd_export().empty()) {
        exports[info.name()] = info.nbd_export();
        lines += fmt::format("NBD export: {}\n", info.nbd_export());
      }
      if (!info.vhost_user_socket().empty()) {
        sockets[info.name()] = info.vhost_user_socket();
        lines += fmt::format("vhost-user socket: {}\n", info.vhost_user_socket());
      }
    }
    if (context.is_json) {
      print_json({{"attached", arguments.names},
                  {"nbd_exports", exports},
                  {"vhost_user_sockets", sockets}});
    } else {
      print_changed_names(/*is_json=*/false, "attached", arguments.names, "volume");
      fmt::print("{}", lines);
    }
  });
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
  request.mutable_delete_volumes()->set_if_exists(arguments.if_exists);
  request.mutable_delete_volumes()->set_force(arguments.is_forced);
  return change_volumes(context, std::move(request), arguments.names, "deleted");
}

Result<> run_resize(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_resize_volume()->set_name(arguments.name);
  request.mutable_resize_volume()->set_size_bytes(*arguments.size_bytes);
  return change_volumes(context, std::move(request), {arguments.name}, "resized");
}

Result<> run_regroup(const CommandContext& context, const VolumeArguments& arguments) {
  proto::AdminRequest request;
  proto::SetConsistencyGroup& body = *request.mutable_set_consistency_group();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_consistency_group(arguments.consistency_group);
  return change_volumes(context, std::move(request), arguments.names,
                        arguments.consistency_group.empty() ? "ungrouped" : "grouped");
}

Result<> run_wait(const CommandContext& context, const VolumeArguments& arguments) {
  return wait_for_copies(context, arguments.names).map([&] {
    print_changed_names(context.is_json, "finished", arguments.names, "volume");
  });
}

Result<> run_limit(const CommandContext& context, const VolumeArguments& arguments) {
  if (!arguments.iops && !arguments.bandwidth) {
    return make_error(ErrorCode::kInvalidArgument, "--iops or --bandwidth is required");
  }
  proto::AdminRequest request;
  proto::LimitVolumes& body = *request.mutable_limit_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  if (arguments.iops) {
    body.set_iops(*arguments.iops);
  }
  if (arguments.bandwidth) {
    body.set_bytes_per_second(*arguments.bandwidth);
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
    if (arguments.prints_libvirt_xml) {
      return print_libvirt_xml(volume, context.is_json);
    }
    if (context.is_json) {
      print_json(convert_to_json(volume));
      continue;
    }
    std::vector<TableRow> rows = {{"GROUP", "NODES", "PRIMARY", "COMPLETE COPIES", "SPARE"}};
    for (const proto::GroupInfo& group : volume.groups()) {
      std::string nodes = absl::StrJoin(group.nodes(), ",");
      if (!group.outgoing_nodes().empty()) {
        nodes += fmt::format(" (still voting: {})", absl::StrJoin(group.outgoing_nodes(), ","));
      }
      rows.push_back({fmt::to_string(group.group_id()), nodes, group.primary(),
                      fmt::to_string(group.complete_copy_count()),
                      group.spare() +
                          (group.spare().empty() || group.is_spare_ready() ? "" : " (not ready)")});
    }
    std::vector<TableRow> details = make_limit_rows(volume.limits());
    details.push_back(
        {"Stripe size:",
         format_size(volume.stripe_size_bytes() == 0 ? kExtentSize : volume.stripe_size_bytes())});
    details.push_back({"Encrypted:", volume.is_encrypted() ? "yes" : "no"});
    for (TableRow row : {TableRow{"NBD export:", volume.nbd_export()},
                         TableRow{"vhost-user socket:", volume.vhost_user_socket()},
                         TableRow{"Migrating to:", volume.standby_gateway()},
                         TableRow{"Destination's export:", volume.standby_nbd_export()},
                         TableRow{"Destination's socket:", volume.standby_vhost_user_socket()}}) {
      if (!row.back().empty()) {
        details.push_back(std::move(row));
      }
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

void add_volume_commands(CLI::App& group, CommandContext& context) {
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const CLI::Validator name_validator = make_name_validator();

  CLI::App& create = add_command("create", "Create thin volumes or clones", run_create);
  CLI::App& attach = add_command("attach", "Export volumes or snapshots on a gateway", run_attach);
  CLI::App& detach = add_command("detach", "End the attachments", run_detach);
  CLI::App& limit = add_command("limit", "Set IOPS and bandwidth limits", run_limit);
  add_command("list", "List the volumes", run_list);
  CLI::App& show = add_command("show", "Show a volume and its replica groups", run_show);
  CLI::App& remove = add_command("delete", "Delete volumes and their data", run_delete);
  CLI::App& resize = add_command("resize", "Grow a volume", run_resize);
  CLI::App& join = add_command("join", "Add volumes to a consistency group", run_regroup);
  CLI::App& leave =
      add_command("leave", "Remove volumes from their consistency groups", run_regroup);
  CLI::App& wait = add_command("wait", "Wait until clone copies and reverts have ended", run_wait);

  for (CLI::App* command : {&create, &attach, &detach, &limit, &remove, &join, &leave, &wait}) {
    command->add_option("NAME", arguments->names)->required()->check(name_validator);
  }
  for (CLI::App* command : {&show, &resize}) {
    command->add_option("NAME", arguments->name)->required()->check(name_validator);
  }
  show.add_flag("--libvirt-xml", arguments->prints_libvirt_xml,
                "Print the <disk> element of an attached volume");
  add_size_option(resize, "--size", arguments->size_bytes, "The new size")->required();
  join.add_option("--consistency-group", arguments->consistency_group, "It need not exist yet")
      ->type_name("GROUP")
      ->required()
      ->check(name_validator);
  add_size_option(create, "--size", arguments->size_bytes, "Such as 1073741824, 1G or 1.5GiB");
  add_size_option(create, "--stripe-size", arguments->stripe_size_bytes,
                  "64K or 4M; default: 64K for a volume of at least 32M");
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
  attach.add_flag("--forget-clients", arguments->forgets_clients,
                  "Confirm that the clients of earlier attachments on this gateway have ended");
  limit.add_option("--iops", arguments->iops, "Requests per second, such as 5k, or 0 for no limit")
      ->transform(make_count_transformer())
      ->type_name("COUNT");
  add_size_option(limit, "--bandwidth", arguments->bandwidth,
                  "Bytes read and written per second, such as 200MiB, or 0 for no limit",
                  parse_byte_rate);
  create.add_flag("--if-not-exists", arguments->if_not_exists,
                  "Accept an existing volume with this size and consistency group");
  remove.add_flag("--force", arguments->is_forced,
                  "Also delete the snapshot that an unfinished revert or import needs");
  remove.add_flag("--if-exists", arguments->if_exists, "Accept a volume that does not exist");
  detach.add_flag("--force", arguments->is_forced, "Fence a gateway that is busy or silent");
}

}  // namespace steadydisk
