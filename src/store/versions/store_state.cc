#include "store/versions/store_state.h"

#include "base/callback.h"

namespace steadydisk {

ReplicaState* StoreState::find_replica(MemberId member_id) {
  if (const auto indexed = index_.find(member_id); indexed != index_.end()) {
    return indexed->second;
  }
  const auto entry = replicas_.find(member_id);
  return entry != replicas_.end() ? index_[member_id] = &entry->second : nullptr;
}

template <typename ReplicaChange>
bool StoreState::apply_replica_change(MemberId member_id, ReplicaChange& change,
                                      ReplicaState::Effects effects) {
  ReplicaState* found = find_replica(member_id);
  if (found == nullptr) {
    if (!std::is_same_v<ReplicaChange, change::DefineReplica>) {
      return true;
    }
    found = &replicas_.try_emplace(member_id, member_id).first->second;
    usage_.replace_part({}, found->get_usage());
  }
  ReplicaState& replica = *found;
  usage_.replace_part(replica.get_usage(), {});
  buffered_slot_count_ -= replica.get_versions().get_usage().slot_count;
  if constexpr (std::is_same_v<ReplicaChange, change::DeleteReplica>) {
    deleted_versions.push_back({replica.take_versions(effects)});
    deleted_memory_bytes += deleted_versions.back().versions.get_usage().memory_bytes;
    index_.erase(member_id);
    replicas_.erase(member_id);
    return true;
  } else {
    const bool is_valid = replica.apply_change(change, effects);
    usage_.replace_part({}, replica.get_usage());
    buffered_slot_count_ += replica.get_versions().get_usage().slot_count;
    if (effects.needs_reclaim) {
      reclaim_requests.insert(member_id);
    }
    return is_valid;
  }
}

bool StoreState::apply_change(Change& change, std::vector<Slot>& released_slots,
                              const ReleaseObserver* on_release) {
  const ReplicaState::Effects effects{released_slots, format_version_, on_release};
  return std::visit(
      Overloaded{[&](change::SetNodeMetadata& update) {
                   usage_.replace_part(VersionUsage::make_for_record(node_metadata_.size()),
                                       VersionUsage::make_for_record(update.metadata.size()));
                   node_metadata_ = std::move(update.metadata);
                   return true;
                 },
                 [](change::Padding& /*padding*/) { return true; },
                 [&](change::DeleteReplica& deletion) {
                   pages_.delete_replica(deletion.member_id);
                   return apply_replica_change(deletion.member_id, deletion, effects);
                 },
                 [&](change::ReplacePage& replacement) {
                   return pages_.apply_change(replacement) &&
                          (replacement.map.is_deleted ||
                           apply_replica_change(replacement.map.member_id, replacement, effects));
                 },
                 [&](auto& other) {
                   if constexpr (requires { other.member_id; }) {
                     return apply_replica_change(other.member_id, other, effects);
                   } else {
                     return pages_.apply_change(other);
                   }
                 }},
      change);
}

bool StoreState::replay_changes(std::span<const std::byte> bytes, ReleaseObserver on_release) {
  Decoder decoder(bytes);
  // Recovery derives the free slots from the final state.
  thread_local std::vector<Slot> released_slots;
  Change change;
  while (decoder.get_remaining_size() > 0) {
    if (!decoder.decode(change) || !apply_change(change, released_slots, &on_release)) {
      return false;
    }
    released_slots.clear();
  }
  deleted_versions.clear();
  deleted_memory_bytes = 0;
  return true;
}

void StoreState::drop_term(MemberId member_id, LogIndex start_index) {
  ReplicaState& replica = replicas_.at(member_id);
  const VersionUsage old_usage = replica.get_usage();
  replica.drop_term(start_index);
  usage_.replace_part(old_usage, replica.get_usage());
}

bool StoreState::merge_shard(StoreState shard) {
  node_metadata_ += shard.node_metadata_;
  replicas_.merge(shard.replicas_);
  usage_.replace_part({}, shard.usage_);
  buffered_slot_count_ += shard.buffered_slot_count_;
  return pages_.merge_shard(std::move(shard.pages_));
}

void StoreState::encode_next_image(PassCursor& cursor, Encoder& encoder) const {
  if (!cursor.is_active) {
    encoder.encode(Change(change::SetNodeMetadata{node_metadata_}));
    cursor = {.pass_number = cursor.pass_number + 1, .is_active = true};
    return;
  }
  if (const auto current = replicas_.find(cursor.member_id);
      current != replicas_.end() &&
      encode_next_versions(current->second.get_versions(), cursor, encoder)) {
    return;
  }
  const auto next = replicas_.upper_bound(cursor.member_id);
  if (next == replicas_.end()) {
    if (!pages_.encode_next_image(cursor.member_id, cursor.next_block, encoder)) {
      cursor = {.pass_number = cursor.pass_number};
    }
    return;
  }
  encoder.encode(Change(next->second.make_image()));
  cursor = {.pass_number = cursor.pass_number, .is_active = true, .member_id = next->first};
}

std::vector<std::byte> StoreState::encode_pass() const {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes);
  PassCursor cursor;
  do {
    encode_next_image(cursor, encoder);
  } while (cursor.is_active);
  return bytes;
}

bool StoreState::encode_next_versions(const VersionMap& versions, PassCursor& cursor,
                                      Encoder& encoder) const {
  if (format_version_ >= kSparseFormatVersion) {
    if (auto words = versions.make_thin_images(cursor.next_block); !words.empty()) {
      encoder.encode(Change(change::DefineThinExtents{cursor.member_id, std::move(words)}));
      return true;
    }
  }
  std::optional<BlockRange> blocks = versions.find_step_range(cursor.next_block);
  if (!blocks) {
    return false;
  }
  blocks->count = std::min(blocks->count, kBlocksPerExtent);
  const ExtentVersions& extent = *versions.find_extent(blocks->first);
  const uint32_t first = blocks->first % kBlocksPerExtent;
  const uint32_t end = first + blocks->count;
  encoder.encode(
      Change(change::DefineVersions{cursor.member_id, *blocks, extent.make_image(first, end)}));
  if (const RetainedTrims* trims = extent.get_retained_trims()) {
    if (auto words = trims->make_image(first, end); !words.empty()) {
      encoder.encode(Change(change::AddRetainedTrims{
          cursor.member_id, blocks->first / kBlocksPerExtent, std::move(words)}));
    }
  }
  cursor.next_block = blocks->get_end();
  return true;
}

}  // namespace steadydisk
