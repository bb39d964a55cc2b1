#include "cli/snapshot_commands.h"

#include <algorithm>
#include <memory>
#include <set>

#include "base/export_name.h"
#include "cli/copy_progress.h"
#include "cli/output.h"
#include "config/units.h"

namespace steadydisk {
namespace {

struct SnapshotArguments {
  std::vector<std::string> names;
  bool selects_all = false;
  bool is_wait_skipped = false;
  bool is_forced = false;
  bool if_not_exists = false;
  bool if_exists = false;
  bool is_abort = false;
  bool is_resumed = false;
  std::string consistency_group;
  std::string volume;
};

Result<proto::SnapshotSelection> parse_selection(const SnapshotArguments& arguments) {
  proto::SnapshotSelection selection;
  selection.set_if_not_exists(arguments.if_not_exists);
  selection.set_if_exists(arguments.if_exists);
  if (arguments.selects_all || !arguments.consistency_group.empty()) {
    if (arguments.names.size() != 1 || arguments.names.front().find('@') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--all and --consistency-group take one snapshot name without a volume, "
                        "found \"{}\"",
                        fmt::join(arguments.names, " "));
    }
    selection.set_snapshot(arguments.names.front());
    selection.set_consistency_group(arguments.consistency_group);
    return selection;
  }
  for (const std::string& name : arguments.names) {
    const Result<proto::SnapshotName> parsed = parse_snapshot_name(name);
    if (!parsed) {
      return tl::unexpected(parsed.error());
    }
    *selection.add_names() = *parsed;
  }
  return selection;
}

void print_changed_snapshots(const CommandContext& context, const proto::AdminReply& reply,
                             const std::string& action) {
  std::vector<std::string> names;
  for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
    names.push_back(snapshot.volume() + "@" + snapshot.name());
  }
  print_changed_names(context.is_json, action, names, "snapshot");
}

// Sends a request that changes snapshots, and reports `action` as done.
Result<> change_snapshots(const CommandContext& context, proto::AdminRequest request,
                          const std::string& action) {
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_changed_snapshots(context, reply, action);
  });
}

// Reports as created only the snapshots that contain every write which preceded the command.
void print_new_snapshots(const CommandContext& context, proto::AdminReply reply) {
  if (!reply.existing_snapshots().empty()) {
    const proto::SnapshotName& first = reply.existing_snapshots(0);
    const int other_count = reply.existing_snapshots_size() - 1;
    fmt::print(stderr,
               "kept the existing snapshot {}@{}{}, without the writes since its creation\n",
               first.volume(), first.snapshot(),
               other_count > 0 ? fmt::format(" and {} more", other_count) : "");
  }
  std::set<std::string> existing_names;
  for (const proto::SnapshotName& name : reply.existing_snapshots()) {
    existing_names.insert(name.volume() + "@" + name.snapshot());
  }
  auto& snapshots = *reply.mutable_snapshots();
  snapshots.erase(
      std::remove_if(snapshots.begin(), snapshots.end(),
                     [&](const proto::SnapshotInfo& info) {
                       return existing_names.contains(info.volume() + "@" + info.name());
                     }),
      snapshots.end());
  print_changed_snapshots(context, reply, "created");
}

Result<> run_create(const CommandContext& context, const SnapshotArguments& arguments) {
  return parse_selection(arguments).and_then([&](const proto::SnapshotSelection& selection) {
    proto::AdminRequest request;
    *request.mutable_create_snapshots() = selection;
    request.mutable_create_snapshots()->set_resume(arguments.is_resumed);
    return context.send_request(std::move(request)).map([&](proto::AdminReply reply) {
      print_new_snapshots(context, std::move(reply));
    });
  });
}

Result<> run_delete(const CommandContext& context, const SnapshotArguments& arguments) {
  return parse_selection(arguments).and_then([&](const proto::SnapshotSelection& selection) {
    proto::AdminRequest request;
    *request.mutable_delete_snapshots() = selection;
    request.mutable_delete_snapshots()->set_force(arguments.is_forced);
    return change_snapshots(context, std::move(request), "deleted");
  });
}

template <bool kIsProtected>
Result<> run_protect(const CommandContext& context, const SnapshotArguments& arguments) {
  proto::AdminRequest request;
  proto::ProtectSnapshots& body = *request.mutable_protect_snapshots();
  body.mutable_names()->Assign(arguments.names.begin(), arguments.names.end());
  body.set_is_protected(kIsProtected);
  return parse_selection(arguments)
      .and_then([&](const auto&) { return context.send_request(std::move(request)); })
      .map([&](const proto::AdminReply&) {
        print_changed_names(context.is_json, kIsProtected ? "protected" : "unprotected",
                            arguments.names, "snapshot");
      });
}

template <bool kIsShared>
Result<> run_share(const CommandContext& context, const SnapshotArguments& arguments) {
  proto::AdminRequest request;
  proto::ShareSnapshots& body = *request.mutable_share_snapshots();
  body.mutable_names()->Assign(arguments.names.begin(), arguments.names.end());
  body.set_is_shared(kIsShared);
  return parse_selection(arguments)
      .and_then([&](const auto&) { return context.send_request(std::move(request)); })
      .map([&](const proto::AdminReply&) {
        print_changed_names(context.is_json, kIsShared ? "shared" : "unshared", arguments.names,
                            "snapshot");
      });
}

Result<> run_revert(const CommandContext& context, const SnapshotArguments& arguments) {
  std::vector<std::string> names;
  return parse_selection(arguments)
      .and_then([&](const proto::SnapshotSelection& selection) {
        proto::AdminRequest request;
        *(arguments.is_abort ? request.mutable_abort_reverts() : request.mutable_revert_volumes()) =
            selection;
        return context.send_request(std::move(request));
      })
      .and_then([&](const proto::AdminReply& reply) {
        std::ranges::transform(reply.snapshots(), std::back_inserter(names),
                               &proto::SnapshotInfo::volume);
        return arguments.is_wait_skipped || arguments.is_abort
                   ? Result<>{}
                   : wait_for_reverts(context, reply.snapshots());
      })
      .map([&] {
        const char* result = arguments.is_wait_skipped ? "reverting" : "reverted";
        print_changed_names(context.is_json, arguments.is_abort ? "aborted" : result, names,
                            arguments.is_abort ? "revert" : "volume");
      });
}

Result<> run_list(const CommandContext& context, const SnapshotArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_list_snapshots()->set_volume(arguments.volume);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    if (context.is_json) {
      print_json(convert_to_json(reply.snapshots()));
      return;
    }
    std::vector<TableRow> rows = {{"NAME", "SIZE", "STATE", "CREATED (UTC)"}};
    for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
      rows.push_back({snapshot.volume() + "@" + snapshot.name(), format_size(snapshot.size_bytes()),
                      (snapshot.is_protected() ? "protected" : snapshot.state()) +
                          (snapshot.is_shared() ? ",shared" : ""),
                      format_unix_time(snapshot.created_unix_seconds())});
    }
    print_table(rows);
  });
}

}  // namespace

Result<proto::SnapshotName> parse_snapshot_name(const std::string& name) {
  const ExportName parts = split_export_name(name);
  if (parts.volume.empty() || parts.snapshot.value_or("").empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid snapshot name \"{}\": expected VOLUME@SNAPSHOT", name);
  }
  proto::SnapshotName parsed;
  parsed.set_volume(parts.volume);
  parsed.set_snapshot(*parts.snapshot);
  return parsed;
}

void add_snapshot_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "snapshot", "Manage snapshots");
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const CLI::Validator name_validator = make_name_validator();

  for (CLI::App* command : {&add_command("create", "Take crash-consistent snapshots", run_create),
                            &add_command("delete", "Delete snapshots", run_delete)}) {
    command
        ->add_option("NAME", arguments->names,
                     "VOLUME@SNAPSHOT, or SNAPSHOT with --all or --consistency-group")
        ->required()
        ->check(name_validator);
    CLI::Option* all_flag = command->add_flag("--all", arguments->selects_all, "Of every volume");
    command
        ->add_option("--consistency-group", arguments->consistency_group,
                     "Of every volume in this group")
        ->excludes(all_flag)
        ->check(name_validator);
  }
  group.get_subcommand("create")
      ->add_flag("--resume", arguments->is_resumed,
                 "Finish a run that failed part-way: omit the volumes that have the snapshot")
      ->needs("--all");
  group.get_subcommand("create")->add_flag("--if-not-exists", arguments->if_not_exists,
                                           "Accept an existing snapshot, however old it is");
  group.get_subcommand("delete")->add_flag("--if-exists", arguments->if_exists,
                                           "Accept a snapshot that does not exist");
  group.get_subcommand("delete")->add_flag("--force", arguments->is_forced,
                                           "Even while it is being read; the reader then fails");
  for (CLI::App* command :
       {&add_command("protect", "Refuse the deletion of snapshots", run_protect<true>),
        &add_command("unprotect", "Allow their deletion again", run_protect<false>),
        &add_command("share", "Let every tenant clone snapshots", run_share<true>),
        &add_command("unshare", "Refuse further clones by other tenants", run_share<false>)}) {
    command->add_option("NAME", arguments->names, "VOLUME@SNAPSHOT")
        ->required()
        ->check(name_validator);
  }
  add_backup_commands(group, context);
  add_schedule_commands(group, context);
  CLI::App& revert = add_command("revert", "Restore snapshots in detached volumes", run_revert);
  revert
      .add_option("NAME", arguments->names, "VOLUME@SNAPSHOT, or SNAPSHOT with --consistency-group")
      ->required()
      ->check(name_validator);
  revert
      .add_option("--consistency-group", arguments->consistency_group, "Every volume in this group")
      ->check(name_validator);
  revert.add_flag("--no-wait", arguments->is_wait_skipped, "Return once the revert has started");
  revert
      .add_flag("--abort", arguments->is_abort,
                "Stop an unfinished revert, and leave the volume partly restored")
      ->excludes("--no-wait");
  add_command("list", "List the snapshots", run_list)
      .add_option("VOLUME", arguments->volume, "Default: every volume")
      ->check(name_validator);
}

}  // namespace steadydisk
