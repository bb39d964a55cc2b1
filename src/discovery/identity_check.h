#pragma once

#include <deque>
#include <memory>

#include "discovery/daemon_identity.h"
#include "io/runtime.h"

namespace steadydisk {

class DiscoveryLink;

// Asks, before a daemon acts on its stored state, whether another process with its identity is
// running. Only an answer of that process counts, so a dead predecessor never causes a refusal.
// A refused daemon queries again, to prove to that process that both were alive at the same time.
class IdentityCheck {
 public:
  // `on_done` gets true if there is such a process. It runs within two seconds, never inside the
  // constructor, and may destroy the check.
  IdentityCheck(Runtime runtime, DaemonIdentity identity, std::vector<std::string> node_addresses,
                Callback<bool> on_done);
  ~IdentityCheck();

 private:
  enum class Answer : uint8_t { kNone, kUnreachable, kAbsent, kRelayed, kRunning };
  struct Relay {
    std::unique_ptr<DiscoveryLink> link;
    Answer answer = Answer::kNone;
  };

  void add_relay(Runtime runtime, const std::string& address);
  void send_query(Relay& relay) const;
  void record_answer(Relay& relay, Answer answer);
  bool has_answer(Answer answer) const;
  void finish_if_decided();
  void confirm_refusal(Instant deadline);
  void finish_check(bool is_duplicate);

  EventLoop& loop_;
  DaemonIdentity identity_;
  Callback<bool> on_done_;
  std::deque<Relay> relays_;
  Instant start_time_ = loop_.get_time();
  Instant first_absence_time_ = Instant::max();
  bool is_refused_ = false;
  Timer timer_{loop_};
};

}  // namespace steadydisk
