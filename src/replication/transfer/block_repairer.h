#pragma once

#include <set>
#include <span>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Replaces corrupt versions with copies from other members, one at a time. A version that no member
// can supply moves to the UnrepairedBlocks.
class BlockRepairer {
 public:
  explicit BlockRepairer(MemberContext& context) : context_(context), transfer_(context) {}

  void repair_versions(std::span<const BlockVersion> versions);
  void handle_fetch_reply(FetchReply& reply) { transfer_.handle_reply(reply); }

 private:
  void repair_next_version();
  void record_fetch(VersionCursor version, const std::optional<VersionTransfer::Outcome>& outcome);

  MemberContext& context_;
  VersionTransfer transfer_;
  std::set<VersionCursor> corrupt_versions_;
  size_t source_index_ = 0;  // Stays on a source while it answers.
  size_t failure_count_ = 0;
};

}  // namespace steadydisk
