#pragma once

#include <map>
#include <optional>

#include "store/block_store.h"
#include "store/metadata_scrubber.h"
#include "store/reclaimer.h"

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
  SpaceLevel get_space_level() const;
  // True if the metadata would exceed `percent` of its limit after growing by `added_bytes`.
  bool is_metadata_above(uint64_t percent, uint64_t added_bytes = 0) const;
  // Fails with kNoSpace unless `slot_count` slots are free and the metadata is within
  // `metadata_percent` of its limit.
  Result<> check_space(size_t slot_count, uint64_t metadata_percent);
  Result<> check_consistency() const;

  // Thresholds of the metadata, in percent of its limit.
  static constexpr uint64_t kMetadataFullPercent = 75;
  static constexpr uint64_t kMetadataCriticalPercent = 82;
  static constexpr uint64_t kMetadataWritePercent = 88;
  static constexpr uint64_t kMetadataTrimPercent = 100;

  EventLoop& loop;
  VersionState& versions;
  BackgroundScheduler& scheduler;
  StoreDevice device;
  StoreState state;
  std::optional<Geometry> geometry;
  std::optional<DataArea> data_area;
  std::optional<Checkpointer> checkpointer;
  std::optional<Journal> journal;
  std::optional<Reclaimer> reclaimer;
  std::optional<MetadataScrubber> metadata_scrubber;
  // The slots of merges whose data is being written, by the first slot of each merge.
  std::map<Slot, SlotList> merging_slots;
};

}  // namespace steadydisk
