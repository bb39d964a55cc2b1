#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "admin/admin_client.h"
#include "gateway/export/export_table.h"

namespace steadydisk::backup {

// To the managers and the nodes. One DirectClient uses them at a time.
struct ClusterConnections {
  ClusterConnections(Runtime runtime, std::vector<std::string> manager_addresses)
      : admin(runtime, std::move(manager_addresses)), metrics(runtime.loop) {}

  AdminClient admin;
  GatewayMetrics metrics;
  std::optional<GatewayContext> context;  // Empty until a manager has sent the cluster's id.
};

// Where a backup command runs.
struct Environment {
  using ProgressHandler =
      std::function<void(std::string_view phase, uint64_t done, uint64_t total)>;

  Runtime runtime;
  std::vector<std::string> manager_addresses;
  std::function<void()> run_loop;  // Delivers events until `stop_loop` is called.
  std::function<void()> stop_loop;
  ProgressHandler on_progress;
  uint64_t job_attempt_id = 0;  // In a worker, whose job holds the snapshots that it reads.
  // Optional. Each DirectClient leaves its connections here for the next one, since the handshakes
  // cost more than a small volume's transfer.
  std::unique_ptr<ClusterConnections>* idle_connections = nullptr;
};

// Opens one volume's exports in this process, with connections of its own to the nodes. A backup
// therefore needs no attachment, and shares no socket or event loop with a guest's requests.
// An encrypted volume's exports hold its ciphertext, and have its stored size.
// The methods block, and must not be called from the event loop.
class DirectClient {
 public:
  explicit DirectClient(const Environment& environment);
  DirectClient(const DirectClient&) = delete;
  DirectClient& operator=(const DirectClient&) = delete;
  ~DirectClient();

  Result<proto::AdminReply> send_request(proto::AdminRequest request);
  // Sends `request`, and serves the VolumeAccess of its reply.
  Result<proto::AdminReply> request_access(proto::AdminRequest request);
  // Of the first VolumeAccess. One for another volume is refused.
  uint64_t get_volume_id() const { return volume_id_; }
  VolumeLayout get_volume_layout() const { return layout_; }
  proto::WrappedKey get_volume_key() const { return key_; }
  uint32_t get_cluster_version() const { return cluster_version_; }
  // Sends such a request every few seconds, which also keeps the placement current. If the manager
  // refuses one, every request of the exports fails.
  void start_renewals(std::function<proto::AdminRequest()> make_request);
  // Waits for a renewal in flight, which could otherwise overtake the caller's next request.
  void stop_renewals();

  // The handle's reads are background work. It must not outlive the client.
  Result<std::unique_ptr<Volume>> open_export(const std::string& name);

  // Runs the event loop. Whatever can make `predicate` true must call notify_waiter().
  void wait_until(absl::FunctionRef<bool()> predicate) const;
  void notify_waiter() const { environment_.stop_loop(); }
  // Calls `start` with a callback, and returns what that receives.
  template <typename Value, typename Function>
  Result<Value> wait_for_result(Function start) const {
    std::optional<Result<Value>> result;
    start([&](Result<Value> value) {
      result = std::move(value);
      notify_waiter();
    });
    wait_until([&] { return result.has_value(); });
    return std::move(*result);
  }

  // Runs `action` on another thread. If that lasts, the event loop runs meanwhile, and so renews
  // the access.
  void run_blocking_action(const std::function<void()>& action) const;

  void report_progress(std::string_view phase, uint64_t offset, uint64_t size) const {
    environment_.on_progress(phase, offset, size);
  }
  // Replaces the error of an export that a refused renewal has ended.
  Error explain_error(const Error& error) const { return renewal_error_.value_or(error); }

 private:
  Result<> apply_access(const proto::AdminReply& reply);
  void send_renewal();
  void await_overdue_renewal() const;

  const Environment& environment_;
  std::unique_ptr<ClusterConnections> connections_;
  std::optional<ExportTable> exports_;
  std::function<proto::AdminRequest()> make_renewal_;
  std::optional<Error> renewal_error_;
  Timer renewal_timer_;
  Timer advance_timer_;
  uint64_t volume_id_ = 0;
  VolumeLayout layout_;
  proto::WrappedKey key_;
  uint32_t cluster_version_ = 0;  // Of the last VolumeAccess.
  bool is_renewal_in_flight_ = false;
  // When a renewal last succeeded, or was awaited.
  mutable Instant renewal_time_ = environment_.runtime.loop.get_time();
  mutable Instant wait_end_time_ = renewal_time_;
};

}  // namespace steadydisk::backup
