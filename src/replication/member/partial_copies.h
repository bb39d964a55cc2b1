#pragma once

#include <absl/functional/function_ref.h>

#include <limits>
#include <map>
#include <optional>

#include "group/partial_copy.h"
#include "replication/member/node_context.h"

namespace steadydisk {

// The blocks of the writes that a restart has suspended, on this member and on the others. A write
// is unreadable if one block is corrupt, and its other blocks may be their only intact copies. They
// stay here when a substitute or an installed state removes the entry from the tail. From cluster
// version 4 they are then also saved in the store.
class PartialCopies {
 public:
  // Loads the saved copies, and reads the writes of the stored tail from its first unreadable one
  // on, block by block. `on_saved` runs from the event loop whenever all saved copies are durable.
  PartialCopies(NodeContext& node, StoredReplica& stored, Callback<> on_saved);

  // Sends this member's own copies through `last_index` to `receiver`.
  void send_own_copies(const Member& receiver,
                       LogIndex last_index = std::numeric_limits<LogIndex>::max()) const;
  // Ignores an invalid entry.
  void add_copy(PartialEntry partial);
  // Saves the copies whose position `is_selected` accepts. Returns true once the tail's entries at
  // those positions may be removed. Until then, call it again.
  [[nodiscard]] bool save_copies(absl::FunctionRef<bool(LogPosition)> is_selected);
  // Releases the copies that the applied state can no longer need, and saves those that it does.
  void update_copies();

  // The data of the write at `position`. Empty unless each block has an intact copy, and the write
  // cannot be undone.
  Buffer assemble_data(LogPosition position) const;
  // The original of the corrupt, applied `version`. Empty if there is none, or if `version` is a
  // doubtful write that may yet be undone. `needs_own_denial` states that no other member can undo
  // it without this member's denial.
  Buffer find_original_block(const BlockVersion& version, bool needs_own_denial) const;
  // True if the member's own copy of the applied, doubtful write at `index` is whole, the member
  // never denies that write, and record_possible_undo() has not excluded the copy. An install has
  // then replaced an entry that was suspended only because of its predecessor.
  bool has_intact_original(LogIndex index) const { return find_intact_original(index).has_value(); }
  // Another member may undo the write at `index` without this member's denial, or may have done so.
  void record_possible_undo(LogIndex index);

 private:
  struct Copy {
    PartialCopy record;
    uint32_t intact_mask = 0;
    bool is_saved = false;
  };

  void read_own_copy(const LogEntry& entry);
  void insert_copy(const PartialCopy& record);
  bool save_copy(const PartialCopy& record);
  bool has_space_for_received_copy(const PartialCopy& record) const;
  bool is_needed(const PartialCopy& record) const;
  bool may_be_acknowledged(LogPosition position) const;
  Buffer find_block(LogPosition position, BlockNumber block) const;
  std::optional<LogPosition> find_intact_original(LogIndex index) const;

  NodeContext& node_;
  StoredReplica& stored_;
  Callback<> on_saved_;
  std::map<LogPosition, std::map<MemberId, Copy>> copies_;  // By holder.
  size_t pending_read_count_ = 0;
  size_t pending_sync_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
