#include "node/node.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/rare_path.h"
#include "discovery/identity_check.h"
#include "node/deferred_request_queue.h"
#include "node/discovery_service.h"
#include "node/manager_session.h"
#include "node/memory_monitor.h"
#include "node/scrubber.h"
#include "node/version_gate.h"

namespace steadydisk {
namespace {

std::vector<std::string> list_peer_addresses(const NodeIdentity& identity) {
  std::vector<std::string> addresses;
  std::ranges::transform(identity.peers, std::back_inserter(addresses), &PeerAddress::address);
  return addresses;
}

}  // namespace

// Everything that needs an open store, in order of dependency.
struct Node::Services {
  Services(Node& node, NodeIdentity loaded_identity)
      : identity(std::move(loaded_identity)),
        version_subscription(node.runtime_.versions.subscribe_to_rise([this, &node] {
          identity.cluster_version = node.runtime_.versions.get_cluster_version();
          identity.save_to(*node.store_);
        })),
        transport(node.runtime_, identity, *node.store_, node.options_.ticket_keys,
                  [this, &node](ChannelId channel, Message&& message) {
                    if (std::holds_alternative<ControlFrame>(message)) {
                      discovery.handle_message(channel, message);
                    } else if (const auto* pong = std::get_if<Pong>(&message)) {
                      peer_monitor.record_reply(static_cast<NodeId>(pong->token));
                    } else if (const auto* echo = std::get_if<Echo>(&message);
                               echo != nullptr && channel == 0 && session) {
                      session->record_echo(echo->token);
                    } else if (!may_be_old_copy(node.options_)) {
                      deferred_requests.submit_message(channel, std::move(message));
                    }
                  }),
        address(start_listening(node.options_)),
        context{.runtime = node.runtime_,
                .store = *node.store_,
                .scheduler = node.scheduler_,
                .transport = transport,
                .options = {node.options_.log_cache_bytes, node.options_.wait_for_all_copies},
                .on_status_change = [](MemberId) {},
                .get_rack = [this](NodeId id) { return identity.get_peer_rack(id); },
                .has_rack_label = !node.options_.rack.empty(),
                .node_id = identity.node_id},
        replicas(context),
        scrubber(context, replicas, node.options_.scrub_interval),
        announcer(node.runtime_, node.make_daemon_identity(identity, node.store_->get_store_id()),
                  [this] {
                    // An announced copy would make the original count as its duplicate.
                    return session && session->is_waiting_as_copy() ? std::vector<std::string>()
                                                                    : list_peer_addresses(identity);
                  }),
        memory_monitor(node.runtime_.loop, node.options_, *node.store_, transport, replicas) {
    context.may_have_former_disk = identity.cluster_version > kRelease02Version;
    if (!identity.is_copy(node.options_.file_identity)) {
      replicas.start_replicas({identity.start_count, node.store_->get_journal_sequence()});
    }
    for (const PeerAddress& peer : identity.peers) {
      peer_monitor.set_peer_present(peer.node_id, peer.node_id != identity.node_id);
    }
    peer_monitor.list_group_peers = [this] { return replicas.list_voter_nodes(); };
    peer_monitor.update_monitored_peers();
  }

  // A copy from before cluster version 4 names no file, so only a manager can tell it from the
  // original.
  bool may_be_old_copy(const NodeOptions& options) const {
    return identity.cluster_version > kRelease02Version && identity.file_identity == 0 &&
           options.file_identity != 0;
  }

  // It precedes the members, whose first probes must name the address.
  Result<std::string> start_listening(NodeOptions& options) {
    return transport.start_listening(options.listen_address).map([&](const std::string& bound) {
      if (options.advertised_address.empty()) {
        options.advertised_address = bound;
      }
      transport.set_advertised_address(options.advertised_address);
      return bound;
    });
  }

  NodeIdentity identity;
  std::shared_ptr<void> version_subscription;
  NodeTransport transport;
  Result<std::string> address;
  NodeContext context;
  ReplicaSet replicas;
  Scrubber scrubber;
  DiscoveryService discovery{identity, transport, replicas, [this](const auto& heartbeat) {
                               session->relay_heartbeat(heartbeat);
                             }};
  IdentityAnnouncer announcer;
  MemoryMonitor memory_monitor;
  DeferredRequestQueue deferred_requests{context.runtime.loop,
                                         [this](ChannelId channel, Message&& message) {
                                           if (memory_monitor.admit_message(channel, message)) {
                                             replicas.dispatch_message(channel, std::move(message));
                                           }
                                         }};
  PeerMonitor peer_monitor{context.runtime, transport};
  std::optional<ManagerSession> session;
};

Node::Node(Runtime runtime, Device& device, BackgroundScheduler& scheduler, NodeOptions options,
           Callback<const Error&> on_fatal_error)
    : runtime_(runtime),
      scheduler_(scheduler),
      options_(std::move(options)),
      on_fatal_error_(std::move(on_fatal_error)) {
  StoreOptions store_options{.on_failure = [this](const Error& error) {
    runtime_.loop.defer(lifetime_.bind([this, error] { handle_store_failure(error); }));
  }};
  store_options.format_if_blank = options_.format_if_blank;
  store_options.memory = options_.memory;
  store_options.memory.process_bytes += MemoryMonitor::get_process_bytes(options_);
  store_options.confirm_ownership = std::bind_front(&Node::confirm_ownership, this);
  opening_store_ = open_block_store(runtime, device, scheduler, std::move(store_options),
                                    [this](Result<std::unique_ptr<BlockStore>> store) {
                                      if (!store) {
                                        report_fatal_error(store.error());
                                        return;
                                      }
                                      store_ = std::move(*store);
                                      if (const Result<> result = load_identity(); !result) {
                                        report_fatal_error(result.error());
                                      }
                                    });
}

Node::~Node() = default;

DaemonIdentity Node::make_daemon_identity(const NodeIdentity& identity, uint64_t store_id) const {
  return {identity.cluster_id, DaemonIdentity::make_node_key(store_id), options_.location};
}

// A second process would corrupt a shared device. With a copy, its members would depose primaries.
void Node::confirm_ownership(uint64_t store_id, const std::string& node_metadata,
                             Callback<Result<>> on_done) {
  const Result<NodeIdentity> identity = NodeIdentity::decode_from(node_metadata);
  if (!identity) {
    on_done(tl::unexpected(identity.error()));
    return;
  }
  auto finish_check = [this, store_id, on_done = std::move(on_done)](bool is_duplicate) mutable {
    identity_check_.reset();
    if (!is_duplicate) {
      on_done({});
      return;
    }
    count_rare_path<"node.duplicate_refused">();
    on_done(
        make_error(ErrorCode::kAlreadyExists,
                   "another running process has this store (store_id={}), and nothing was written; "
                   "this may be a second path to that node's device, so do not erase or format it "
                   "unless it is a separate copy",
                   store_id));
  };
  identity_check_ =
      std::make_unique<IdentityCheck>(runtime_, make_daemon_identity(*identity, store_id),
                                      list_peer_addresses(*identity), std::move(finish_check));
}

Result<> Node::load_identity() {
  Result<NodeIdentity> identity = NodeIdentity::load_from(*store_);
  if (!identity) {
    return tl::unexpected(identity.error());
  }
  if (identity->cluster_version > runtime_.versions.get_supported_version()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the store has cluster_version={}, and this program supports {}",
                      identity->cluster_version, runtime_.versions.get_supported_version());
  }
  runtime_.versions.raise_cluster_version(identity->cluster_version);
  identity->cluster_version = runtime_.versions.get_cluster_version();
  if (identity->cluster_version < kRelease02Version && !store_->list_replicas().empty()) {
    version_gate_ = std::make_unique<VersionGate>(
        runtime_, options_.manager_addresses, identity->cluster_id, [this] {
          version_gate_.reset();
          if (const Result<> result = load_identity(); !result) {
            report_fatal_error(result.error());
          }
        });
    return {};
  }
  return start_services(std::move(*identity));
}

Result<> Node::start_services(NodeIdentity identity) {
  auto services = std::make_unique<Services>(*this, std::move(identity));
  if (!services->address) {
    return tl::unexpected(services->address.error());
  }
  services_ = std::move(services);
  services_->session.emplace(
      ManagerSession::Parts{services_->context, services_->identity, services_->transport,
                            services_->replicas, services_->announcer, services_->peer_monitor},
      options_, [this](const Error& error) { report_fatal_error(error); });
  services_->context.on_status_change = [this](MemberId member_id) {
    services_->session->report_replica(member_id);
  };
  return {};
}

void Node::handle_store_failure(const Error& error) {
  spdlog::error("the store is out of service: {}", error.message);
  // A process that has lost its store must not hold the node's registration.
  if (!services_ || error.code == ErrorCode::kAlreadyExists) {
    report_fatal_error(error);
    return;
  }
  services_->replicas.stop_replicas();
  // The reset makes clients resend at once what the members will never answer.
  services_->transport.close_accepted_channels();
  services_->session->report_store_failure(error);
}

void Node::report_fatal_error(const Error& error) {
  // Deferred, because the callback may destroy the node.
  runtime_.loop.defer(lifetime_.bind([this, error] {
    if (auto on_fatal_error = std::exchange(on_fatal_error_, nullptr)) {
      on_fatal_error(error);
    }
  }));
}

}  // namespace steadydisk
