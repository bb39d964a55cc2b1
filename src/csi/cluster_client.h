#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "csi/call_result.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::csi {

// A volume, and the catalog's revision when it was read.
struct VolumeView {
  proto::VolumeInfo info;
  uint64_t revision = 0;
};

// Sends administrative requests from gRPC's threads over one connection. Each method blocks, and
// is thread-safe.
class ClusterClient {
 public:
  static constexpr uint32_t kMaxPageSize = 1000;

  // Call on the thread of `loop`, which does not run after the client's destruction.
  ClusterClient(UringEventLoop& loop, Runtime runtime, std::vector<std::string> manager_addresses)
      : loop_(loop), client_(runtime, std::move(manager_addresses)) {}

  CallResult<proto::AdminReply> send_request(proto::AdminRequest request);
  // Fails with FAILED_PRECONDITION if it would undo a change since `volume` was read.
  CallResult<proto::AdminReply> change_volume(const VolumeView& volume,
                                              proto::AdminRequest request);

  // These fail with NOT_FOUND if the name in `id` now has another catalog id.
  CallResult<VolumeView> get_volume(const std::string& id);
  // Also finds a snapshot that another tenant's volume shares.
  CallResult<proto::SnapshotInfo> get_snapshot(const std::string& id);

  // These visit the objects in the order of their names, while `visit` returns true.
  CallResult<> visit_volumes(const std::string& first_name, uint32_t page_size,
                             absl::FunctionRef<bool(const proto::VolumeInfo&)> visit);
  CallResult<> visit_snapshots(proto::ListSnapshots selection,
                               absl::FunctionRef<bool(const proto::SnapshotInfo&)> visit);

 private:
  UringEventLoop& loop_;
  AdminClient client_;
};

}  // namespace steadydisk::csi
