#pragma once

#include <deque>
#include <list>
#include <string>
#include <vector>

#include "access/tickets.h"
#include "bench/cost/cost_sample.h"
#include "client/node_pool.h"
#include "wire/channel.h"

namespace steadydisk::cost_bench {

inline constexpr ClusterId kClusterId = 1;
inline constexpr NodeId kMeasuredNodeId = 1;

// The other nodes and the gateways of a large cluster, as one real node sees them. Each has its own
// connections. The nodes store nothing and acknowledge at once. The gateways verify every read.
class EmulatedHosts {
 public:
  static constexpr const char* kGatewayName = "gateway";

  // The runtimes share a loop, and differ in their credentials.
  EmulatedHosts(const CostOptions& options, Runtime node_runtime, Runtime gateway_runtime);
  ~EmulatedHosts();

  // All emulated nodes share it.
  std::string get_address() const { return listener_->get_address(); }
  proto::NodeCommands make_creation_commands(uint64_t start_count) const;
  // Starts to elect the primaries and to write every group fully.
  void start_filling(const std::string& node_address, const TicketKeys& ticket_keys);
  // Starts Poisson arrivals of requests in which the measured node has `role`.
  void start_load(Role role);
  void stop_load() { arrival_timer_.cancel(); }

  bool has_pending_requests() const { return pending_count_ > 0; }
  // Has the counts of requests and messages, and the latency.
  const CostSample& get_sample() const { return sample_; }
  const Result<>& get_result() const { return result_; }

 private:
  struct Group;
  struct Peer;

  void schedule_arrival(Role role, Instant time);
  void start_request(Role role);
  void continue_filling(Group& group);
  Mutation make_write(Group& group, BlockRange blocks);
  void commit_operation(Group& group, Operation operation);
  void begin_request(Group& group);
  void finish_request(Group& group);
  template <typename Request>
  void send_client_request(Group& group, Request request);
  void handle_client_reply(Group& group, const Message& message);
  void handle_peer_message(Channel* channel, const Message& message);
  void handle_acknowledgement(const AppendReply& reply);
  void record_failure(const std::string& cause);
  Peer& get_peer(NodeId node_id);

  const CostOptions& options_;
  Runtime runtime_;
  Random random_{1};
  std::vector<std::unique_ptr<Peer>> peers_;
  std::deque<NodePool> gateways_;
  std::vector<std::unique_ptr<Group>> groups_;  // The node is the primary of the first third.
  std::unique_ptr<Listener> listener_;
  std::list<std::optional<Channel>> accepted_channels_;
  Timer arrival_timer_{runtime_.loop};
  size_t next_filled_index_ = 0;
  size_t pending_count_ = 0;
  CostSample sample_;
  Result<> result_;
};

}  // namespace steadydisk::cost_bench
