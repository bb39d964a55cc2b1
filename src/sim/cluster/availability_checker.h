#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// While it exists, checks that the status is `unavailable`, and names the volume with a cause,
// whenever an attached volume cannot serve. It finds those volumes without the manager's help, by
// reading each through its gateway. Its reads are messages to the groups.
class AvailabilityChecker {
 public:
  // The arguments must outlive the checker. `alter_status` lets a test falsify each status.
  AvailabilityChecker(Cluster& cluster, ViolationLog& violations,
                      Callback<proto::ClusterStatus&> alter_status = nullptr);

 private:
  // The reads of one attached volume.
  struct Probe {
    GatewayHost* host = nullptr;
    std::unique_ptr<Volume> handle;  // While reads are pending.
    size_t pending_read_count = 0;
    // Since the last probe that succeeded, and the last status that named the volume.
    size_t silent_status_count = 0;
    Lifetime lifetime;
  };

  void schedule_round();
  void send_request(const proto::AdminRequest& request, Callback<proto::AdminReply&> on_reply);
  void update_probes(const proto::AdminReply& listing);
  void start_reads(const std::string& name, Probe& probe) const;
  void check_status(const proto::ClusterStatus& status);

  Cluster& cluster_;
  ViolationLog& violations_;
  Callback<proto::ClusterStatus&> alter_status_;
  std::map<std::string, Probe> probes_;  // By volume name.
  Lifetime lifetime_;
};

}  // namespace steadydisk::sim
