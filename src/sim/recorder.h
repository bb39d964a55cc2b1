#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/durability_checker.h"
#include "sim/history.h"
#include "simio/simulated_world.h"

namespace steadydisk::sim {

// What the workload knows about one volume. Its name is never reused.
struct VolumeModel {
  std::string name;
  Interval sectors;
  // Requests concentrate on these ranges, so that they conflict.
  std::vector<Interval> regions;
  // Set for a volume that is written sequentially until the stores are full.
  std::optional<SectorAddress> next_fill_sector;

  uint64_t detach_count = 0;  // Acknowledged detaches.
  // The only gateway that has been asked to attach the volume since the last detach.
  std::optional<size_t> gateway_index;
  std::map<std::string, size_t> snapshot_indexes;  // By name, into History::snapshots.
};

// Builds the History of a run.
class Recorder {
 public:
  Recorder(SimulatedWorld& world, ViolationLog& violations)
      : world_(world), violations_(violations) {}

  const History& get_history() const { return history_; }
  ViolationLog& get_violations() { return violations_; }
  DurabilityChecker& get_durability_checker() { return durability_checker_; }
  Tick advance_tick();

  // The reference stays valid.
  VolumeModel& add_volume(uint64_t size_bytes);
  VolumeModel* find_volume(std::string_view name);
  size_t add_snapshot(std::string name, Tick requested);

  // `is_fenced` says that the attachment is known to have ended before this write.
  WriteId begin_write(Interval sectors, bool is_zeroes, size_t gateway_index, bool is_fenced);
  void acknowledge_write(WriteId id);
  void abandon_write(WriteId id);
  void record_read(ReadRecord read, std::optional<size_t> snapshot_index);
  void record_changes(ChangeRecord record) { history_.changes.push_back(std::move(record)); }

  // Each of these fences the unacknowledged writes concerned.
  void record_detach(VolumeModel& volume);
  void record_gateway_crash(size_t gateway_index);

 private:
  void fence_writes(absl::FunctionRef<bool(const WriteRecord&, size_t gateway_index)> predicate);

  SimulatedWorld& world_;
  ViolationLog& violations_;
  History history_;
  DurabilityChecker durability_checker_;
  Tick last_tick_ = 0;
  std::deque<VolumeModel> volumes_;
  std::map<WriteId, size_t> gateways_by_unresolved_write_;
};

}  // namespace steadydisk::sim
