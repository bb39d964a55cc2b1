#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "store/stored_replica.h"

namespace steadydisk {

// What the manager needs to know of a member's unrepaired versions. See proto::RepairReport.
struct RepairStatus {
  bool is_pending = false;
  uint32_t version_count = 0;
  std::vector<BlockNumber> first_blocks;
  std::vector<MemberId> awaited_member_ids;
  uint32_t doubtful_version_count = 0;

  bool operator==(const RepairStatus&) const = default;
};

// The blocks in which a member may hold a version that it can neither read nor repair at once. The
// set is durable and a superset. A RepairRetrier shrinks it in passes, and finds which versions are
// lost: no member that still exists holds them intact.
class UnrepairedBlocks {
 public:
  // While one exists, no pass removes the blocks that have been added.
  using Pin = std::shared_ptr<void>;

  explicit UnrepairedBlocks(StoredReplica& stored);

  const IntervalSet& get_blocks() const { return stored_.get_metadata().unrepaired_blocks; }
  // Add a version before storing it, so that no crash leaves it unlisted, and keep the result until
  // it is stored.
  Pin add_versions(std::span<const BlockVersion> versions);
  // True if `block` has been in the set since the member started.
  bool was_listed(BlockNumber block) const { return all_blocks_.contains(block); }

  bool is_lost(const BlockVersion& version) const;
  bool are_all_lost(std::span<const BlockVersion> versions) const;
  // True if a read that met these corrupt versions may succeed once a silent member returns.
  bool may_await_repair(std::span<const BlockVersion> corrupt_versions) const;
  RepairStatus get_status() const;
  // An upper bound on the indexes of the pending versions. Zero if there are none.
  LogIndex get_highest_pending_index() const;

  // A pass visits the corrupt versions of get_blocks() in ascending order.
  void start_pass();
  // A version stays lost until a pass no longer finds it.
  void record_unrepaired_version(const BlockVersion& version, bool is_lost_now, bool is_doubtful);
  void finish_pass(std::vector<MemberId> awaited_member_ids);
  // Call after a pass, from cluster version 5. A member whose answer was needed may never return.
  void save_lost_versions();

 private:
  void save_blocks(IntervalSet blocks);

  StoredReplica& stored_;
  IntervalSet all_blocks_;
  IntervalSet added_blocks_;  // Those whose versions the current pass may miss.
  IntervalSet found_blocks_;  // By the current pass.
  Pin pin_;
  uint64_t pass_number_ = 0;
  LogIndex highest_index_ = 0;  // Of the versions that were added or found since the start.
  bool has_unknown_versions_ = !get_blocks().empty();  // From a restart until a pass has finished.
  std::map<VersionCursor, uint64_t> lost_versions_;    // With the last pass that found each.
  RepairStatus pass_status_;
  RepairStatus status_{.is_pending = true};  // Of the last finished pass.
};

}  // namespace steadydisk
