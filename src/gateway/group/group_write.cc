#include "gateway/group/group_write.h"

#include <algorithm>
#include <cstring>

#include "base/rare_path.h"

namespace steadydisk {

GroupWrite::GroupWrite(GroupClient& group, ByteRange range, Buffer data, bool is_deferrable,
                       Callback<Result<>> on_done)
    : group_(group),
      range_(range),
      data_(std::move(data)),
      is_deferrable_(is_deferrable),
      on_done_(std::move(on_done)),
      trace_{.group_id = group.get_stream().get_group_id(),
             .admission_time = group.get_context().pool.get_time()},
      entry_blocks_(range.blocks) {
  const bool has_partial_end = range_.get_end_byte() % kBlockSize != 0;
  if (range_.offset != 0) {
    partial_blocks_.push_back({.index = 0});
  }
  if (has_partial_end && (range_.offset == 0 || range_.blocks.count > 1)) {
    partial_blocks_.push_back({.index = range_.blocks.count - 1});
  }
  const auto count_writes = [&](BlockRange blocks) {
    return std::ranges::count_if(group.writes, [&](const GroupWrite* write) {
      return write->range_.blocks.overlaps(blocks);
    });
  };
  blocker_count_ = count_writes(range_.blocks);
  // No other write can then change the last block before this one does.
  if (has_partial_end && count_writes({range_.blocks.get_end() - 1, 1}) == 0) {
    fetch_partial_block(partial_blocks_.back());
  }
  group.writes.push_back(this);
  start_if_unblocked();
}

GroupWrite::~GroupWrite() { release_blocks(); }

void GroupWrite::release_blocks() {
  for (auto later = group_.writes.erase(std::ranges::find(group_.writes, this));
       later != group_.writes.end(); ++later) {
    (*later)->blocker_count_ -= (*later)->range_.blocks.overlaps(range_.blocks) ? 1 : 0;
  }
}

bool GroupWrite::is_waiting_for_repair() const {
  return state_ == State::kFetching &&
         std::ranges::any_of(partial_blocks_, [](const PartialBlock& block) {
           return block.read && block.read->is_waiting_for_repair();
         });
}

void GroupWrite::yield_blocks() {
  const auto is_overlapping = [&](const GroupWrite* write) {
    return write != this && write->range_.blocks.overlaps(range_.blocks);
  };
  // Writes that yielded to each other would restart their reads before those could fail.
  if (std::ranges::none_of(group_.writes, [&](const GroupWrite* write) {
        return is_overlapping(write) && !write->has_yielded_;
      })) {
    return;
  }
  has_yielded_ = true;
  release_blocks();
  group_.writes.push_back(this);
  state_ = State::kBlocked;
  blocker_count_ = std::ranges::count_if(group_.writes, is_overlapping);
  for (PartialBlock& block : partial_blocks_) {
    block = {.index = block.index};
  }
  resume_writes(group_);
}

void GroupWrite::copy_data() {
  if (!data_.empty()) {
    Buffer copy = Buffer::copy_from(data_.get_bytes());
    group_.replace_data(data_, copy);
    data_ = std::move(copy);
  }
}

void GroupWrite::set_held(bool is_held) {
  is_held_ = is_held;
  commit_if_fetched();
}

void GroupWrite::resume_writes(GroupClient& group) {
  std::ranges::for_each(group.writes, &GroupWrite::start_if_unblocked);
}

void GroupWrite::start_if_unblocked() {
  if (state_ != State::kBlocked || blocker_count_ > 0) {
    return;
  }
  state_ = State::kFetching;
  trace_.lock_time = group_.get_context().pool.get_time();
  for (PartialBlock& partial_block : partial_blocks_) {
    fetch_partial_block(partial_block);
  }
  commit_if_fetched();
}

void GroupWrite::fetch_partial_block(PartialBlock& partial_block) {
  if (partial_block.read || !partial_block.old_data.empty()) {
    return;
  }
  const BlockNumber block = range_.blocks.first + partial_block.index;
  if (const Buffer* cached_data = group_.partial_blocks.find_block(block)) {
    partial_block.old_data = *cached_data;
    return;
  }
  partial_block.read = std::make_unique<GroupRead>(
      group_, ReadRequest::Kind::kData, BlockRange{block, 1}, 0,
      [this, &partial_block](Result<ReadReply> reply) {
        // The write replaces every byte of this block that belongs to the volume.
        if (!reply && reply.error().code == ErrorCode::kCorruption && range_.is_at_volume_end &&
            (partial_block.index > 0 || range_.offset == 0)) {
          reply = ReadReply{.data = group_.get_context().get_zeroes(kBlockSize)};
        }
        if (!reply) {
          on_done_(tl::unexpected(std::move(reply.error())));
          return;
        }
        partial_block.old_data = std::move(reply->data);
        // Destroying the read destroys this closure.
        const std::unique_ptr<GroupRead> read = std::move(partial_block.read);
        commit_if_fetched();
      });
}

void GroupWrite::commit_if_fetched() {
  if (state_ != State::kFetching || is_held_ ||
      std::ranges::any_of(partial_blocks_,
                          [](const PartialBlock& block) { return block.old_data.empty(); })) {
    return;
  }
  GatewayContext& context = group_.get_context();
  if (!range_.is_aligned()) {
    if (!is_zeroing_) {
      collect_followers();
    }
    data_ = merge_blocks();
    // Zeroing part of a hole must not allocate it.
    if (is_zeroing_ &&
        std::memcmp(data_.data(), context.get_zeroes(data_.size()).data(), data_.size()) == 0) {
      data_ = {};
    }
  }
  const Buffer stored_data = group_.cipher.encrypt_blocks(entry_blocks_.first, data_);
  state_ = State::kSequenced;
  trace_.sequence_time = context.pool.get_time();
  group_.commit_mutation(
      {.kind = data_.empty() ? Mutation::Kind::kTrim : Mutation::Kind::kWrite,
       .blocks = entry_blocks_,
       .data = stored_data},
      [this](const MutationOutcome& outcome) { handle_commit(outcome); }, is_deferrable_);
}

// The entry is sequenced in the same call, so a follower cannot be withdrawn from it.
void GroupWrite::collect_followers() {
  const GroupWrite* last_write = this;
  for (auto later = std::ranges::find(group_.writes, this) + 1; later != group_.writes.end();
       ++later) {
    GroupWrite& write = **later;
    // It must start inside the last block, exactly where the entry ends, and await no other block.
    if (write.range_.offset == 0 ||
        write.range_.get_first_byte() != last_write->range_.get_end_byte() || write.is_zeroing_ ||
        (write.partial_blocks_.size() > 1 && write.partial_blocks_.back().old_data.empty())) {
      continue;
    }
    const BlockRange blocks = write.range_.blocks;
    const auto overlaps = [&](const GroupWrite* other) {
      return other->range_.blocks.overlaps(blocks);
    };
    const auto member_count =
        (overlaps(this) ? 1 : 0) + std::ranges::count_if(followers_, overlaps);
    // It must not overtake a write outside the entry.
    if (write.blocker_count_ > member_count ||
        blocks.get_end() - entry_blocks_.first > kMaxTransferBlocks) {
      return;
    }
    count_rare_path<"gateway.write_coalesced">();
    write.state_ = State::kSequenced;
    entry_blocks_.count = blocks.get_end() - entry_blocks_.first;
    followers_.push_back(&write);
    last_write = &write;
  }
}

// The new contents of `entry_blocks_`.
Buffer GroupWrite::merge_blocks() const {
  Buffer merged = Buffer::allocate(size_t{entry_blocks_.count} * kBlockSize);
  const auto copy_write = [&](const GroupWrite& write) {
    std::byte* const destination =
        merged.data() + size_t{write.range_.blocks.first - entry_blocks_.first} * kBlockSize;
    for (const PartialBlock& block : write.partial_blocks_) {
      // A follower's first block is its predecessor's last.
      if (&write == this || block.index > 0) {
        std::memcpy(destination + size_t{block.index} * kBlockSize, block.old_data.data(),
                    kBlockSize);
      }
    }
    const Buffer new_data =
        write.data_.empty() ? group_.get_context().get_zeroes(write.range_.size) : write.data_;
    std::memcpy(destination + write.range_.offset, new_data.data(), write.range_.size);
  };
  copy_write(*this);
  for (const GroupWrite* follower : followers_) {
    copy_write(*follower);
  }
  return merged;
}

void GroupWrite::handle_commit(const MutationOutcome& outcome) {
  const Result<>& result = outcome.result;
  group_.raise_snapshot_clock(outcome.snapshot_epoch);
  trace_.commit_time = group_.get_context().pool.get_time();
  trace_.primary_node_id = outcome.primary_node_id;
  trace_.commit = outcome.trace;
  group_.get_context().pool.record_commit_latency(trace_.commit_time - trace_.sequence_time);

  // After kNoSpace the blocks hold either version, since an earlier copy may have committed.
  group_.partial_blocks.erase_blocks(entry_blocks_);
  if (result && !data_.empty()) {
    const ByteRange& last_range = followers_.empty() ? range_ : followers_.back()->range_;
    for (const uint64_t boundary : {range_.get_first_byte(), last_range.get_end_byte()}) {
      if (const BlockNumber block = boundary / kBlockSize; boundary % kBlockSize != 0) {
        group_.partial_blocks.insert_block(
            block, data_.get_bytes().subspan(size_t{block - entry_blocks_.first} * kBlockSize,
                                             kBlockSize));
      }
    }
  }
  for (GroupWrite* write : group_.writes) {
    if (result && write->has_yielded_) {
      write->adopt_overlap(*this, *this);
      for (const GroupWrite* follower : followers_) {
        write->adopt_overlap(*follower, *this);
      }
    }
  }
  if (result && try_trim_zeroed_blocks()) {
    return;
  }
  for (GroupWrite* follower : followers_) {
    const Instant admission_time = follower->trace_.admission_time;
    follower->trace_ = trace_;
    follower->trace_.admission_time = admission_time;
    follower->trace_.lock_time = std::max(trace_.lock_time, admission_time);
  }
  // Each callback destroys its write.
  const std::vector<GroupWrite*> followers = std::move(followers_);
  on_done_(result);
  for (GroupWrite* follower : followers) {
    follower->on_done_(result);
  }
}

void GroupWrite::adopt_overlap(const GroupWrite& later, const GroupWrite& entry_owner) {
  const uint64_t first_byte = std::max(range_.get_first_byte(), later.range_.get_first_byte());
  const uint64_t end_byte = std::min(range_.get_end_byte(), later.range_.get_end_byte());
  if (later.arrival_index_ <= arrival_index_ || first_byte >= end_byte) {
    return;
  }
  // The client's request shares the buffer.
  data_ =
      data_.empty() ? Buffer::allocate_zeroed(range_.size) : Buffer::copy_from(data_.get_bytes());
  std::byte* const destination = data_.data() + (first_byte - range_.get_first_byte());
  if (entry_owner.data_.empty()) {
    std::memset(destination, 0, end_byte - first_byte);
  } else {
    const uint64_t entry_first_byte = uint64_t{entry_owner.entry_blocks_.first} * kBlockSize;
    std::memcpy(destination, entry_owner.data_.data() + (first_byte - entry_first_byte),
                end_byte - first_byte);
  }
  is_zeroing_ = is_zeroing_ && later.is_zeroing_;
}

// Unaligned zeroing is one write, and so atomic. This trim frees its whole blocks, and changes no
// contents, so its result does not matter.
bool GroupWrite::try_trim_zeroed_blocks() {
  const BlockNumber first = (range_.get_first_byte() + kBlockSize - 1) / kBlockSize;
  const BlockNumber end = range_.get_end_byte() / kBlockSize;
  if (!is_zeroing_ || data_.empty() || first >= end) {
    return false;
  }
  group_.commit_mutation(
      {.kind = Mutation::Kind::kTrim, .blocks = {first, end - first}},
      [this](const MutationOutcome& outcome) {
        group_.raise_snapshot_clock(outcome.snapshot_epoch);
        on_done_({});
      },
      is_deferrable_);
  return true;
}

}  // namespace steadydisk
