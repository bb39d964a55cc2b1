#include "control/manager_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "control/control_frame.h"

namespace steadydisk {
namespace {

// It starts with the connect, so it also ends a connect that hangs.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kSaturatedBusyTime = kSilenceTimeout * 2 / 3;
constexpr int kMaxExtensionCount = 2;
// Saves the other connections when the first address is the leader's.
constexpr Duration kFallbackDelay = 100ms;
// It doubles with each failure of one address, and a random part of it is added.
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kWarningInterval = 10s;
constexpr std::string_view kNotLeaderReason = "the manager is not the leader";

std::string describe_standby(const proto::FromManager::NotLeader& message) {
  if (message.alarmed_etcd_members().empty()) {
    return std::string(kNotLeaderReason);
  }
  const proto::EtcdMemberInfo& member = message.alarmed_etcd_members(0);
  return fmt::format("{}, and etcd member {} reports: {}", kNotLeaderReason, member.endpoint(),
                     fmt::join(member.alarms(), "; "));
}

}  // namespace

ManagerLink::ManagerLink(Runtime runtime, std::vector<std::string> addresses, Handlers handlers)
    : runtime_(runtime), handlers_(std::move(handlers)) {
  for (std::string& address : addresses) {
    const Duration delay = endpoints_.empty() ? 0s : kFallbackDelay;
    Endpoint& endpoint = endpoints_.emplace_back(runtime.loop, std::move(address));
    endpoint.timer.start(delay, [this, &endpoint] { open_channel(endpoint); });
  }
}

ManagerLink::~ManagerLink() = default;

void ManagerLink::send(const proto::ToManager& message) {
  if (leader_ == nullptr) {
    return;
  }
  if (leader_->channel->get_queued_bytes() > kMaxControlPayloadBytes) {
    reopen_channel(*leader_, "the manager does not read its connection");
    return;
  }
  leader_->channel->send(make_control_frame(message));
}

std::vector<proto::EtcdMemberInfo> ManagerLink::list_alarmed_etcd_members() const {
  for (const Endpoint& endpoint : endpoints_) {
    const auto& members = endpoint.not_leader.alarmed_etcd_members();
    if (leader_ == nullptr && endpoint.channel && !members.empty()) {
      return {members.begin(), members.end()};
    }
  }
  return {};
}

bool ManagerLink::have_all_managers_failed() const {
  return std::ranges::none_of(endpoints_,
                              [](const Endpoint& endpoint) { return endpoint.last_error.empty(); });
}

void ManagerLink::open_channel(Endpoint& endpoint) {
  endpoint.not_leader.Clear();
  endpoint.channel = std::make_unique<Channel>(
      runtime_.network.connect_to_manager(endpoint.address),
      Channel::Handlers{
          .on_message = [this, &endpoint](Message&& message) { handle_message(endpoint, message); },
          .on_close = [this,
                       &endpoint](const Error& error) { reopen_channel(endpoint, error.message); },
      });
  // A manager that expects TLS reports the mismatch only in reply to some bytes.
  send_greeting(endpoint);
  restart_silence_timer(endpoint);
}

void ManagerLink::send_greeting(Endpoint& endpoint) {
  endpoint.announced_certificate_expiry = runtime_.network.get_certificate_expiry();
  proto::ToManager greeting;
  *greeting.mutable_software() = describe_software(runtime_.versions);
  greeting.set_certificate_expiry_unix_seconds(endpoint.announced_certificate_expiry);
  endpoint.channel->send(make_control_frame(greeting));
}

void ManagerLink::handle_message(Endpoint& endpoint, const Message& message) {
  const auto parsed = parse_control_frame<proto::FromManager>(message);
  if (!parsed) {
    reopen_channel(endpoint, parsed.error().message);
  } else if (parsed->has_not_leader() && leader_ != nullptr) {
    reopen_channel(endpoint, kNotLeaderReason);
  } else if (parsed->has_not_leader()) {
    endpoint.failure_count = 0;
    restart_silence_timer(endpoint);
    endpoint.not_leader = parsed->not_leader();
    record_error(endpoint, describe_standby(endpoint.not_leader));
  } else {
    handle_leader_message(endpoint, *parsed);
  }
}

void ManagerLink::handle_leader_message(Endpoint& endpoint, const proto::FromManager& message) {
  if (leader_ == nullptr) {
    if (!is_compatible_release(message.software())) {
      reopen_channel(endpoint,
                     fmt::format("it runs the incompatible release {}: upgrade it to 0.4.0 first",
                                 get_announced_software(message).release()));
      return;
    }
    version_ = negotiate_version(runtime_.versions, message.software());
  }
  // An older manager can lead only with a catalog that was restored from before the rise.
  const auto cluster_version =
      std::max<uint32_t>(runtime_.versions.get_cluster_version(), message.cluster_version());
  if (version_ < cluster_version) {
    reopen_channel(endpoint, fmt::format("it runs an incompatible release: the newest common "
                                         "version={} is below cluster_version={}",
                                         version_, cluster_version));
    return;
  }
  last_leader_time_ = runtime_.loop.get_time();
  restart_silence_timer(endpoint);
  if (endpoint.announced_certificate_expiry != runtime_.network.get_certificate_expiry()) {
    send_greeting(endpoint);
  }
  if (leader_ == nullptr) {
    select_leader(endpoint);
  }
  if (message.has_cluster_version()) {
    runtime_.versions.raise_cluster_version(static_cast<FormatVersion>(cluster_version));
  } else if (!message.has_keep_alive()) {
    handlers_.on_message(message);
  }
}

void ManagerLink::select_leader(Endpoint& leader) {
  leader_ = &leader;
  for (Endpoint& endpoint : endpoints_) {
    endpoint.failure_count = 0;
    endpoint.last_error.clear();
    if (&endpoint != leader_) {
      endpoint.timer.cancel();
      endpoint.channel.reset();
    }
  }
  handlers_.on_connect();
}

// A saturated loop may not have read the manager's messages yet. A new connection would then take
// longer than the node timeout, while heartbeats still leave on this one. An attempt that
// follows failed ones also lasts longer, or a fleet's handshakes could all time out for ever.
void ManagerLink::restart_silence_timer(Endpoint& endpoint, int extension_count) {
  const LatencyHistogram& iterations = runtime_.loop.get_stall_detector().get_iteration_latency();
  const Duration busy_time = iterations.get_sum();
  endpoint.timer.start(kSilenceTimeout, [=, this, &endpoint, &iterations] {
    const bool is_saturated = iterations.get_sum() - busy_time > kSaturatedBusyTime;
    if ((is_saturated || std::cmp_less(extension_count, endpoint.failure_count)) &&
        extension_count < kMaxExtensionCount) {
      restart_silence_timer(endpoint, extension_count + 1);
    } else {
      reopen_channel(endpoint, "no message within the timeout");
    }
  });
}

void ManagerLink::reopen_channel(Endpoint& endpoint, std::string_view reason) {
  leader_ = nullptr;
  record_error(endpoint, reason);
  endpoint.channel.reset();
  const Duration delay = compute_backoff(kMinRetryDelay, endpoint.failure_count++, kMaxRetryDelay);
  endpoint.timer.start(runtime_.get_random("manager_link").draw_duration(delay, 2 * delay),
                       [this, &endpoint] { open_channel(endpoint); });
}

void ManagerLink::record_error(Endpoint& endpoint, std::string_view reason) {
  last_error_ = endpoint.last_error = fmt::format("manager {}: {}", endpoint.address, reason);
  for (Endpoint& other : endpoints_) {
    if (!other.channel && other.last_error.empty()) {  // This search has not tried it.
      other.timer.start(0s, [this, &other] { open_channel(other); });
    }
  }
  const Instant now = runtime_.loop.get_time();
  if (now - std::max(last_warning_time_, last_leader_time_) >= kWarningInterval) {
    last_warning_time_ = now;
    std::string errors;
    for (const Endpoint& other : endpoints_) {
      errors += "; " + other.last_error;
    }
    spdlog::warn("no leading manager is reachable{}", errors);
  }
}

}  // namespace steadydisk
