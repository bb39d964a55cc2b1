#pragma once

#include <optional>
#include <string>

#include "client/node_pool.h"
#include "wire/dialer.h"

namespace steadydisk {

// NodePool's connection to one node, and that node's failure detector.
//
// While a reply is due, silence first causes a ping, then a ping to another node, and
// then suspicion if any other node has been heard meanwhile. Each step is timed from the previous
// one, so a client that was descheduled still gives the node time to answer.
class NodeLink {
 public:
  NodeLink(NodePool& pool, NodeId node_id);

  NodeId get_node_id() const { return estimate_.node_id; }
  bool is_suspect() const { return is_suspect_; }

  void set_address(const std::string& address) { dialer_.set_address(address); }
  void set_down(bool is_down);
  NodeHealth poll_health();
  std::optional<Duration> poll_device_delay();
  void send_ping();

  void add_exchange() { ++exchange_count_; }
  void remove_exchange();
  bool send_request(const Message& message);

 private:
  void set_suspect(bool is_suspect);
  bool is_ping_due(Instant now, Duration interval) const;
  bool send_message(const Message& message);
  void handle_message(Message&& message);
  void handle_pong(const Pong& pong);
  void handle_close();
  void record_device_delay(uint32_t device_delay_us);
  void schedule_silence_check(Duration delay);
  void check_silence();
  bool reset_if_silent();
  Duration get_ping_delay() const;
  Duration get_pong_timeout() const;

  NodePool& pool_;
  const NodeEstimate& estimate_;
  Dialer dialer_;
  Timer silence_timer_;
  uint32_t exchange_count_ = 0;

  bool is_suspect_ = false;
  bool is_suspicion_unannounced_ = false;
  // Set while silence alone, and no failed connection, makes the node suspect.
  std::optional<Instant> silence_suspicion_time_;
  // Something was sent after the last message arrived.
  bool is_reply_due_ = false;
  Instant silence_start_time_;
  uint32_t probe_step_ = 0;
  Instant probe_start_time_;

  std::optional<Instant> last_ping_time_;
  Duration device_delay_{};
  Instant device_delay_time_;
};

}  // namespace steadydisk
