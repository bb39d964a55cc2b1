#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "manager/placement/membership_planner.h"
#include "manager/registry/node_registry.h"
#include "manager/state/attachment_state.h"
#include "manager/state/revert_peers.h"
#include "manager/state/rollback_evidence.h"
#include "manager/state/volume_guards.h"

namespace steadydisk {

class RequestLedger;
class SnapshotScheduler;

struct AdminContext : LeaderContext {
  NodeRegistry& nodes;
  MembershipPlanner& planner;
  RequestLedger* ledger = nullptr;               // AdminService sets it.
  const SnapshotScheduler* scheduler = nullptr;  // Likewise.
};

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
  using Outcome = std::optional<Result<>>;  // None while the task is waiting.

  AdminTask(const AdminContext& context, std::string subject)
      : context_(context), state_(context.state), subject_(std::move(subject)) {}
  virtual ~AdminTask() = default;

  // Must return an outcome if `is_expired`, unless its wait has a bound of its own.
  virtual Outcome advance_task(bool is_expired) = 0;
  // Called after a success.
  virtual void fill_reply(proto::AdminReply& /*reply*/) const {}

  // The volumes that gain or lose a snapshot, which each of their groups has to commit.
  virtual std::vector<VolumeId> list_snapshot_volumes() const { return {}; }

  // The names to report if the task fails.
  const std::string& get_subject() const { return subject_; }

 protected:
  // Keeps waiting, or fails with the text that `describe_cause` returns.
  template <typename Function>
  static Outcome wait_or_fail(bool is_expired, Function describe_cause) {
    if (!is_expired) {
      return std::nullopt;
    }
    return make_error(ErrorCode::kUnavailable, "timed out: {}", describe_cause());
  }
  // Precedes a new snapshot epoch or grant, which an old catalog would issue a second time.
  Outcome wait_for_confirmation(const VolumeState& volume, bool is_expired) const {
    if (!is_revert_in_doubt(state_, volume) || are_revert_peers_confirmed(state_, volume)) {
      return wait_for_reports(volume, is_expired);
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format(
          "a revert of volume '{}' was interrupted, and may have started in its "
          "consistency group on nodes that are down; start those, or revert it again, which "
          "discards its present contents",
          volume.record.name());
    });
  }
  // The same for a revert, which ends such a doubt.
  Outcome wait_for_reports(const VolumeState& volume, bool is_expired) const {
    if (is_record_confirmed(volume)) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("too few copies of volume '{}' have reported to this manager: {}",
                         volume.record.name(), describe_stalled_volume(state_, volume));
    });
  }
  // Waits until no grant of a former leader is valid. The volume must have no migration, and no
  // revert or import.
  Outcome wait_for_lost_grant_fence(VolumeState& volume, bool is_expired) const {
    const auto is_pending = [&] {
      return volume.record.is_fence_pending() || volume.record.is_renewal_pending();
    };
    if (!is_pending() && may_have_lost_grant(volume)) {
      if (Outcome confirmed = wait_for_confirmation(volume, is_expired);
          !confirmed || !*confirmed) {
        return confirmed;
      }
      fence_lost_grants(state_, volume);
    }
    if (!is_pending()) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] { return describe_pending_fence(state_, volume); });
  }
  // Precedes a grant to a gateway that has none, for a confirmed record. After a restore,
  // `gateway fence` finds the volume by this evidence. One group suffices, because
  // is_record_confirmed() waits for all.
  Outcome wait_for_grant_evidence(VolumeState& volume, const std::string& gateway_name,
                                  bool is_expired) {
    GrantEvidence& evidence = grant_evidence_[volume.record.id()];
    if (evidence.revision == 0 || evidence.grant != volume.record.grant()) {
      add_grant_evidence(state_, volume, gateway_name);
      evidence = {volume.record.grant(), volume.snapshot_revision};
    }
    if (has_committed_revision(volume, evidence.revision)) {
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("volume '{}' is unavailable: {}", volume.record.name(),
                         describe_stalled_volume(state_, volume));
    });
  }
  // Precedes a clone's use. A restore that loses the clone, while its copies are silent, would
  // otherwise run no merge, and allow the deletion of its origin.
  Outcome wait_for_clone_evidence(VolumeState& volume, bool is_expired) {
    if (!volume.record.lacks_origin_evidence() || volume.record.has_lost_origin()) {
      return check_origin_not_lost(volume.record);
    }
    VolumeState* origin = state_.find_volume(volume.record.origin().volume_id());
    if (origin == nullptr || commit_rollback_evidence(state_, *origin, origin_revision_)) {
      volume.record.clear_lacks_origin_evidence();
      state_.save_volume(volume);
      return Result<>{};
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format(
          "volume '{0}' is usable once its origin has a quorum, or `steadydisk volume wait {0}` "
          "has returned: {1}",
          volume.record.name(), describe_stalled_volume(state_, *origin));
    });
  }
  // Precedes an unforced deletion. A restored catalog may lack what would refuse it.
  Outcome wait_for_deletion_evidence(const VolumeState& volume, bool is_expired) const {
    if (is_quorum_lost(state_, volume)) {
      return Result<>{};
    }
    return wait_for_confirmation(volume, is_expired);
  }
  Outcome finish_after(const GatewayWait& wait, bool is_expired) const {
    return is_expired || wait.is_done(context_.get_time()) ? Outcome(Result<>{}) : std::nullopt;
  }
  Outcome fail_as_deleted() const {
    return make_error(ErrorCode::kNotFound, "'{}' was deleted by another request", subject_);
  }

  const AdminContext& context_;
  ClusterState& state_;

 private:
  struct GrantEvidence {
    uint64_t grant = 0;
    uint64_t revision = 0;
  };

  std::string subject_;
  absl::btree_map<VolumeId, GrantEvidence> grant_evidence_;
  uint64_t origin_revision_ = 0;
};

using AdminTasks = std::vector<std::unique_ptr<AdminTask>>;

}  // namespace steadydisk
