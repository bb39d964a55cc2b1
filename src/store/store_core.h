#pragma once

#include <map>
#include <optional>
#include <set>

#include "store/block_store.h"
#include "store/memory_compactor.h"
#include "store/metadata_scrubber.h"
#include "store/paging/merged_extents.h"
#include "store/paging/pager.h"
#include "store/reclaimer.h"
#include "store/space_account.h"

namespace steadydisk {

// The parts of a store, which its replicas share. Recovery creates them in the listed order.
struct StoreCore {
  StoreCore(Runtime runtime, Device& raw_device, BackgroundScheduler& background_scheduler)
      : loop(runtime.loop),
        versions(runtime.versions),
        scheduler(background_scheduler),
        device(runtime.loop, raw_device, background_scheduler) {}

  // Applies and journals `change`, and starts any reclamation that it causes.
  void commit_change(Change change, Journal::Commit commit);
  SpaceAccount get_account() const;
  // Like SpaceAccount::check_space(). It also hastens the release of slots if too few are free.
  Result<> check_space(size_t slot_count, std::optional<ResourceUsage::Threshold> threshold);
  Result<> check_consistency() const;

  EventLoop& loop;
  VersionState& versions;
  BackgroundScheduler& scheduler;
  StoreDevice device;
  StoreState state;
  std::optional<Geometry> geometry;
  StoreMemoryBudget memory_budget;
  uint64_t excess_memory_bytes = 0;  // See BlockStore::record_resident_bytes().
  std::set<std::pair<MemberId, LogIndex>> possibly_torn_entries;  // See BlockStore::may_be_torn().
  uint64_t repaired_metadata_block_count = 0;                     // By the recovery.
  std::optional<DataArea> data_area;
  std::optional<CheckpointSpace> checkpoint_space;
  std::optional<Checkpointer> checkpointer;
  std::optional<PagedMapOptions> paged_map_options;
  std::optional<PageArea> page_area;  // Once the checkpoint log is split.
  std::optional<Journal> journal;
  std::optional<Reclaimer> reclaimer;
  std::optional<MetadataScrubber> metadata_scrubber;
  ExtentPins extent_pins;
  std::optional<Pager> pager;  // With `page_area`.
  MergedExtentCache merged_extents;
  MemoryCompactor memory_compactor{loop, device, scheduler, state};
  // The slots of merges whose data is being written, by the first slot of each merge.
  std::map<Slot, SlotList> merging_slots;
};

}  // namespace steadydisk
