#include "gateway/group_write.h"

#include <algorithm>
#include <cstring>

namespace steadydisk {

GroupWrite::GroupWrite(GroupClient& group, ByteRange range, Buffer data, bool is_bulk,
                       Callback<Result<>> on_done)
    : group_(group),
      range_(range),
      data_(std::move(data)),
      is_bulk_(is_bulk),
      on_done_(std::move(on_done)),
      trace_{.group_id = group.get_stream().get_group_id(),
             .admission_time = group.get_context().pool.get_time()},
      lock_(group.get_lock_table(), range.blocks, [this] { handle_lock_grant(); }) {
  if (lock_.is_granted()) {
    handle_lock_grant();
  }
}

void GroupWrite::handle_lock_grant() {
  if (is_abandoned_) {
    return;
  }
  trace_.lock_time = group_.get_context().pool.get_time();
  if (range_.offset != 0) {
    partial_blocks_.push_back({.index = 0});
  }
  if ((range_.offset + range_.size) % kBlockSize != 0 &&
      (range_.offset == 0 || range_.blocks.count > 1)) {
    partial_blocks_.push_back({.index = range_.blocks.count - 1});
  }
  for (PartialBlock& partial_block : partial_blocks_) {
    fetch_partial_block(partial_block);
  }
  merge_if_fetched();
}

void GroupWrite::fetch_partial_block(PartialBlock& partial_block) {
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
  if (std::ranges::any_of(partial_blocks_,
                          [](const PartialBlock& block) { return block.old_data.empty(); })) {
    return;
  }
  GatewayContext& context = group_.get_context();
  if (!range_.is_aligned()) {
    const bool is_zeroing = data_.empty();
    const Buffer new_data = is_zeroing ? context.get_zeroes(range_.size) : data_;
    data_ = Buffer::allocate(size_t{range_.blocks.count} * kBlockSize);
    for (const PartialBlock& block : partial_blocks_) {
      std::memcpy(data_.data() + size_t{block.index} * kBlockSize, block.old_data.data(),
                  kBlockSize);
    }
    std::memcpy(data_.data() + range_.offset, new_data.data(), range_.size);
    // Zeroing part of a hole must not allocate it.
    if (is_zeroing &&
        std::memcmp(data_.data(), context.get_zeroes(kBlockSize).data(), kBlockSize) == 0) {
      data_ = {};
    }
  }
  trace_.merge_time = context.pool.get_time();

  if (is_bulk_ && !data_.empty()) {
    permit_.emplace(context.bulk_limiter,
                    group_.get_stream().get_locator().get_likely_primary().node_id, data_.size(),
                    [this] { sequence_mutation(); });
  }
  if (!permit_ || permit_->is_granted()) {
    sequence_mutation();
  }
}

void GroupWrite::sequence_mutation() {
  is_sequenced_ = true;
  trace_.sequence_time = group_.get_context().pool.get_time();
  group_.commit_mutation({.kind = data_.empty() ? Mutation::Kind::kTrim : Mutation::Kind::kWrite,
                          .blocks = range_.blocks,
                          .checksums = compute_block_checksums(data_),
                          .data = data_},
                         [this](Result<> result) { handle_commit(std::move(result)); });
}

void GroupWrite::handle_commit(Result<> result) {
  const PrimaryLocator& locator = group_.get_stream().get_locator();
  trace_.commit_time = group_.get_context().pool.get_time();
  trace_.primary_node_id = locator.get_likely_primary().node_id;
  trace_.commit = group_.get_stream().get_trace();
  group_.get_context().pool.record_commit_latency(trace_.commit_time - trace_.sequence_time);

  // After kNoSpace the blocks hold either version, since an earlier copy may have committed.
  group_.get_cache().erase_blocks(range_.blocks);
  if (result && !data_.empty()) {
    for (const PartialBlock& block : partial_blocks_) {
      group_.get_cache().insert_block(
          range_.blocks.first + block.index,
          data_.get_bytes().subspan(size_t{block.index} * kBlockSize, kBlockSize));
    }
  }
  on_done_(std::move(result));
}

}  // namespace steadydisk
