#pragma once

#include <limits>
#include <map>
#include <optional>

#include "replication/member/node_context.h"

namespace steadydisk {

// The blocks of the writes that a restart has suspended, on this member and on the others. A write
// is unreadable if one block is corrupt, and its other blocks may be their only intact copies. They
// stay here, in memory, when a substitute or an installed state removes the entry from the store.
class PartialCopies {
 public:
  // Reads the writes of the stored tail from its first unreadable one on, block by block.
  PartialCopies(NodeContext& node, StoredReplica& stored);

  // Sends this member's own copies through `last_index` to `receiver`.
  void send_own_copies(const Member& receiver,
                       LogIndex last_index = std::numeric_limits<LogIndex>::max()) const;
  // Ignores an invalid entry.
  void add_copy(PartialEntry partial);
  // Drops the copies that the applied versions can no longer need.
  void release_copies();

  // The data of the write at `position`. Empty unless each block has an intact copy, and the write
  // cannot be undone.
  Buffer assemble_data(LogPosition position) const;
  // The original of the corrupt, applied `version`. Empty if there is none, or if `version` is a
  // doubtful write that may yet be undone.
  Buffer find_original_block(const BlockVersion& version) const;
  // True if the member's own copy of the applied, doubtful write at `index` is whole, and its doubt
  // is never undone. An install has then replaced an entry that was suspended only because of its
  // predecessor. The member repairs its versions from that copy, and must not report them as
  // corrupt meanwhile, since a voter with another doubt could then undo the write.
  bool has_intact_original(LogIndex index) const;

 private:
  struct Copy {
    Mutation write;  // A block of its data is intact if it matches its checksum.
    uint32_t intact_mask = 0;
    LogPosition hedged_position;  // The holder's, or kUnknownPosition for a spare.
  };

  void read_own_copy(const LogEntry& entry);
  void store_own_copy(LogPosition position, Mutation write);
  void store_copy(MemberId holder_id, LogPosition position, Mutation write,
                  LogPosition hedged_position);
  bool may_be_acknowledged(LogPosition position) const;
  Buffer find_block(LogPosition position, BlockNumber block) const;

  NodeContext& node_;
  StoredReplica& stored_;
  const LogPosition hedged_position_;  // At the restart, or kUnknownPosition for a spare.
  std::map<LogPosition, std::map<MemberId, Copy>> copies_;  // By the member that stored the write.
  Lifetime lifetime_;
};

}  // namespace steadydisk
