#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/export_name.h"
#include "cli/backup_listing.h"
#include "cli/job_batch.h"
#include "cli/output.h"
#include "cli/unit_options.h"

namespace steadydisk {
namespace {

struct JobArguments {
  std::vector<std::string> names;
  std::string repository;
  std::string all_snapshot;
  std::string consistency_group;
  std::string backup_id;
  std::optional<uint32_t> keep_count;
  uint64_t batch_id = 0;
  bool is_full = false;
  bool is_wait_skipped = false;
};

// An empty part would select everything.
Result<proto::BackupSelection> parse_selection(const std::string& name, bool needs_snapshot) {
  const ExportName parts = split_export_name(name);
  if (parts.volume.empty() || (parts.snapshot ? parts.snapshot->empty() : needs_snapshot)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid name \"{}\": expected {}", name,
                      needs_snapshot ? "VOLUME@SNAPSHOT" : "VOLUME or VOLUME@SNAPSHOT");
  }
  proto::BackupSelection selection;
  selection.set_volume(parts.volume);
  selection.set_snapshot(parts.snapshot.value_or(""));
  return selection;
}

Result<> add_selections(const JobArguments& arguments, bool needs_snapshot,
                        BackupSelections& selections) {
  for (const std::string& name : arguments.names) {
    const Result<proto::BackupSelection> selection = parse_selection(name, needs_snapshot);
    if (!selection) {
      return tl::unexpected(selection.error());
    }
    *selections.Add() = *selection;
  }
  if (selections.empty()) {
    proto::BackupSelection& selection = *selections.Add();
    selection.set_snapshot(arguments.all_snapshot);
    selection.set_id(arguments.backup_id);
  }
  return {};
}

Result<proto::JobBatch> start_jobs(const CommandContext& context, const JobArguments& arguments,
                                   proto::StartJobs start) {
  start.set_repository(arguments.repository);
  proto::AdminRequest request;
  *request.mutable_start_jobs() = std::move(start);
  return context.send_request(std::move(request)).map([](const proto::AdminReply& reply) {
    return reply.job_listing().batch();
  });
}

// `needs_match` makes it an error if the jobs succeed without finding any backup.
Result<> report_batch(const CommandContext& context, const JobArguments& arguments,
                      const proto::JobBatch& started, bool needs_match) {
  if (arguments.is_wait_skipped && context.is_json) {
    print_json(convert_to_json(started));
    return {};
  }
  if (arguments.is_wait_skipped) {
    fmt::print("started batch {}, with {} jobs\n", started.id(), started.job_count());
    return {};
  }
  return wait_for_batch(context, started.id())
      .and_then([&](const proto::JobBatch& batch) -> Result<> {
        if (needs_match && batch.failed_count() == 0 && batch.totals().backup_count() == 0) {
          return make_error(ErrorCode::kNotFound, "repository '{}' has no such backup",
                            arguments.repository);
        }
        if (needs_match && batch.totals().backup_count() == 0 &&
            batch.first_error_code() == static_cast<uint32_t>(ErrorCode::kNotFound)) {
          return make_error(ErrorCode::kNotFound, "{}", fmt::join(batch.errors(), "\n  "));
        }
        return print_finished_batch(context, batch);
      });
}

Result<> run_jobs(const CommandContext& context, const JobArguments& arguments,
                  proto::StartJobs start, bool needs_match = false) {
  return start_jobs(context, arguments, std::move(start))
      .and_then([&](const proto::JobBatch& batch) {
        return report_batch(context, arguments, batch, needs_match);
      });
}

Result<> run_create(const CommandContext& context, const JobArguments& arguments) {
  proto::StartJobs start;
  proto::StartJobs::Backups& backups = *start.mutable_backups();
  backups.set_is_full(arguments.is_full);
  backups.set_consistency_group(arguments.consistency_group);
  const bool has_group = !arguments.consistency_group.empty();
  if (has_group ? arguments.names.size() != 1
                : arguments.names.empty() && arguments.all_snapshot.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected VOLUME@SNAPSHOT..., --all SNAPSHOT, or --consistency-group GROUP "
                      "SNAPSHOT");
  }
  if (has_group) {
    backups.add_snapshots()->set_snapshot(arguments.names.front());
    return run_jobs(context, arguments, start);
  }
  return add_selections(arguments, /*needs_snapshot=*/true, *backups.mutable_snapshots())
      .and_then([&] { return run_jobs(context, arguments, start); });
}

Result<> run_verify(const CommandContext& context, const JobArguments& arguments) {
  proto::StartJobs start;
  return add_selections(arguments, /*needs_snapshot=*/false,
                        *start.mutable_verifications()->mutable_selections())
      .and_then(
          [&] { return run_jobs(context, arguments, start, !arguments.all_snapshot.empty()); });
}

Result<proto::BackupPage> fetch_backups(const CommandContext& context,
                                        const JobArguments& arguments) {
  BackupSelections selections;
  return add_selections(arguments, /*needs_snapshot=*/false, selections).and_then([&] {
    return fetch_backup_pages(context, arguments.repository, selections);
  });
}

Result<> run_prune(const CommandContext& context, const JobArguments& arguments) {
  proto::StartJobs start;
  proto::StartJobs::Prunes& prunes = *start.mutable_prunes();
  if (Result<> added =
          add_selections(arguments, /*needs_snapshot=*/false, *prunes.mutable_selections());
      !added) {
    return added;
  }
  const bool names_backup = std::ranges::any_of(prunes.selections(), [](const auto& selection) {
    return !selection.snapshot().empty() || !selection.id().empty();
  });
  if (arguments.keep_count) {
    if (names_backup || (*arguments.keep_count == 0 && arguments.names.empty())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--keep applies to volumes and not to single backups, and --keep 0 only to "
                        "named volumes");
    }
    prunes.set_keep_count(*arguments.keep_count);
  }
  Result<proto::JobBatch> started = start_jobs(context, arguments, start);
  // A listing makes the manager adopt this cluster's lineages whose records have been lost.
  if (!started && started.error().code == ErrorCode::kNotFound &&
      fetch_backups(context, arguments)) {
    started = start_jobs(context, arguments, start);
  }
  return started.and_then([&](const proto::JobBatch& batch) {
    return report_batch(context, arguments, batch, /*needs_match=*/names_backup);
  });
}

Result<> run_list(const CommandContext& context, const JobArguments& arguments) {
  return fetch_backups(context, arguments).map([&](const proto::BackupPage& page) {
    for (const proto::BackupInfo& info : page.unusable_backups()) {
      fmt::print(stderr, "warning: omitted the unusable backup {}: {}\n", info.id(), info.error());
    }
    if (context.is_json) {
      print_json(convert_to_json(page.backups()));
      return;
    }
    std::vector<TableRow> rows = {{"NAME", "CREATED (UTC)", "SIZE", "LOCKED UNTIL (UTC)", "ID"}};
    for (const proto::BackupInfo& info : page.backups()) {
      const int64_t lock_end = info.locked_until_unix_seconds();
      rows.push_back({info.volume() + "@" + info.snapshot(),
                      format_unix_time(info.created_unix_seconds()), format_size(info.size_bytes()),
                      lock_end == 0 ? "" : format_unix_time(lock_end), info.id()});
    }
    print_table(rows);
  });
}

// Restores each volume under its own name, and into its consistency group.
Result<> restore_all(const CommandContext& context, const JobArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_list_volumes();
  const Result<proto::AdminReply> volumes = context.send_request(request);
  const Result<proto::BackupPage> page = volumes.and_then([&](const auto&) {
    return fetch_snapshot_backups(context, arguments.repository, arguments.all_snapshot);
  });
  if (!page) {
    return tl::unexpected(page.error());
  }
  std::set<std::string> existing_names;
  for (const proto::VolumeInfo& volume : volumes->volumes()) {
    // The manager refuses a volume that is being created, unless an import creates it.
    if (volume.state() != "importing" && volume.state() != "creating") {
      existing_names.insert(volume.name());
    }
  }
  proto::StartJobs start;
  std::set<std::string> names;
  // The job of an unusable backup fails, so that the command does not omit its volume silently.
  for (const auto* infos : {&page->backups(), &page->unusable_backups()}) {
    for (const proto::BackupInfo& info : *infos) {
      if (info.volume().empty()) {
        fmt::print(stderr, "warning: backup {} may be of this snapshot: {}\n", info.id(),
                   info.error());
      } else if (existing_names.contains(info.volume())) {
        fmt::print(stderr, "warning: skipped volume '{}', which exists\n", info.volume());
      } else if (names.insert(info.volume()).second) {
        proto::StartJobs::Restore& restore = *start.mutable_restores()->add_restores();
        restore.set_target(info.volume());
        restore.mutable_job()->set_consistency_group(info.consistency_group());
        restore.mutable_job()->mutable_source()->set_volume(info.volume());
        restore.mutable_job()->mutable_source()->set_snapshot(info.snapshot());
      }
    }
  }
  // Each job then restores the snapshot of this listing. It refuses a name that is ambiguous.
  std::map<std::string, std::set<std::string>> identities;
  for (const auto* infos : {&page->backups(), &page->unusable_backups()}) {
    for (const proto::BackupInfo& info : *infos) {
      identities[info.volume()].insert(info.identity());
    }
  }
  for (proto::StartJobs::Restore& restore : *start.mutable_restores()->mutable_restores()) {
    if (const auto& listed = identities[restore.target()]; listed.size() == 1) {
      restore.mutable_job()->set_identity(*listed.begin());
    }
  }
  if (names.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "repository '{}' has no backup of snapshot '{}' whose volume is missing here",
                      arguments.repository, arguments.all_snapshot);
  }
  return run_jobs(context, arguments, start)
      .and_then([&] { return check_groups_complete(*page, *volumes); })
      .and_then([&] { return check_no_volume_is_hidden(*page, *volumes); })
      .and_then([&] { return check_listing_is_verified(context, arguments.repository, *page); });
}

Result<> run_restore(const CommandContext& context, const JobArguments& arguments) {
  if (!arguments.all_snapshot.empty()) {
    return restore_all(context, arguments);
  }
  if (arguments.names.size() != 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected VOLUME@SNAPSHOT TARGET, or --all SNAPSHOT");
  }
  return parse_selection(arguments.names.front(), /*needs_snapshot=*/true)
      .and_then([&](proto::BackupSelection source) {
        source.set_id(arguments.backup_id);
        proto::StartJobs start;
        proto::StartJobs::Restore& restore = *start.mutable_restores()->add_restores();
        restore.set_target(arguments.names.back());
        restore.mutable_job()->set_consistency_group(arguments.consistency_group);
        *restore.mutable_job()->mutable_source() = std::move(source);
        return run_jobs(context, arguments, start);
      });
}

Result<> run_job_listing(const CommandContext& context, const JobArguments& /*arguments*/) {
  proto::AdminRequest request;
  request.mutable_list_jobs();
  return context.send_request(request).map([&](const proto::AdminReply& reply) {
    if (context.is_json) {
      print_json(convert_to_json(reply.job_listing().jobs()));
      return;
    }
    std::vector<TableRow> rows = {
        {"BATCH", "KIND", "SUBJECT", "REPOSITORY", "WORKER", "DONE", "LAST ERROR"}};
    for (const proto::JobInfo& job : reply.job_listing().jobs()) {
      rows.push_back({job.batch_id() == 0 ? "" : fmt::to_string(job.batch_id()), job.kind(),
                      job.subject(), job.repository(), job.worker(),
                      fmt::format("{:.0f}%", 100 * job.done_fraction()), job.last_error()});
    }
    print_table(rows);
  });
}

Result<> run_wait(const CommandContext& context, const JobArguments& arguments) {
  return wait_for_batch(context, arguments.batch_id).and_then([&](const proto::JobBatch& batch) {
    return print_finished_batch(context, batch);
  });
}

Result<> run_cancel(const CommandContext& context, const JobArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_cancel_jobs()->set_batch_id(arguments.batch_id);
  return context.send_request(request).map([&](const proto::AdminReply& reply) {
    const proto::JobBatch& batch = reply.job_listing().batch();
    print_warnings(batch);
    if (context.is_json) {
      print_json(convert_to_json(batch));
    } else {
      fmt::print("batch {} has ended; {} of its {} jobs had succeeded\n", batch.id(),
                 batch.succeeded_count(), batch.job_count());
    }
  });
}

}  // namespace

void add_backup_job_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "backup", "Back snapshots up to a repository");
  const auto arguments = std::make_shared<JobArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const CLI::Validator validator = make_name_validator();

  CLI::App& create = add_command("create", "Back snapshots up", run_create);
  CLI::App& list = add_command("list", "List the backups in a repository", run_list);
  CLI::App& verify = add_command("verify", "Read and check backups", run_verify);
  CLI::App& prune = add_command("prune", "Remove backups, and delete unused objects", run_prune);
  CLI::App& restore = add_command("restore", "Create volumes from backups", run_restore);
  for (const auto& [command, names] :
       {std::pair{&create, "VOLUME@SNAPSHOT, or SNAPSHOT with --consistency-group"},
        {&list, "VOLUME or VOLUME@SNAPSHOT; by default everything"},
        {&verify, "VOLUME or VOLUME@SNAPSHOT; by default everything"},
        {&prune, "VOLUME@SNAPSHOT to remove, or VOLUME for --keep; by default all volumes"},
        {&restore, "VOLUME@SNAPSHOT, and then the name of the new volume"}}) {
    CLI::Option* name = command->add_option("NAME", arguments->names, names)->check(validator);
    command->add_option("--repository", arguments->repository, "The repository's name")
        ->required()
        ->check(validator);
    CLI::Option* all =
        command->add_option("--all", arguments->all_snapshot, "This snapshot of every volume")
            ->type_name("SNAPSHOT")
            ->check(validator)
            ->excludes(name);
    if (command != &create) {
      CLI::Option* id =
          command->add_option("--id", arguments->backup_id, "One backup, from `backup list`")
              ->check(validator)
              ->excludes(all);
      if (command != &restore) {
        id->excludes(name);
      }
    }
    if (command != &list) {
      command->add_flag("--no-wait", arguments->is_wait_skipped, "Return once the jobs are saved");
    }
  }
  create
      .add_option("--consistency-group", arguments->consistency_group, "Every volume in this group")
      ->check(validator);
  create.add_flag("--full", arguments->is_full, "Depend on no earlier backup");
  restore.add_option("--consistency-group", arguments->consistency_group, "Of the new volume")
      ->check(validator)
      ->excludes("--all");
  prune.add_option("--keep", arguments->keep_count, "How many backups each volume keeps")
      ->transform(make_count_transformer());

  add_command("jobs", "List the unfinished jobs", run_job_listing);
  for (CLI::App* command : {&add_command("wait", "Wait for a batch of jobs", run_wait),
                            &add_command("cancel", "Cancel a batch of jobs", run_cancel)}) {
    command->add_option("BATCH", arguments->batch_id)->required()->check(CLI::PositiveNumber);
  }
}

}  // namespace steadydisk
