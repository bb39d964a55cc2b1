#include "gateway/export/attachment.h"

#include "base/check.h"

namespace steadydisk {

Attachment::Attachment(const proto::VolumeAssignment& assignment)
    : state_(assignment.is_standby() ? State::kPreparingStandby : State::kPreparing),
      grant_{assignment.grant(), assignment.size_bytes()},
      assigned_grant_(grant_) {
  STEADYDISK_CHECK(grant_.number != 0);
}

bool Attachment::can_continue(const proto::VolumeAssignment& assignment) const {
  if (assignment.grant() == grant_.number) {
    return state_ != State::kDisplaced;
  }
  return assignment.grant() > grant_.number && !has_ended() && !assignment.is_standby() &&
         assignment.first_grant() != 0 && assignment.first_grant() <= grant_.number;
}

void Attachment::update_assignment(const proto::VolumeAssignment& assignment) {
  STEADYDISK_CHECK(can_continue(assignment), "assigned_grant={} grant={}", assignment.grant(),
                   grant_.number);
  assigned_grant_ = {assignment.grant(), assignment.size_bytes()};
}

void Attachment::promote_standby() {
  change_state(state_ == State::kStandby ? State::kStandby : State::kPreparingStandby,
               State::kPreparing);
}

void Attachment::start_fence() {
  if (is_renewal_due()) {
    grant_ = assigned_grant_;
    change_state(State::kServing, State::kRenewing);
  } else {
    change_state(State::kPreparing, State::kOpening);
  }
}

void Attachment::commit_fence() {
  if (state_ == State::kRenewing) {
    change_state(State::kRenewing, State::kServing);
  } else {
    change_state(State::kOpening, State::kFenced);
  }
}

// The clients of this process are newer than that fence, so no other writer has followed them.
bool Attachment::try_adopt_grant(AttachmentEpoch newer) {
  if (state_ != State::kOpening || newer.grant != assigned_grant_.number ||
      newer.restart_count == 0) {
    return false;
  }
  grant_ = assigned_grant_;
  change_state(State::kOpening, State::kPreparing);
  return true;
}

void Attachment::end_attachment() {
  STEADYDISK_CHECK(!has_ended());
  if (is_standby()) {
    state_ = State::kStandbyEnded;
  } else {
    state_ = state_ == State::kRenewing ? State::kDisplaced : State::kEnded;
  }
}

void Attachment::change_state(State expected_state, State next_state) {
  STEADYDISK_CHECK(state_ == expected_state, "state={} expected_state={} next_state={}",
                   static_cast<int>(state_), static_cast<int>(expected_state),
                   static_cast<int>(next_state));
  state_ = next_state;
}

}  // namespace steadydisk
