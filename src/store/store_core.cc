#include "store/store_core.h"

#include "base/check.h"
#include "base/rare_path.h"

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
    const uint32_t offset = blocks->first % kBlocksPerExtent;
    if (versions.find_extent(blocks->first)
            ->has_unneeded_version(offset, offset + blocks->count, replica.get_applied_state())) {
      return true;
    }
  }
  return false;
}

size_t measure_image(const StoreState& state) {
  std::vector<std::byte> bytes;
  Encoder encoder(bytes);
  PassCursor cursor;
  do {
    state.encode_next_image(cursor, encoder);
  } while (cursor.is_active);
  return bytes.size();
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

SpaceLevel StoreCore::get_space_level() const {
  if (is_metadata_above(kMetadataWritePercent)) {
    return SpaceLevel::kExhausted;
  }
  const uint64_t free_count = data_area->get_allocator().get_free_count();
  if (free_count <= geometry->get_reserve_slot_count() ||
      is_metadata_above(kMetadataCriticalPercent)) {
    return SpaceLevel::kCritical;
  }
  return geometry->slot_count - free_count >= geometry->get_write_limit_slot_count() ||
                 is_metadata_above(kMetadataFullPercent)
             ? SpaceLevel::kFull
             : SpaceLevel::kAvailable;
}

bool StoreCore::is_metadata_above(uint64_t percent, uint64_t added_bytes) const {
  return (state.get_usage().image_bytes + added_bytes) * 100 >
         geometry->get_max_image_bytes() * percent;
}

Result<> StoreCore::check_space(size_t slot_count, uint64_t metadata_percent) {
  const uint64_t free_count = data_area->get_allocator().get_free_count();
  if (slot_count > free_count) {
    count_rare_path<"store.no_free_slot">();
    journal->request_submission();  // Lazy records may hold slots back.
    return make_error(ErrorCode::kNoSpace, "the store is full: slot_count={} free_slot_count={}",
                      slot_count, free_count);
  }
  if (is_metadata_above(metadata_percent)) {
    count_rare_path<"store.metadata_full">();
    return make_error(ErrorCode::kNoSpace,
                      "the store's metadata area is full: metadata_bytes={} max_metadata_bytes={}",
                      state.get_usage().image_bytes, geometry->get_max_image_bytes());
  }
  return {};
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
  const size_t image_bytes = measure_image(state);
  if (slots.size() != state.get_usage().slot_count ||
      image_bytes > state.get_usage().image_bytes + kEmptyImageBytes) {
    return make_error(ErrorCode::kCorruption,
                      "slot_count={} and image_bytes={} are accounted as {} and {}", slots.size(),
                      image_bytes, state.get_usage().slot_count, state.get_usage().image_bytes);
  }

  for (const DeletedVersions& deleted : state.deleted_versions) {
    collect_version_slots(deleted.versions, slots);
  }
  for (const auto& [first_slot, merge_slots] : merging_slots) {
    slots.insert(slots.end(), merge_slots.begin(), merge_slots.end());
  }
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
