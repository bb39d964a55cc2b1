#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/contention_signal.h"
#include "client/deadline_queue.h"
#include "client/typical_latency.h"
#include "io/runtime.h"
#include "wire/message.h"

namespace steadydisk {

class Exchange;
class NodeLink;

struct NodePoolOptions {
  // A node with an unanswered request is pinged after this much silence, and becomes suspect after
  // 2.5 times as much more. Both grow with the round trip and with false suspicions. The default
  // suits the manager, whose commands are not urgent.
  Duration ping_delay = 20ms;
};

struct NodeHealth {
  bool is_suspect = false;
  Duration device_delay{};
  Duration round_trip{};
  uint32_t exchange_count = 0;
  // The lowest sum of the device delay and the round trip over the last 100 to 200 ms.
  Duration minimum_delay{};
};

// A client's connections to the nodes, and its failure detector. A node is suspect from the moment
// that its connection fails, or it stays silent while another node answers, until it answers a
// ping promptly. An idle pool has no timer. It must outlive its exchanges and commands, and their
// callbacks must not destroy it.
class NodePool {
 public:
  NodePool(Runtime runtime, ClusterId cluster_id, NodePoolOptions options = {});
  ~NodePool();

  void set_node_address(NodeId node_id, const std::string& address);
  // Reports outside knowledge, such as missed heartbeats. Commands leave a node that is down at
  // once, and return when it is up or answers a ping. No callback runs inside this call.
  void set_node_down(NodeId node_id, bool is_down);

  // Also pings the node if the answer may be out of date. The first call opens the connection.
  NodeHealth poll_health(NodeId node_id);
  // The counterpart of NodeHealth::minimum_delay. Empty if the node is suspect, or if it has not
  // reported recently, in which case it is pinged.
  std::optional<Duration> poll_maximum_delay(NodeId node_id);
  // Pings the suspects, so that a client without requests also learns of their recovery.
  void ping_suspects();
  // `on_suspicion` runs when a node's exchanges are told that it is suspect.
  void set_suspicion_handler(Callback<NodeId> on_suspicion) {
    on_suspicion_ = std::move(on_suspicion);
  }

  // Timeouts grow with the typical latency of commits, because a takeover only adds to an overload.
  void record_commit_latency(Duration latency) {
    commit_latency_.record_latency(get_time(), latency);
  }
  Duration get_commit_latency() const { return commit_latency_.get_estimate(get_time()); }

  const Runtime& get_runtime() const { return runtime_; }
  Instant get_time() const { return runtime_.loop.get_time(); }
  // A gateway's requests carry these.
  TicketTable& get_tickets() { return tickets_; }
  DeadlineQueue& get_deadlines() { return deadlines_; }
  ContentionSignal& get_contention() { return contention_; }

 private:
  friend class Exchange;
  friend class NodeLink;

  NodeLink& get_link(NodeId node_id);
  void dispatch_reply(NodeId node_id, uint64_t request_id, Message&& message);
  void notify_exchanges(NodeId node_id, bool is_connection_lost);
  // Pings a node other than `silent_link`, to learn whether the client can hear any node.
  void ping_reference_node(const NodeLink& silent_link);
  void record_false_suspicion();
  Duration get_timeout_penalty() const;

  Runtime runtime_;
  ClusterId cluster_id_;
  NodePoolOptions options_;
  DeadlineQueue deadlines_;
  ContentionSignal contention_;
  TicketTable tickets_;
  Callback<NodeId> on_suspicion_;
  absl::flat_hash_map<NodeId, std::string> addresses_;
  absl::flat_hash_map<NodeId, NodeLink*> links_by_node_id_;
  std::vector<std::unique_ptr<NodeLink>> links_;
  absl::flat_hash_map<uint64_t, Exchange*> exchanges_;
  uint64_t next_exchange_id_ = 1;
  size_t witness_index_ = 0;
  Instant last_message_time_;
  TypicalLatency commit_latency_;
  Duration timeout_penalty_{};
  Instant timeout_penalty_time_;
};

// Requests to one node that await replies. While it is open, the pool watches the node.
class Exchange {
 public:
  // Both methods may close, reopen or destroy the exchange.
  class Observer {
   public:
    // `message` is a CommitReply, ReadReply or Rejection.
    virtual void handle_reply(uint16_t tag, Message&& message) = 0;
    // The node has become suspect. Unless `is_connection_lost`, replies may still arrive.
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

  // The request_id whose reply reaches the observer with `tag`.
  uint64_t make_request_id(uint16_t tag) const { return id_ << kTagBits | tag; }
  // Returns false if the message was dropped, because the node is unreachable or its queue is full.
  [[nodiscard]] bool send(const Message& message);

 private:
  friend class NodePool;
  static constexpr int kTagBits = 16;

  NodePool& pool_;
  Observer& observer_;
  NodeLink* link_ = nullptr;
  uint64_t id_ = 0;
};

}  // namespace steadydisk
