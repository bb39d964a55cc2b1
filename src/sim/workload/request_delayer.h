#pragma once

#include <memory>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// A second administrator's machine, whose network holds a request back past the client's timeout.
// The caller repeats the request elsewhere and continues, so the manager receives a stale one.
class RequestDelayer {
 public:
  // `cluster` must outlive this object.
  explicit RequestDelayer(Cluster& cluster);

  // True until the last request has been released.
  bool is_busy() const { return is_busy_; }
  void send_request(const proto::AdminRequest& request,
                    Callback<Result<proto::AdminReply>> on_done);

 private:
  void set_links_blocked(bool is_outgoing_blocked, bool is_incoming_blocked);

  Cluster& cluster_;
  SimulatedProcess process_;
  std::unique_ptr<AdminClient> client_;
  bool is_busy_ = false;
};

}  // namespace steadydisk::sim
