#include "store/versions/replica_state.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <ranges>

#include "base/callback.h"
#include "group/replica_cost.h"
#include "store/versions/extent_record.h"
#include "store/versions/thin_image.h"

namespace steadydisk {
namespace {

// Upper bounds on the fixed parts of encoded records.
constexpr size_t kReplicaImageBytes = 337;
constexpr size_t kPartialCopyImageBytes = 96;
constexpr size_t kEntryImageBytes = 84;

size_t get_image_bytes(const Membership& membership) {
  return sizeof(Member) *
         (membership.voters.size() + membership.outgoing_voters.size() + membership.retired.size());
}

size_t get_image_bytes(const IntervalSet& set) {
  return sizeof(Interval) * set.get_intervals().size();
}

size_t get_image_bytes(const Doubt& doubt) {
  return sizeof(DoubtfulWrite) + sizeof(MemberId) * doubt.silent_voter_ids.size() +
         sizeof(LogIndex) * doubt.previous_indexes.size();
}

template <typename T>
size_t get_image_bytes(const std::optional<T>& value) {
  return value ? sizeof(T) : 0;
}

size_t get_image_bytes(const std::optional<VolumeDescription>& description) {
  return description ? sizeof(description) + description->message.size() : 0;
}

// The size of the optional also covers the version prefix that its value gives the record.
size_t get_image_bytes(const Fence& fence) {
  return sizeof(fence.layout) + get_image_bytes(fence.revert_intent) +
         (fence.handover_grant ? sizeof(fence.handover_grant) : 0);
}

VersionUsage get_entry_usage(const LogEntry& entry, const SlotList& slots) {
  const size_t variable_bytes = std::visit(
      Overloaded{[](const SnapshotUpdate& update) {
                   return get_image_bytes(update.live_epochs) +
                          get_image_bytes(update.catalog_mark) +
                          get_image_bytes(update.description);
                 },
                 [](const Membership& membership) { return get_image_bytes(membership); },
                 [](const Fence& fence) { return get_image_bytes(fence); },
                 [&](const auto&) { return slots.size() * sizeof(StoredVersion); }},
      entry.operation);
  const size_t doubt_bytes =
      entry.is_doubtful() ? get_image_bytes(*entry.get_mutation()->doubt) : 0;
  return VersionUsage::make_for_record(kEntryImageBytes + variable_bytes + doubt_bytes,
                                       slots.size());
}

VersionUsage get_copy_usage(const SlotList& slots) {
  return VersionUsage::make_for_record(
      kPartialCopyImageBytes + slots.size() * sizeof(StoredVersion), slots.size());
}

bool has_valid_layout(const LogEntry& entry, const SlotList& slots) {
  const Mutation* mutation = entry.get_mutation();
  if (mutation != nullptr && mutation->kind == Mutation::Kind::kWrite) {
    return mutation->blocks.is_valid(kMaxTransferBlocks) &&
           mutation->checksums.size() == mutation->blocks.count &&
           slots.size() == mutation->blocks.count && std::ranges::count(slots, kNoSlot) == 0;
  }
  if (mutation != nullptr && mutation->kind == Mutation::Kind::kTrim &&
      !mutation->blocks.is_valid(kBlocksPerExtent) && !mutation->is_wide_trim()) {
    return false;
  }
  const auto* update = std::get_if<SnapshotUpdate>(&entry.operation);
  return slots.empty() && (update == nullptr || update->live_epochs.is_valid());
}

bool is_any_cut_removed(const std::vector<SnapshotCut>& old_cuts,
                        const std::vector<SnapshotCut>& new_cuts) {
  auto survivor = new_cuts.begin();
  for (const SnapshotCut& cut : old_cuts) {
    while (survivor != new_cuts.end() && survivor->index < cut.index) {
      ++survivor;
    }
    if (survivor == new_cuts.end() || survivor->index != cut.index) {
      return true;
    }
  }
  return false;
}

}  // namespace

VersionUsage ReplicaState::get_usage() const {
  VersionUsage usage = versions_.get_usage();
  usage.replace_part({}, tail_usage_);
  usage.replace_part({}, partial_copy_usage_);
  size_t record_bytes =
      kReplicaImageBytes + get_image_bytes(applied_state_.head.membership) +
      get_image_bytes(applied_state_.head.catalog_mark) +
      get_image_bytes(applied_state_.head.description) +
      get_image_bytes(applied_state_.head.fence) + get_history_bytes(applied_state_) +
      get_image_bytes(metadata_.gaps) + get_image_bytes(metadata_.fill.indexes) +
      get_image_bytes(metadata_.unrepaired_blocks) + metadata_.label.wrapped_key.size() +
      sizeof(LostVersionRun) * metadata_.lost_versions.size();
  for (const DoubtfulWrite& write : applied_state_.head.doubtful_writes) {
    record_bytes += get_image_bytes(write.doubt);
  }
  usage.replace_part({}, {.image_bytes = record_bytes,
                          .sparse_image_bytes = record_bytes + kThinRecordHeaderBytes,
                          .memory_bytes = record_bytes + (metadata_.is_spare ? kSpareMemoryBytes
                                                                             : kReplicaMemoryBytes),
                          .history_bytes = get_history_bytes(applied_state_)});
  return usage;
}

change::DefineReplica ReplicaState::make_image() const {
  change::DefineReplica image{member_id_, group_id_, applied_state_, metadata_};
  for (size_t offset = 0; offset < tail_.size(); ++offset) {
    image.tail.push_back({member_id_, tail_[offset], tail_slots_[offset]});
  }
  std::ranges::copy(std::views::values(partial_copies_), std::back_inserter(image.partial_copies));
  return image;
}

void ReplicaState::visit_slots(absl::FunctionRef<void(std::span<const Slot>)> visitor) const {
  std::vector<Slot> slots;
  for (auto blocks = versions_.find_step_range(0); blocks;
       blocks = versions_.find_step_range(blocks->get_end())) {
    slots.clear();
    versions_.collect_slots(*blocks, slots);
    visitor(slots);
  }
  for (const SlotList& entry_slots : tail_slots_) {
    visitor(entry_slots);
  }
  for (const change::SavePartialCopy& saved : std::views::values(partial_copies_)) {
    visitor(saved.slots);
  }
}

bool ReplicaState::apply_change(change::DefineReplica& change, Effects& effects) {
  std::vector<Slot> old_slots;
  Effects removal{old_slots};
  truncate_tail(0, removal);
  erase_partial_copies(partial_copies_.begin(), partial_copies_.end(), removal);
  group_id_ = change.group_id;
  replace_applied_state(std::move(change.state), effects);
  metadata_ = std::move(change.metadata);

  std::vector<Slot> new_slots;
  const auto add_record = [&](auto& record) {
    new_slots.insert(new_slots.end(), record.slots.begin(), record.slots.end());
    return apply_change(record, effects);
  };
  const bool is_valid = std::ranges::all_of(change.tail, add_record) &&
                        std::ranges::all_of(change.partial_copies, add_record);
  std::ranges::sort(old_slots);
  std::ranges::sort(new_slots);
  std::ranges::set_difference(old_slots, new_slots, std::back_inserter(effects.released_slots));
  return is_valid;
}

void ReplicaState::replace_applied_state(GroupState state, Effects& effects) {
  effects.needs_reclaim = is_any_cut_removed(applied_state_.snapshots, state.snapshots) ||
                          applied_state_.head.has_previous_indexes();
  applied_state_ = std::move(state);
}

bool ReplicaState::apply_change(change::SavePartialCopy& change, Effects& effects) {
  const PartialCopy& copy = change.copy;
  if (change.slots.empty() || !has_valid_layout({copy.position, copy.write}, change.slots)) {
    return false;
  }
  const std::pair key(copy.position, copy.holder_id);
  const auto [first, end] = partial_copies_.equal_range(key);
  erase_partial_copies(first, end, effects);
  partial_copy_usage_.replace_part({}, get_copy_usage(change.slots));
  partial_copies_.emplace(key, std::move(change));
  return true;
}

bool ReplicaState::apply_change(change::ReleasePartialCopies& change, Effects& effects) {
  erase_partial_copies(
      partial_copies_.lower_bound({change.position, 0}),
      partial_copies_.upper_bound({change.position, std::numeric_limits<MemberId>::max()}),
      effects);
  return true;
}

void ReplicaState::erase_partial_copies(PartialCopyMap::iterator first,
                                        PartialCopyMap::iterator end, Effects& effects) {
  for (; first != end; first = partial_copies_.erase(first)) {
    const SlotList& slots = first->second.slots;
    effects.released_slots.insert(effects.released_slots.end(), slots.begin(), slots.end());
    partial_copy_usage_.replace_part(get_copy_usage(slots), {});
  }
}

bool ReplicaState::apply_change(change::SetMetadata& change, Effects& /*effects*/) {
  metadata_ = std::move(change.metadata);
  return true;
}

bool ReplicaState::apply_change(change::AppendEntry& change, Effects& effects) {
  const LogIndex index = change.entry.position.index;
  if (change.is_replacement) {
    const auto entry = std::ranges::find(tail_, change.entry.position, &LogEntry::position);
    if (entry == tail_.end() || !has_valid_layout(change.entry, change.slots)) {
      return false;
    }
    SlotList& slots = tail_slots_[entry - tail_.begin()];
    effects.released_slots.insert(effects.released_slots.end(), slots.begin(), slots.end());
    tail_usage_.replace_part(get_entry_usage(*entry, slots),
                             get_entry_usage(change.entry, change.slots));
    *entry = std::move(change.entry);
    slots = std::move(change.slots);
    return true;
  }
  if (index == 0 || index > kMaxLogIndex ||
      index != applied_state_.head.position.index + tail_.size() + 1 ||
      !has_valid_layout(change.entry, change.slots)) {
    return false;
  }
  tail_usage_.replace_part({}, get_entry_usage(change.entry, change.slots));
  tail_.push_back(std::move(change.entry));
  tail_slots_.push_back(std::move(change.slots));
  return true;
}

bool ReplicaState::apply_change(change::TruncateLog& change, Effects& effects) {
  truncate_tail(change.first_index, effects);
  return true;
}

bool ReplicaState::apply_change(change::ApplyEntry& /*change*/, Effects& effects) {
  if (tail_.empty()) {
    return false;
  }
  const LogEntry& entry = tail_.front();
  const SlotList& slots = tail_slots_.front();
  if (metadata_.is_spare) {
    drop_entry(entry, slots, effects);
  } else {
    apply_entry(entry, slots, effects);
  }
  tail_usage_.replace_part(get_entry_usage(entry, slots), {});
  tail_.pop_front();
  tail_slots_.pop_front();
  return true;
}

void ReplicaState::drop_entry(const LogEntry& entry, const SlotList& slots, Effects& effects) {
  applied_state_.head.position = entry.position;
  for (size_t block = 0; block < slots.size(); ++block) {
    effects.released_slots.push_back(slots[block]);
    if (effects.on_release != nullptr) {
      (*effects.on_release)(slots[block], entry.get_mutation()->checksums[block]);
    }
  }
}

void ReplicaState::apply_entry(const LogEntry& entry, const SlotList& slots, Effects& effects) {
  std::vector<SnapshotCut> old_cuts;
  if (std::holds_alternative<SnapshotUpdate>(entry.operation)) {
    old_cuts = applied_state_.snapshots;
  }
  // A doubtful entry can evict the record of an earlier one.
  const bool may_release_versions =
      entry.is_doubtful() && applied_state_.head.has_previous_indexes();
  // The state comes first, because a snapshot that this entry takes retains what it replaces.
  applied_state_.apply_entry(entry);
  effects.needs_reclaim =
      may_release_versions || is_any_cut_removed(old_cuts, applied_state_.snapshots);

  if (const Mutation* mutation = entry.get_mutation()) {
    if (mutation->kind == Mutation::Kind::kTrim) {
      insert_versions(mutation->blocks, {entry.position.index}, false, effects);
    }
    for (uint32_t block = 0; block < slots.size(); ++block) {
      insert_versions({mutation->blocks.first + block, 1},
                      {entry.position.index, slots[block], mutation->get_version_checksum(block)},
                      false, effects);
    }
  }
}

bool ReplicaState::apply_change(change::InstallState& change, Effects& effects) {
  truncate_tail(0, effects);
  replace_applied_state(std::move(change.state), effects);
  metadata_ = std::move(change.metadata);
  return true;
}

bool ReplicaState::apply_change(change::MergeVersions& change, Effects& effects) {
  effects.format_version = std::min(effects.format_version, change.format_version);
  for (const auto& [blocks, version] : change.versions) {
    if (version.index == 0 || version.index > kMaxLogIndex ||
        !blocks.is_valid(version.has_data() ? 1 : kBlocksPerExtent) ||
        (!version.has_data() && version.checksum != 0)) {
      return false;
    }
    insert_versions(blocks, version, change.is_repair, effects);
  }
  return true;
}

bool ReplicaState::apply_change(change::ReclaimVersions& change, Effects& effects) {
  if (!change.blocks.is_valid(kBlocksPerExtent) && !is_several_extents(change.blocks)) {
    return false;
  }
  versions_.modify_extents(get_extent_numbers(change.blocks), [&](ExtentVersions& extent) {
    const auto [first, end] = get_extent_offsets(change.blocks);
    extent.reclaim_versions(first, end, make_context(effects));
  });
  return true;
}

bool ReplicaState::apply_change(change::DefineVersions& change, Effects& /*effects*/) {
  bool is_valid = change.blocks.is_valid(kBlocksPerExtent);
  if (is_valid) {
    const uint32_t offset = change.blocks.first % kBlocksPerExtent;
    versions_.modify_extent(change.blocks.first, [&](ExtentVersions& extent) {
      is_valid = extent.load_image(offset, offset + change.blocks.count, change.image);
    });
  }
  return is_valid;
}

bool ReplicaState::apply_change(change::DefineThinExtents& change, Effects& /*effects*/) {
  ExtentImage image;
  bool is_valid = true;
  for (std::span<const uint64_t> words = change.words; is_valid && !words.empty();) {
    const std::optional<Interval> numbers = take_thin_image(words, image);
    if (!numbers) {
      return false;
    }
    versions_.modify_extents(*numbers, [&](ExtentVersions& extent) {
      is_valid = is_valid && extent.load_image(0, kBlocksPerExtent, image);
    });
  }
  return is_valid;
}

bool ReplicaState::apply_change(change::AddRetainedTrims& change, Effects& effects) {
  bool is_valid =
      effects.format_version >= kSparseFormatVersion && change.extent_number < kExtentsPerGroup;
  if (is_valid) {
    versions_.modify_extent(change.extent_number * kBlocksPerExtent, [&](ExtentVersions& extent) {
      is_valid = extent.load_retained_trims(change.words);
    });
  }
  return is_valid;
}

bool ReplicaState::apply_change(change::ReplacePage& change, Effects& /*effects*/) {
  std::optional<ExtentVersions> buffer =
      change.buffer ? load_extent_record(*change.buffer) : ExtentVersions{};
  if (!buffer) {
    return false;
  }
  const BlockRange blocks{change.extent_number * kBlocksPerExtent, kBlocksPerExtent};
  versions_.modify_extent(blocks.first,
                          [&](ExtentVersions& extent) { extent = *std::move(buffer); });
  if (!change.buffer) {
    versions_.erase_range(blocks);
  }
  return true;
}

absl::InlinedVector<StoredVersion, 4> ReplicaState::list_tail_versions(size_t tail_offset) const {
  const LogEntry& entry = tail_.at(tail_offset);
  absl::InlinedVector<StoredVersion, 4> versions;
  for (const Slot slot : tail_slots_[tail_offset]) {
    versions.push_back(
        {entry.position.index, slot, entry.get_mutation()->checksums[versions.size()]});
  }
  return versions;
}

void ReplicaState::set_tail_data(size_t tail_offset, Buffer data) {
  std::get<Mutation>(tail_[tail_offset].operation).data = std::move(data);
}

VersionMap ReplicaState::take_versions(Effects& effects) {
  truncate_tail(0, effects);
  erase_partial_copies(partial_copies_.begin(), partial_copies_.end(), effects);
  return std::exchange(versions_, {});
}

void ReplicaState::truncate_tail(LogIndex first_index, Effects& effects) {
  while (!tail_.empty() && tail_.back().position.index >= first_index) {
    const SlotList& slots = tail_slots_.back();
    effects.released_slots.insert(effects.released_slots.end(), slots.begin(), slots.end());
    tail_usage_.replace_part(get_entry_usage(tail_.back(), slots), {});
    tail_.pop_back();
    tail_slots_.pop_back();
  }
}

void ReplicaState::insert_versions(BlockRange blocks, StoredVersion version, bool is_repair,
                                   Effects& effects) {
  versions_.modify_extents(get_extent_numbers(blocks), [&](ExtentVersions& extent) {
    const auto [first, end] = get_extent_offsets(blocks);
    if (version.has_data()) {
      extent.insert_version(first, version, is_repair, make_context(effects));
    } else {
      effects.needs_reclaim |= extent.insert_trim(first, end, version.index, make_context(effects));
    }
  });
}

}  // namespace steadydisk
