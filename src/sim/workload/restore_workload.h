#pragma once

#include <map>
#include <memory>
#include <string>

#include "catalog/catalog.pb.h"
#include "sim/cluster/cluster.h"
#include "volume/volume.h"

namespace steadydisk::sim {

// Administers and writes volumes one step at a time, and knows them by id and their snapshots by
// epoch, because a catalog restore may rename both. Each call runs the world until it has finished.
class RestoreWorkload {
 public:
  // Destroy the workload before `cluster`.
  RestoreWorkload(Cluster& cluster, ViolationLog& violations);

  // For a healthy cluster, in which the step must succeed.
  void run_random_step();
  // For any cluster. It has no effect on the model unless it succeeds.
  void run_fallible_step();
  // Reads every volume and snapshot, through the handle from before the restore if there is one.
  void verify_volumes();
  // Deletes what a restore or a failed request has left in the catalog beyond the model.
  void delete_obsolete_objects();
  // None if the catalog has each volume with its size, and no operation is unfinished.
  Violation check_volumes_listed();
  // The gateway will miss a merge, which may end its attachments.
  void close_handles(size_t gateway_index);
  uint64_t get_request_count() const { return request_count_; }

 private:
  // The version of the first block of each extent. Zero stands for a block of zeros.
  using Contents = std::vector<uint64_t>;
  struct VolumeModel {
    Contents contents;
    std::map<SnapshotEpoch, Contents> snapshots;
    std::unique_ptr<Volume> handle;
    size_t gateway_index = 0;  // Of `handle`.
  };

  template <typename Record>
  std::vector<Record> list_records(std::string_view kind) const;
  std::optional<proto::VolumeRecord> find_volume(uint64_t id) const;
  std::string get_volume_name(uint64_t id) const;
  // Empty if there is no such record.
  std::string get_snapshot_name(uint64_t id, SnapshotEpoch epoch) const;
  // True if the nodes store fewer than two of the catalog's voters of one of the volume's groups.
  bool has_group_without_quorum(uint64_t volume_id) const;
  Result<proto::AdminReply> execute_request(const std::string& text);
  // Repeats the request for a while, and reports a violation unless it succeeds.
  bool require_request(const std::string& text);

  void create_volume(const std::string& origin, Contents contents);
  void create_snapshot(uint64_t id);
  void attach_volume(uint64_t id);
  void detach_volume(uint64_t id);
  void write_volume(uint64_t id);
  void resize_volume(uint64_t id);
  void migrate_volume(uint64_t id);
  void revert_volume(uint64_t id, SnapshotEpoch epoch);
  void delete_snapshot(uint64_t id, SnapshotEpoch epoch);
  void delete_volume(uint64_t id);
  std::unique_ptr<Volume> open_export(const std::string& name, size_t gateway_index);
  void verify_contents(Volume& handle, const Contents& contents, const std::string& name);

  Cluster& cluster_;
  ViolationLog& violations_;
  Random& random_;
  std::map<uint64_t, VolumeModel> volumes_;
  uint64_t name_count_ = 0;
  uint64_t request_count_ = 0;
};

}  // namespace steadydisk::sim
