#include "store/device_replica.h"

#include <algorithm>

#include "base/check.h"
#include "store/slot_order.h"

namespace steadydisk {
namespace {

constexpr size_t kCostBytesPerVisit = 10;
constexpr size_t kMaxVersionsPerChange = 128;
static_assert(kMaxVersionsPerChange >= kMaxTransferBlocks, "the merge of one write is atomic");

// Restores the scan's order of the blocks that were read in `read_order`, without the corrupt ones.
VersionData make_version_data(const VersionScan& scan, const BlockOrder& read_order,
                              const SlotData& slot_data) {
  BlockOrder read_indexes(read_order.size());
  for (uint32_t index = 0; index < read_order.size(); ++index) {
    read_indexes[read_order[index]] = index;
  }
  VersionData result{.batch = {.next = scan.next}};
  BlockOrder intact_indexes;
  const uint32_t* next_index = read_indexes.data();
  for (const BlockVersion& version : scan.versions) {
    if (!version.is_tombstone) {
      const uint32_t index = *next_index++;
      if (slot_data.is_corrupt[index]) {
        result.corrupt_versions.push_back(version);
        continue;
      }
      intact_indexes.push_back(index);
    }
    result.batch.versions.push_back(version);
  }
  result.batch.data = gather_blocks(slot_data.data, intact_indexes);
  return result;
}

// Returns the step's cost.
size_t read_scanned_versions(DataArea& data_area, VersionScan scan, Callback<VersionData> on_done) {
  const size_t cost_bytes = scan.data_versions.size() * kBlockSize +
                            scan.read_count * BackgroundScheduler::kOperationCostBytes +
                            (scan.visited_count + 1) * kCostBytesPerVisit;
  BlockOrder order = make_read_order(scan.data_versions);
  DataArea::VersionList versions;
  for (const uint32_t index : order) {
    versions.push_back(scan.data_versions[index]);
  }
  data_area.read_slots(
      std::move(versions), IoClass::kBackground,
      [scan = std::move(scan), order = std::move(order), on_done = std::move(on_done)](
          const SlotData& data) mutable { on_done(make_version_data(scan, order, data)); });
  return cost_bytes;
}

}  // namespace

void DeviceReplica::set_metadata(ReplicaMetadata metadata) {
  core_.commit_change(change::SetMetadata{get_member_id(), std::move(metadata)},
                      Journal::Commit::kAtOnce);
}

Result<> DeviceReplica::check_mutation_space(const Mutation& mutation, bool is_replacement) const {
  using Threshold = ResourceUsage::Threshold;
  if (mutation.kind == Mutation::Kind::kWrite) {
    // A group can wait for the replacement of an unreadable entry, so appends leave slots for one.
    return is_replacement ? core_.check_space(mutation.blocks.count, std::nullopt)
                          : core_.check_space(mutation.blocks.count + kMaxTransferBlocks,
                                              Threshold::kExhausted);
  }
  Result<> result = core_.check_space(0, Threshold::kCapacity);
  if (!result && can_trim_free_space(mutation.blocks) && !is_trim_retaining(mutation.blocks)) {
    return {};
  }
  return result;
}

Result<> DeviceReplica::store_entry(LogEntry entry, bool is_replacement) {
  SlotList slots;
  if (const Mutation* mutation = entry.get_mutation();
      mutation != nullptr && mutation->kind != Mutation::Kind::kEmpty) {
    if (Result<> space = check_mutation_space(*mutation, is_replacement); !space) {
      return space;
    }
    slots = core_.journal->allocate_slots(
        mutation->kind == Mutation::Kind::kWrite ? mutation->blocks.count : 0);
  }
  core_.commit_change(
      change::AppendEntry{get_member_id(), std::move(entry), std::move(slots), is_replacement},
      Journal::Commit::kAtOnce);
  return {};
}

void DeviceReplica::read_entry_data(LogIndex index, BlockRange blocks, Callback<Buffer> on_done) {
  const size_t tail_offset = index - get_applied_state().head.position.index - 1;
  const DataArea::VersionList versions = state_.list_tail_versions(tail_offset);
  const auto* first_version =
      versions.begin() + (blocks.first - get_log_tail()[tail_offset].get_mutation()->blocks.first);
  core_.data_area->read_slots(
      {first_version, first_version + blocks.count}, IoClass::kBackground,
      lifetime_.bind([on_done = std::move(on_done)](SlotData result) mutable {
        on_done(result.is_corrupt.none() ? std::move(result.data) : Buffer{});
      }));
}

void DeviceReplica::truncate_log(LogIndex first_index) {
  core_.commit_change(change::TruncateLog{get_member_id(), first_index}, Journal::Commit::kAtOnce);
}

LogEntry DeviceReplica::apply_next_entry() {
  STEADYDISK_CHECK(!get_log_tail().empty(), "member_id={}", get_member_id());
  LogEntry entry = get_log_tail().front();
  if (!entry.is_readable() && !get_metadata().is_spare) {
    const BlockRange blocks = entry.get_mutation()->blocks;
    STEADYDISK_CHECK(
        get_metadata().unrepaired_blocks.contains_all({{blocks.first, blocks.get_end()}}),
        "member_id={} index={}", get_member_id(), entry.position.index);
  }
  if (const Mutation* trim = entry.get_mutation();
      trim != nullptr && trim->kind == Mutation::Kind::kTrim) {
    record_trim(trim->blocks);
  }
  // After a restart, a member without peers cannot learn of a commit, and so serves only the
  // snapshots that it has durably applied.
  core_.commit_change(change::ApplyEntry{get_member_id()},
                      std::holds_alternative<SnapshotUpdate>(entry.operation)
                          ? Journal::Commit::kAtOnce
                          : Journal::Commit::kLazy);
  return entry;
}

void DeviceReplica::install_state(GroupState state, ReplicaMetadata metadata) {
  const LogPosition position = state.head.position;
  const std::deque<LogEntry>& tail = get_log_tail();
  const bool has_successors = !tail.empty() && position.index < tail.back().position.index &&
                              (position == get_applied_state().head.position ||
                               std::ranges::count(tail, position, &LogEntry::position) > 0);
  if (!has_successors) {
    core_.commit_change(
        change::InstallState{get_member_id(), std::move(state), std::move(metadata)},
        Journal::Commit::kAtOnce);
    return;
  }
  change::DefineReplica image = state_.make_image();
  image.state = std::move(state);
  image.metadata = std::move(metadata);
  std::erase_if(image.tail, [&](const change::AppendEntry& append) {
    return append.entry.position.index <= position.index;
  });
  core_.commit_change(std::move(image), Journal::Commit::kAtOnce);
}

std::vector<PartialCopy> DeviceReplica::list_partial_copies() const {
  std::vector<PartialCopy> copies;
  for (const auto& [key, saved] : state_.get_partial_copies()) {
    copies.push_back(saved.copy);
  }
  return copies;
}

Result<> DeviceReplica::save_partial_copy(PartialCopy copy) {
  const uint32_t block_count = copy.write.blocks.count;
  return core_.check_space(block_count + kMaxTransferBlocks, ResourceUsage::Threshold::kCapacity)
      .map([&] {
        core_.commit_change(change::SavePartialCopy{get_member_id(), std::move(copy),
                                                    core_.journal->allocate_slots(block_count)},
                            Journal::Commit::kAtOnce);
      });
}

void DeviceReplica::release_partial_copies(LogPosition position) {
  const ReplicaState::PartialCopyMap& copies = state_.get_partial_copies();
  if (const auto first = copies.lower_bound({position, 0});
      first != copies.end() && first->first.first == position) {
    core_.commit_change(change::ReleasePartialCopies{get_member_id(), position},
                        Journal::Commit::kLazy);
  }
}

void DeviceReplica::drop_term(LogIndex start_index) {
  core_.state.drop_term(get_member_id(), start_index);
}

BlockChanges DeviceReplica::list_changes(const ChangeQuery& query) const {
  const bool is_clone = get_applied_state().head.base_state != BaseState::kNone;
  return map_.list_changes(query, is_clone ? get_metadata().base_cursor.block : kBlocksPerGroup);
}

LogIndex DeviceReplica::get_oldest_version_index(BlockRange blocks, LogIndex as_of_index) const {
  LogIndex oldest_index = kMaxLogIndex;
  for (BlockNumber block = blocks.first; block < blocks.get_end() && oldest_index > 0; ++block) {
    oldest_index = std::min(oldest_index, map_.resolve_block(block, as_of_index).index);
  }
  return oldest_index;
}

IntervalSet DeviceReplica::list_allocated_blocks(BlockRange blocks, LogIndex as_of_index) const {
  IntervalSet allocated;
  for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
    const BlockNumber first = block;
    while (block < blocks.get_end() && map_.resolve_block(block, as_of_index).has_data()) {
      ++block;
    }
    if (block > first) {
      allocated.insert({first, block});
    }
  }
  return allocated;
}

size_t DeviceReplica::read_scan_step(const VersionQuery& query, std::optional<LogIndex> as_of_index,
                                     Callback<VersionData> on_done) {
  const size_t step_bytes = core_.scheduler.get_step_bytes();
  const ScanLimits limits{.data_block_count = std::min<size_t>(
                              {query.max_data_blocks, kMaxTransferBlocks, step_bytes / kBlockSize}),
                          .read_count = core_.scheduler.get_step_read_count()};
  return map_.run_scan_step(
      query,
      [&core = core_, limits, as_of_index, on_done = lifetime_.bind(std::move(on_done))](
          const VersionMap* map, const VersionQuery& prefix,
          const GroupState& state) mutable -> size_t {
        if (map == nullptr) {
          core.device.defer_callback(
              [start = prefix.start, on_done = std::move(on_done)]() mutable {
                on_done(VersionData{.batch = {.next = start}, .is_map_damaged = true});
              });
          return 0;
        }
        return read_scanned_versions(*core.data_area,
                                     map->scan_versions(prefix, limits, state, as_of_index),
                                     std::move(on_done));
      });
}

void DeviceReplica::merge_versions(VersionBatch batch, bool is_repair, Callback<Result<>> on_done) {
  if (!core_.paged_map_options) {
    write_merge(batch, is_repair, std::move(on_done));
    return;
  }
  // Only the buffer can tell that a version has arrived twice, so no flush may come between.
  IntervalSet extent_numbers;
  LogIndex min_index = kMaxLogIndex;
  for (const BlockVersion& version : batch.versions) {
    if (!version.is_tombstone) {
      extent_numbers.insert(get_extent_numbers(version.blocks));
      min_index = std::min(min_index, version.index);
    }
  }
  const auto pin = merge_pins_.emplace(merge_pins_.end());
  auto finish_merge = [this, pin, on_done = std::move(on_done)](Result<> result) mutable {
    merge_pins_.erase(pin);
    on_done(std::move(result));
  };
  *pin = map_.pin_extents(extent_numbers, min_index, IoClass::kBackground,
                          [this, batch = std::move(batch), is_repair,
                           finish_merge = std::move(finish_merge)](Result<> result) mutable {
                            if (result || is_repair) {
                              write_merge(batch, is_repair, std::move(finish_merge));
                            } else {
                              finish_merge(std::move(result));
                            }
                          });
}

void DeviceReplica::write_merge(const VersionBatch& batch, bool is_repair,
                                Callback<Result<>> on_done) {
  const auto is_written = [&](const BlockVersion& version) {
    return !version.is_tombstone && is_data_needed(version, is_repair);
  };
  const auto is_held = [&](const BlockVersion& version) {
    return !version.is_tombstone && map_.contains_version(version.blocks.first, version.index);
  };
  const size_t slot_count = std::ranges::count_if(batch.versions, is_written);
  if (Result<> result = check_merge(batch, is_repair).and_then([&] {
        // Replacing a version adds no metadata.
        const bool only_replaces = is_repair && std::ranges::all_of(batch.versions, is_held);
        return core_.check_space(
            slot_count,
            only_replaces ? std::nullopt : std::optional(ResourceUsage::Threshold::kCapacity));
      });
      !result) {
    core_.device.defer_callback(
        lifetime_.bind([result, on_done = std::move(on_done)]() mutable { on_done(result); }));
    return;
  }

  std::vector<change::MergedVersion> versions;
  std::vector<BlockVersion> written_versions;
  std::vector<std::pair<size_t, uint32_t>> written_indexes;  // In `versions` and in `batch.data`.
  uint32_t data_index = 0;
  for (const BlockVersion& version : batch.versions) {
    if (version.is_tombstone) {
      versions.push_back({version.blocks, {version.index}});
      continue;
    }
    if (is_written(version)) {
      written_versions.push_back(version);
      written_indexes.emplace_back(versions.size(), data_index);
      versions.push_back({version.blocks, {version.index, kNoSlot, version.checksum}});
    }
    ++data_index;
  }
  const SlotList slots = core_.data_area->allocate_slots(slot_count);
  BlockOrder data_order;
  for (const uint32_t index : make_allocation_order(written_versions)) {
    versions[written_indexes[index].first].version.slot = slots[data_order.size()];
    data_order.push_back(written_indexes[index].second);
  }
  auto finish_merge = [this, versions = std::move(versions), is_repair,
                       on_done = std::move(on_done)]() mutable {
    commit_merge(versions, is_repair);
    on_done(Result<>{});
  };
  if (slots.empty()) {
    core_.device.defer_callback(lifetime_.bind(std::move(finish_merge)));
    return;
  }

  std::vector<BlockWrite> writes;
  append_slot_writes(slots, gather_blocks(batch.data, data_order), writes);
  // The data is durable before any record names it, so no foreground batch waits for it.
  core_.merging_slots[slots.front()] = slots;
  auto adopt_slots = lifetime_.bind([](bool& is_adopted) { is_adopted = true; });
  core_.device.write_scattered_blocks(
      std::move(writes), IoClass::kBackground,
      [&core = core_, slots, adopt_slots, finish_merge = std::move(finish_merge)]() mutable {
        core.merging_slots.erase(slots.front());
        bool is_adopted = false;
        adopt_slots(is_adopted);
        if (is_adopted) {
          finish_merge();
        } else {
          core.data_area->free_slots({slots.begin(), slots.end()});
        }
      });
}

Result<> DeviceReplica::check_merge(const VersionBatch& batch, bool is_repair) const {
  const LogIndex applied_index = std::min(get_applied_state().head.position.index, kMaxLogIndex);
  for (const BlockVersion& version : batch.versions) {
    if (version.index > applied_index) {
      return make_error(ErrorCode::kInvalidArgument,
                        "merge_versions: index={} is above applied_index={} (member_id={})",
                        version.index, applied_index, get_member_id());
    }
  }
  if (!is_repair && core_.get_account().get_level() >= SpaceLevel::kCritical) {
    return make_error(ErrorCode::kNoSpace,
                      "merge_versions: only the store's reserve is free (member_id={})",
                      get_member_id());
  }
  return {};
}

bool DeviceReplica::is_data_needed(const BlockVersion& version, bool is_repair) const {
  return map_.is_version_needed(version.blocks.first, version.index) &&
         (is_repair || !map_.contains_version(version.blocks.first, version.index));
}

void DeviceReplica::record_trim(BlockRange blocks) {
  if (core_.pager) {
    core_.pager->record_trim(get_member_id(), blocks);
  }
}

void DeviceReplica::commit_merge(const std::vector<change::MergedVersion>& versions,
                                 bool is_repair) {
  for (const change::MergedVersion& merged : versions) {
    if (!merged.version.has_data()) {
      record_trim(merged.blocks);
    }
  }
  for (std::span rest(versions); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kMaxVersionsPerChange));
    core_.commit_change(change::MergeVersions{get_member_id(),
                                              is_repair,
                                              {part.begin(), part.end()},
                                              core_.state.get_format_version()},
                        Journal::Commit::kOnSync);
    rest = rest.subspan(part.size());
  }
}

}  // namespace steadydisk
