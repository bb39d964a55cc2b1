#pragma once

#include <map>
#include <vector>

#include "gateway/export/assignment.h"
#include "gateway/export/request_queue.h"

namespace steadydisk {

// A gateway's assignment, and any one member, can lack the deletion of a snapshot whose name now
// belongs to a newer one. So a handle's requests that name a snapshot wait until, after the first
// of them, either a group's quorum or the leading manager has confirmed that it still exists.
class NameChecker {
 public:
  NameChecker(GatewayContext& context, const Assignment& assignment, RequestQueue& requests)
      : context_(context), assignment_(assignment), requests_(requests) {}
  NameChecker(const NameChecker&) = delete;
  NameChecker& operator=(const NameChecker&) = delete;
  ~NameChecker();

  // Confirms the export's snapshot and the request's base_epoch. A new snapshot is acknowledged
  // only once every group has dropped its namesake, so the first group decides.
  void submit_request(VolumeRequest&& request);

 private:
  struct Check {
    uint64_t id = 0;  // In GatewayContext::name_checks.
    bool is_confirmed = false;
    std::vector<VolumeRequest> waiting_requests;
    Lifetime probe_lifetime;
  };

  void start_check(SnapshotEpoch base_epoch, Check& check);
  void stop_check(Check& check);
  void finish_check(Check& check, const Result<>& result);
  Result<> check_base_assigned(SnapshotEpoch base_epoch) const;

  GatewayContext& context_;
  const Assignment& assignment_;
  RequestQueue& requests_;
  std::map<SnapshotEpoch, Check> checks_;  // By base_epoch.
};

}  // namespace steadydisk
