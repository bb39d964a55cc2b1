#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "sim/history/durability_checker.h"
#include "sim/history/history.h"
#include "simio/simulated_world.h"
#include "volume/volume.h"

namespace steadydisk::sim {

class TearMonitor;
struct Lineage;

struct SnapshotModel {
  size_t index = 0;  // Into History::snapshots.
  Lineage* lineage = nullptr;
};

// A volume's contents from its creation or a revert to the next revert. Each lineage has sector
// addresses of its own in the history, so the checkers need not know about clones and reverts.
struct Lineage {
  SectorAddress first_sector = 0;
  // If set, the lineage starts with this snapshot's contents. In the history those are the write
  // `base_value`, and every read of them is also a read of the snapshot.
  std::optional<SnapshotModel> origin;
  WriteId base_value = kZeroValue;
  IntervalSet zeroed_sectors;  // A zero there need not come from the origin.
};

// Numbers the permissions of a gateway's clients to use a volume. Zero means none.
using AttachmentId = uint64_t;

// What the workload knows about one volume. Its name is never reused.
struct VolumeModel {
  uint64_t get_size() const { return (sectors.end - sectors.begin) * kSectorSize; }

  std::string name;
  Interval sectors;  // In the volume's first lineage, like the other addresses here.
  // Requests concentrate on these ranges, so that they conflict.
  std::vector<Interval> regions;
  std::deque<Interval> fill_ranges;  // Yet to be written, in a volume that fills the stores.

  Lineage* lineage = nullptr;
  // The gateway that has been asked to attach the volume, or to which it is known to have migrated.
  std::optional<size_t> gateway_index;
  std::optional<size_t> standby_gateway_index;
  std::map<size_t, AttachmentId> attachment_ids;  // For new handles, by gateway index.
  std::set<AttachmentId> live_attachment_ids;     // Those not known to have ended.
  std::map<std::string, SnapshotModel> snapshots;
};

// Builds the History of a run.
class Recorder {
 public:
  Recorder(SimulatedWorld& world, ViolationLog& violations, const TearMonitor& tear_monitor,
           VolumeLayout layout)
      : world_(world), violations_(violations), tear_monitor_(tear_monitor) {
    history_.layout = layout;
  }

  const History& get_history() const { return history_; }
  ViolationLog& get_violations() { return violations_; }
  const TearMonitor& get_tear_monitor() const { return tear_monitor_; }
  // Whether one of `volume_blocks` may be lost in `lineage`, or in one that it inherits from.
  bool may_be_lost(const Lineage& lineage, Interval volume_blocks) const;
  // The same for the volume and all its snapshots.
  bool may_be_lost(const VolumeModel& volume, Interval volume_blocks) const;
  DurabilityChecker& get_durability_checker() { return durability_checker_; }
  Tick advance_tick();

  // The reference stays valid.
  VolumeModel& add_volume(uint64_t size_bytes);
  VolumeModel* find_volume(std::string_view name);
  size_t add_snapshot(std::string name, Tick requested);

  // `is_fenced` says that the attachment is known to have ended before this write.
  WriteId begin_write(Interval sectors, bool is_zeroes, size_t gateway_index,
                      AttachmentId attachment_id, bool is_fenced);
  void acknowledge_write(WriteId id);
  void abandon_write(WriteId id);
  // Call with the data of each CommitRequest that a node receives.
  void record_request_data(std::span<const std::byte> data);
  void record_read(ReadRecord read, std::optional<size_t> snapshot_index, bool is_standby);
  void record_changes(ChangeRecord record) { history_.changes.push_back(std::move(record)); }

  // Starts a new lineage, for a clone or a revert.
  void record_restore(VolumeModel& volume, SnapshotModel snapshot);

  // Call before the first request of each kind.
  void record_attach(VolumeModel& volume, size_t gateway_index);
  void record_migration_start(VolumeModel& volume, size_t standby_gateway_index);
  // The source may get a new session, although the standby has ended the old one.
  void record_abort_request(VolumeModel& volume);

  // Each of these fences the unacknowledged writes concerned.
  void record_detach(VolumeModel& volume);
  void record_gateway_crash(size_t gateway_index);
  // A write of the standby `attachment_id` has been acknowledged.
  void record_promotion(VolumeModel& volume, AttachmentId attachment_id);
  void record_migration_end(VolumeModel& volume, size_t owner_gateway_index);

  // Receives each kNoSpace that makes a driver abandon a clone.
  Callback<const Error&> on_clone_refusal = [](const Error&) {};

 private:
  struct Writer {
    size_t gateway_index;
    AttachmentId attachment_id;
  };

  Lineage& add_lineage();
  void add_attachment(VolumeModel& volume, size_t gateway_index);
  void end_attachments(VolumeModel& volume, absl::FunctionRef<bool(AttachmentId)> predicate);
  void fence_writes(absl::FunctionRef<bool(const Writer&)> predicate);

  SimulatedWorld& world_;
  ViolationLog& violations_;
  const TearMonitor& tear_monitor_;
  History history_;
  DurabilityChecker durability_checker_;
  absl::flat_hash_set<Checksum> request_checksums_;
  Tick last_tick_ = 0;
  std::deque<VolumeModel> volumes_;
  std::deque<Lineage> lineages_;
  AttachmentId last_attachment_id_ = 0;
  std::map<WriteId, Writer> writers_by_unresolved_write_;
};

}  // namespace steadydisk::sim
