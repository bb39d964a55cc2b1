#pragma once

#include <map>

#include "sim/cluster/copy_tracker.h"

namespace steadydisk::sim {

// While it exists, checks that no decision of the manager lowers the number of failures that a
// group survives: no vote passes from a working copy to a failed one, and no working copy is
// dropped unless three others are complete. An eviction may leave two, once a store has been
// nearly full.
class DecisionChecker {
 public:
  // The arguments must outlive the checker.
  DecisionChecker(Cluster& cluster, ViolationLog& violations);

 private:
  // The catalog's latest decision to make a member a voter.
  struct Appointment {
    Duration time;
    bool is_new_move = false;
    bool is_eviction = false;
  };
  // A group at the previous update.
  struct GroupHistory {
    proto::GroupRecord record;
    std::vector<Member> committed_voters;
    std::map<MemberId, Appointment> appointments;
  };

  void check_groups();
  Violation check_voter_change(const GroupHistory& history, const std::vector<Member>& old_voters,
                               const std::vector<Member>& new_voters) const;
  Violation check_dropped_copies(const GroupHistory& history,
                                 const CopyTracker::Group& group) const;

  Cluster& cluster_;
  ViolationLog& violations_;
  CopyTracker tracker_;
  std::map<GroupId, GroupHistory> histories_;
  bool may_lack_space_ = false;
};

}  // namespace steadydisk::sim
