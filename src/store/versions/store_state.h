#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>

#include "store/versions/page_directory.h"
#include "store/versions/replica_state.h"

namespace steadydisk {

// How far a pass has come. A pass encodes the whole state, one piece at a time.
struct PassCursor {
  uint64_t pass_number = 0;  // Of the current pass, or of the last one if none is active.
  bool is_active = false;
  // The last replica whose DefineReplica the pass holds, or a piece of the PageDirectory.
  MemberId member_id = 0;
  BlockNumber next_block = 0;

  STEADYDISK_FIELDS(pass_number, is_active, member_id, next_block)
};

// What remains of a deleted replica.
struct DeletedVersions {
  VersionMap versions;
  BlockNumber next_block = 0;  // The versions below it have been freed.
};

// The in-memory state of a store, which is a function of its sequence of changes. The exception is
// drop_term(), which only the replica's next image records: a replay may give a longer term
// history.
class StoreState {
 public:
  // Appends the slots that lose their owner to `released_slots`. A change of an unknown replica
  // does nothing: replay starts before the pass has defined it. False if `change` is malformed.
  [[nodiscard]] bool apply_change(Change& change, std::vector<Slot>& released_slots,
                                  const ReleaseObserver* on_release = nullptr);
  // Decodes and applies a sequence of changes, and calls `on_release` for each block version whose
  // slot they release. False if the sequence is malformed.
  [[nodiscard]] bool replay_changes(
      std::span<const std::byte> bytes, ReleaseObserver on_release = [](Slot, Checksum) {});
  // See GroupState::drop_term().
  void drop_term(MemberId member_id, LogIndex start_index);
  // Adds the replicas of `shard`, which this state lacks, and its node metadata if it has any.
  // False if their pages conflict.
  [[nodiscard]] bool merge_shard(StoreState shard);
  // Encodes the piece at `cursor` and advances it. An inactive cursor starts a pass, and the cursor
  // becomes inactive at the end of the pass.
  void encode_next_image(PassCursor& cursor, Encoder& encoder) const;
  // A whole pass. Slow, for checks.
  std::vector<std::byte> encode_pass() const;

  // `version` must be that of a durable superblock, so that a replay of any later change has it
  // too.
  void set_format_version(FormatVersion version) { format_version_ = version; }

  FormatVersion get_format_version() const { return format_version_; }
  const std::string& get_node_metadata() const { return node_metadata_; }
  std::map<MemberId, ReplicaState>& get_replicas() { return replicas_; }
  const std::map<MemberId, ReplicaState>& get_replicas() const { return replicas_; }
  // Without the versions in pages.
  const VersionUsage& get_usage() const { return usage_; }
  // The part of those slots that the replicas' VersionMaps have.
  uint64_t get_buffered_slot_count() const { return buffered_slot_count_; }
  const PageDirectory& get_pages() const { return pages_; }
  // An upper bound on the size of a pass.
  uint64_t get_image_bytes() const {
    return pages_.get_image_bytes() + (format_version_ >= kSparseFormatVersion
                                           ? usage_.sparse_image_bytes
                                           : usage_.image_bytes);
  }
  uint64_t get_memory_bytes() const {
    return usage_.memory_bytes + deleted_memory_bytes + pages_.get_memory_bytes();
  }

  // Work that changes leave for the Reclaimer, which consumes it.
  std::set<MemberId> reclaim_requests;
  std::deque<DeletedVersions> deleted_versions;
  uint64_t deleted_memory_bytes = 0;  // Of `deleted_versions`.

 private:
  ReplicaState* find_replica(MemberId member_id);
  template <typename ReplicaChange>
  bool apply_replica_change(MemberId member_id, ReplicaChange& change,
                            ReplicaState::Effects effects);
  // Returns false if the replica has no versions from `cursor` on.
  bool encode_next_versions(const VersionMap& versions, PassCursor& cursor, Encoder& encoder) const;

  FormatVersion format_version_ = kOldestVersion;
  std::string node_metadata_;
  std::map<MemberId, ReplicaState> replicas_;
  // Of the replicas that have had a change. A lookup in `replicas_` has a cache miss at each level.
  absl::btree_map<MemberId, ReplicaState*> index_;
  VersionUsage usage_;
  uint64_t buffered_slot_count_ = 0;
  PageDirectory pages_;
};

}  // namespace steadydisk
