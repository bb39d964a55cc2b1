#include "discovery/identity_check.h"

#include <algorithm>
#include <utility>

#include "discovery/discovery_link.h"

namespace steadydisk {
namespace {

constexpr Duration kTimeout = 1s;
// Once a relay knows no other process, a silent relay delays the start by only this much.
constexpr Duration kSilentRelayTimeout = 100ms;
// The relayed query makes a restarted host reset its predecessor's connection, which the next
// shows.
constexpr Duration kQueryInterval = 20ms;
// After a connection reset, relays answer ABSENT until the running process has reconnected, which
// takes 5 ms and a handshake. The query is therefore repeated twice before ABSENT counts.
constexpr Duration kAbsenceTimeout = 3 * kQueryInterval;

}  // namespace

IdentityCheck::IdentityCheck(Runtime runtime, DaemonIdentity identity,
                             std::vector<std::string> node_addresses, Callback<bool> on_done)
    : loop_(runtime.loop), identity_(std::move(identity)), on_done_(std::move(on_done)) {
  // No node listens at a lower version.
  if (runtime.versions.get_cluster_version() >= kRelease02Version) {
    for (const std::string& address : identity_.select_relays(std::move(node_addresses))) {
      add_relay(runtime, address);
    }
  }
  timer_.start(0ns, [this] { finish_if_decided(); });
}

IdentityCheck::~IdentityCheck() = default;

void IdentityCheck::add_relay(Runtime runtime, const std::string& address) {
  Relay& relay = relays_.emplace_back();
  const auto handle_message = [this, &relay](const proto::DiscoveryMessage& message) {
    if (message.identity().identity() != identity_.key) {
      return;
    }
    if (is_refused_) {
      if (message.identity().kind() == proto::IdentityMessage::RUNNING &&
          message.identity().is_refused()) {
        timer_.start(0ns, [this] { finish_check(true); });
      }
    } else if (message.identity().kind() == proto::IdentityMessage::ABSENT) {
      first_absence_time_ = std::min(first_absence_time_, loop_.get_time());
      record_answer(relay, Answer::kAbsent);
    } else {
      const bool is_running = message.identity().kind() == proto::IdentityMessage::RUNNING;
      record_answer(relay, is_running ? Answer::kRunning : Answer::kRelayed);
    }
  };
  relay.link = std::make_unique<DiscoveryLink>(
      runtime, identity_.cluster_id, address, handle_message,
      [this, &relay] { record_answer(relay, Answer::kUnreachable); });
  send_query(relay);
}

void IdentityCheck::send_query(Relay& relay) const {
  proto::DiscoveryMessage message;
  message.mutable_identity()->set_kind(proto::IdentityMessage::QUERY);
  message.mutable_identity()->set_identity(identity_.key);
  message.mutable_identity()->set_location(identity_.location);
  message.mutable_identity()->set_is_refused(is_refused_);
  relay.link->send(message);
}

void IdentityCheck::record_answer(Relay& relay, Answer answer) {
  if (!is_refused_ && relay.answer != Answer::kRunning &&
      std::exchange(relay.answer, answer) != answer) {
    timer_.start(0ns, [this] { finish_if_decided(); });
  }
}

bool IdentityCheck::has_answer(Answer answer) const {
  return std::ranges::count(relays_, answer, &Relay::answer) > 0;
}

void IdentityCheck::finish_if_decided() {
  const Instant now = loop_.get_time();
  const bool is_waiting =
      has_answer(Answer::kRelayed) ||
      (has_answer(Answer::kAbsent) && now - kAbsenceTimeout < first_absence_time_) ||
      (has_answer(Answer::kNone) && now - kSilentRelayTimeout < first_absence_time_);
  if (has_answer(Answer::kRunning)) {
    is_refused_ = true;
    confirm_refusal(now + kTimeout);
    return;
  }
  if (!is_waiting || now - start_time_ >= kTimeout) {
    finish_check(false);
    return;
  }
  timer_.start(kQueryInterval, [this] {
    for (Relay& relay : relays_) {
      if (relay.answer == Answer::kRelayed || relay.answer == Answer::kAbsent) {
        send_query(relay);
      }
    }
    finish_if_decided();
  });
}

void IdentityCheck::confirm_refusal(Instant deadline) {
  if (loop_.get_time() >= deadline) {
    finish_check(true);
    return;
  }
  timer_.start(kQueryInterval, [this, deadline] { confirm_refusal(deadline); });
  for (Relay& relay : relays_) {
    send_query(relay);
  }
}

void IdentityCheck::finish_check(bool is_duplicate) {
  relays_.clear();
  std::exchange(on_done_, nullptr)(is_duplicate);
}

}  // namespace steadydisk
