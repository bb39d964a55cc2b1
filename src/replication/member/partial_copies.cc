#include "replication/member/partial_copies.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Of the writes whose copies a member accepts from others.
constexpr size_t kMaxWriteCount = 1024;
// Of the received copies that a member saves. Its own copies are bounded by its tail.
constexpr size_t kMaxSavedBlockCount = 4096;

// A substitute has the position of its original, but other data.
bool is_original_write(const Mutation* write) {
  return write != nullptr && write->kind == Mutation::Kind::kWrite &&
         write->uncorrectable_mask == 0;
}

}  // namespace

PartialCopies::PartialCopies(NodeContext& node, StoredReplica& stored, Callback<> on_saved)
    : node_(node), stored_(stored), on_saved_(std::move(on_saved)) {
  for (const PartialCopy& record : stored.list_partial_copies()) {
    copies_[record.position][record.holder_id] = {record, record.compute_intact_mask(),
                                                  /*is_saved=*/true};
  }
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
  PartialCopy record{.position = entry.position,
                     .holder_id = stored_.get_member_id(),
                     .is_from_spare = stored_.get_metadata().is_spare,
                     .hedged_position = stored_.get_metadata().hedged_position,
                     .write = *entry.get_mutation()};
  if (entry.is_readable()) {
    insert_copy(record);
    return;
  }
  const BlockRange blocks = record.write.blocks;
  record.write.data = Buffer::allocate(size_t{blocks.count} * kBlockSize);
  const auto pending_block_count = std::make_shared<uint32_t>(blocks.count);
  ++pending_read_count_;
  for (uint32_t offset = 0; offset < blocks.count; ++offset) {
    stored_.read_entry_data(
        entry.position.index, {blocks.first + offset, 1},
        lifetime_.bind([this, record, offset, pending_block_count](const Buffer& block) mutable {
          if (block.empty()) {
            record.invalidate_block(offset);
          } else {
            std::ranges::copy(block.get_bytes(),
                              record.write.data.data() + size_t{offset} * kBlockSize);
          }
          if (--*pending_block_count == 0) {
            --pending_read_count_;
            insert_copy(record);
          }
        }));
  }
}

// A holder repeats its copy, and can read other blocks of it after each restart.
void PartialCopies::insert_copy(const PartialCopy& record) {
  const uint32_t intact_mask = record.compute_intact_mask();
  Copy& copy = copies_[record.position]
                   .try_emplace(record.holder_id, Copy{record, intact_mask})
                   .first->second;
  const uint32_t added_mask = intact_mask & ~copy.intact_mask;
  if (added_mask == 0 || record.write.blocks != copy.record.write.blocks) {
    return;
  }
  // The store may share the old buffer.
  Buffer& data = copy.record.write.data;
  data = Buffer::copy_from(data.get_bytes());
  for (size_t offset = 0; offset < record.write.blocks.count; ++offset) {
    if ((added_mask >> offset & 1) != 0) {
      std::copy_n(record.write.data.data() + offset * kBlockSize, kBlockSize,
                  data.data() + offset * kBlockSize);
    }
  }
  copy.intact_mask |= added_mask;
  copy.is_saved = false;
}

void PartialCopies::send_own_copies(const Member& receiver, LogIndex last_index) const {
  const Member self{stored_.get_member_id(), node_.node_id};
  for (const auto& [position, copies] : copies_) {
    const auto copy = copies.find(self.id);
    if (copy != copies.end() && position.index <= last_index &&
        node_.transport.has_send_capacity(receiver.node_id)) {
      const PartialCopy& record = copy->second.record;
      node_.transport.send_to_peer(
          receiver.node_id, PartialEntry{.header = {stored_.get_group_id(), receiver.id, self},
                                         .is_from_spare = record.is_from_spare,
                                         .hedged_position = record.hedged_position,
                                         .entry = {position, record.write}});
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
    insert_copy({.position = partial.entry.position,
                 .holder_id = partial.header.sender.id,
                 .is_from_spare = partial.is_from_spare,
                 .hedged_position = partial.hedged_position,
                 .write = std::move(*write)});
  }
}

bool PartialCopies::save_copies(absl::FunctionRef<bool(LogPosition)> is_selected) {
  if (node_.runtime.versions.get_cluster_version() < 4) {
    return true;
  }
  bool has_unsaved_own_block = false;
  for (auto& [position, copies] : copies_) {
    for (auto& [holder_id, copy] : copies) {
      if (!copy.is_saved && is_selected(position)) {
        const bool is_own = holder_id == stored_.get_member_id();
        copy.is_saved =
            (is_own || has_space_for_received_copy(copy.record)) && save_copy(copy.record);
        has_unsaved_own_block |= is_own && !copy.is_saved && copy.intact_mask != 0;
      }
    }
  }
  return !has_unsaved_own_block && pending_read_count_ == 0 && pending_sync_count_ == 0;
}

bool PartialCopies::save_copy(const PartialCopy& record) {
  if (!stored_.save_partial_copy(record)) {
    return false;
  }
  count_rare_path<"replication.partial_copy_saved">();
  ++pending_sync_count_;
  node_.store.sync(lifetime_.bind([this] {
    if (--pending_sync_count_ == 0) {
      on_saved_();
    }
  }));
  return true;
}

// Unlike a member's own copy, it replaces no entry, so it must not use the store's reserve.
bool PartialCopies::has_space_for_received_copy(const PartialCopy& record) const {
  return node_.store.get_space_level() < SpaceLevel::kCritical &&
         stored_.get_partial_copy_block_count() + record.write.blocks.count <= kMaxSavedBlockCount;
}

bool PartialCopies::is_needed(const PartialCopy& record) const {
  const GroupState& state = stored_.get_applied_state();
  const auto [term, index] = record.position;
  if (index > state.head.position.index) {
    return term >= state.head.position.term;
  }
  const ReplicaMetadata& metadata = stored_.get_metadata();
  const BlockRange blocks = record.write.blocks;
  return state.find_term(index).value_or(term) == term &&
         (metadata.gaps.contains(index) ||
          metadata.unrepaired_blocks.intersects({blocks.first, blocks.get_end()}));
}

void PartialCopies::update_copies() {
  if (copies_.empty()) {
    return;
  }
  std::erase_if(copies_, [&](const auto& item) {
    if (is_needed(item.second.begin()->second.record)) {
      return false;
    }
    stored_.release_partial_copies(item.first);
    return true;
  });
  std::ignore = save_copies([&](LogPosition position) {
    return position.index <= stored_.get_applied_state().head.position.index;
  });
}

// No member undoes such a write. One that only the spare and a voter without that hedged position
// have stored was never secured, so a doubt need not name either.
bool PartialCopies::may_be_acknowledged(LogPosition position) const {
  size_t voter_count = 0;
  bool has_spare_copy = false;
  bool is_hedged = false;
  for (const Copy& copy : std::views::values(copies_.at(position))) {
    const bool is_spare = copy.record.is_from_spare;
    has_spare_copy |= is_spare;
    voter_count += is_spare ? 0 : 1;
    is_hedged |= !is_spare && copy.record.hedged_position >= position;
  }
  return voter_count >= 2 || (has_spare_copy && is_hedged);
}

Buffer PartialCopies::find_block(LogPosition position, BlockNumber block) const {
  for (const Copy& copy : std::views::values(copies_.at(position))) {
    const Mutation& write = copy.record.write;
    const size_t offset = block - write.blocks.first;
    if (write.blocks.overlaps({block, 1}) && (copy.intact_mask >> offset & 1) != 0) {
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
  const BlockRange blocks = copies->second.begin()->second.record.write.blocks;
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

Buffer PartialCopies::find_original_block(const BlockVersion& version,
                                          bool needs_own_denial) const {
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
                                    (doubt == nullptr || doubt->has_lost_copy());
  return has_applied_original || (needs_own_denial && has_intact_original(version.index)) ||
                 may_be_acknowledged(position)
             ? block
             : Buffer{};
}

std::optional<LogPosition> PartialCopies::find_intact_original(LogIndex index) const {
  for (const DoubtfulWrite& write : stored_.get_applied_state().head.doubtful_writes) {
    const auto copies = write.position.index == index && write.doubt.has_lost_copy()
                            ? copies_.find(write.position)
                            : copies_.end();
    if (copies == copies_.end() || !copies->second.contains(stored_.get_member_id())) {
      continue;
    }
    const Copy& copy = copies->second.at(stored_.get_member_id());
    if (!copy.record.may_be_undone &&
        std::cmp_equal(std::popcount(copy.intact_mask), copy.record.write.blocks.count)) {
      return write.position;
    }
  }
  return std::nullopt;
}

void PartialCopies::record_possible_undo(LogIndex index) {
  if (const std::optional<LogPosition> position = find_intact_original(index)) {
    Copy& copy = copies_.at(*position).at(stored_.get_member_id());
    copy.record.may_be_undone = true;
    copy.is_saved = false;
    update_copies();
  }
}

}  // namespace steadydisk
