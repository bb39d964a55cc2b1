#include "control/manager_link.h"

#include <spdlog/spdlog.h>

#include "control/control_frame.h"

namespace steadydisk {
namespace {

// It starts with the connect, so it also ends a connect that hangs.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kMinRoundDelay = 50ms;
constexpr Duration kMaxRoundDelay = 100ms;
constexpr Duration kWarningInterval = 10s;

}  // namespace

ManagerLink::ManagerLink(Runtime runtime, std::vector<std::string> addresses, Handlers handlers)
    : runtime_(runtime),
      addresses_(std::move(addresses)),
      handlers_(std::move(handlers)),
      timer_(runtime.loop) {
  if (!addresses_.empty()) {
    timer_.start(0s, [this] { open_channel(); });
  }
}

ManagerLink::~ManagerLink() = default;

void ManagerLink::send(const proto::ToManager& message) {
  if (!channel_) {
    return;
  }
  if (channel_->get_queued_bytes() > kMaxControlPayloadBytes) {
    advance_address("the manager does not read its connection");
    return;
  }
  channel_->send(make_control_frame(message));
}

void ManagerLink::open_channel() {
  channel_ = std::make_unique<Channel>(
      runtime_.network.connect_to_manager(addresses_[address_index_]),
      Channel::Handlers{
          .on_message = [this](Message&& message) { handle_message(message); },
          .on_close = [this](const Error& error) { advance_address(error.message); },
      });
  restart_silence_timer();
  handlers_.on_connect();
}

void ManagerLink::handle_message(const Message& message) {
  const auto parsed = parse_control_frame<proto::FromManager>(message);
  if (!parsed) {
    advance_address(parsed.error().message);
  } else if (parsed->has_not_leader()) {
    advance_address("the manager is not the leader");
  } else {
    last_leader_time_ = runtime_.loop.get_time();
    restart_silence_timer();
    if (!parsed->has_keep_alive()) {
      handlers_.on_message(*parsed);
    }
  }
}

void ManagerLink::restart_silence_timer() {
  timer_.start(kSilenceTimeout, [this] { advance_address("no message within the timeout"); });
}

void ManagerLink::advance_address(std::string_view reason) {
  last_error_ = fmt::format("manager {}: {}", addresses_[address_index_], reason);
  channel_.reset();
  address_index_ = (address_index_ + 1) % addresses_.size();
  round_errors_ += "; " + last_error_;
  if (address_index_ == 0) {
    warn_if_leaderless();
    round_errors_.clear();
  }
  const Duration delay =
      address_index_ == 0 ? runtime_.random.draw_duration(kMinRoundDelay, kMaxRoundDelay) : 0s;
  timer_.start(delay, [this] { open_channel(); });
}

void ManagerLink::warn_if_leaderless() {
  const Instant now = runtime_.loop.get_time();
  if (now - std::max(last_warning_time_, last_leader_time_) >= kWarningInterval) {
    last_warning_time_ = now;
    spdlog::warn("no leading manager is reachable{}", round_errors_);
  }
}

}  // namespace steadydisk
