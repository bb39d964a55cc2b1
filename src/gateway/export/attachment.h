#pragma once

#include <cstdint>

#include "control/control.pb.h"
#include "control/export_marks.h"
#include "group/types.h"

namespace steadydisk {

// The state machine of one attachment on its gateway. It has no effects: VolumeSession performs
// them. A transition that is not drawn here aborts the process.
//
//   kPreparingStandby -> kStandby -> kStandbyEnded
//          |                |  promote_standby()
//          +-> kPreparing <-+
//                |    ^
//                v    |  the state file had an old grant
//               kOpening -> kFenced -> kServing
//                                       |   ^
//                                       v   |
//                                     kRenewing -> kDisplaced
//
// kPreparingStandby can also change to kStandbyEnded, and the remaining states to kEnded.
// A reload leads from kPreparing to kServing.
class Attachment {
 public:
  enum class State : uint8_t {
    kPreparingStandby,  // Like kPreparing, for the destination of a migration.
    kStandby,           // Serves reads without a fence, while the source is the writer.
    kPreparing,         // Waits for the identity check, the state file and the group clients.
    kOpening,           // Takes the groups over from their previous writer.
    kFenced,            // Is the writer, and waits for the fences of its consistency group.
    kServing,
    kRenewing,      // Fences the groups with a higher grant. Clients notice only a pause.
    kDisplaced,     // Has ended during a renewal. A new session may use the same grant.
    kStandbyEnded,  // Has ended without a promotion.
    kEnded,
  };
  struct Grant {
    uint64_t number = 0;
    uint64_t size_bytes = 0;
  };

  explicit Attachment(const proto::VolumeAssignment& assignment);

  State get_state() const { return state_; }
  bool is_standby() const { return state_ <= State::kStandby; }
  bool has_ended() const { return state_ >= State::kDisplaced; }
  // False for the destination of a migration, unless it has been promoted.
  bool has_claimed_grant() const { return !is_standby() && state_ != State::kStandbyEnded; }
  // Of the last fence that was started, or else of the first assignment.
  Grant get_grant() const { return grant_; }
  Grant get_assigned_grant() const { return assigned_grant_; }
  bool is_renewal_due() const {
    return state_ == State::kServing && assigned_grant_.number > grant_.number;
  }

  // False if the attachment must end, and another one begin, for this assignment.
  bool can_continue(const proto::VolumeAssignment& assignment) const;
  void update_assignment(const proto::VolumeAssignment& assignment);

  void start_standby() { change_state(State::kPreparingStandby, State::kStandby); }
  void promote_standby();
  // Opens the attachment, or renews it.
  void start_fence();
  void commit_fence();
  void start_serving() { change_state(State::kFenced, State::kServing); }
  // For the successor of a reload, whose predecessor has fenced the groups.
  void continue_serving() { change_state(State::kPreparing, State::kServing); }
  // A group has the attachment `newer`. Returns true, in kPreparing, if that is the fence of an
  // earlier process of this gateway with the assigned grant. Otherwise the attachment must end.
  bool try_adopt_grant(AttachmentEpoch newer);
  void end_attachment();

 private:
  void change_state(State expected_state, State next_state);

  State state_;
  Grant grant_;
  Grant assigned_grant_;  // At least `grant_`.
};

}  // namespace steadydisk
