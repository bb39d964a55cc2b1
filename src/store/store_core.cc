#include "store/store_core.h"

#include "base/check.h"
#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

void collect_version_slots(const VersionMap& versions, std::vector<Slot>& slots) {
  for (auto blocks = versions.find_step_range(0); blocks;
       blocks = versions.find_step_range(blocks->get_end())) {
    versions.collect_slots(*blocks, slots);
  }
}

bool has_unneeded_version(const ReplicaState& replica) {
  const VersionMap& versions = replica.get_versions();
  for (auto blocks = versions.find_step_range(0); blocks;
       blocks = versions.find_step_range(blocks->get_end())) {
    const auto [first, end] = get_extent_offsets(*blocks);
    if (versions.find_extent(blocks->first)
            ->has_unneeded_version(first, end, replica.get_applied_state())) {
      return true;
    }
  }
  return false;
}

// Appends the slots of the bitmap. Only the loaded pages are compared with it.
Result<> check_pages(const StoreCore& core, std::vector<Slot>& slots) {
  if (!core.pager) {
    return {};
  }
  const PageDirectory& directory = core.state.get_pages();
  SlotBitmap unclaimed_slots;
  for (size_t number = 0; number < directory.get_slots().get_chunk_end(); ++number) {
    const std::vector<Slot> chunk_slots = directory.get_slots().list_chunk_slots(number, {});
    unclaimed_slots.insert_slots(chunk_slots);
    slots.insert(slots.end(), chunk_slots.begin(), chunk_slots.end());
  }
  uint64_t unloaded_slot_count = 0;
  uint64_t block_count = core.page_area->get_free_block_count();
  for (const auto& [map_id, map] : directory.get_maps()) {
    for (uint32_t number = map.find_next_number(0); number < kExtentsPerGroup;
         number = map.find_next_number(number + 1)) {
      const MapPage& page = *map.find_page(number);
      block_count += count_page_blocks(page.descriptor.size_bytes);
      if (page.cached == nullptr || page.cached->get_versions() == nullptr) {
        unloaded_slot_count += page.descriptor.slot_count;
        continue;
      }
      const uint64_t old_count = unclaimed_slots.get_slot_count();
      unclaimed_slots.erase_slots(list_extent_slots(*page.cached->get_versions()));
      if (old_count - unclaimed_slots.get_slot_count() != page.descriptor.slot_count) {
        return make_error(ErrorCode::kCorruption,
                          "the page of map_id={} extent_number={} does not own all its slots",
                          map_id, number);
      }
    }
  }
  const uint64_t unclaimed_count = unclaimed_slots.get_slot_count();
  const std::optional<uint64_t> replaced_count = core.pager->get_writer().count_replaced_blocks();
  if (unclaimed_count < unloaded_slot_count ||
      (replaced_count && block_count + *replaced_count != core.page_area->get_block_count())) {
    return make_error(ErrorCode::kCorruption,
                      "the pages are misaccounted: slot_count={} expected={} block_count={} "
                      "replaced_block_count={} expected={}",
                      unclaimed_count, unloaded_slot_count, block_count, replaced_count.value_or(0),
                      core.page_area->get_block_count());
  }
  return {};
}

}  // namespace

void StoreCore::commit_change(Change change, Journal::Commit commit) {
  STEADYDISK_CHECK(versions.get_cluster_version() == kNewestVersion ||
                       get_required_version(change) <= versions.get_cluster_version(),
                   "change_type={} cluster_version={}", change.index(),
                   versions.get_cluster_version());
  journal->commit_change(std::move(change), commit);
  if (pager) {
    pager->schedule_steps();
  }
  reclaimer->schedule_step();
}

SpaceAccount StoreCore::get_account() const {
  return {.geometry = *geometry,
          .free_slot_count = data_area->get_free_slot_count(),
          .metadata = {state.get_image_bytes() + state.get_pages().get_usage().page_bytes,
                       geometry->get_max_image_bytes()},
          .memory = {state.get_memory_bytes() + excess_memory_bytes, memory_budget.map_bytes}};
}

Result<> StoreCore::check_space(size_t slot_count,
                                std::optional<ResourceUsage::Threshold> threshold) {
  const SpaceAccount account = get_account();
  if (slot_count > account.free_slot_count) {
    journal->request_submission();  // Lazy records may hold slots back.
  }
  return account.check_space(slot_count, threshold);
}

Result<> StoreCore::check_consistency() const {
  std::vector<Slot> slots;
  for (const auto& [member_id, replica] : state.get_replicas()) {
    replica.visit_slots(
        [&](std::span<const Slot> part) { slots.insert(slots.end(), part.begin(), part.end()); });
    if (!reclaimer->has_pending_scan(member_id) && has_unneeded_version(replica)) {
      return make_error(ErrorCode::kCorruption, "member_id={} holds an unneeded version",
                        member_id);
    }
  }
  constexpr size_t kEmptyImageBytes = 5;
  const size_t image_bytes = state.encode_pass().size();
  if (slots.size() != state.get_usage().slot_count ||
      image_bytes > state.get_image_bytes() + kEmptyImageBytes) {
    return make_error(ErrorCode::kCorruption,
                      "slot_count={} and image_bytes={} are accounted as {} and {}", slots.size(),
                      image_bytes, state.get_usage().slot_count, state.get_image_bytes());
  }

  if (Result<> result = check_pages(*this, slots); !result) {
    return result;
  }
  for (const DeletedVersions& deleted : state.deleted_versions) {
    collect_version_slots(deleted.versions, slots);
  }
  for (const auto& [first_slot, merge_slots] : merging_slots) {
    slots.insert(slots.end(), merge_slots.begin(), merge_slots.end());
  }
  std::ranges::copy_if(checkpoint_space->list_blocks(), std::back_inserter(slots), [&](Slot block) {
    return block < geometry->get_block_count() && !checkpoint_space->is_pinned(block);
  });
  journal->collect_pending_slots(slots);
  data_area->collect_pending_slots(slots);
  const SlotAllocator& allocator = data_area->get_allocator();
  SlotAllocator expected(geometry->first_slot, geometry->slot_count);
  for (const Slot slot : slots) {
    if (expected.claim_slots_concurrently({&slot, 1}) || allocator.is_free(slot)) {
      return make_error(ErrorCode::kCorruption, "slot={} has two owners, or is owned and free",
                        slot);
    }
  }
  expected.finish_concurrent_claims();
  if (expected.get_free_count() != allocator.get_free_count()) {
    return make_error(ErrorCode::kCorruption, "slots have leaked: free_count={} expected={}",
                      allocator.get_free_count(), expected.get_free_count());
  }
  return {};
}

}  // namespace steadydisk
