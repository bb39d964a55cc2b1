#include "replication/member/partial_copies.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "replication/member/doubt_evidence.h"

namespace steadydisk {
namespace {

// Of the writes whose copies a member accepts from others.
constexpr size_t kMaxWriteCount = 1024;

// A substitute has the position of its original, but other data.
bool is_original_write(const Mutation* write) {
  return write != nullptr && write->kind == Mutation::Kind::kWrite &&
         write->uncorrectable_mask == 0;
}

bool has_lost_copy(const Doubt& doubt) {
  return std::ranges::count(doubt.silent_voter_ids, kLostCopyMemberId) > 0;
}

}  // namespace

PartialCopies::PartialCopies(NodeContext& node, StoredReplica& stored)
    : node_(node),
      stored_(stored),
      hedged_position_(stored.get_metadata().is_spare ? kUnknownPosition
                                                      : stored.get_metadata().hedged_position) {
  for (const LogEntry& entry :
       std::views::drop_while(stored.get_log_tail(), &LogEntry::is_readable)) {
    // A member denies a write that it may have torn, so its copy must not count as a second one.
    if (is_original_write(entry.get_mutation()) &&
        !node.store.may_be_torn(stored.get_member_id(), entry.position.index)) {
      read_own_copy(entry);
    }
  }
}

// A failed device read says nothing about its single blocks.
void PartialCopies::read_own_copy(const LogEntry& entry) {
  if (entry.is_readable()) {
    store_own_copy(entry.position, *entry.get_mutation());
    return;
  }
  Mutation write = *entry.get_mutation();
  write.data = Buffer::allocate_zeroed(size_t{write.blocks.count} * kBlockSize);
  const auto pending_count = std::make_shared<uint32_t>(write.blocks.count);
  for (uint32_t offset = 0; offset < write.blocks.count; ++offset) {
    stored_.read_entry_data(
        entry.position.index, {write.blocks.first + offset, 1},
        lifetime_.bind([this, position = entry.position, write, offset,
                        pending_count](const Buffer& block) {
          const Buffer target = write.data.get_slice(size_t{offset} * kBlockSize, kBlockSize);
          std::ranges::copy(block.get_bytes(), target.data());
          if (block.empty() && compute_checksum(target.get_bytes()) == write.checksums[offset]) {
            target.data()[0] = std::byte{1};  // An unreadable block must fail its checksum.
          }
          if (--*pending_count == 0) {
            store_own_copy(position, write);
          }
        }));
  }
}

void PartialCopies::store_own_copy(LogPosition position, Mutation write) {
  store_copy(stored_.get_member_id(), position, std::move(write), hedged_position_);
}

void PartialCopies::store_copy(MemberId holder_id, LogPosition position, Mutation write,
                               LogPosition hedged_position) {
  const ChecksumList checksums = compute_block_checksums(write.data);
  uint32_t intact_mask = 0;
  for (uint32_t offset = 0; offset < write.blocks.count; ++offset) {
    intact_mask |= checksums[offset] == write.checksums[offset] ? 1U << offset : 0;
  }
  copies_[position][holder_id] = {std::move(write), intact_mask, hedged_position};
}

void PartialCopies::send_own_copies(const Member& receiver, LogIndex last_index) const {
  const Member self{stored_.get_member_id(), node_.node_id};
  for (const auto& [position, copies] : copies_) {
    const auto copy = copies.find(self.id);
    if (copy != copies.end() && position.index <= last_index &&
        node_.transport.has_send_capacity(receiver.node_id)) {
      node_.transport.send_to_peer(
          receiver.node_id, PartialEntry{.header = {stored_.get_group_id(), receiver.id, self},
                                         .is_from_spare = stored_.get_metadata().is_spare,
                                         .hedged_position = hedged_position_,
                                         .entry = {position, copy->second.write}});
    }
  }
}

void PartialCopies::add_copy(PartialEntry partial) {
  auto* write = std::get_if<Mutation>(&partial.entry.operation);
  if (is_original_write(write) && write->blocks.is_valid(kMaxTransferBlocks) &&
      write->checksums.size() == write->blocks.count &&
      write->data.size() == size_t{write->blocks.count} * kBlockSize &&
      (copies_.size() < kMaxWriteCount || copies_.contains(partial.entry.position))) {
    // The received buffer can share its memory with many other messages.
    write->data = Buffer::copy_from(write->data.get_bytes());
    store_copy(partial.header.sender.id, partial.entry.position, std::move(*write),
               partial.is_from_spare ? kUnknownPosition : partial.hedged_position);
  }
}

void PartialCopies::release_copies() {
  const ReplicaMetadata& metadata = stored_.get_metadata();
  std::erase_if(copies_, [&](const auto& item) {
    const LogIndex index = item.first.index;
    const BlockRange blocks = item.second.begin()->second.write.blocks;
    return index <= stored_.get_applied_state().head.position.index &&
           !metadata.gaps.contains(index) &&
           !metadata.unrepaired_blocks.intersects({blocks.first, blocks.get_end()});
  });
}

// No member undoes such a write. One that only the spare and a voter without that hedged position
// have stored was never secured, so a doubt need not name either.
bool PartialCopies::may_be_acknowledged(LogPosition position) const {
  size_t voter_count = 0;
  bool has_spare_copy = false;
  bool is_hedged = false;
  for (const Copy& copy : std::views::values(copies_.at(position))) {
    const bool is_spare = copy.hedged_position == kUnknownPosition;
    has_spare_copy |= is_spare;
    voter_count += is_spare ? 0 : 1;
    is_hedged |= !is_spare && copy.hedged_position >= position;
  }
  return voter_count >= 2 || (has_spare_copy && is_hedged);
}

Buffer PartialCopies::find_block(LogPosition position, BlockNumber block) const {
  for (const auto& [write, intact_mask, hedged_position] :
       std::views::values(copies_.at(position))) {
    const size_t offset = block - write.blocks.first;
    if (write.blocks.overlaps({block, 1}) && (intact_mask >> offset & 1) != 0) {
      return write.data.get_slice(offset * kBlockSize, kBlockSize);
    }
  }
  return {};
}

Buffer PartialCopies::assemble_data(LogPosition position) const {
  const auto copies = copies_.find(position);
  if (copies == copies_.end() || !may_be_acknowledged(position)) {
    return {};
  }
  const BlockRange blocks = copies->second.begin()->second.write.blocks;
  Buffer data = Buffer::allocate(size_t{blocks.count} * kBlockSize);
  for (uint32_t offset = 0; offset < blocks.count; ++offset) {
    const Buffer block = find_block(position, blocks.first + offset);
    if (block.empty()) {
      return {};
    }
    std::ranges::copy(block.get_bytes(), data.data() + size_t{offset} * kBlockSize);
  }
  return data;
}

Buffer PartialCopies::find_original_block(const BlockVersion& version) const {
  if (copies_.empty()) {
    return {};
  }
  const GroupState& state = stored_.get_applied_state();
  const LogPosition position{find_term(state.list_known_terms(), version.index).value_or(0),
                             version.index};
  if (!copies_.contains(position)) {
    return {};
  }
  Buffer block = find_block(position, version.blocks.first);
  // A member can hold a substitute without a record of its doubt, but not with this checksum.
  const Doubt* doubt = state.head.find_doubt(version.index);
  const bool has_applied_original = compute_checksum(block.get_bytes()) == version.checksum &&
                                    (doubt == nullptr || has_lost_copy(*doubt));
  return has_applied_original || has_intact_original(version.index) || may_be_acknowledged(position)
             ? block
             : Buffer{};
}

bool PartialCopies::has_intact_original(LogIndex index) const {
  const std::vector<DoubtfulWrite>& writes = stored_.get_applied_state().head.doubtful_writes;
  return std::ranges::any_of(writes, [&](const DoubtfulWrite& write) {
    const auto copies = write.position.index == index && has_lost_copy(write.doubt)
                            ? copies_.find(write.position)
                            : copies_.end();
    if (copies == copies_.end()) {
      return false;
    }
    const auto copy = copies->second.find(stored_.get_member_id());
    return copy != copies->second.end() &&
           std::cmp_equal(std::popcount(copy->second.intact_mask), copy->second.write.blocks.count);
  });
}

}  // namespace steadydisk
