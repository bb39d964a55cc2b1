#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <thread>

#include "cli/backup_listing.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/unit_options.h"
#include "control/job_description.h"
#include "control/standby_rules.h"

namespace steadydisk {
namespace {

using Change = proto::ChangeStandbys;
using Standbys = google::protobuf::RepeatedPtrField<proto::Standby>;
using Predicate = std::function<bool(const proto::Standby&)>;

constexpr Duration kPollInterval = 200ms;
// A demotion does not need a worker, and a promotion has --at, so neither waits longer for one.
constexpr Duration kFirstPollTimeout = 10s;

struct StandbyArguments {
  std::vector<std::string> volumes;
  std::string consistency_group;
  std::string repository;
  std::string source_cluster;
  std::string snapshot;
  uint64_t requester_id = 0;  // Nonzero makes a listing request `snapshot`, or else a poll.
  Duration max_lag = 60s;
  bool is_wait_skipped = false;
};

Result<Standbys> send_change(const CommandContext& context, const StandbyArguments& arguments,
                             Change::Action action) {
  proto::AdminRequest request;
  Change& change = *request.mutable_change_standbys();
  change.set_action(action);
  change.mutable_volumes()->Assign(arguments.volumes.begin(), arguments.volumes.end());
  change.set_consistency_group(arguments.consistency_group);
  change.set_repository(arguments.repository);
  change.set_source_cluster(arguments.source_cluster);
  change.set_max_lag_seconds(arguments.max_lag / 1s);
  if (action == Change::PROMOTE) {
    change.set_expected_source_snapshot(arguments.snapshot);
  }
  if (action == Change::DEMOTE || arguments.requester_id != 0) {
    change.set_requested_snapshot(arguments.snapshot);
    change.set_requester_id(arguments.requester_id);
  }
  return context.send_request(std::move(request)).map([](proto::AdminReply reply) {
    return std::move(*reply.mutable_standbys());
  });
}

std::string get_state_name(const proto::Standby& standby) {
  return standby.is_paused() ? "paused"
                             : absl::AsciiStrToLower(proto::Standby::State_Name(standby.state()));
}

// A nonempty `state` replaces that of each standby.
void print_standbys(const CommandContext& context, const Standbys& standbys,
                    const std::string& state = "") {
  Json array = Json::array();
  std::vector<TableRow> rows = {
      {"NAME", "STATE", "SNAPSHOT", "RECOVERY POINT (UTC)", "LAG", "REPOSITORY", "ERROR"}};
  for (const proto::Standby& standby : standbys) {
    const int64_t time = standby.cut_unix_seconds();
    const int64_t lag_seconds = absl::ToUnixSeconds(absl::Now()) - time;
    const std::string& snapshot = standby.members(0).snapshot();
    const std::string state_name = state.empty() ? get_state_name(standby) : state;
    Json& json = array.emplace_back(convert_to_json(standby));
    json["state"] = state_name;
    json["snapshot"] = time == 0 ? Json() : Json(snapshot);
    const bool has_lag = time != 0 && !standby.is_lag_unknown();
    json["lag_seconds"] = has_lag ? Json(lag_seconds) : Json();
    rows.push_back({standby.name(), state_name, snapshot, has_lag ? format_unix_time(time) : "",
                    has_lag ? absl::FormatDuration(absl::Seconds(lag_seconds)) : "",
                    standby.repository(), standby.last_error()});
  }
  context.is_json ? print_json(array) : print_table(rows);
}

// Returns the selected standbys once `is_done` holds for each. The manager repeats a failed step,
// so an error ends only the wait, and only if `stops_at_error`.
Result<Standbys> wait_for_standbys(const CommandContext& context, const StandbyArguments& arguments,
                                   const Predicate& is_done, bool stops_at_error = false) {
  ProgressLine line;
  int initial_count = 0;
  std::set<std::string> shown_errors;
  const auto show_error = [&](const std::string& error) {
    if (shown_errors.insert(error).second) {
      fmt::print(stderr, "waiting: {}\n", error);
    }
  };
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<Standbys> standbys = send_change(context, arguments, Change::LIST);
    if (!standbys && standbys.error().code == ErrorCode::kUnavailable) {
      show_error(standbys.error().message);
      continue;
    }
    if (!standbys || arguments.is_wait_skipped || std::ranges::all_of(*standbys, is_done)) {
      return standbys;
    }
    initial_count = std::max(initial_count, standbys->size());
    line("waiting", initial_count - standbys->size() + std::ranges::count_if(*standbys, is_done),
         initial_count);
    for (const proto::Standby& standby : *standbys) {
      if (is_done(standby) || standby.last_error().empty()) {
        continue;
      }
      const std::string error =
          fmt::format("standby '{}': {}", standby.name(), standby.last_error());
      if (stops_at_error) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{}. It keeps trying, until `steadydisk standby remove`", error);
      }
      show_error(error);
    }
  }
}

bool has_cut(const proto::Standby& standby) { return standby.cut_unix_seconds() != 0; }

uint64_t draw_requester_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

// The other site may have taken over since the last poll of a standby that is at its demotion.
Result<Standbys> wait_for_conflict_checks(const CommandContext& context,
                                          StandbyArguments arguments) {
  arguments.is_wait_skipped = false;
  StandbyArguments request = arguments;
  request.requester_id = draw_requester_id();
  return wait_for_standbys(context, request, [](const proto::Standby&) { return true; })
      .and_then([&](const Standbys&) {
        const auto poll_deadline = std::chrono::steady_clock::now() + kFirstPollTimeout;
        return wait_for_standbys(context, arguments, [&](const proto::Standby& standby) {
          return !is_at_demotion(standby) || !standby.is_request_pending() ||
                 std::chrono::steady_clock::now() > poll_deadline;
        });
      });
}

// Returns once a poll that has started since this call has found no newer snapshot of that name.
Result<Standbys> wait_for_snapshot(const CommandContext& context, StandbyArguments arguments) {
  fmt::print(stderr, "waiting until the recovery point is '{}'\n", arguments.snapshot);
  arguments.requester_id = draw_requester_id();
  arguments.is_wait_skipped = false;
  return wait_for_standbys(context, arguments, [&](const proto::Standby& standby) {
    // A promotion refuses a paused standby, and names the remedy.
    return has_cut_name(standby, arguments.snapshot) &&
           (!standby.is_request_pending() || standby.is_paused());
  });
}

const proto::Standby* find_standby(const Standbys& standbys, uint64_t id) {
  const auto standby = std::ranges::find(standbys, id, &proto::Standby::id);
  return standby == standbys.end() ? nullptr : &*standby;
}

// A standby also disappears with `standby remove`.
Result<> check_volumes_reverted(const CommandContext& context, const proto::Standby& standby) {
  for (const proto::Standby::Member& member : standby.members()) {
    proto::AdminRequest request;
    request.mutable_list_volumes()->set_name(member.volume());
    const Result<proto::AdminReply> reply = context.send_request(std::move(request));
    if (!reply) {
      return tl::unexpected(reply.error());
    }
    for (const proto::VolumeInfo& volume : reply->volumes()) {
      if (volume.state() == "importing" || volume.state() == "reverting" ||
          volume.is_revert_aborted() ||
          (member.snapshot_epoch() != 0 && volume.revert_epoch() != member.snapshot_epoch())) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "standby '{}' has ended, but volume '{}' is {}, and has not been "
                          "reverted to snapshot '{}'",
                          standby.name(), volume.name(), volume.state(), member.snapshot());
      }
    }
  }
  return {};
}

// The volumes of the newest backup that covers the whole group.
Result<std::vector<std::string>> find_group_members(const CommandContext& context,
                                                    const StandbyArguments& arguments) {
  BackupSelections everything;
  everything.Add();
  const auto page = fetch_backup_pages(context, arguments.repository, everything);
  if (!page) {
    return tl::unexpected(page.error());
  }
  int64_t newest_time = 0;
  std::set<std::string> volumes;
  std::map<std::string, std::set<std::string>> volumes_by_cut;
  for (const proto::BackupInfo& info : page->backups()) {
    if (info.consistency_group() == arguments.consistency_group &&
        info.created_unix_seconds() >= newest_time &&
        (arguments.source_cluster.empty() ||
         arguments.source_cluster == get_lineage_cluster(info.id()))) {
      std::set<std::string>& cut = volumes_by_cut[info.cut_identity()];
      cut.insert(info.volume());
      if (cut.size() >= info.group_volume_count()) {
        newest_time = info.created_unix_seconds();
        volumes = cut;
      }
    }
  }
  if (volumes.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "repository '{}' has no whole backup of consistency group '{}'",
                      arguments.repository, arguments.consistency_group);
  }
  return std::vector<std::string>(volumes.begin(), volumes.end());
}

Result<> start_following(const CommandContext& context, const StandbyArguments& arguments,
                         Change::Action action) {
  const Result<Standbys> added = send_change(context, arguments, action);
  // A backup that follows a demotion must also follow the first poll, or it would be ignored.
  const auto poll_deadline = std::chrono::steady_clock::now() + kFirstPollTimeout;
  const auto is_following = [&](const proto::Standby& standby) {
    return has_cut(standby) && (!standby.is_lag_unknown() || !standby.last_error().empty() ||
                                std::chrono::steady_clock::now() > poll_deadline);
  };
  return added
      .and_then([&](const Standbys&) {
        return !arguments.snapshot.empty()
                   ? wait_for_snapshot(context, arguments)
                   : wait_for_standbys(context, arguments, is_following,
                                       /*stops_at_error=*/action == Change::CREATE);
      })
      .and_then([&](const Standbys& standbys) -> Result<> {
        for (const proto::Standby& standby : *added) {
          if (find_standby(standbys, standby.id()) == nullptr) {
            return make_error(ErrorCode::kNotFound,
                              "another command has removed or promoted standby '{}'",
                              standby.name());
          }
        }
        print_standbys(context, standbys);
        return {};
      });
}

Result<> run_create(const CommandContext& context, StandbyArguments& arguments) {
  return (arguments.consistency_group.empty() ? arguments.volumes
                                              : find_group_members(context, arguments))
      .and_then([&](const std::vector<std::string>& volumes) {
        arguments.volumes = volumes;
        return start_following(context, arguments, Change::CREATE);
      });
}

Result<> run_demote(const CommandContext& context, const StandbyArguments& arguments) {
  return start_following(context, arguments, Change::DEMOTE);
}

// Returns the standbys as they are before their promotion.
Result<Standbys> prepare_promotion(const CommandContext& context,
                                   const StandbyArguments& arguments) {
  if (arguments.snapshot.empty()) {
    return wait_for_conflict_checks(context, arguments);
  }
  return wait_for_standbys(context, arguments, [](const proto::Standby&) { return true; })
      .and_then([&](const Standbys& standbys) -> Result<Standbys> {
        const bool is_refused =
            arguments.is_wait_skipped && !std::ranges::all_of(standbys, [&](const auto& standby) {
              return has_cut_name(standby, arguments.snapshot);
            });
        return is_refused ? standbys : wait_for_snapshot(context, arguments);
      });
}

Result<> run_promote(const CommandContext& context, const StandbyArguments& arguments) {
  const Result<Standbys> listed = prepare_promotion(context, arguments);
  Result<Standbys> promoted = listed.and_then(
      [&](const Standbys&) { return send_change(context, arguments, Change::PROMOTE); });
  if (!promoted) {
    return tl::unexpected(promoted.error());
  }
  for (const proto::Standby& standby : *listed) {
    if (standby.is_lag_unknown() && !standby.last_error().empty()) {
      fmt::print(stderr, "warning: standby '{}' had imported nothing since its demotion: {}\n",
                 standby.name(), standby.last_error());
    }
    // A request that is repeated after a failover omits the promotions that have ended.
    if (find_standby(*promoted, standby.id()) == nullptr) {
      *promoted->Add() = standby;
    }
  }
  Result<> result = wait_for_standbys(context, arguments, [](const proto::Standby&) {
                      return false;
                    }).map([](const Standbys&) {});
  for (const proto::Standby& standby : *promoted) {
    if (result && !arguments.is_wait_skipped) {
      result = check_volumes_reverted(context, standby);
    }
  }
  return result.map(
      [&] { print_standbys(context, *promoted, arguments.is_wait_skipped ? "" : "promoted"); });
}

template <Change::Action kAction>
Result<> run_action(const CommandContext& context, const StandbyArguments& arguments) {
  return send_change(context, arguments, kAction).map([&](const Standbys& standbys) {
    print_standbys(context, standbys);
  });
}

}  // namespace

void add_standby_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group =
      add_command_group(app, "standby", "Keep volumes current with another cluster's backups");
  const auto arguments = std::make_shared<StandbyArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const CLI::Validator validator = make_name_validator();

  CLI::App& create = add_command("create", "Create volumes that follow backups", run_create);
  CLI::App& promote = add_command("promote", "Make standby volumes writable", run_promote);
  CLI::App& demote = add_command("demote", "Snapshot volumes, and make them standbys", run_demote);
  CLI::App& status = add_command("status", "Show the recovery points", run_action<Change::LIST>);
  CLI::App& remove = add_command("remove", "Stop following, and leave the volumes as they are",
                                 run_action<Change::REMOVE>);
  CLI::App& resume =
      add_command("resume", "Continue after a catalog restore", run_action<Change::RESUME>);
  for (CLI::App* command : {&create, &promote, &demote, &status, &remove, &resume}) {
    CLI::Option_group& scope = *command->add_option_group("Volumes");
    scope.add_option("VOLUME", arguments->volumes, "Named alike at both sites")->check(validator);
    scope
        .add_option("--consistency-group", arguments->consistency_group,
                    "Every volume in this group")
        ->check(validator);
    scope.require_option(command == &status ? 0 : 1, 1);
  }
  for (CLI::App* command : {&create, &demote}) {
    command->add_option("--repository", arguments->repository, "Has the other cluster's backups")
        ->required()
        ->check(validator);
    command
        ->add_option("--source-cluster", arguments->source_cluster,
                     "The second part of a backup's id, if several clusters use these names")
        ->check(validator);
    add_duration_option(*command, "--max-lag", arguments->max_lag,
                        "An older recovery point is overdue; default: 60s");
  }
  for (CLI::App* command : {&create, &promote, &demote}) {
    command->add_flag("--no-wait", arguments->is_wait_skipped, "Return once the change is saved");
  }
  demote
      .add_option("--from", arguments->snapshot,
                  "The source's snapshot that replaces the contents, even if it may be older")
      ->type_name("SNAPSHOT")
      ->check(validator)
      ->excludes("--no-wait");
  promote
      .add_option("--at", arguments->snapshot,
                  "First import the source's newest snapshot of this name")
      ->type_name("SNAPSHOT")
      ->check(validator);
}

}  // namespace steadydisk
