#include "node/shard.h"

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
struct Shard::Services {
  Services(Shard& shard, NodeIdentity loaded_identity)
      : identity(std::move(loaded_identity)),
        version_subscription(shard.runtime_.versions.subscribe_to_rise([this, &shard] {
          identity.cluster_version = shard.runtime_.versions.get_cluster_version();
          identity.save_to(*shard.store_);
        })),
        transport(shard.runtime_, identity, *shard.store_, shard.options_.ticket_keys,
                  [this, &shard](ChannelId channel, Message&& message) {
                    if (std::holds_alternative<ControlFrame>(message)) {
                      discovery.handle_message(channel, message);
                    } else if (const auto* pong = std::get_if<Pong>(&message)) {
                      peer_monitor.record_reply(static_cast<NodeId>(pong->token));
                    } else if (const auto* echo = std::get_if<Echo>(&message);
                               echo != nullptr && channel == 0 && session) {
                      session->record_echo(echo->token);
                    } else if (!may_be_old_copy(shard.options_)) {
                      deferred_requests.submit_message(channel, std::move(message));
                    }
                  }),
        address(start_listening(shard.options_)),
        context{.runtime = shard.runtime_,
                .store = *shard.store_,
                .scheduler = shard.scheduler_,
                .transport = transport,
                .options = {shard.options_.log_cache_bytes, shard.options_.wait_for_all_copies,
                            shard.options_.backlog_bytes.value_or(BacklogLimit::kBaseBytes)},
                .on_status_change = [](MemberId) {},
                .get_rack = [this](NodeId id) { return identity.get_peer_rack(id); },
                .has_rack_label = !shard.options_.rack.empty(),
                .node_id = identity.node_id},
        replicas(context),
        scrubber(context, replicas, shard.options_.scrub_interval),
        announcer(shard.runtime_,
                  shard.make_daemon_identity(identity, shard.store_->get_store_id()),
                  [this] {
                    // An announced copy would make the original count as its duplicate.
                    return session && session->is_waiting_as_copy() ? std::vector<std::string>()
                                                                    : list_peer_addresses(identity);
                  }),
        memory_monitor(shard.runtime_.loop, shard.options_, *shard.store_, transport, replicas) {
    context.may_have_former_disk = identity.cluster_version > kRelease02Version;
    if (!identity.is_copy(shard.options_.file_identity)) {
      replicas.start_replicas({identity.start_count, shard.store_->get_journal_sequence()});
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

Shard::Shard(Runtime runtime, Device& device, DeviceSpan range, BackgroundScheduler& scheduler,
             ShardOptions options, Mailbox<LinkMultiplexer> link, Handlers handlers)
    : runtime_(runtime),
      device_(runtime.loop, device, range),
      scheduler_(scheduler),
      options_(std::move(options)),
      link_(std::move(link)),
      handlers_(std::move(handlers)),
      version_subscription_(runtime.versions.subscribe_to_rise(
          [this] { handlers_.on_version_rise(runtime_.versions.get_cluster_version()); })) {
  StoreOptions store_options{.on_failure = [this](const Error& error) {
    runtime_.loop.defer(lifetime_.bind([this, error] { handle_store_failure(error); }));
  }};
  store_options.format_if_blank = options_.format_if_blank && options_.shard_count == 1;
  store_options.memory = options_.memory;
  store_options.confirm_ownership = std::bind_front(&Shard::confirm_ownership, this);
  opening_store_ = open_block_store(runtime, device_, scheduler, std::move(store_options),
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

Shard::~Shard() = default;

DaemonIdentity Shard::make_daemon_identity(const NodeIdentity& identity, uint64_t store_id) const {
  return {identity.cluster_id, DaemonIdentity::make_node_key(store_id), options_.location};
}

// A second process would corrupt a shared device. With a copy, its members would depose primaries.
void Shard::confirm_ownership(uint64_t store_id, const std::string& node_metadata,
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

Result<> Shard::load_identity() {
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
    spdlog::warn("the store has cluster_version=1, and waits for `steadydisk upgrade finalize`");
    version_gate_ = std::make_unique<VersionGate>(
        runtime_, options_.manager_addresses, identity->cluster_id, kRelease02Version, [this] {
          version_gate_.reset();
          if (const Result<> result = load_identity(); !result) {
            report_fatal_error(result.error());
          }
        });
    return {};
  }
  return start_services(std::move(*identity));
}

Result<> Shard::start_services(NodeIdentity identity) {
  auto services = std::make_unique<Services>(*this, std::move(identity));
  if (!services->address) {
    return tl::unexpected(services->address.error());
  }
  services_ = std::move(services);
  services_->session.emplace(
      ManagerSession::Parts{services_->context, services_->identity, services_->transport,
                            services_->replicas, services_->announcer, services_->peer_monitor},
      options_, link_, [this](const Error& error) { report_fatal_error(error); });
  services_->context.on_status_change = [this](MemberId member_id) {
    services_->session->report_replica(member_id);
  };
  return {};
}

void Shard::handle_store_failure(const Error& error) {
  spdlog::error("the store is out of service: {}", error.message);
  // A process that has lost its store must not hold the node's registration.
  if (!services_ || error.code == ErrorCode::kAlreadyExists) {
    report_fatal_error(error);
    return;
  }
  handlers_.on_store_failure(error);
  services_->replicas.stop_replicas();
  // The reset makes clients resend at once what the members will never answer.
  services_->transport.close_accepted_channels();
  services_->session->report_store_failure(error);
}

// The store itself must stop. With only its members stopped, it could save a new start count
// without their verdict on a rollback.
void Shard::fail_store(const Error& error) {
  device_.fail_writes(error);
  if (store_) {
    store_->set_node_metadata(std::string(store_->get_node_metadata()));
  }
}

}  // namespace steadydisk
