#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <string>

#include "client/contention_signal.h"
#include "client/directory_digest.h"
#include "health/health_estimator.h"
#include "io/runtime.h"
#include "wire/message.h"

namespace steadydisk {

class HandshakeBudget;
class NodeLink;

struct NodeHealth {
  bool is_suspect = false;
  bool is_slow = false;     // By this client's estimate or the manager's.
  Duration device_delay{};  // In the node's latest reply.
  Duration round_trip{};
  uint32_t exchange_count = 0;
  // It has not answered a probe, though it may not be suspect yet.
  bool is_silent = false;
  // When silence made it suspect. Instant::min() if its connection has failed since.
  Instant suspicion_time = Instant::min();
};

// A client's connections to the nodes, and its failure detector. A node is suspect from the moment
// that its connection fails, or it stays silent while another node answers, until it returns a
// probe with data promptly. An idle pool has no timer. It must outlive its exchanges and commands,
// and their callbacks must not destroy it.
class NodePool {
 public:
  // A node with an unanswered request is probed after `probe_delay` of silence, and becomes suspect
  // after twice as much more. Both grow with the load and that node's round trips. The default
  // suits the manager, whose commands are not urgent.
  NodePool(Runtime runtime, ClusterId cluster_id, Duration probe_delay = 20ms);
  ~NodePool();

  // An empty address closes the connection, and the node gets no further message.
  void set_node_address(NodeId node_id, const std::string& address);
  // Reports outside knowledge, such as missed heartbeats. Commands leave a node that is down at
  // once, and return when it is up or answers a ping. No callback runs inside this call.
  void set_node_down(NodeId node_id, bool is_down);
  // Replaces the manager's verdicts. They apply for `lifetime`.
  void set_slow_nodes(absl::flat_hash_set<NodeId> node_ids, Duration lifetime);

  // Also pings the node if the answer may be out of date. The first call opens the connection.
  NodeHealth poll_health(NodeId node_id);
  // Pings the node as often as requests would. For a client whose requests use another pool.
  void sample_node(NodeId node_id);
  // Pings the suspects, so that a client without requests also learns of their recovery.
  void ping_suspects();
  // A ping whose late reply makes no node suspect. An unused node counts as replying at once.
  void send_keepalive(NodeId node_id);
  Callback<NodeId> on_keepalive_reply;
  // Opens the connection if necessary. The reply is no latency sample if its token is no past time.
  void send_echo(NodeId node_id, const Echo& echo);
  Callback<uint64_t> on_echo;  // Optional. It receives the token of each returned Echo.

  // Timeouts grow with the typical latency of commits, because a takeover only adds to an overload.
  void record_commit_latency(Duration latency) {
    estimator_.record_commit_latency(get_time(), latency);
  }
  Duration get_commit_latency() const { return estimator_.get_commit_latency(get_time()); }
  const HealthEstimator& get_estimator() const { return estimator_; }

  bool has_received_message() const { return last_message_time_ != Instant(); }

  const Runtime& get_runtime() const { return runtime_; }
  ClusterId get_cluster_id() const { return cluster_id_; }
  Instant get_time() const { return runtime_.loop.get_time(); }
  // A gateway's requests carry these.
  TicketTable& get_tickets() { return tickets_; }
  ContentionSignal& get_contention() { return contention_; }

 private:
  friend class Exchange;
  friend class NodeLink;

  NodeLink& get_link(NodeId node_id);

  Runtime runtime_;
  ClusterId cluster_id_;
  Duration probe_delay_;
  HealthEstimator estimator_;
  Instant next_comparison_time_;               // Of any inconclusive node with its references.
  absl::flat_hash_set<NodeId> slow_node_ids_;  // From set_slow_nodes().
  Instant slow_nodes_expiry_time_;
  ContentionSignal contention_;
  TicketTable tickets_;
  std::unique_ptr<HandshakeBudget> handshake_budget_;
  absl::flat_hash_map<NodeId, std::string> addresses_;
  absl::flat_hash_map<NodeId, std::unique_ptr<NodeLink>> links_;
  uint64_t next_exchange_id_ = 1;
  size_t reference_index_ = 0;
  Instant last_message_time_;
};

// Requests to one node that await replies. While it is open, the pool watches the node.
class Exchange {
 public:
  // Both methods may close, reopen or destroy the exchange.
  class Observer {
   public:
    // `message` is a CommitReply, ReadReply or Rejection.
    virtual void handle_reply(uint16_t tag, Message&& message) = 0;
    // The node has become suspect, or the connection has failed or been replaced. Unless
    // `is_connection_lost`, replies may still arrive.
    virtual void handle_suspicion(bool is_connection_lost) = 0;

   protected:
    ~Observer() = default;
  };

  Exchange(NodePool& pool, Observer& observer) : pool_(pool), observer_(observer) {}
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() { close(); }

  // Both discard the replies to earlier requests.
  void open(NodeId node_id);
  void close();
  bool is_open() const { return link_ != nullptr; }
  // True until the node has answered a probe that would follow a prompt reply to the last send().
  // A repeated request would only queue behind that reply.
  bool may_have_reply_in_transit() const;

  // The last one on the exchange's connection, or else one that has only the dialed address.
  // The exchange must be open.
  const std::shared_ptr<const DirectoryDigest>& get_directory_digest() const;

  // The request_id whose reply reaches the observer with `tag`.
  uint64_t make_request_id(uint16_t tag, bool is_deferrable = false) const {
    return (is_deferrable ? kDeferrableRequestFlag : 0) | id_ << kTagBits | tag;
  }
  // Returns false if the message was dropped, because the node is unreachable or its queue is full.
  [[nodiscard]] bool send(const Message& message);

 private:
  friend class NodeLink;
  static constexpr int kTagBits = 16;

  NodePool& pool_;
  Observer& observer_;
  NodeLink* link_ = nullptr;
  uint64_t id_ = 0;
  Instant send_time_;
};

}  // namespace steadydisk
