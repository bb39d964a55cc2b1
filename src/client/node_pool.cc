#include "client/node_pool.h"

#include "base/check.h"
#include "client/node_link.h"

namespace steadydisk {

NodePool::NodePool(Runtime runtime, ClusterId cluster_id, Duration probe_delay)
    : runtime_(runtime),
      cluster_id_(cluster_id),
      probe_delay_(probe_delay),
      handshake_budget_(std::make_unique<HandshakeBudget>()) {}

NodePool::~NodePool() {
  // Connections must not close in hash order, which differs between two runs of a simulator seed.
  const absl::btree_map<NodeId, std::unique_ptr<NodeLink>> ordered_links(
      std::make_move_iterator(links_.begin()), std::make_move_iterator(links_.end()));
}

void NodePool::set_node_address(NodeId node_id, const std::string& address) {
  if (std::exchange(addresses_[node_id], address) != address && links_.contains(node_id)) {
    get_link(node_id).set_address(address);
  }
}

void NodePool::set_node_down(NodeId node_id, bool is_down) { get_link(node_id).set_down(is_down); }

void NodePool::set_slow_nodes(absl::flat_hash_set<NodeId> node_ids, Duration lifetime) {
  slow_node_ids_ = std::move(node_ids);
  slow_nodes_expiry_time_ = get_time() + lifetime;
}

NodeHealth NodePool::poll_health(NodeId node_id) { return get_link(node_id).poll_health(); }

void NodePool::sample_node(NodeId node_id) { get_link(node_id).send_due_probe(); }

void NodePool::ping_suspects() {
  for (const NodeEstimate& estimate : estimator_.get_estimates()) {
    if (!estimate.is_reachable) {
      poll_health(estimate.node_id);
    }
  }
}

void NodePool::send_keepalive(NodeId node_id) {
  links_.contains(node_id) ? get_link(node_id).send_keepalive() : on_keepalive_reply(node_id);
}

void NodePool::send_echo(NodeId node_id, const Echo& echo) { get_link(node_id).send_echo(echo); }

NodeLink& NodePool::get_link(NodeId node_id) {
  std::unique_ptr<NodeLink>& link = links_[node_id];
  if (link == nullptr) {
    link = std::make_unique<NodeLink>(*this, node_id);
    link->set_address(addresses_[node_id]);
  }
  return *link;
}

void Exchange::open(NodeId node_id) {
  close();
  id_ = pool_.next_exchange_id_++;
  link_ = &pool_.get_link(node_id);
  link_->exchanges_.emplace(id_, this);
}

void Exchange::close() {
  if (NodeLink* link = std::exchange(link_, nullptr)) {
    link->exchanges_.erase(id_);
  }
}

bool Exchange::may_have_reply_in_transit() const {
  // Longer than a healthy device stalls.
  constexpr Duration kMaxPromptReplyDelay = 50ms;
  return link_ != nullptr && link_->answered_probe_time_ < send_time_ + kMaxPromptReplyDelay;
}

const std::shared_ptr<const DirectoryDigest>& Exchange::get_directory_digest() const {
  return link_->directory_digest_;
}

bool Exchange::send(const Message& message) {
  send_time_ = pool_.get_time();
  STEADYDISK_CHECK(is_open(), "message_type={}", message.index());
  return link_->send_request(message);
}

}  // namespace steadydisk
