#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "manager/placement/membership_planner.h"
#include "manager/registry/link_checker.h"
#include "manager/registry/node_registry.h"
#include "manager/state/attachment_state.h"
#include "manager/state/rollback_evidence.h"
#include "manager/tasks/restore_gate.h"
#include "manager/tasks/task_outcome.h"

namespace steadydisk {

class JobDispatcher;
class RequestLedger;
class SnapshotScheduler;
struct JobContext;

struct AdminContext : LeaderContext {
  NodeRegistry& nodes;
  LinkChecker& links;
  MembershipPlanner& planner;
  // AdminService sets these.
  RequestLedger* ledger = nullptr;
  const SnapshotScheduler* scheduler = nullptr;
  JobContext* jobs = nullptr;
  JobDispatcher* dispatcher = nullptr;
};

// Runs an administrative request of the manager itself. The callback may run inside the call.
using RequestExecutor = Callback<const proto::AdminRequest&, Callback<Result<>>>;

// Waits, for a bounded time, until the gateways that are up have applied a change.
class GatewayWait {
 public:
  // Call after the change, for each gateway that it concerns.
  void add_gateways(const LeaderContext& context, const std::vector<std::string>& names) {
    deadline_ = context.get_time() + context.options.gateway_timeout;
    for (const std::string& name : names) {
      const GatewayState* gateway = context.state.find_gateway(name);
      revisions_.emplace_back(gateway, gateway->get_pending_revision());
    }
  }

  bool is_done(Instant now) const {
    return now >= deadline_ || std::ranges::all_of(revisions_, [](const auto& entry) {
             const auto& [gateway, revision] = entry;
             return gateway->is_down || gateway->heartbeat.applied_revision() >= revision;
           });
  }

 private:
  std::vector<std::pair<const GatewayState*, uint64_t>> revisions_;
  Instant deadline_;
};

// The part of an administrative request that concerns one volume, snapshot or consistency group.
// A task changes the catalog, and is polled until the reconciler and the gateways have followed.
// Other requests run between polls, so it holds ids and checks them again each time.
class AdminTask {
 public:
  using Outcome = TaskOutcome;

  AdminTask(const AdminContext& context, std::string subject)
      : context_(context), state_(context.state), subject_(std::move(subject)) {}
  virtual ~AdminTask() = default;

  // Must return an outcome if `is_expired`, unless its wait has a bound of its own.
  virtual Outcome advance_task(bool is_expired) = 0;
  // Called after a success.
  virtual void fill_reply(proto::AdminReply& /*reply*/) const {}

  // The volumes that gain or lose a snapshot, which each of their groups has to commit.
  virtual std::vector<VolumeId> list_snapshot_volumes() const { return {}; }

  // The groups whose commit it waits for. A decrease is progress, and restarts its timeout.
  virtual size_t count_awaited_groups() const { return 0; }

  // The names to report if the task fails.
  const std::string& get_subject() const { return subject_; }

 protected:
  Outcome finish_after(const GatewayWait& wait, bool is_expired) const {
    return is_expired || wait.is_done(context_.get_time()) ? Outcome(Result<>{}) : std::nullopt;
  }
  // The volume's groups that have yet to commit `number`. Zero if the volume does not exist.
  size_t count_uncommitted_groups(VolumeId id, GroupEntry::CommitKind kind, uint64_t number) const {
    const VolumeState* volume = state_.find_volume(id);
    return volume == nullptr ? 0 : std::ranges::count_if(volume->groups, [&](const auto& group) {
      return group.commits[kind].committed < number;
    });
  }
  Outcome fail_as_deleted() const {
    return make_error(ErrorCode::kNotFound, "'{}' was deleted by another request", subject_);
  }

  const AdminContext& context_;
  ClusterState& state_;
  RestoreGate gate_{state_};

 private:
  std::string subject_;
};

using AdminTasks = std::vector<std::unique_ptr<AdminTask>>;

}  // namespace steadydisk
