#pragma once

#include "gateway/group/group_read.h"

namespace steadydisk {

// Bytes within one extent of a group.
struct ByteRange {
  BlockRange blocks;    // The blocks that hold them.
  uint32_t offset = 0;  // In the first block.
  uint32_t size = 0;
  bool is_at_volume_end = false;

  // In the group.
  uint64_t get_first_byte() const { return uint64_t{blocks.first} * kBlockSize + offset; }
  uint64_t get_end_byte() const { return get_first_byte() + size; }
  bool is_aligned() const { return size == blocks.count * kBlockSize; }
};

// One piece of a write or trim. It waits until the earlier writes that overlap its blocks have been
// destroyed, completes partial blocks with their current contents, takes a sequence number and
// commits. Waiting writes that continue it within a block share its log entry and its result.
class GroupWrite {
 public:
  // Empty `data` zeroes the range, which must then be aligned or fit one message. `on_done` never
  // runs inside the constructor, and must destroy the write. See kDeferrableRequestFlag.
  GroupWrite(GroupClient& group, ByteRange range, Buffer data, bool is_deferrable,
             Callback<Result<>> on_done);
  ~GroupWrite();
  // Call after destroying writes of `group`.
  static void resume_writes(GroupClient& group);

  // A sequenced write may be destroyed early only after GroupClient::cancel_operations().
  bool is_sequenced() const { return state_ == State::kSequenced; }
  const WriteTrace& get_trace() const { return trace_; }

  // True if it needs the contents of a partial block of which no intact copy is reachable.
  bool is_waiting_for_repair() const;
  // Lets the later writes to its blocks go first, since one may replace that block. Their bytes
  // then replace its own, so the result is that of the arrival order. It must not be sequenced.
  void yield_blocks();
  // While it is held, a write takes no sequence number.
  void set_held(bool is_held);
  // Replaces its data with a copy, because a slice keeps the whole payload of its request alive.
  void copy_data();

 private:
  enum class State : uint8_t { kBlocked, kFetching, kSequenced };
  struct PartialBlock {
    uint32_t index = 0;  // In `range_.blocks`.
    std::unique_ptr<GroupRead> read;
    Buffer old_data;
  };

  void release_blocks();
  void start_if_unblocked();
  // Does nothing if the block is fetched, or being fetched.
  void fetch_partial_block(PartialBlock& partial_block);
  void commit_if_fetched();
  void collect_followers();
  Buffer merge_blocks() const;
  void handle_commit(const MutationOutcome& outcome);
  // Copies the bytes that `later` shares with this write from the committed entry of `entry_owner`
  // into `data_`. Does nothing unless `later` arrived after this write.
  void adopt_overlap(const GroupWrite& later, const GroupWrite& entry_owner);
  bool try_trim_zeroed_blocks();

  GroupClient& group_;
  ByteRange range_;
  Buffer data_;
  bool is_deferrable_;
  Callback<Result<>> on_done_;
  uint64_t arrival_index_ = group_.next_arrival_index++;
  State state_ = State::kBlocked;
  bool is_zeroing_ = data_.empty();
  bool is_held_ = false;
  bool has_yielded_ = false;
  int64_t blocker_count_ = 0;  // Earlier writes that overlap `range_.blocks`.
  WriteTrace trace_;
  BlockRange entry_blocks_;             // `range_.blocks`, extended over the followers.
  std::vector<GroupWrite*> followers_;  // In ascending order.
  absl::InlinedVector<PartialBlock, 2> partial_blocks_;
};

}  // namespace steadydisk
