#include "client/node_pool.h"

#include <algorithm>

#include "base/check.h"
#include "client/node_link.h"

namespace steadydisk {

NodePool::NodePool(Runtime runtime, ClusterId cluster_id, NodePoolOptions options)
    : runtime_(runtime), cluster_id_(cluster_id), options_(options) {}

NodePool::~NodePool() {
  STEADYDISK_CHECK(exchanges_.empty(), "exchange_count={}", exchanges_.size());
}

void NodePool::set_node_address(NodeId node_id, const std::string& address) {
  std::string& known_address = addresses_[node_id];
  if (known_address == address) {
    return;
  }
  known_address = address;
  if (const auto link = links_by_node_id_.find(node_id); link != links_by_node_id_.end()) {
    link->second->set_address(address);
  }
}

void NodePool::set_node_down(NodeId node_id, bool is_down) { get_link(node_id).set_down(is_down); }

void NodePool::set_slow_nodes(absl::flat_hash_set<NodeId> node_ids, Duration lifetime) {
  slow_node_ids_ = std::move(node_ids);
  slow_nodes_expiry_time_ = get_time() + lifetime;
}

NodeHealth NodePool::poll_health(NodeId node_id) { return get_link(node_id).poll_health(); }

std::optional<Duration> NodePool::poll_device_delay(NodeId node_id) {
  return get_link(node_id).poll_device_delay();
}

void NodePool::ping_suspects() {
  for (const auto& link : links_) {
    if (link->is_suspect()) {
      link->poll_health();
    }
  }
}

NodeLink& NodePool::get_link(NodeId node_id) {
  NodeLink*& link = links_by_node_id_[node_id];
  if (link == nullptr) {
    link = links_.emplace_back(std::make_unique<NodeLink>(*this, node_id)).get();
    if (const auto address = addresses_.find(node_id); address != addresses_.end()) {
      link->set_address(address->second);
    }
  }
  return *link;
}

void NodePool::dispatch_reply(NodeId node_id, uint64_t request_id, Message&& message) {
  const auto entry = exchanges_.find(request_id >> Exchange::kTagBits);
  if (entry != exchanges_.end() && entry->second->link_->get_node_id() == node_id) {
    entry->second->observer_.handle_reply(static_cast<uint16_t>(request_id), std::move(message));
  }
}

void NodePool::notify_exchanges(NodeId node_id, bool is_connection_lost) {
  if (on_suspicion_) {
    on_suspicion_(node_id);
  }
  std::vector<uint64_t> exchange_ids;
  for (const auto& [id, exchange] : exchanges_) {
    if (exchange->link_->get_node_id() == node_id) {
      exchange_ids.push_back(id);
    }
  }
  std::ranges::sort(exchange_ids);  // The map's order is not deterministic.
  for (const uint64_t id : exchange_ids) {
    if (const auto entry = exchanges_.find(id); entry != exchanges_.end()) {
      entry->second->observer_.handle_suspicion(is_connection_lost);
    }
  }
}

void NodePool::ping_reference_node(const NodeLink& silent_link) {
  for (size_t count = 0; count < links_.size(); ++count) {
    NodeLink& link = *links_[reference_index_++ % links_.size()];
    if (&link != &silent_link && !link.is_suspect()) {
      link.send_ping();
      return;
    }
  }
  ping_suspects();
}

void NodePool::sample_inconclusive_node(NodeLink& link, Instant now) {
  if (now < next_fast_sample_time_) {
    return;
  }
  next_fast_sample_time_ = now + kFastSamplingInterval;
  link.send_ping();
  for (const NodeId node_id : estimator_.list_references(link.get_node_id())) {
    get_link(node_id).send_ping();
  }
}

void Exchange::open(NodeId node_id) {
  close();
  id_ = pool_.next_exchange_id_++;
  link_ = &pool_.get_link(node_id);
  link_->add_exchange();
  pool_.exchanges_.emplace(id_, this);
}

void Exchange::close() {
  if (link_ != nullptr) {
    std::exchange(link_, nullptr)->remove_exchange();
    pool_.exchanges_.erase(id_);
  }
}

bool Exchange::send(const Message& message) {
  STEADYDISK_CHECK(is_open(), "message_type={}", message.index());
  return link_->send_request(message);
}

}  // namespace steadydisk
