#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "control/manager_link.h"

namespace steadydisk {

struct AdminTimeouts {
  // A request fails once no leading manager has been reachable for this long.
  Duration leader_timeout = 5s;
  // A request fails after this long in any case.
  Duration request_timeout = 10min;
};

// Sends administrative requests to the leading manager. Destroying it cancels its callbacks, and
// a callback may do so.
class AdminClient {
 public:
  AdminClient(Runtime runtime, std::vector<std::string> manager_addresses,
              AdminTimeouts timeouts = {});

  // Assigns `request` its request_id, and repeats it under that id after each reconnect. A reply
  // with a failure becomes an error. After a timeout, which is kUnavailable, the request may still
  // take effect, unless a later one has changed its subjects. `on_done` never runs inside this
  // call. Once `is_cancelled` returns true, the request fails instead of being sent or repeated.
  // A request that already has an issue_clock keeps it.
  void send_request(proto::AdminRequest request, Callback<Result<proto::AdminReply>> on_done,
                    std::function<bool()> is_cancelled = nullptr);
  std::vector<proto::EtcdMemberInfo> list_alarmed_etcd_members() const {
    return link_.list_alarmed_etcd_members();
  }

 private:
  struct PendingRequest {
    proto::ToManager message;
    Instant start_time;
    Callback<Result<proto::AdminReply>> on_done;
    std::function<bool()> is_cancelled;
    bool was_sent = false;
  };

  void repeat_requests();
  void start_attempt(PendingRequest& pending);
  void send_with_clock(PendingRequest& pending, const proto::CatalogClock& clock);
  void send_unless_cancelled(PendingRequest& pending);
  void handle_message(const proto::FromManager& message);
  void check_timeouts();
  void complete_request(uint64_t request_id, Result<proto::AdminReply> result);

  Runtime runtime_;
  std::vector<std::string> manager_addresses_;
  AdminTimeouts timeouts_;
  std::map<uint64_t, PendingRequest> pending_requests_;  // By request_id.
  Timer timeout_timer_;
  ManagerLink link_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
