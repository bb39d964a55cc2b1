#include "store/versions/store_state.h"

#include "base/callback.h"

namespace steadydisk {

template <typename ReplicaChange>
bool StoreState::apply_replica_change(ReplicaChange& change, std::vector<Slot>& released_slots) {
  auto entry = replicas_.find(change.member_id);
  if (entry == replicas_.end()) {
    if (!std::is_same_v<ReplicaChange, change::DefineReplica>) {
      return true;
    }
    entry = replicas_.try_emplace(change.member_id, change.member_id).first;
    usage_.replace_part({}, entry->second.get_usage());
  }
  ReplicaState& replica = entry->second;
  ReplicaState::Effects effects{released_slots};
  usage_.replace_part(replica.get_usage(), {});
  if constexpr (std::is_same_v<ReplicaChange, change::DeleteReplica>) {
    deleted_versions.push_back({replica.take_versions(effects)});
    replicas_.erase(entry);
    return true;
  } else {
    const bool is_valid = replica.apply_change(change, effects);
    usage_.replace_part({}, replica.get_usage());
    if (effects.needs_reclaim) {
      reclaim_requests.insert(change.member_id);
    }
    return is_valid;
  }
}

bool StoreState::apply_change(Change& change, std::vector<Slot>& released_slots) {
  return std::visit(Overloaded{[&](change::SetNodeMetadata& update) {
                                 usage_.image_bytes +=
                                     update.metadata.size() - node_metadata_.size();
                                 node_metadata_ = std::move(update.metadata);
                                 return true;
                               },
                               [](change::Padding& /*padding*/) { return true; },
                               [&](auto& replica_change) {
                                 return apply_replica_change(replica_change, released_slots);
                               }},
                    change);
}

bool StoreState::replay_changes(std::span<const std::byte> bytes) {
  Decoder decoder(bytes);
  // Recovery derives the free slots from the final state.
  thread_local std::vector<Slot> released_slots;
  Change change;
  while (decoder.get_remaining_size() > 0) {
    if (!decoder.decode(change) || !apply_change(change, released_slots)) {
      return false;
    }
    released_slots.clear();
  }
  deleted_versions.clear();
  return true;
}

void StoreState::merge_shard(StoreState shard) {
  node_metadata_ += shard.node_metadata_;
  replicas_.merge(shard.replicas_);
  usage_.replace_part({}, shard.usage_);
}

void StoreState::encode_next_image(PassCursor& cursor, Encoder& encoder) const {
  if (!cursor.is_active) {
    encoder.encode(Change(change::SetNodeMetadata{node_metadata_}));
    cursor = {.pass_number = cursor.pass_number + 1, .is_active = true};
    return;
  }
  if (const auto current = replicas_.find(cursor.member_id); current != replicas_.end()) {
    const VersionMap& versions = current->second.get_versions();
    if (const auto blocks = versions.find_step_range(cursor.next_block)) {
      const uint32_t offset = blocks->first % kBlocksPerExtent;
      encoder.encode(Change(change::DefineVersions{
          cursor.member_id, *blocks,
          versions.find_extent(blocks->first)->make_image(offset, offset + blocks->count)}));
      cursor.next_block = blocks->get_end();
      return;
    }
  }
  const auto next = replicas_.upper_bound(cursor.member_id);
  if (next == replicas_.end()) {
    cursor = {.pass_number = cursor.pass_number};
    return;
  }
  encoder.encode(Change(next->second.make_image()));
  cursor = {.pass_number = cursor.pass_number, .is_active = true, .member_id = next->first};
}

}  // namespace steadydisk
