#include "frontend/nbd/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/rare_path.h"
#include "frontend/nbd/session.h"
#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"
#include "uring/socket_transfer.h"
#include "volume/memory_budget.h"

namespace steadydisk {
namespace nbd {
namespace {

class Server final : public NbdServer {
 public:
  Server(EventLoop& loop, VolumeDirectory& directory, const NbdLimits& limits)
      : limits_(limits),
        budget_(loop, limits_.memory, [this] { close_stalled_sessions(); }),
        context_{.loop = loop, .directory = directory, .budget = budget_, .limits = limits_} {}

  Result<> add_listener(Network& network, const std::string& address) override {
    Endpoint endpoint{&network, address};
    return start_listening(endpoint).map([&] { endpoints_.push_back(std::move(endpoint)); });
  }

  std::string get_address() const override { return endpoints_.front().listener->get_address(); }
  size_t get_connection_count() const override { return sessions_.size(); }

  // A TCP listener is closed meanwhile, so that the successor can have another address.
  void set_suspended(bool is_suspended) override {
    imported_outputs_.clear();
    get_unix_listener().set_suspended(is_suspended);
    for (Endpoint& endpoint : std::span(endpoints_).subspan(1)) {
      endpoint.listener.reset();
      if (const Result<> result = is_suspended ? Result<>() : start_listening(endpoint); !result) {
        spdlog::error("nbd: accepting no TCP clients until the next reload: {}",
                      result.error().message);
      }
    }
  }

  bool are_listeners_idle() const override {
    return std::ranges::none_of(sessions_,
                                [](const auto& entry) { return entry.second.is_in_handshake(); });
  }

  Result<> export_listeners(reload::Offer& offer, reload::DescriptorList& descriptors) override {
    std::erase_if(sessions_, [](const auto& entry) { return entry.second.is_in_handshake(); });
    offer.set_nbd_listener_descriptor(descriptors.add_duplicate(get_unix_listener().get_socket()));
    offer.set_is_nbd_listener_inherited(get_unix_listener().is_inherited());
    return {};
  }

  // The server was started with the offer's socket.
  void import_listeners(const reload::Offer& offer,
                        reload::DescriptorList& /*descriptors*/) override {
    get_unix_listener().set_inherited(offer.is_nbd_listener_inherited());
  }

  reload::VolumeIds list_remote_volumes() const override {
    reload::VolumeIds volume_ids;
    for (const auto& [id, session] : sessions_) {
      if (session.is_remote()) {
        volume_ids.insert(session.get_volume_id());
      }
    }
    return volume_ids;
  }

  reload::VolumeIds drain_connections(const reload::DrainSelection& selection) override {
    reload::VolumeIds busy_ids;
    for (auto& [id, session] : sessions_) {
      const uint64_t volume_id = session.get_volume_id();
      const bool is_selected = selection.all_connection_ids.contains(volume_id) ||
                               (!session.has_mutated() && selection.reader_ids.contains(volume_id));
      session.set_draining(is_selected, selection.can_move_output);
      if (is_selected && !session.is_drained()) {
        busy_ids.insert(volume_id);
      }
    }
    return busy_ids;
  }

  reload::VolumeIds copy_output(reload::Transfer& transfer) override {
    reload::VolumeIds volume_ids;
    for (auto& [id, session] : sessions_) {
      if (proto::reload::OutputPart* part = session.copy_output_part(transfer)) {
        part->set_output_id(id);
        volume_ids.insert(session.get_volume_id());
      }
    }
    return volume_ids;
  }

  void close_undrained_readers(const reload::VolumeIds& volume_ids) override {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      auto& [id, session] = *entry++;
      if (volume_ids.contains(session.get_volume_id()) && !session.has_mutated() &&
          !session.is_drained()) {
        spdlog::warn("nbd: closing a connection (export={}): its replies delay a reload",
                     session.get_export().name);
        session.await_reconnection();
        close_session(id);
      }
    }
  }

  void export_connections(const reload::VolumeIds& volume_ids, reload::Transfer& transfer,
                          reload::DescriptorList& descriptors) override {
    std::vector<SessionId> removed_ids;
    for (auto& [id, session] : sessions_) {
      if (!volume_ids.contains(session.get_volume_id())) {
        continue;
      }
      removed_ids.push_back(id);
      session.await_reconnection();
      if (!session.is_remote() && session.is_drained()) {
        proto::reload::NbdConnection& state = *transfer.add_nbd_connections();
        state.set_output_id(session.has_copied_output() ? id : 0);
        session.export_connection(state, descriptors);
      }
    }
    for (const SessionId id : removed_ids) {
      close_session(id);
    }
  }

  bool import_connections(const reload::Transfer& transfer,
                          reload::DescriptorList& descriptors) override {
    for (const proto::reload::OutputPart& part : transfer.output_parts()) {
      std::vector<Buffer>& output = imported_outputs_[part.output_id()];
      if (part.is_first()) {
        output.clear();
      }
      output.push_back(Buffer::copy_from(std::as_bytes(std::span(part.data()))));
    }
    bool has_imported_all = true;
    for (const proto::reload::NbdConnection& state : transfer.nbd_connections()) {
      if (const Result<> result = import_connection(state, descriptors); !result) {
        spdlog::warn("nbd: closing a predecessor's connection: {}", result.error().message);
        has_imported_all = false;
      }
    }
    return has_imported_all;
  }

 private:
  using SessionId = uint64_t;
  struct Endpoint {
    Network* network = nullptr;
    std::string address;
    std::unique_ptr<Listener> listener;
  };

  Result<> start_listening(Endpoint& endpoint) {
    return endpoint.network
        ->listen(endpoint.address,
                 [this](std::unique_ptr<Connection> connection) {
                   accept_connection(std::move(connection));
                 })
        .map([&](std::unique_ptr<Listener> listener) { endpoint.listener = std::move(listener); });
  }

  TransferableListener& get_unix_listener() {
    return dynamic_cast<TransferableListener&>(*endpoints_.front().listener);
  }

  Result<> import_connection(const proto::reload::NbdConnection& state,
                             reload::DescriptorList& descriptors) {
    auto connection = adopt_unix_connection(context_.loop,
                                            descriptors.take_descriptor(state.socket_descriptor()));
    return reopen_export(context_, state, connection->get_client_address()).map([&](Export target) {
      const SessionId id = next_session_id_++;
      sessions_.try_emplace(
          id, context_, std::move(connection), [this, id] { close_session(id); }, std::move(target),
          state, std::move(imported_outputs_[state.output_id()]));
      sessions_.at(id).resume_input();
    });
  }

  void accept_connection(std::unique_ptr<Connection> connection) {
    if (sessions_.size() >= limits_.max_connection_count) {
      count_rare_path<"nbd.connection_limit">();
      spdlog::warn("nbd: refusing a connection: max_connection_count={} are open",
                   limits_.max_connection_count);
      return;
    }
    const SessionId id = next_session_id_++;
    sessions_.try_emplace(id, context_, std::move(connection), [this, id] { close_session(id); });
  }

  void close_stalled_sessions() {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      const auto& [id, session] = *entry++;
      if (session.is_stalled()) {
        count_rare_path<"nbd.stalled_connection">();
        spdlog::warn("nbd: closing a stalled connection (export={}): max_server_bytes={} are used",
                     session.get_export().name, limits_.memory.max_server_bytes);
        close_session(id);
      }
    }
  }

  void close_session(SessionId id) { sessions_.erase(id); }

  NbdLimits limits_;
  MemoryBudget budget_;
  Session::Context context_;
  SessionId next_session_id_ = 1;
  std::map<SessionId, Session> sessions_;
  std::vector<Endpoint> endpoints_;
  std::map<uint64_t, std::vector<Buffer>> imported_outputs_;  // By output_id, during a takeover.
};

}  // namespace
}  // namespace nbd

Result<std::unique_ptr<NbdServer>> NbdServer::start_server(EventLoop& loop, Network& network,
                                                           VolumeDirectory& directory,
                                                           const std::string& address,
                                                           const NbdLimits& limits) {
  auto server = std::make_unique<nbd::Server>(loop, directory, limits);
  if (auto result = server->add_listener(network, address); !result) {
    return tl::unexpected(std::move(result.error()));
  }
  return server;
}

}  // namespace steadydisk
