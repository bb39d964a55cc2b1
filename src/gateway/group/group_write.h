#pragma once

#include <array>
#include <memory>
#include <optional>

#include "gateway/group/group_client.h"
#include "gateway/group/group_read.h"

namespace steadydisk {

// Bytes within one extent of a group.
struct ByteRange {
  BlockRange blocks;    // The blocks that hold them.
  uint32_t offset = 0;  // In the first block.
  uint32_t size = 0;

  // In the group.
  uint64_t get_first_byte() const { return uint64_t{blocks.first} * kBlockSize + offset; }
  uint64_t get_end_byte() const { return get_first_byte() + size; }
  bool is_aligned() const { return size == blocks.count * kBlockSize; }
};

// One piece of a write or trim. It locks its blocks, completes partial ones with their current
// contents, takes a sequence number and commits. The lock is held until destruction, so that no
// merge can overlook a write that is in flight. Waiting writes that continue it within a block
// become part of its log entry, and share its result.
class GroupWrite : private RangeLock {
 public:
  // Empty `data` zeroes the range, which must then be aligned or inside one block. `on_done` never
  // runs inside the constructor, and must destroy the write. After destroying writes, call
  // notify_granted_locks() on the group's lock table.
  GroupWrite(GroupClient& group, ByteRange range, Buffer data, Callback<Result<>> on_done);

  // A sequenced write may be destroyed early only after GroupClient::cancel_operations().
  bool is_sequenced() const { return is_sequenced_; }
  const WriteTrace& get_trace() const { return trace_; }

 private:
  struct PartialBlock {
    uint32_t index = 0;  // In `range_.blocks`.
    std::unique_ptr<GroupRead> read;
    Buffer old_data;
  };

  void handle_lock_grant();
  // Does nothing if the block is fetched, or being fetched.
  void fetch_partial_block(PartialBlock& partial_block);
  void merge_if_fetched();
  bool can_follow(const GroupWrite& predecessor) const;
  void collect_followers();
  Buffer merge_blocks() const;
  void sequence_mutation();
  void handle_commit(const Result<>& result);
  void cache_partial_blocks();

  GroupClient& group_;
  ByteRange range_;
  Buffer data_;
  Callback<Result<>> on_done_;
  bool is_sequenced_ = false;
  WriteTrace trace_;
  BlockRange entry_blocks_;             // `range_.blocks`, extended over the followers.
  std::vector<GroupWrite*> followers_;  // In ascending order.
  absl::InlinedVector<PartialBlock, 2> partial_blocks_;
};

}  // namespace steadydisk
