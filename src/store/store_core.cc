#include "store/store_core.h"

#include "base/check.h"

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

}  // namespace

void StoreCore::commit_change(Change change, Journal::Commit commit) {
  STEADYDISK_CHECK(versions.get_cluster_version() == kNewestVersion ||
                       get_required_version(change) <= versions.get_cluster_version(),
                   "change_type={} cluster_version={}", change.index(),
                   versions.get_cluster_version());
  journal->commit_change(std::move(change), commit);
  reclaimer->schedule_step();
}

SpaceAccount StoreCore::get_account() const {
  return {.geometry = *geometry,
          .free_slot_count = data_area->get_free_slot_count(),
          .metadata = {state.get_image_bytes(), geometry->get_max_image_bytes()},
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
