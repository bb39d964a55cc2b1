#include "manager/tasks/standby_requests.h"

#include <algorithm>
#include <string>
#include <vector>

#include "access/request_descriptor.h"
#include "catalog/record_limits.h"
#include "control/job_description.h"
#include "control/standby_rules.h"
#include "manager/jobs/job_context.h"
#include "manager/jobs/job_rules.h"
#include "manager/state/names.h"
#include "manager/state/volume_guards.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/snapshot_scheduler.h"

namespace steadydisk {
namespace {

using Change = proto::ChangeStandbys;
using Entries = std::vector<StandbyEntry*>;

constexpr size_t kMaxStandbyCount = 20'000;
constexpr uint64_t kMaxLagSeconds = uint64_t{366} * 24 * 3600;
constexpr size_t kMaxClusterLength = 16;
constexpr Duration kSnapshotRequestTimeout = 5s;
constexpr size_t kMaxRequesterCount = 100;

Result<> check_new_member(const AdminContext& context, const proto::Standby& standby,
                          const proto::Standby::Member& member) {
  const std::string& name = member.volume();
  if (context.jobs->standbys.find_by_volume(name) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' is a standby already", name);
  }
  if (standby.state() != proto::Standby::DEMOTING) {
    if (context.state.find_volume(name) != nullptr) {
      return make_error(ErrorCode::kAlreadyExists,
                        "volume '{}' already exists; `standby demote` makes it a standby", name);
    }
    return validate_owned_name("volume", name);
  }
  return find_ready_volume(context.state, name)
      .and_then([&](const VolumeState* volume) -> Result<> {
        const proto::VolumeRecord& record = volume->record;
        if (!record.gateway().empty()) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "volume '{}' is attached to gateway '{}'; detach it first", name,
                            record.gateway());
        }
        if (record.consistency_group() != standby.consistency_group()) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "volume '{}' needs --consistency-group {}", name,
                            record.consistency_group());
        }
        // The snapshot must follow the last write of a former attachment.
        if (record.is_fence_pending() || volume->snapshots.contains(member.snapshot())) {
          return make_error(ErrorCode::kUnavailable,
                            "volume '{}' has just been detached or demoted; try again", name);
        }
        return check_standby_name_not_lost(record).and_then(
            [&] { return check_volume_is_idle(*volume); });
      });
}

// One for a consistency group, and otherwise one for each volume.
std::vector<proto::Standby> make_standbys(const AdminContext& context, const Change& change,
                                          const std::vector<std::string>& names) {
  const bool is_demotion = change.action() == Change::DEMOTE;
  const std::string& group = change.consistency_group();
  std::vector<proto::Standby> standbys;
  for (const std::string& name : names) {
    proto::Standby& standby =
        group.empty() || standbys.empty() ? standbys.emplace_back() : standbys.back();
    standby.set_name(group.empty() ? name : group);
    standby.set_consistency_group(group);
    standby.set_repository(change.repository());
    standby.set_source_cluster(change.source_cluster());
    standby.set_max_lag_seconds(change.max_lag_seconds());
    standby.set_state(is_demotion ? proto::Standby::DEMOTING : proto::Standby::FOLLOWING);
    standby.add_members()->set_volume(name);
  }
  const int64_t now = context.get_unix_seconds();
  // Two sites can demote in the same second.
  const std::string snapshot = fmt::format("{}-{}", make_snapshot_name("demoted", now),
                                           format_lineage_cluster(context.state.get_cluster_id()));
  for (proto::Standby& standby : standbys) {
    standby.set_created_unix_seconds(now);
    for (proto::Standby::Member& member : *standby.mutable_members()) {
      member.set_snapshot(is_demotion ? snapshot : "");
    }
  }
  return standbys;
}

Result<> check_new_group(const AdminContext& context, const Change& change) {
  const std::string& group = change.consistency_group();
  if (group.empty()) {
    return {};
  }
  const bool exists = !context.state.list_consistency_group(group).empty();
  if (change.action() == Change::DEMOTE) {
    return exists
               ? Result<>()
               : make_error(ErrorCode::kNotFound, "consistency group '{}' does not exist", group);
  }
  if (exists || context.jobs->standbys.find_by_consistency_group(group) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "consistency group '{}' already exists", group);
  }
  if (change.volumes_size() > static_cast<int>(kMaxConsistencyGroupSize)) {
    return make_error(ErrorCode::kInvalidArgument, "a consistency group has at most {} volumes",
                      kMaxConsistencyGroupSize);
  }
  return validate_owned_name("consistency group", group);
}

// The other site could take such a backup of outdated contents for the successor of its own.
void cancel_backups(const AdminContext& context, const proto::Standby& standby) {
  for (const proto::Standby::Member& member : standby.members()) {
    const VolumeId id = context.state.find_volume(member.volume())->record.id();
    for (JobEntry* entry : context.jobs->queue.list_volume_jobs(id)) {
      if (entry->record.job().has_backup() &&
          entry->record.job().repository() == standby.repository()) {
        cancel_job(*context.jobs, *entry, "it was cancelled by `standby demote`");
      }
    }
  }
}

// Returns true if `change` selects a volume of a standby that a catalog restore has lost.
bool release_lost_standbys(ClusterState& state, const Change& change) {
  std::vector<VolumeState*> volumes = state.list_consistency_group(change.consistency_group());
  for (const std::string& name : change.volumes()) {
    volumes.push_back(state.find_volume(name));
  }
  std::erase_if(volumes, [](const VolumeState* volume) {
    return volume == nullptr || !volume->record.is_lost_standby();
  });
  for (VolumeState* volume : volumes) {
    volume->record.clear_is_lost_standby();
    state.save_volume(*volume);
  }
  return !volumes.empty();
}

Result<> add_standbys(const AdminContext& context, const Change& change) {
  std::vector<std::string> names(change.volumes().begin(), change.volumes().end());
  for (const VolumeState* volume :
       context.state.list_consistency_group(change.consistency_group())) {
    names.push_back(volume->record.name());
  }
  std::ranges::sort(names);
  std::vector<proto::Standby> standbys = make_standbys(context, change, names);
  if (change.max_lag_seconds() == 0 || change.max_lag_seconds() > kMaxLagSeconds ||
      change.source_cluster().size() > kMaxClusterLength) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "max_lag_seconds={} must be from 1 to {}, and the source cluster have at most "
        "{} digits",
        change.max_lag_seconds(), kMaxLagSeconds, kMaxClusterLength);
  }
  if (context.jobs->standbys.get_entries().size() + standbys.size() > kMaxStandbyCount) {
    return make_error(ErrorCode::kFailedPrecondition, "a cluster has at most {} standbys",
                      kMaxStandbyCount);
  }
  Result<> result = context.jobs->repositories.find_repository(change.repository())
                        .and_then([&](const auto*) { return check_new_group(context, change); })
                        .and_then([&] { return validate_name_list(names); });
  for (const proto::Standby& standby : standbys) {
    for (const proto::Standby::Member& member : standby.members()) {
      result = result.and_then([&] { return check_new_member(context, standby, member); });
    }
  }
  return result.map([&] {
    for (proto::Standby& standby : standbys) {
      standby.set_id(context.state.allocate_id());
      if (standby.state() == proto::Standby::DEMOTING) {
        cancel_backups(context, standby);
      }
      context.jobs->standbys.add_standby(standby);
    }
    release_lost_standbys(context.state, change);
  });
}

// Unless `is_strict`, it omits the names that are not those of standbys.
Result<Entries> select_standbys(StandbyTable& table, const Change& change, bool is_strict) {
  Entries entries;
  const std::string& group = change.consistency_group();
  if (StandbyEntry* entry = table.find_by_consistency_group(group)) {
    return Entries{entry};
  }
  if (is_strict && (!group.empty() || change.volumes().empty())) {
    return make_error(ErrorCode::kNotFound, "consistency group '{}' is not a standby", group);
  }
  for (const std::string& name : change.volumes()) {
    StandbyEntry* entry = table.find_by_volume(name);
    if (is_strict && entry == nullptr) {
      return make_error(ErrorCode::kNotFound, "volume '{}' is not a standby", name);
    }
    if (is_strict && !entry->record.consistency_group().empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' needs --consistency-group {}",
                        name, entry->record.consistency_group());
    }
    if (entry != nullptr) {
      entries.push_back(entry);
    }
  }
  if (group.empty() && change.volumes().empty()) {
    for (auto& [id, entry] : table.get_entries()) {
      entries.push_back(&entry);
    }
  }
  std::ranges::sort(entries, {}, [](const StandbyEntry* entry) { return entry->record.id(); });
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  return entries;
}

// A poll reports only at its end, so an import is the only sign of what a running one has found.
bool has_begun_import(ClusterState& state, const proto::Standby& standby) {
  return std::ranges::any_of(standby.members(), [&](const proto::Standby::Member& member) {
    const VolumeState* volume = state.find_volume(member.volume());
    return volume != nullptr && (volume->record.has_import_state() ||
                                 volume->record.snapshot_epoch() > member.demotion_epoch());
  });
}

// A demotion's contents can be of any age, so only a recent poll can show that they are the newest.
Result<> check_demotion_is_current(const JobContext& jobs, const StandbyEntry& entry) {
  const proto::Standby& record = entry.record;
  if (Result<> conflict_check = check_no_conflict(record); !conflict_check) {
    return conflict_check;
  }
  if (jobs.leader.get_time() < entry.conflict_check_expiry_time &&
      !has_begun_import(jobs.leader.state, record)) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "standby '{}' has the contents of its demotion, and the other site may have "
      "backed up newer ones: {}. Promote it with --at and that site's snapshot to "
      "import that, or with --at {} to keep them",
      record.name(),
      entry.last_error.empty() ? "no recent poll of the repository has ended" : entry.last_error,
      record.members(0).snapshot());
}

Result<> check_promotable(const JobContext& jobs, const StandbyEntry& entry,
                          const std::string& expected_snapshot) {
  const StandbyTable& table = jobs.standbys;
  const proto::Standby& record = entry.record;
  if (!expected_snapshot.empty() && !has_cut_name(record, expected_snapshot)) {
    return make_error(
        ErrorCode::kFailedPrecondition, "standby '{}' is at snapshot '{}', expected '{}'{}",
        record.name(),
        is_at_demotion(record) ? record.members(0).snapshot() : record.source_snapshot(),
        expected_snapshot,
        is_at_demotion(record) ? "; without --no-wait, the command imports that snapshot" : "");
  }
  if (record.is_paused()) {
    return make_error(ErrorCode::kFailedPrecondition, "standby '{}' was not promoted: {}",
                      record.name(), table.describe_standby(entry).last_error());
  }
  for (const proto::Standby::Member& member : record.members()) {
    if (table.find_cut_snapshot(member) == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition, "standby '{}' has no recovery point yet",
                        record.name());
    }
  }
  return expected_snapshot.empty() && is_at_demotion(record) &&
                 record.state() != proto::Standby::PROMOTING
             ? check_demotion_is_current(jobs, entry)
             : Result<>();
}

// The job's worker gets no further request accepted, and a promotion's revert fences its writes.
void cancel_step(JobQueue& queue, StandbyEntry& entry) {
  entry.lifetime.reset();
  if (JobEntry* job = queue.find_job(entry.job_id)) {
    queue.finish_job(*job, {});
  }
  entry.is_step_running = false;
  entry.next_step_time = {};
  entry.last_error.clear();
  entry.failure_count = 0;
}

Result<> change_existing_standbys(JobContext& jobs, const Change& change, const Entries& entries) {
  for (const StandbyEntry* entry : entries) {
    if (Result<> promotable = check_promotable(jobs, *entry, change.expected_source_snapshot());
        !promotable && change.action() == Change::PROMOTE) {
      return promotable;
    }
    // Its revert may have been accepted, and would then overwrite the volume's next user.
    if (change.action() == Change::REMOVE && entry->is_step_running &&
        entry->record.state() == proto::Standby::PROMOTING) {
      return make_error(ErrorCode::kUnavailable, "standby '{}' is being promoted; try again",
                        entry->record.name());
    }
  }
  for (StandbyEntry* entry : entries) {
    if (change.action() == Change::REMOVE) {
      cancel_step(jobs.queue, *entry);
      jobs.standbys.erase_standby(*entry);
      continue;
    }
    if (change.action() == Change::PROMOTE && entry->record.state() != proto::Standby::PROMOTING) {
      cancel_step(jobs.queue, *entry);
      entry->record.set_state(proto::Standby::PROMOTING);
    }
    if (entry->record.is_paused()) {
      entry->record.set_resume_snapshot(
          make_snapshot_name("resumed", jobs.leader.get_unix_seconds()));
    }
    entry->record.clear_is_paused();
    jobs.standbys.save_standby(*entry);
  }
  return {};
}

// An attachment proves that the restored catalog has lost a promotion.
Result<> check_resumable(const AdminContext& context, const Entries& entries) {
  for (const StandbyEntry* entry : entries) {
    for (const proto::Standby::Member& member : entry->record.members()) {
      if (const VolumeState* volume = context.state.find_volume(member.volume());
          volume != nullptr && !volume->record.gateway().empty()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "volume '{}' is attached, so it has been promoted; run `steadydisk "
                          "standby remove`",
                          member.volume());
      }
    }
  }
  return {};
}

// Empty unless `change` only names the source of standbys that have been demoted already.
Entries select_repeated_demotions(StandbyTable& table, const Change& change) {
  Entries entries = select_standbys(table, change, /*is_strict=*/true).value_or(Entries());
  const bool is_repeated =
      (!change.source_cluster().empty() || !change.requested_snapshot().empty()) &&
      change.source_cluster().size() <= kMaxClusterLength &&
      std::ranges::all_of(entries, [&](const StandbyEntry* entry) {
        const proto::Standby& record = entry->record;
        return record.repository() == change.repository() &&
               record.state() != proto::Standby::PROMOTING &&
               (is_at_demotion(record) || change.source_cluster().empty() ||
                change.source_cluster() == get_lineage_cluster(record.members(0).backup_id()));
      });
  return is_repeated ? entries : Entries();
}

void set_source_cluster(JobContext& jobs, StandbyEntry& entry, const std::string& cluster) {
  proto::Standby& record = entry.record;
  if (cluster.empty() || cluster == record.source_cluster() || !is_at_demotion(record)) {
    return;
  }
  if (!record.source_cluster().empty()) {
    record.clear_baseline();  // It has only the former cluster.
  }
  cancel_step(jobs.queue, entry);
  entry.has_poll_succeeded = false;
  entry.conflict_check_expiry_time = {};
  record.set_source_cluster(cluster);
  jobs.standbys.save_standby(entry);
}

Result<> request_snapshot(const AdminContext& context, const Change& change, StandbyEntry& entry) {
  const std::string& snapshot = change.requested_snapshot();
  if (snapshot.empty()) {
    if (change.requester_id() != 0 && is_at_demotion(entry.record)) {
      entry.conflict_check = ConflictCheck::kRequested;
      entry.conflict_check_expiry_time = {};
      entry.next_step_time = {};
    }
    return {};
  }
  SnapshotRequest& request = entry.request;
  const std::string current = context.jobs->standbys.get_requested_snapshot(entry);
  if (!current.empty() && current != snapshot) {
    return make_error(ErrorCode::kUnavailable,
                      "another command waits until standby '{}' is at snapshot '{}'",
                      entry.record.name(), current);
  }
  if (current.empty() || request.requester_ids.size() > kMaxRequesterCount) {
    request.requester_ids.clear();
  }
  request.snapshot = snapshot;
  request.expiry_time = context.get_time() + kSnapshotRequestTimeout;
  if (request.requester_ids.insert(change.requester_id()).second) {
    ++request.number;
    entry.next_step_time = {};
  }
  if (request.passed_number == request.number && !has_cut_name(entry.record, snapshot)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "standby '{}' is at snapshot '{}', and has passed snapshot '{}'; promote it "
                      "without --at, or use `backup restore` for the earlier contents",
                      entry.record.name(), entry.record.source_snapshot(), snapshot);
  }
  return {};
}

Result<> apply_change(const AdminContext& context, const Change& change) {
  if (!Change::Action_IsValid(change.action())) {
    return make_error(ErrorCode::kUnsupportedVersion, "this manager does not know action={}",
                      static_cast<int>(change.action()));
  }
  if (change.action() == Change::DEMOTE) {
    const Entries entries = select_repeated_demotions(context.jobs->standbys, change);
    for (StandbyEntry* entry : entries) {
      set_source_cluster(*context.jobs, *entry, change.source_cluster());
    }
    return entries.empty() ? add_standbys(context, change) : Result<>();
  }
  if (change.action() == Change::CREATE) {
    return add_standbys(context, change);
  }
  const bool has_released =
      change.action() == Change::REMOVE && release_lost_standbys(context.state, change);
  return select_standbys(context.jobs->standbys, change, /*is_strict=*/!has_released)
      .and_then([&](const Entries& entries) {
        return (change.action() == Change::RESUME ? check_resumable(context, entries) : Result<>())
            .and_then([&] { return change_existing_standbys(*context.jobs, change, entries); });
      });
}

bool may_change_contents(const proto::AdminRequest& request) {
  return request.has_create_volumes() || request.has_delete_volumes() ||
         request.has_resize_volume() || request.has_set_consistency_group() ||
         request.has_create_snapshots() || request.has_revert_volumes() ||
         request.has_abort_reverts() || request.has_change_import();
}

}  // namespace

Result<> change_standbys(const AdminContext& context, const proto::AdminRequest& request,
                         proto::AdminReply& reply) {
  const Change& change = request.change_standbys();
  // Like a deletion, a change that is repeated after a failover would find nothing to do.
  if (change.action() != Change::LIST &&
      context.state.find_deletion(request.request_id()) == nullptr) {
    if (Result<> applied = apply_change(context, change); !applied) {
      return applied;
    }
    context.state.add_deletion(request.request_id());
  }
  return select_standbys(context.jobs->standbys, change, /*is_strict=*/false)
      .and_then([&](const Entries& entries) -> Result<> {
        for (StandbyEntry* entry : entries) {
          if (change.action() == Change::LIST) {
            if (Result<> requested = request_snapshot(context, change, *entry); !requested) {
              return requested;
            }
          }
          *reply.add_standbys() = context.jobs->standbys.make_listing(*entry);
        }
        return {};
      });
}

Result<> check_no_standby_is_changed(const JobContext& jobs, const proto::AdminRequest& request) {
  const JobEntry* sender = jobs.queue.find_attempt(request.job_attempt_id());
  if (jobs.standbys.get_entries().empty() || !may_change_contents(request) ||
      (sender != nullptr && sender->record.job().has_standby())) {
    return {};
  }
  for (const RequestSubject& subject : describe_request(request).subjects) {
    if (subject.scope == RequestSubject::Scope::kConsistencyGroup &&
        jobs.standbys.find_by_consistency_group(subject.name) != nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "consistency group '{}' is a standby; promote it first", subject.name);
    }
    if (subject.scope == RequestSubject::Scope::kVolume && !subject.snapshot) {
      if (Result<> writable = jobs.standbys.check_not_standby(subject.name); !writable) {
        return writable;
      }
    }
  }
  return {};
}

}  // namespace steadydisk
