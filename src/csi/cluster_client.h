#pragma once

#include <absl/functional/function_ref.h>
#include <grpcpp/server_context.h>

#include <string>
#include <utility>
#include <vector>

#include "admin/admin_client.h"
#include "csi/call_result.h"
#include "csi/pause_gate.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::csi {

// A volume, and the catalog's revision when it was read.
struct VolumeView {
  proto::VolumeInfo info;
  uint64_t revision = 0;
};

// The connection to the managers that all calls share.
struct ClusterConnection {
  // Call on the thread of `event_loop`, which does not run after the connection's destruction.
  ClusterConnection(UringEventLoop& event_loop, Runtime runtime,
                    std::vector<std::string> manager_addresses)
      : loop(event_loop), client(runtime, std::move(manager_addresses)), gate(event_loop) {}

  UringEventLoop& loop;
  AdminClient client;
  PauseGate gate;
};

// Sends the administrative requests of one gRPC call, from that call's thread. Each method blocks.
// It sends nothing once the call is cancelled, and fails with UNAVAILABLE instead: a revision that
// was read after the caller had left would order a change after the caller's later calls.
class ClusterClient {
 public:
  static constexpr uint32_t kMaxPageSize = 1000;

  ClusterClient(ClusterConnection& connection, const grpc::ServerContext& context)
      : connection_(connection), context_(context) {}

  bool is_cancelled() const;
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
  ClusterConnection& connection_;
  const grpc::ServerContext& context_;
};

}  // namespace steadydisk::csi
