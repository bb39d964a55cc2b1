#pragma once

#include <optional>
#include <string>
#include <utility>

#include "csi/cluster_client.h"
#include "csi/object_id.h"
#include "csi/volume_options.h"

namespace steadydisk::csi {

// With it, every id has at most kMaxObjectIdBytes.
inline constexpr size_t kMaxTenantNameBytes = 28;

// Creates and deletes volumes and snapshots. All its state is in the catalog, in names and labels,
// so a repeated call continues after any interruption. Each call has its own.
//
// A volume's name is [TENANT/]NAME.GENERATION, and a snapshot's is VOLUME@csi.NAME. The
// cluster deletes no volume that has snapshots, so such a volume only gets a label that hides it,
// and is deleted with its last snapshot. Meanwhile its NAME passes to the next generation.
class Provisioner {
 public:
  Provisioner(ClusterClient cluster, const std::string& tenant)
      : cluster_(cluster), tenant_prefix_(tenant.empty() ? "" : tenant + "/") {}

  // A clone of a volume returns after its copy, or fails once the call is cancelled.
  CallResult<> create_volume(const spec::CreateVolumeRequest& request, spec::Volume& volume);
  CallResult<> delete_volume(const std::string& id);
  CallResult<> create_snapshot(const spec::CreateSnapshotRequest& request,
                               spec::Snapshot& snapshot);
  CallResult<> delete_snapshot(const std::string& id);
  // Fails with NOT_FOUND also for a hidden volume.
  CallResult<VolumeView> get_visible_volume(const std::string& id);

 private:
  // The volume that has a requested name, or else the catalog name for it.
  struct NameLookup {
    std::string free_name;
    std::optional<proto::VolumeInfo> volume;
  };

  CallResult<NameLookup> look_up_name(const std::string& name);
  CallResult<proto::VolumeInfo> add_volume(const spec::CreateVolumeRequest& request,
                                           const std::string& name);
  CallResult<proto::VolumeInfo> confirm_volume(const spec::CreateVolumeRequest& request,
                                               const proto::VolumeInfo& volume);
  CallResult<std::optional<proto::SnapshotInfo>> prepare_source(
      const spec::CreateVolumeRequest& request);
  grpc::Status classify_failure(const spec::CreateVolumeRequest& request,
                                const grpc::Status& error);
  CallResult<> wait_for_copy(const std::string& id);
  CallResult<proto::SnapshotInfo> take_snapshot(const VolumeView& volume, const std::string& name);
  // Deletes what an unfinished CreateVolume of that clone has left on its source.
  CallResult<> delete_clone_snapshots(const std::string& clone_id);
  // Deletes the volume with its scheduled snapshots, or hides it while it has snapshots of this
  // driver.
  CallResult<> release_volume(const VolumeView& volume);
  CallResult<> release_if_hidden(const std::string& id);

  ClusterClient cluster_;
  std::string tenant_prefix_;
};

bool is_hidden(const proto::VolumeInfo& volume);
bool is_hidden(const proto::SnapshotInfo& snapshot);
spec::Volume describe_volume(const proto::VolumeInfo& info);
spec::Snapshot describe_snapshot(const proto::SnapshotInfo& info, const std::string& volume_id);

}  // namespace steadydisk::csi
