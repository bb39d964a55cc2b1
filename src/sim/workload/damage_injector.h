#pragma once

#include <optional>

#include "sim/cluster/tear_monitor.h"
#include "sim/history/history.h"

namespace steadydisk::sim {

// Destroys data on one node, the victim, during one round. The promises cover no more: see
// docs/internals/testing.md.
class DamageInjector {
 public:
  // The cluster must be healthy. For Damage::kOldDisk, this keeps the victim's current image.
  DamageInjector(Cluster& cluster, TearMonitor& tear_monitor, Damage damage);
  ~DamageInjector();

  // Whether one node other than the victim has the only other copy of an unapplied write.
  bool has_exposed_write();
  void inject_damage();
  // False while a crash of `host` would hide a lost write at the end of its journal. That is a
  // rollback which the manager's record can miss.
  bool may_crash(const Host& host);
  bool is_host_lost() const { return is_host_lost_; }
  // Starts `host`, unless it is lost.
  void start_host(Host& host) const;
  void wipe_victim();
  // Ends all device errors.
  void stop_damage();
  // Makes the victim read its metadata, so that no damage stays hidden until another round.
  // A lost host returns.
  void restart_victim();

 private:
  void corrupt_blocks(bool is_data_only, int count);
  void corrupt_sole_source();
  void lose_host();
  void corrupt_write(NodeHost& node, WriteId id);
  std::vector<NodeHost*> shuffle_other_nodes();
  std::vector<WriteId> list_exposed_writes(NodeHost& node) const;
  void enable_device_errors(double SimulatedDisk::Options::*probability, Duration max_duration);
  // Of the whole disk, or with several shards often of one range.
  void roll_back_disk();
  void replace_image(SimulatedDisk::Image image);
  void schedule_event(Duration delay, Callback<> callback);

  Cluster& cluster_;
  TearMonitor& tear_monitor_;
  SimulatedWorld& world_;
  Random& random_;
  Damage damage_;
  NodeHost& victim_;
  SimulatedDisk& disk_;
  SimulatedDisk::Image old_image_;
  uint64_t damaged_write_count_;
  std::vector<uint64_t> safe_journal_sequences_;  // By shard. Empty once all have reached theirs.
  bool is_host_lost_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
