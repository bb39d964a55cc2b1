#include <absl/time/time.h>

#include <memory>
#include <optional>

#include "cli/output.h"
#include "cli/snapshot_commands.h"
#include "cli/unit_options.h"

namespace steadydisk {
namespace {

struct ScheduleArguments {
  std::string name;
  bool if_exists = false;
  bool selects_all = false;
  std::vector<std::string> volumes;
  std::string consistency_group;
  Duration interval{};
  std::string time_of_day = "00:00";
  uint32_t keep_count = 0;
  std::string repository;
  std::optional<uint32_t> backup_keep_count;
};

std::string format_scope(const proto::Schedule& schedule) {
  if (!schedule.consistency_group().empty()) {
    return "group " + schedule.consistency_group();
  }
  return schedule.volumes().empty() ? "all" : fmt::format("{}", fmt::join(schedule.volumes(), ","));
}

void print_schedules(const CommandContext& context, const proto::AdminReply& reply) {
  if (context.is_json) {
    print_json(convert_to_json(reply.schedules()));
    return;
  }
  std::vector<TableRow> rows = {
      {"NAME", "VOLUMES", "EVERY", "KEEP", "BACKUPS", "LAST RUN (UTC)", "NEXT RUN (UTC)", "ERROR"}};
  for (const proto::Schedule& schedule : reply.schedules()) {
    const int64_t last_run = schedule.last_run_unix_seconds();
    rows.push_back(
        {schedule.name(), format_scope(schedule),
         absl::FormatDuration(absl::Seconds(schedule.interval_seconds())),
         std::to_string(schedule.keep_count()),
         schedule.repository().empty()
             ? ""
             : fmt::format("{} in {}", schedule.backup_keep_count(), schedule.repository()),
         last_run == 0 ? "" : format_unix_time(last_run),
         format_unix_time(schedule.next_run_unix_seconds()), schedule.last_error()});
  }
  print_table(rows);
}

Result<> send_change(const CommandContext& context, const proto::ChangeSchedules& change) {
  proto::AdminRequest request;
  *request.mutable_change_schedules() = change;
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_schedules(context, reply);
  });
}

Result<> run_set(const CommandContext& context, const ScheduleArguments& arguments) {
  if (arguments.interval % 1s != 0s) {
    return make_error(ErrorCode::kInvalidArgument, "--every {}s is not a whole number of seconds",
                      arguments.interval / 1.0s);
  }
  absl::Time first_time;
  if (!absl::ParseTime("%H:%M", arguments.time_of_day, &first_time, nullptr) ||
      first_time < absl::UnixEpoch() || first_time >= absl::UnixEpoch() + absl::Hours(24)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid time \"{}\": expected HH:MM, in UTC",
                      arguments.time_of_day);
  }
  proto::ChangeSchedules change;
  proto::Schedule& schedule = *change.mutable_set_schedule();
  schedule.set_name(arguments.name);
  schedule.mutable_volumes()->Assign(arguments.volumes.begin(), arguments.volumes.end());
  schedule.set_consistency_group(arguments.consistency_group);
  schedule.set_interval_seconds(arguments.interval / 1s);
  schedule.set_offset_seconds(absl::ToUnixSeconds(first_time) % (arguments.interval / 1s));
  schedule.set_keep_count(arguments.keep_count);
  schedule.set_repository(arguments.repository);
  if (!arguments.repository.empty()) {
    schedule.set_backup_keep_count(arguments.backup_keep_count.value_or(arguments.keep_count));
  }
  return send_change(context, change);
}

Result<> run_delete(const CommandContext& context, const ScheduleArguments& arguments) {
  proto::ChangeSchedules change;
  change.set_delete_name(arguments.name);
  const Result<> result = send_change(context, change);
  const bool is_missing = !result && result.error().code == ErrorCode::kNotFound;
  return is_missing && arguments.if_exists ? send_change(context, {}) : result;
}

}  // namespace

void add_schedule_commands(CLI::App& snapshot_group, CommandContext& context) {
  CLI::App& group =
      add_command_group(snapshot_group, "schedule", "Take and delete snapshots periodically");
  const auto arguments = std::make_shared<ScheduleArguments>();
  const CLI::Validator name_validator = make_name_validator();

  CLI::App& set =
      context.add_command(group, "set", "Create or replace a schedule",
                          [&context, arguments] { return run_set(context, *arguments); });
  set.add_option("NAME", arguments->name, "The prefix of its snapshots' names")
      ->required()
      ->check(name_validator);
  CLI::Option_group& scope = *set.add_option_group("Volumes");
  scope.add_flag("--all", arguments->selects_all, "Every volume, also those created later");
  scope.add_option("--volume", arguments->volumes, "These volumes")->check(name_validator);
  scope
      .add_option("--consistency-group", arguments->consistency_group, "Every volume in this group")
      ->check(name_validator);
  scope.require_option(1);
  add_duration_option(set, "--every", arguments->interval, "The interval, such as 15m or 1d")
      ->required()
      ->check(check_interval_unit);
  set.add_option("--at", arguments->time_of_day, "The time of one of the runs, in UTC")
      ->type_name("HH:MM")
      ->capture_default_str();
  set.add_option("--keep", arguments->keep_count, "How many of its snapshots each volume keeps")
      ->transform(make_count_transformer())
      ->required();
  CLI::Option* repository =
      set.add_option("--repository", arguments->repository, "Also back each snapshot up there")
          ->check(name_validator);
  set.add_option("--keep-backups", arguments->backup_keep_count,
                 "How many of its backups each volume keeps; by default as many as snapshots")
      ->transform(make_count_transformer())
      ->needs(repository);

  CLI::App& remove = context.bind_command_group(group, arguments)(
      "delete", "Delete a schedule, but not its snapshots", run_delete);
  remove.add_option("NAME", arguments->name)->required()->check(name_validator);
  remove.add_flag("--if-exists", arguments->if_exists, "Accept a schedule that does not exist");
  context.add_command(group, "list", "List the schedules",
                      [&context] { return send_change(context, {}); });
}

}  // namespace steadydisk
