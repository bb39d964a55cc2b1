#include "manager/tasks/admin_service.h"

#include <algorithm>

#include "access/manager_policy.h"
#include "access/tenant_policy.h"
#include "manager/jobs/worker_access.h"
#include "manager/registry/cluster_version.h"
#include "manager/state/names.h"
#include "manager/state/volume_reports.h"
#include "manager/tasks/attachment_tasks.h"
#include "manager/tasks/backup_requests.h"
#include "manager/tasks/consistency_group_task.h"
#include "manager/tasks/former_clients.h"
#include "manager/tasks/gateway_fence_task.h"
#include "manager/tasks/job_requests.h"
#include "manager/tasks/key_tasks.h"
#include "manager/tasks/limit_tasks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/migration_tasks.h"
#include "manager/tasks/node_tasks.h"
#include "manager/tasks/orchestrator_requests.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/resize_task.h"
#include "manager/tasks/retention_tasks.h"
#include "manager/tasks/revert_tasks.h"
#include "manager/tasks/snapshot_protection.h"
#include "manager/tasks/snapshot_tasks.h"
#include "manager/tasks/standby_requests.h"
#include "manager/tasks/upgrade_tasks.h"
#include "manager/tasks/volume_tasks.h"
#include "wire/frame.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxOperations = 4096;
constexpr int kMaxOperationsPerTenant = 256;
// One operation runs 256 tasks at a time, or 2 for each node if that is more.
constexpr size_t kMinTaskWindow = 256;
constexpr size_t kWindowTasksPerNode = 2;
// Each task costs its nodes and its gateway some work, so a large request starts them evenly:
// 1,000 a second, or 4 for each node if that is more. See journal/fleet-scale.md.
constexpr int64_t kMinTasksPerSecond = 1000;
constexpr int64_t kTasksPerSecondPerNode = 4;
// Under foreground load, a snapshot's commits are also limited to this share of the nodes' threads.
// Unlike the nodes' own background steps, they do not yield to requests.
constexpr int kCommitThreadPercent = 2;
// A commit takes its three nodes this long together, as a write does.
constexpr Duration kCommitThreadTime = 200us;
// The manager, etcd and a gateway do not grow with the nodes, so the commits are also limited to
// 1,200 a second in all, unless the request would then take longer than kMaxPacedDuration.
constexpr Duration kClusterCommitInterval = Duration(1s) / 1200;
constexpr Duration kMaxPacedDuration = 4min;
// The groups of one volume commit together, so a longer wait after a large one would gain nothing.
constexpr Duration kMaxStartInterval = 100ms;
// A deletion of snapshots is this much slower while another request has tasks to start.
constexpr int kDeletionSlowdown = 8;
constexpr Duration kMaxStartBurst = 50ms;
// Repairs can keep the catalog's backlog at its limit for a long time. This many tasks start
// nevertheless each time that backlog is stored, which is about a quarter of the changes.
constexpr size_t kMaxBackloggedStarts = 32;
constexpr Duration kProgressSampleInterval = 250ms;
// Polling slows down while nothing ends.
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kPollIntervalPerTask = 10us;  // Keeps polling a small share of the CPU.
constexpr Duration kMaxPollInterval = 50ms;
// Each poll causes catalog transactions and updates of gateways, so a large request's tasks share
// them. With polls every millisecond, the manager and etcd use a core at any rate.
constexpr Duration kLargeRequestPollInterval = 25ms;

Result<> get_result(const proto::AdminReply& reply) {
  const proto::Failure& failure = reply.failure();
  return reply.has_failure()
             ? make_error(static_cast<ErrorCode>(failure.code()), "{}", failure.message())
             : Result<>();
}

}  // namespace

AdminService::AdminService(const AdminContext& context, const FailureDetector& detector)
    : context_(context),
      status_(context_, detector, [this] { return get_backup_status(context_); }),
      scheduler_(context_, make_executor()),
      timer_(context.runtime.loop) {
  context_.ledger = &ledger_;
  context_.scheduler = &scheduler_;
  context_.jobs = &jobs_;
  context_.dispatcher = &dispatcher_;
}

RequestExecutor AdminService::make_executor() {
  return [this](proto::AdminRequest request, Callback<Result<>> on_done) {
    request.set_request_id(context_.runtime.get_random("admin_service").draw_bits() | 1);
    auto on_reply = [on_done = std::move(on_done)](const auto& reply) mutable {
      on_done(get_result(reply));
    };
    start_operation({.on_reply = std::move(on_reply)}, request);
  };
}

void AdminService::handle_request(ConnectionId id, proto::AdminRequest request) {
  // A deposed leader must not answer from its old catalog. An old clock only causes a refusal.
  if (!request.has_get_catalog_clock()) {
    context_.state.get_writer().confirm_leadership();
  }
  if (request.has_get_status()) {
    status_.handle_request(id, request);
    return;
  }
  const Result<> timely = check_request_delay(request, context_.get_time());
  if (const Result<> result = timely.and_then([&] { return admit_request(id, request); });
      !result) {
    Operation refusal{.connection_id = id, .first_error = result.error()};
    refusal.reply.set_request_id(request.request_id());
    if (!timely) {
      *refusal.reply.mutable_catalog_clock() =
          read_catalog_clock(context_.state, context_.get_time());
    }
    send_reply(refusal);
  }
}

Result<> AdminService::admit_request(ConnectionId id, proto::AdminRequest& request) {
  // The nodes would refuse the data connections that follow these requests.
  if (request.has_access_snapshots() || request.has_change_import() ||
      request.has_locate_volume()) {
    if (Result<> result = check_peer_version(context_, id); !result) {
      return result;
    }
  }
  if (request.has_attach_volumes() || request.has_migrate_volumes() ||
      request.has_change_import()) {
    if (Result<> result =
            require_cluster_version(context_, kMinServingVersion, "a volume's writer");
        !result) {
      return result;
    }
  }
  // The ledger would store the reply, and so the plaintext key, in etcd.
  if (request.has_unwrap_key() && !request.retry_key().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "unwrap_key does not support a retry_key");
  }
  const bool is_change = !describe_request(request).is_read_only();
  if (is_change && !request.has_issue_clock()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the request with body_case={} is unknown, or is a change without an "
                      "issue_clock; use the managers' release of steadydisk",
                      static_cast<int>(request.body_case()));
  }
  const PeerIdentity* peer = context_.server.find_identity(id);
  if (request.job_attempt_id() != 0) {
    if (Result<> permitted = authorize_job_request(jobs_, peer, request); !permitted) {
      return permitted;
    }
  }
  if (Result<> unchanged = check_no_standby_is_changed(jobs_, request); !unchanged) {
    return unchanged;
  }
  const PeerIdentity caller =
      peer != nullptr ? identify_caller(*peer, request) : PeerIdentity{PeerRole::kAdmin};
  const std::string tenant = caller.role == PeerRole::kProvisioner ? caller.name : "";
  if (!tenant.empty()) {
    if (std::ranges::count(operations_, tenant, &Operation::tenant) >= kMaxOperationsPerTenant) {
      return make_error(ErrorCode::kUnavailable, "tenant '{}' is already running {} requests",
                        tenant, kMaxOperationsPerTenant);
    }
    restrict_listing(tenant, request);
  }
  if (!request.retry_key().empty() && is_change) {
    return ledger_.handle_request(id, caller, request, [&](const auto& attempt, auto on_reply) {
      start_operation({.tenant = tenant, .on_reply = std::move(on_reply)}, attempt);
    });
  }
  for (Operation& operation : operations_) {
    if (request.request_id() != 0 && operation.reply.request_id() == request.request_id() &&
        operation.tenant == tenant) {
      operation.connection_id = id;
      return {};
    }
  }
  start_operation({.connection_id = id, .tenant = tenant}, request);
  return {};
}

void AdminService::start_operation(Operation operation, const proto::AdminRequest& request) {
  operation.reply.set_request_id(request.request_id());
  operation.is_snapshot_deletion = request.has_delete_snapshots();
  operation.is_listing = request.has_list_volumes() && request.list_volumes().name().empty();
  const RequestDescriptor descriptor = describe_request(request);
  if (descriptor.is_read_only()) {
    operation.reply.set_revision(context_.state.get_next_id());
  }
  if (const Result<> found = check_subject_id(context_.state, request, descriptor); !found) {
    if (!request.delete_volumes().if_exists() && !request.delete_snapshots().if_exists()) {
      operation.first_error = found.error();
    }
  } else if (Result<AdminTasks> tasks =
                 recent_deletions_
                     .order_request(context_.state, request, descriptor, !operation.tenant.empty(),
                                    context_.get_time())
                     .and_then(
                         [&] { return check_request_order(context_.state, request, descriptor); })
                     .and_then([&] { return plan_request(request, operation.reply); })) {
    operation.deferred_stamp_ids = stamp_subjects(context_.state, request, descriptor);
    operation.tasks = std::move(*tasks);
  } else {
    operation.first_error = tasks.error();
  }
  if (operation.tasks.empty()) {
    send_reply(operation);
    return;
  }
  for (size_t index = 0; operation.is_snapshot_deletion && index < operation.tasks.size();
       ++index) {
    for (const VolumeId volume_id : operation.tasks[index]->list_snapshot_volumes()) {
      operation.deletion_indexes.emplace(volume_id, index);
    }
  }
  operations_.push_back(std::move(operation));
  last_progress_time_ = context_.get_time();
  timer_.start(0ns, [this] { poll_operations(); });
}

Result<AdminTasks> AdminService::plan_request(const proto::AdminRequest& request,
                                              proto::AdminReply& reply) {
  if (operations_.size() >= kMaxOperations) {
    return make_error(ErrorCode::kUnavailable, "the manager is already running {} requests",
                      operations_.size());
  }
  const auto make_no_tasks = [] { return AdminTasks{}; };
  switch (request.body_case()) {
    case proto::AdminRequest::kCreateVolumes:
      return plan_volume_creation(context_, request.create_volumes(), request.request_id());
    case proto::AdminRequest::kDeleteVolumes:
      return plan_volume_deletion(context_, request, reply);
    case proto::AdminRequest::kAttachVolumes:
      return plan_attachment(context_, request.attach_volumes());
    case proto::AdminRequest::kDetachVolumes:
      return plan_detachment(context_, request.detach_volumes());
    case proto::AdminRequest::kCreateSnapshots:
      return plan_snapshot_creation(context_, request, reply);
    case proto::AdminRequest::kDeleteSnapshots:
      return plan_snapshot_deletion(context_, request.delete_snapshots(), request.request_id());
    case proto::AdminRequest::kRevertVolumes:
      return plan_revert(context_, request.revert_volumes(), request.request_id(), reply);
    case proto::AdminRequest::kAbortReverts:
      return plan_revert_abort(context_, request.abort_reverts(), reply);
    case proto::AdminRequest::kMigrateVolumes:
      return plan_migration(context_, request.migrate_volumes());
    case proto::AdminRequest::kFenceGateway:
      return plan_gateway_fence(context_, request.fence_gateway());
    case proto::AdminRequest::kForgetClients:
      return plan_client_forgetting(context_, request.forget_clients());
    case proto::AdminRequest::kResizeVolume:
      return plan_resize(context_, request.resize_volume());
    case proto::AdminRequest::kSetConsistencyGroup:
      return plan_consistency_group_change(context_, request.set_consistency_group());
    case proto::AdminRequest::kLimitVolumes:
      return plan_limit_change(context_, request);
    case proto::AdminRequest::kChangeNodes:
      return plan_node_change(context_, request);
    case proto::AdminRequest::kCheckNodeStop:
      return plan_stop_check(context_, request.check_node_stop());
    case proto::AdminRequest::kLocateVolume:
      return locate_volume(context_.state, request.locate_volume(), reply).map(make_no_tasks);
    case proto::AdminRequest::kAccessSnapshots:
      return access_snapshots(context_, request.access_snapshots(), reply)
          .map([&] { holds_.record_renewal(request.access_snapshots()); })
          .map(make_no_tasks);
    case proto::AdminRequest::kProtectSnapshots:
      return protect_snapshots(context_, request.protect_snapshots()).map([&] {
        return plan_retention_evidence(context_, request.protect_snapshots());
      });
    case proto::AdminRequest::kChangeImport:
      return plan_import_change(context_, request);
    case proto::AdminRequest::kChangeSchedules:
      return scheduler_.change_schedules(request, reply).map([&] {
        return plan_retention_evidence(context_, request.change_schedules());
      });
    case proto::AdminRequest::kChangeRepositories:
      return plan_repository_change(context_, request, reply);
    case proto::AdminRequest::kStartJobs:
      return plan_job_start(context_, request, reply);
    case proto::AdminRequest::kListJobs:
      return fill_job_listing(context_, request.list_jobs().batch_id(), reply).map(make_no_tasks);
    case proto::AdminRequest::kCancelJobs:
      return cancel_jobs(context_, request.cancel_jobs().batch_id(), reply).map(make_no_tasks);
    case proto::AdminRequest::kChangeStandbys:
      return change_standbys(context_, request, reply)
          .map([&] { standby_driver_.schedule_step(); })
          .map(make_no_tasks);
    case proto::AdminRequest::kListBackups:
      return plan_backup_listing(context_, request.list_backups());
    case proto::AdminRequest::kListVolumes:
      return plan_volume_listing(context_, request.list_volumes(), reply);
    case proto::AdminRequest::kListSnapshots:
      return list_snapshots(context_.state, request.list_snapshots(), reply).map(make_no_tasks);
    case proto::AdminRequest::kListLateWrites:
      return list_late_requests(context_.state, request.list_late_writes().volume(),
                                &VolumeStatistics::late_writes, *reply.mutable_late_writes())
          .map(make_no_tasks);
    case proto::AdminRequest::kListLateReads:
      return list_late_requests(context_.state, request.list_late_reads().volume(),
                                &VolumeStatistics::late_reads, *reply.mutable_late_reads())
          .map(make_no_tasks);
    case proto::AdminRequest::kListVolumeCounters:
      return list_volume_counters(context_.state, request.list_volume_counters(),
                                  context_.get_time(), reply)
          .map(make_no_tasks);
    case proto::AdminRequest::kChangeTenant:
      return tenants_.change_tenant(request).map(make_no_tasks);
    case proto::AdminRequest::kListTenants:
      return plan_tenant_listing(context_, request.list_tenants().name());
    case proto::AdminRequest::kFinalizeUpgrade:
      return plan_upgrade_finalization(context_, request.finalize_upgrade());
    case proto::AdminRequest::kGetCatalogClock:
      *reply.mutable_catalog_clock() = read_catalog_clock(context_.state, context_.get_time());
      return AdminTasks{};
    case proto::AdminRequest::kUnwrapKey:
      return plan_key_unwrapping(context_, request);
    case proto::AdminRequest::kRotateKeys:
      return plan_key_rotation(context_, request.rotate_keys());
    case proto::AdminRequest::kGetKeyStatus:
      *reply.mutable_key_status() = get_key_status(context_);
      return AdminTasks{};
    case proto::AdminRequest::kLabelVolume:
      return label_volume(context_, request.label_volume(), reply);
    case proto::AdminRequest::kShareSnapshots:
      return share_snapshots(context_, request.share_snapshots()).map(make_no_tasks);
    case proto::AdminRequest::kListGateways:
      list_gateways(context_.state, reply);
      return AdminTasks{};
    case proto::AdminRequest::kGetCapacity:
      return get_capacity(context_.state, request.get_capacity(), reply).map(make_no_tasks);
    case proto::AdminRequest::kGetStatus:
    case proto::AdminRequest::BODY_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kUnsupportedVersion, "plan_request: body_case={} is not supported",
                    static_cast<int>(request.body_case()));
}

void AdminService::poll_operations() {
  int64_t running_count = 0;
  const bool should_deletions_yield = std::ranges::any_of(operations_, [](const Operation& other) {
    return !other.is_snapshot_deletion && other.started_count < other.tasks.size();
  });
  for (auto operation = operations_.begin(); operation != operations_.end();) {
    const bool should_yield = should_deletions_yield && operation->is_snapshot_deletion;
    advance_operation(*operation, should_yield ? kDeletionSlowdown : 1);
    running_count += std::ssize(operation->running);
    if (operation->running.empty() && operation->started_count == operation->tasks.size()) {
      send_reply(*operation);
      operation = operations_.erase(operation);
    } else {
      ++operation;
    }
  }
  if (!operations_.empty()) {
    // Rotating shares the catalog's capacity between operations.
    operations_.splice(operations_.end(), operations_, operations_.begin());
    const Duration idle_time = context_.get_time() - last_progress_time_;
    const bool are_all_large = std::ranges::all_of(operations_, [](const Operation& operation) {
      return operation.tasks.size() > kMinTaskWindow;
    });
    timer_.start(
        std::clamp(std::max(idle_time / 8, running_count * kPollIntervalPerTask),
                   are_all_large ? kLargeRequestPollInterval : kMinPollInterval, kMaxPollInterval),
        [this] { poll_operations(); });
  }
}

void AdminService::advance_operation(Operation& operation, int slowdown) {
  const Instant now = context_.get_time();
  operation.running.remove_if([&](RunningTask& running) {
    return advance_task(operation, *running.task, is_task_expired(operation, running));
  });
  // A node reports a background rate only while it has foreground load.
  const bool has_foreground_load =
      operation.started_count + 1 < operation.tasks.size() &&
      std::ranges::any_of(context_.state.get_nodes(), [](const NodeState& node) {
        return node.is_up() && node.statistics.background_rate_bytes_per_second() > 0;
      });
  Instant& next_start_time = operation.is_listing ? next_listing_time_ : operation.next_start_time;
  next_start_time = std::max(next_start_time, now - kMaxStartBurst);
  have_nodes_reported_ = have_nodes_reported_ || !context_.state.has_unreported_node();
  while (have_nodes_reported_ && operation.started_count < operation.tasks.size() &&
         next_start_time <= now &&
         operation.running.size() <
             std::max(kMinTaskWindow, kWindowTasksPerNode * context_.state.get_nodes().size()) &&
         acquire_catalog_share()) {
    const size_t task_index = operation.started_count++;
    const AdminTask* task = operation.tasks[task_index].get();
    if (task == nullptr) {
      continue;
    }
    next_start_time +=
        slowdown * get_start_interval(*task, operation.tasks.size(), has_foreground_load);
    // A SnapshotUpdate lists all live snapshots, so one commit in each group serves both changes.
    if (!operation.is_snapshot_deletion) {
      for (const VolumeId volume_id : task->list_snapshot_volumes()) {
        start_deletions(volume_id);
      }
    }
    start_task(operation, task_index);
  }
}

bool AdminService::is_task_expired(const Operation& operation, RunningTask& running) const {
  const Instant now = context_.get_time();
  if (now - running.sample_time >= kProgressSampleInterval) {
    running.sample_time = now;
    const size_t count = running.task->count_awaited_groups();
    if (count < std::exchange(running.awaited_group_count, count)) {
      running.progress_time = now;
    }
  }
  return now - std::max(running.progress_time, operation.progress_time) >=
         context_.options.request_timeout;
}

bool AdminService::acquire_catalog_share() {
  CatalogWriter& writer = context_.state.get_writer();
  if (writer.get_backlog() < CatalogWriter::kMaxRoutineBacklog) {
    return true;
  }
  // The reconciler stops at one more transaction, and the shared tasks may need another.
  if (writer.get_backlog() > CatalogWriter::kMaxRoutineBacklog + 2 ||
      backlogged_start_count_ == kMaxBackloggedStarts) {
    return false;
  }
  if (backlogged_start_count_++ == 0) {
    writer.run_when_durable([this] { backlogged_start_count_ = 0; });
  }
  return true;
}

Duration AdminService::get_start_interval(const AdminTask& task, size_t task_count,
                                          bool has_foreground_load) const {
  int64_t commit_count = 0;
  for (const VolumeId volume_id : task.list_snapshot_volumes()) {
    if (const VolumeState* volume = context_.state.find_volume(volume_id)) {
      commit_count += volume->get_ready_group_count();
    }
  }
  const int64_t node_count = std::max<int64_t>(1, std::ssize(context_.state.get_nodes()));
  const Duration task_interval =
      Duration(1s) / std::max(kMinTasksPerSecond, kTasksPerSecondPerNode * node_count);
  const Duration commit_interval =
      std::max(commit_count * kCommitThreadTime * 100 / (kCommitThreadPercent * node_count),
               std::min(commit_count * kClusterCommitInterval,
                        kMaxPacedDuration / static_cast<int64_t>(task_count)));
  return has_foreground_load ? std::clamp(commit_interval, task_interval, kMaxStartInterval)
                             : task_interval;
}

void AdminService::start_task(Operation& operation, size_t task_index) {
  std::unique_ptr<AdminTask> task = std::move(operation.tasks[task_index]);
  if (task && !advance_task(operation, *task, /*is_expired=*/false)) {
    operation.running.push_back({std::move(task), context_.get_time(), context_.get_time()});
  }
}

void AdminService::start_deletions(VolumeId volume_id) {
  for (Operation& operation : operations_) {
    while (const auto entry = operation.deletion_indexes.extract(volume_id)) {
      start_task(operation, entry.mapped());
    }
  }
}

bool AdminService::advance_task(Operation& operation, AdminTask& task, bool is_expired) {
  const AdminTask::Outcome outcome = task.advance_task(is_expired);
  if (!outcome) {
    return false;
  }
  last_progress_time_ = context_.get_time();
  if (*outcome) {
    operation.progress_time = is_expired ? operation.progress_time : context_.get_time();
    task.fill_reply(operation.reply);
  } else {
    operation.failed_subjects.push_back(task.get_subject());
    operation.first_error = operation.first_error.value_or(outcome->error());
  }
  return true;
}

void AdminService::send_reply(Operation& operation) {
  context_.state.save_deferred_volumes(operation.deferred_stamp_ids);
  if (operation.first_error) {
    Error& error = *operation.first_error;
    std::vector<std::string>& subjects = operation.failed_subjects;
    if (operation.tasks.size() > 1) {
      std::ranges::sort(subjects);
      error.message += "; the request failed for: " + format_name_list(subjects, subjects.size());
    }
    *operation.reply.mutable_failure() = make_failure(error);
  } else if (operation.reply.revision() == 0) {
    operation.reply.set_revision(context_.state.get_next_id());
  }
  if (operation.on_reply) {
    operation.on_reply(std::move(operation.reply));
    return;
  }
  if (const PeerIdentity* peer = context_.server.find_identity(operation.connection_id);
      peer != nullptr && peer->role == PeerRole::kWorker) {
    add_worker_tickets(context_, *peer, operation.reply);
  }
  proto::FromManager message;
  proto::AdminReply& reply = *message.mutable_admin_reply() = std::move(operation.reply);
  if (const size_t size = message.ByteSizeLong(); size > kMaxControlPayloadBytes) {
    const uint64_t request_id = reply.request_id();
    reply.Clear();
    reply.set_request_id(request_id);
    *reply.mutable_failure() =
        make_failure({ErrorCode::kInvalidArgument,
                      fmt::format("the request has run, but its reply has size_bytes={}, and the "
                                  "limit is {}; name fewer volumes",
                                  size, kMaxControlPayloadBytes)});
  }
  context_.send_when_durable(operation.connection_id, std::move(message));
}

}  // namespace steadydisk
