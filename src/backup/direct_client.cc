#include "backup/direct_client.h"

#include <future>

#include "control/volume_access.pb.h"

namespace steadydisk::backup {
namespace {

constexpr Duration kRenewalInterval = 2s;
constexpr Duration kMaxRenewalAge = 15s;
constexpr Duration kRenewalTimeout = 5s;
constexpr Duration kSlowCallerDuration = 20ms;
constexpr Duration kActionPollInterval = 20ms;
// A node queues background reads on purpose. With a gateway's delay, each waiting transfer would
// ping it 1,000 times a second.
constexpr Duration kProbeDelay = 20ms;
// Each grant has one session, so there is no restart to count.
constexpr uint64_t kRestartCount = 1;

std::unique_ptr<ClusterConnections> take_connections(const Environment& environment) {
  if (environment.idle_connections != nullptr && *environment.idle_connections != nullptr) {
    return std::move(*environment.idle_connections);
  }
  return std::make_unique<ClusterConnections>(environment.runtime, environment.manager_addresses);
}

}  // namespace

DirectClient::DirectClient(const Environment& environment)
    : environment_(environment),
      connections_(take_connections(environment)),
      renewal_timer_(environment.runtime.loop),
      advance_timer_(environment.runtime.loop) {}

DirectClient::~DirectClient() {
  if (connections_->context) {
    connections_->context->on_change = [] {};
  }
  exports_.reset();
  // Only the AdminClient's destruction keeps it from repeating the renewal.
  if (environment_.idle_connections != nullptr && !is_renewal_in_flight_) {
    *environment_.idle_connections = std::move(connections_);
  }
}

Result<proto::AdminReply> DirectClient::send_request(proto::AdminRequest request) {
  request.set_job_attempt_id(environment_.job_attempt_id);
  return wait_for_result<proto::AdminReply>(
      [&](auto on_done) { connections_->admin.send_request(std::move(request), on_done); });
}

Result<proto::AdminReply> DirectClient::request_access(proto::AdminRequest request) {
  return send_request(std::move(request)).and_then([&](const proto::AdminReply& reply) {
    return apply_access(reply).map([&] { return reply; });
  });
}

Result<> DirectClient::apply_access(const proto::AdminReply& reply) {
  proto::VolumeAccess access;
  if (!access.ParseFromString(reply.volume_access()) || !access.has_assignment()) {
    return make_error(ErrorCode::kCorruption, "the manager's reply has no valid volume_access");
  }
  // AccessSnapshots selects its volume only by name.
  if (exports_ && access.assignment().volume_id() != volume_id_) {
    return make_error(ErrorCode::kNotFound, "volume '{}' with id={} has been deleted",
                      access.assignment().name(), volume_id_);
  }
  cluster_version_ = access.cluster_version();
  std::optional<GatewayContext>& context = connections_->context;
  if (!exports_) {
    volume_id_ = access.assignment().volume_id();
    if (!context || context->pool.get_cluster_id() != access.cluster_id()) {
      context.emplace(environment_.runtime, access.cluster_id(), connections_->metrics,
                      kProbeDelay);
    }
    context->on_change = [this] {
      advance_timer_.start(0ns, [this] { exports_->advance_attachments(kRestartCount); });
    };
    context->transfers_ciphertext = true;
    exports_.emplace(*context);
  }
  for (const proto::NodeAddress& node : access.directory().nodes()) {
    context->pool.set_node_address(node.node_id(), node.address());
  }
  layout_ = get_layout(access.assignment());
  key_ = access.assignment().key();
  proto::AssignmentUpdate update;
  update.set_is_full(true);
  proto::VolumeAssignment& assignment = *update.add_volumes() = access.assignment();
  assignment.set_size_bytes(layout_.get_stored_size(assignment.size_bytes()));
  for (proto::SnapshotExport& snapshot : *assignment.mutable_snapshots()) {
    snapshot.set_size_bytes(layout_.get_stored_size(snapshot.size_bytes()));
  }
  exports_->apply_update(update);
  return {};
}

void DirectClient::start_renewals(std::function<proto::AdminRequest()> make_request) {
  make_renewal_ = std::move(make_request);
  renewal_timer_.start(kRenewalInterval, [this] { send_renewal(); });
}

void DirectClient::stop_renewals() {
  wait_until([this] { return !is_renewal_in_flight_; });
  renewal_timer_.cancel();
}

void DirectClient::send_renewal() {
  connections_->context->pool.ping_suspects();
  is_renewal_in_flight_ = true;
  proto::AdminRequest request = make_renewal_();
  request.set_job_attempt_id(environment_.job_attempt_id);
  connections_->admin.send_request(
      std::move(request), [this](const Result<proto::AdminReply>& reply) {
        is_renewal_in_flight_ = false;
        notify_waiter();
        const Result<> result =
            reply.and_then([&](const proto::AdminReply& access) { return apply_access(access); });
        if (result) {
          renewal_time_ = environment_.runtime.loop.get_time();
        }
        // The transfer itself does not need a manager.
        if (result || result.error().code == ErrorCode::kUnavailable) {
          renewal_timer_.start(kRenewalInterval, [this] { send_renewal(); });
          return;
        }
        renewal_error_ = result.error();
        proto::AssignmentUpdate removal;
        removal.set_is_full(true);
        exports_->apply_update(removal);
      });
}

Result<std::unique_ptr<Volume>> DirectClient::open_export(const std::string& name) {
  return exports_->open_volume(name);
}

void DirectClient::wait_until(absl::FunctionRef<bool()> predicate) const {
  await_overdue_renewal();
  while (!predicate()) {
    environment_.run_loop();
  }
  wait_end_time_ = environment_.runtime.loop.get_time();
}

void DirectClient::run_blocking_action(const std::function<void()>& action) const {
  const std::future<void> result = std::async(std::launch::async, action);
  Timer poll_timer(environment_.runtime.loop);
  for (Duration delay = kRenewalInterval; result.wait_for(delay) != std::future_status::ready;
       delay = 0s) {
    poll_timer.start(kActionPollInterval, [this] { notify_waiter(); });
    environment_.run_loop();
  }
}

// A caller that blocks on its output or input lets the loop run too briefly for a renewal. Any
// other must not wait for a manager.
void DirectClient::await_overdue_renewal() const {
  EventLoop& loop = environment_.runtime.loop;
  const Instant now = loop.get_time();
  if ((!is_renewal_in_flight_ && !renewal_timer_.is_pending()) ||
      now - renewal_time_ < kMaxRenewalAge || now - wait_end_time_ < kSlowCallerDuration) {
    return;
  }
  Timer timeout(loop);
  timeout.start(kRenewalTimeout, [this] { notify_waiter(); });
  while (renewal_time_ < now && !renewal_error_ && timeout.is_pending()) {
    environment_.run_loop();
  }
  renewal_time_ = loop.get_time();
}

}  // namespace steadydisk::backup
