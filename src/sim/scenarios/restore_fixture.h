#pragma once

#include "sim/cluster/marked_backup.h"
#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {

// Each test changes the cluster after a backup of etcd, and then restores that backup.
class RestoreFixture : public BackupFixture {
 protected:
  explicit RestoreFixture(size_t node_count = 5) : BackupFixture(node_count, 64 << 20) {}

  void take_backup() { backup_ = cluster.get_etcd().get_items(); }
  void set_backup(SimulatedEtcd::Items items) { backup_ = std::move(items); }

  // The next restore is then that of `steadydisk catalog restore`.
  void mark_backup() { add_restore_marker(backup_); }

  void start_restore() {
    for (const auto& manager : cluster.get_managers()) {
      manager->crash(CrashKind::kKill);
    }
    world.run_for(1s);
    cluster.get_etcd().set_items(backup_);
    for (const auto& manager : cluster.get_managers()) {
      manager->start();
    }
  }

  void wait_for_merge() {
    world.run_for(3s);
    for (int attempt = 0; attempt < 60 && !execute_request("get_status {}"); ++attempt) {
      world.run_for(1s);
    }
  }

  void restore_backup() {
    start_restore();
    wait_for_merge();
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }

  bool create_snapshot(const std::string& name) {
    return execute_request(fmt::format("create_snapshots {{ snapshot: '{}' }}", name)).has_value();
  }

  std::vector<std::string> list_snapshot_names() {
    const proto::AdminReply reply = execute_request("list_snapshots { volume: 'v' }").value();
    std::vector<std::string> names;
    for (const proto::SnapshotInfo& snapshot : reply.snapshots()) {
      names.push_back(snapshot.name());
    }
    return names;
  }

  std::vector<std::string> list_volume_names() {
    const proto::AdminReply reply = execute_request("list_volumes {}").value();
    std::vector<std::string> names;
    for (const proto::VolumeInfo& info : reply.volumes()) {
      names.push_back(info.name());
    }
    return names;
  }

  bool verify_export(const std::string& name, uint64_t seed, size_t gateway_index = 0) {
    Seeds seeds;
    seeds.fill(seed);
    const std::unique_ptr<Volume> handle = open_export(name, gateway_index);
    start_reads(*handle, seeds);
    return wait_for_requests();
  }

 private:
  SimulatedEtcd::Items backup_;
};

}  // namespace steadydisk::sim
