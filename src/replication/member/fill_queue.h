#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <set>
#include <utility>

#include "base/callback.h"
#include "group/types.h"

namespace steadydisk {

// Limits how many replicas of a node fill gaps at once. That bounds their memory, and completes
// groups one after another instead of all at the end. Critical groups go first.
class FillQueue {
 public:
  // `on_admitted` runs, possibly inside this call, once the member may start.
  void enqueue(MemberId member_id, bool is_critical, Callback<> on_admitted);
  // Changes the priority of a member that is waiting or admitted.
  void set_critical(MemberId member_id, bool is_critical);
  // Withdraws the member, whether it is waiting, admitted or neither.
  void remove(MemberId member_id);
  size_t count_active_fills(bool is_critical) const;
  // Whether the member, in the queue or not, may free space with trims that it has yet to fetch.
  void set_trims_pending(MemberId member_id, bool is_pending);
  bool has_pending_trims() const { return !pending_trim_ids_.empty(); }
  // The store's used bytes before the fills that are now in progress, at most `used_bytes`.
  uint64_t update_initial_used_bytes(uint64_t used_bytes);
  // How many steps an admitted member may have in flight.
  size_t get_steps_per_fill() const {
    return std::max<size_t>(1, kMaxStepCount / std::max<size_t>(1, active_.size()));
  }

 private:
  static constexpr size_t kMaxActiveCount = 16;
  // Shared by the admitted members. At 64 KiB a step, it covers 4 ms at 500 MB/s.
  static constexpr size_t kMaxStepCount = 2 * kMaxActiveCount;

  void admit_waiting_members();

  // Keyed by (is not critical, member id).
  std::map<std::pair<bool, MemberId>, Callback<>> waiting_;
  std::map<MemberId, bool> active_;  // The value is is_critical.
  std::set<MemberId> pending_trim_ids_;
  uint64_t initial_used_bytes_ = 0;
};

}  // namespace steadydisk
