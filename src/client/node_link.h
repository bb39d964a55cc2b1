#pragma once

#include <absl/container/btree_map.h>

#include "base/check.h"
#include "client/node_pool.h"
#include "health/delay_quantile.h"
#include "wire/connection_prober.h"

namespace steadydisk {

using SharedDigest = std::shared_ptr<const DirectoryDigest>;

// NodePool's connection to one node, and that node's failure detector.
//
// While a reply is due, silence first causes a probe, then a probe of another node, and
// then suspicion if any other node has been heard meanwhile. Each step is timed from the previous
// one, so a client that was descheduled still gives the node time to answer. Meanwhile a
// ConnectionProber may replace the connection. Only this node's round trips and the median
// commit lengthen the steps, so no other node's faults do.
class NodeLink {
 public:
  NodeLink(NodePool& pool, NodeId node_id);
  ~NodeLink() { STEADYDISK_CHECK(exchanges_.empty(), "exchange_count={}", exchanges_.size()); }

  bool is_suspect() const { return !estimate_.is_reachable; }
  // `address` differs from the previous one.
  void set_address(const std::string& address);
  void set_down(bool is_down);
  NodeHealth poll_health();
  void send_due_probe();
  void send_keepalive();
  void send_echo(const Echo& echo) { dialer_.send(echo); }

 private:
  friend class Exchange;

  // Does nothing within `min_interval` of the previous probe, or while that may still return.
  void send_probe(Instant now, Duration min_interval = 0ns, bool has_padding = false);
  void start_probing();
  bool needs_padding() const;
  void probe_reference_node();
  bool send_request(const Message& message);
  bool send_message(const Message& message);
  void handle_message(Message&& message);
  void record_directory_digest(SharedDigest& digest, const Message& message) const;
  SharedDigest make_initial_digest() const;
  void handle_switch();
  void sample_round_trip(Instant now, Duration interval);
  void record_round_trip(uint64_t token);
  void handle_standby_message(const Message& message);
  void handle_probe_reply(uint64_t token);
  void handle_close();
  void notify_exchanges(bool is_connection_lost);
  void schedule_silence_check(Duration delay, uint32_t probe_step = 0);
  void check_silence();
  Instant poll_frame_progress(Instant now);
  bool reset_if_silent();
  Duration get_probe_delay() const;
  Duration get_typical_timeout() const;
  Duration get_probe_timeout() const;
  Duration get_connection_timeout() const;

  NodePool& pool_;
  const NodeEstimate& estimate_;
  Dialer dialer_;
  // It ends with its connection, because a node that is rolled back sends no further one.
  SharedDigest directory_digest_;
  size_t partial_frame_bytes_ = 0;  // At the last poll_frame_progress().
  Instant frame_progress_time_ = Instant::min();
  ConnectionProber prober_;
  SharedDigest standby_digest_;
  uint32_t address_hash_ = 0;
  absl::btree_map<uint64_t, Exchange*> exchanges_;  // By the id of an open exchange.

  Timer silence_timer_{pool_.runtime_.loop};
  bool is_reply_due_ = false;  // Something was sent after the last message arrived.
  Instant silence_start_time_;
  Instant heard_time_ = Instant::min();  // Of the last message.
  uint32_t probe_step_ = 0;
  Instant first_step_time_;
  Instant suspicion_time_ = Instant::min();  // When silence last made the node suspect.

  Instant probe_time_ = Instant::min();
  bool is_probe_pending_ = false;
  uint32_t unanswered_keepalive_count_ = 0;
  Duration device_delay_{};
  Instant device_delay_time_;
  Instant answered_probe_time_ = Instant::min();  // When the latest answered probe was sent.
  Instant periodic_probe_time_ = Instant::min();  // Of the latest that no fault has caused.
  RoundTripTail round_trip_tail_;
};

}  // namespace steadydisk
