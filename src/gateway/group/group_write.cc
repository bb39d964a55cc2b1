#include "gateway/group/group_write.h"

#include <algorithm>
#include <cstring>

#include "base/rare_path.h"

namespace steadydisk {

GroupWrite::GroupWrite(GroupClient& group, ByteRange range, Buffer data, Callback<Result<>> on_done)
    : RangeLock(group.get_lock_table(), range.blocks, [this] { handle_lock_grant(); }),
      group_(group),
      range_(range),
      data_(std::move(data)),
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
  if (is_granted()) {
    handle_lock_grant();
  } else if (has_partial_end && count_earlier_locks({range_.blocks.get_end() - 1, 1}) == 0) {
    // No other write can change the last block before this one does.
    fetch_partial_block(partial_blocks_.back());
  }
}

void GroupWrite::handle_lock_grant() {
  if (is_sequenced_) {
    return;
  }
  trace_.lock_time = group_.get_context().pool.get_time();
  for (PartialBlock& partial_block : partial_blocks_) {
    fetch_partial_block(partial_block);
  }
  merge_if_fetched();
}

void GroupWrite::fetch_partial_block(PartialBlock& partial_block) {
  if (partial_block.read || !partial_block.old_data.empty()) {
    return;
  }
  const BlockNumber block = range_.blocks.first + partial_block.index;
  if (const Buffer* cached_data = group_.get_cache().find_block(block)) {
    partial_block.old_data = *cached_data;
    return;
  }
  partial_block.read = std::make_unique<GroupRead>(
      group_, ReadRequest::Kind::kData, BlockRange{block, 1}, 0,
      [this, &partial_block](Result<ReadReply> reply) {
        if (!reply) {
          on_done_(tl::unexpected(std::move(reply.error())));
          return;
        }
        partial_block.old_data = std::move(reply->data);
        // Destroying the read destroys this closure.
        const std::unique_ptr<GroupRead> read = std::move(partial_block.read);
        merge_if_fetched();
      });
}

void GroupWrite::merge_if_fetched() {
  if (!is_granted() || std::ranges::any_of(partial_blocks_, [](const PartialBlock& block) {
        return block.old_data.empty();
      })) {
    return;
  }
  GatewayContext& context = group_.get_context();
  if (!range_.is_aligned()) {
    const bool is_zeroing = data_.empty();
    if (!is_zeroing) {
      collect_followers();
    }
    data_ = merge_blocks();
    // Zeroing part of a hole must not allocate it.
    if (is_zeroing &&
        std::memcmp(data_.data(), context.get_zeroes(kBlockSize).data(), kBlockSize) == 0) {
      data_ = {};
    }
  }
  sequence_mutation();
}

// Whether this write starts inside the last block of `predecessor`, exactly where that ends, and
// needs no other block's old contents that it has yet to fetch.
bool GroupWrite::can_follow(const GroupWrite& predecessor) const {
  return range_.offset != 0 && range_.get_first_byte() == predecessor.range_.get_end_byte() &&
         !data_.empty() &&
         (partial_blocks_.size() == 1 || !partial_blocks_.back().old_data.empty());
}

// The entry is sequenced in the same call, so a follower cannot be withdrawn from it.
void GroupWrite::collect_followers() {
  const std::vector<RangeLock*>& table = group_.get_lock_table().get_locks();
  const GroupWrite* last_write = this;
  for (auto lock = std::ranges::find(table, static_cast<RangeLock*>(this)) + 1; lock != table.end();
       ++lock) {
    auto& write = static_cast<GroupWrite&>(**lock);
    if (!write.can_follow(*last_write)) {
      continue;
    }
    const BlockRange blocks = write.range_.blocks;
    const auto overlaps = [&](const GroupWrite* other) {
      return other->range_.blocks.overlaps(blocks);
    };
    const auto member_count =
        (overlaps(this) ? 1 : 0) + std::ranges::count_if(followers_, overlaps);
    // It must not overtake a write outside the entry.
    if (write.count_earlier_locks(blocks) > member_count ||
        blocks.get_end() - entry_blocks_.first > kMaxTransferBlocks) {
      return;
    }
    count_rare_path<"gateway.write_coalesced">();
    write.is_sequenced_ = true;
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

void GroupWrite::sequence_mutation() {
  is_sequenced_ = true;
  trace_.sequence_time = group_.get_context().pool.get_time();
  group_.commit_mutation({.kind = data_.empty() ? Mutation::Kind::kTrim : Mutation::Kind::kWrite,
                          .blocks = entry_blocks_,
                          .checksums = compute_block_checksums(data_),
                          .data = data_},
                         [this](const Result<>& result) { handle_commit(result); });
}

void GroupWrite::handle_commit(const Result<>& result) {
  const PrimaryLocator& locator = group_.get_stream().get_locator();
  trace_.commit_time = group_.get_context().pool.get_time();
  trace_.primary_node_id = locator.get_likely_primary().node_id;
  trace_.commit = group_.get_stream().get_trace();
  group_.get_context().pool.record_commit_latency(trace_.commit_time - trace_.sequence_time);

  // After kNoSpace the blocks hold either version, since an earlier copy may have committed.
  group_.get_cache().erase_blocks(entry_blocks_);
  if (result && !data_.empty()) {
    cache_partial_blocks();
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

void GroupWrite::cache_partial_blocks() {
  const auto cache_block = [&](uint32_t index) {
    group_.get_cache().insert_block(
        entry_blocks_.first + index,
        data_.get_bytes().subspan(size_t{index} * kBlockSize, kBlockSize));
  };
  if (range_.offset != 0) {
    cache_block(0);
  }
  const ByteRange& last_range = followers_.empty() ? range_ : followers_.back()->range_;
  if (last_range.get_end_byte() % kBlockSize != 0 &&
      (range_.offset == 0 || entry_blocks_.count > 1)) {
    cache_block(entry_blocks_.count - 1);
  }
}

}  // namespace steadydisk
