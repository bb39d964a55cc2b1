#pragma once

#include <map>
#include <optional>

#include "control/health_report.h"
#include "node/node_identity.h"
#include "wire/dialer.h"

namespace steadydisk {

// Measures the network path to the few peers that the manager assigns, whether or not they carry
// any traffic. A probe is an Echo on a connection of its own. The node sends five a
// second, whatever the size of the cluster, and more while an estimate is inconclusive. It sends
// fewer while it lacks CPU time.
class PeerProber {
 public:
  // `identity` must outlive the prober.
  PeerProber(Runtime runtime, const NodeIdentity& identity)
      : runtime_(runtime), identity_(identity) {}

  // Probing stops when the notice expires.
  void apply_notice(const proto::HealthNotice& notice);
  proto::HealthReport make_report() const;

 private:
  enum class Step : uint8_t { kIdle, kAwaitingPong, kAwaitingEcho };

  struct Target {
    Target(PeerProber& prober, NodeId node_id);

    const NodeEstimate& estimate;
    Dialer dialer;
    Step step = Step::kIdle;
    Instant send_time;
    uint32_t unanswered_ping_count = 0;
    Duration ping_round_trip{};
    bool is_ping_sampled = false;  // The current probe has a Ping, which waited for no handshake.
    // Unset if the last Echo did not return, or the connection has closed since.
    std::optional<Duration> echo_round_trip;
    Instant dispute_end_time;  // Until then, another observer's verdict awaits a confirmation.
  };

  void schedule_tick(Duration delay);
  void run_tick();
  void start_next_probe();
  void start_probe(Target& target);
  void send_request(Target& target, Step step);
  void check_timeout(Target& target);
  void handle_message(Target& target, const Message& message);
  void handle_failure(Target& target);

  Runtime runtime_;
  const NodeIdentity& identity_;
  HealthEstimator estimator_;
  std::map<NodeId, Target> targets_;
  NodeId last_probed_id_ = 0;  // The position of the round robin.
  Instant next_probe_time_;
  Duration tick_lateness_{};  // A moving average.
  Instant expiry_time_;
  Timer timer_{runtime_.loop};
};

}  // namespace steadydisk
