#pragma once

#include <set>
#include <span>

#include "replication/transfer/version_transfer.h"

namespace steadydisk {

// Replaces corrupt versions with copies from other members. One step takes adjacent blocks of one
// write. A version that no member can supply moves to the UnrepairedBlocks.
class BlockRepairer {
 public:
  explicit BlockRepairer(MemberContext& context) : context_(context), transfer_(context) {}

  void repair_versions(std::span<const BlockVersion> versions);
  // The same for versions that may be intact or listed. A source verifies its copies as it reads
  // them.
  void refetch_versions(std::span<const BlockVersion> versions);
  // True while the queue could not take the versions of a further step. It drops those beyond it.
  bool is_backlogged() const;
  void handle_fetch_reply(FetchReply& reply) { transfer_.handle_reply(reply); }

 private:
  void repair_next_version();
  void record_run(const VersionQuery& query,
                  const std::optional<VersionTransfer::Outcome>& outcome);
  void record_fetch(VersionCursor version, const std::optional<VersionTransfer::Outcome>& outcome);
  void count_repaired_blocks(size_t data_bytes);

  MemberContext& context_;
  VersionTransfer transfer_;
  std::set<VersionCursor> corrupt_versions_;
  size_t source_index_ = 0;  // Stays on a source while it answers.
  size_t failure_count_ = 0;
  size_t single_fetch_count_ = 0;  // The versions of a failed run, which are retried one by one.
};

}  // namespace steadydisk
