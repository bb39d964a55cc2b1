#include "manager/volume/attachment.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/checksum.h"
#include "base/rare_path.h"
#include "control/export_marks.h"

namespace steadydisk {
namespace {

namespace event = attachment_event;
using Migration = proto::MigrationRecord;
using State = AttachmentState;

// Builds the edit of one step. Each apply_event() returns false if the state refuses the event.
class AttachmentStep {
 public:
  explicit AttachmentStep(VolumeEdit& edit)
      : edit_(edit), record_(edit.record), state_(get_attachment_state(edit.record)) {}

  bool apply_event(const event::Attach& attach) {
    if (state_ != State::kDetached) {
      return false;
    }
    record_.set_gateway(attach.gateway_name);
    record_.set_grant(record_.grant() + 1);
    record_.set_first_grant(record_.grant());
    record_.clear_migration();
    return true;
  }

  bool apply_event(const event::Detach& detach) {
    if (!has_gateway()) {
      return false;
    }
    if (state_ == State::kMigrating) {
      start_renewal();
    }
    revoke_grant(record_.gateway());
    end_attachment();
    start_fence(detach.min_grant);
    return true;
  }

  bool apply_event(const event::DetachMissing& /*detach*/) {
    if (!has_gateway()) {
      return false;
    }
    end_attachment();
    end_fence();
    return true;
  }

  bool apply_event(const event::StartFence& fence) {
    if (has_gateway()) {
      return false;
    }
    start_fence(fence.min_grant);
    return true;
  }

  bool apply_event(const event::StartRenewal& renewal) {
    if (!has_gateway()) {
      return false;
    }
    start_renewal(renewal.min_grant);
    return true;
  }

  // The CommitFence of a pending fence continues to a grant that excludes the gateway.
  bool apply_event(const event::ExcludeGateway& exclusion) {
    if (state_ == State::kMigrating) {
      return false;
    }
    record_.add_former_gateways(exclusion.gateway_name);
    if (!has_pending_fence(record_)) {
      has_gateway() ? start_renewal() : start_fence();
    }
    return true;
  }

  bool apply_event(const event::ChangeSnapshotClock& change) {
    if (state_ == State::kMigrating || record_.is_fence_pending()) {
      return false;
    }
    record_.set_consistency_group_id(change.consistency_group_id);
    if (change.consistency_group.empty()) {
      record_.set_consistency_group_change(proto::VolumeRecord::LEAVING);
    } else {
      record_.set_consistency_group(change.consistency_group);
      record_.set_consistency_group_change(proto::VolumeRecord::JOINING);
    }
    has_gateway() ? start_renewal() : end_fence();
    return true;
  }

  bool apply_event(const event::CommitFence& commit) {
    if (!has_pending_fence(record_)) {
      return false;
    }
    if (commit.displaced_grant > record_.last_standby_grant()) {
      change_outcome(Migration::ABORTING, Migration::ABORTED_LATE);
    }
    if (commit.next_grant != 0) {
      record_.clear_is_fence_pending();
      has_gateway() ? start_renewal(commit.next_grant) : start_fence(commit.next_grant);
    } else {
      change_outcome(Migration::ABORTING, Migration::ABORTED);
      end_fence();
      edit_.changes_assignments = false;
    }
    return true;
  }

  bool apply_event(const event::RequestMigration& request) {
    if (!has_gateway() || request.gateway_name == record_.gateway() ||
        state_ == State::kMigrating || has_migration_outcome(record_, Migration::ABORTING) ||
        (has_migration_outcome(record_, Migration::PENDING) &&
         record_.migration().destination() != request.gateway_name)) {
      return false;
    }
    const Migration::Outcome previous_outcome =
        record_.has_migration() ? get_outcome_for_abort(record_.migration()) : Migration::CANCELLED;
    Migration& migration = *record_.mutable_migration();
    migration.set_previous_outcome(previous_outcome);
    migration.set_id(request.migration_id);
    migration.set_destination(request.gateway_name);
    migration.set_outcome(Migration::PENDING);
    edit_.changes_assignments = false;
    return true;
  }

  bool apply_event(const event::CancelMigration& cancellation) {
    if (cancellation.is_abort &&
        record_.migration().previous_outcome() != Migration::ABORTED_LATE) {
      record_.mutable_migration()->set_previous_outcome(Migration::CANCELLED);
    }
    edit_.changes_assignments = false;
    return change_outcome(Migration::PENDING, Migration::CANCELLED);
  }

  // A pending fence or renewal could continue with the standby's grant.
  bool apply_event(const event::StartMigration& /*start*/) {
    if (state_ != State::kAttached || !change_outcome(Migration::PENDING, Migration::STARTED)) {
      return false;
    }
    record_.set_standby_gateway(record_.migration().destination());
    record_.set_last_standby_grant(get_standby_grant(record_));
    return true;
  }

  // The manager's fence would end the source's attachment too, so the source fences the standby.
  bool apply_event(const event::AbortMigration& abort) {
    if (!has_gateway() || state_ == State::kHandingOver) {
      return false;
    }
    if (state_ != State::kMigrating) {
      record_.mutable_migration()->set_outcome(Migration::ABORTING);
      record_.set_last_standby_grant(get_standby_grant(record_));
    } else if (abort.is_released) {
      record_.mutable_migration()->set_released_grant(get_standby_grant(record_));
    }
    start_renewal();
    return true;
  }

  bool apply_event(const event::FinishMigration& /*finish*/) {
    if (state_ != State::kMigrating) {
      return false;
    }
    count_rare_path<"manager.migration_finished">();
    change_outcome(Migration::STARTED, Migration::HANDED_OVER);
    revoke_grant(record_.gateway());
    record_.set_gateway(record_.standby_gateway());
    record_.clear_standby_gateway();
    record_.set_handover_grant(get_standby_grant(record_));
    start_fence(record_.handover_grant());
    return true;
  }

  // The gateway then stops reporting its displaced grant, which a pending renewal still needs.
  bool apply_event(const event::RecordHandover& handover) {
    if (!has_gateway() || has_pending_fence(record_) || handover.handover_grant > record_.grant() ||
        handover.handover_grant <= get_known_handover_grant(record_)) {
      return false;
    }
    record_.set_handover_grant(handover.handover_grant);
    return true;
  }

 private:
  bool has_gateway() const { return !record_.gateway().empty(); }

  // Returns false, without a change, unless the migration has `expected_outcome`.
  bool change_outcome(Migration::Outcome expected_outcome, Migration::Outcome next_outcome) {
    if (!has_migration_outcome(record_, expected_outcome)) {
      return false;
    }
    record_.mutable_migration()->set_outcome(next_outcome);
    return true;
  }

  void revoke_grant(const std::string& gateway_name) { record_.add_former_gateways(gateway_name); }

  void end_attachment() {
    change_outcome(Migration::PENDING, Migration::CANCELLED);
    change_outcome(Migration::STARTED, Migration::UNKNOWN);
    change_outcome(Migration::ABORTING, Migration::UNKNOWN);
    record_.clear_gateway();
    record_.clear_standby_gateway();
    record_.set_grant(get_standby_grant(record_) + 1);
  }

  void start_fence(uint64_t min_grant = 0) {
    record_.set_grant(std::max(record_.grant(), min_grant));
    record_.set_is_fence_pending(true);
    edit_.starts_fence = true;
  }

  void start_renewal(uint64_t min_grant = 0) {
    if (!record_.standby_gateway().empty()) {
      count_rare_path<"manager.migration_aborted">();
      change_outcome(Migration::STARTED, Migration::ABORTING);
      revoke_grant(record_.standby_gateway());
      record_.clear_standby_gateway();
    }
    record_.set_grant(std::max(get_standby_grant(record_) + 1, min_grant));
    record_.set_is_renewal_pending(true);
    edit_.starts_fence = record_.is_fence_pending();  // A pending fence takes the new grant.
  }

  void end_fence() {
    if (record_.consistency_group_change() == proto::VolumeRecord::LEAVING) {
      record_.clear_consistency_group();
    }
    record_.clear_consistency_group_change();
    record_.clear_is_fence_pending();
    record_.clear_is_renewal_pending();
    record_.clear_former_gateways();
  }

  VolumeEdit& edit_;
  proto::VolumeRecord& record_;
  State state_;  // Before the step.
};

}  // namespace

AttachmentState get_attachment_state(const proto::VolumeRecord& record) {
  if (record.gateway().empty()) {
    return record.is_fence_pending() ? State::kFencing : State::kDetached;
  }
  if (!record.standby_gateway().empty()) {
    return State::kMigrating;
  }
  if (record.is_fence_pending()) {
    return State::kHandingOver;
  }
  return record.is_renewal_pending() ? State::kRenewing : State::kAttached;
}

Result<VolumeEdit> step_attachment(const proto::VolumeRecord& record,
                                   const AttachmentEvent& event) {
  VolumeEdit edit{.record = record};
  AttachmentStep step(edit);
  if (!std::visit([&](const auto& alternative) { return step.apply_event(alternative); }, event)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "step_attachment: volume '{}' with state={} and migration={{{}}} has no "
                      "transition for event_index={}",
                      record.name(), static_cast<int>(get_attachment_state(record)),
                      record.migration().ShortDebugString(), event.index());
  }
  return edit;
}

Migration::Outcome get_outcome_for_abort(const Migration& migration) {
  return migration.outcome() == Migration::PENDING || migration.outcome() == Migration::CANCELLED
             ? migration.previous_outcome()
             : migration.outcome();
}

uint64_t compute_attachment_id(const proto::VolumeRecord& record) {
  const std::string text = fmt::format(
      "{} {} {} {}", record.id(),
      std::max({record.first_grant(), record.handover_grant(), record.last_standby_grant()}),
      record.gateway(), record.standby_gateway());
  return record.gateway().empty() ? 0 : compute_hash(std::as_bytes(std::span(text))) | 1;
}

}  // namespace steadydisk
