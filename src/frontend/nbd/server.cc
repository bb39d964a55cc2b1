#include "frontend/nbd/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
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

constexpr Duration kPredecessorPollInterval = 10ms;

class Server final : public NbdServer {
 public:
  Server(EventLoop& loop, VolumeDirectory& directory, const NbdLimits& limits,
         ClientRegistry* registry)
      : limits_(limits),
        budget_(loop, limits_.memory, [this] { close_stalled_sessions(); }),
        context_{.loop = loop,
                 .directory = directory,
                 .budget = budget_,
                 .limits = limits_,
                 .registry = registry} {}

  Result<> add_listener(Network& network, const std::string& address) override {
    Endpoint endpoint{&network, address};
    return start_listening(endpoint).map([&] { endpoints_.push_back(std::move(endpoint)); });
  }

  std::string get_address() const override { return endpoints_.front().listener->get_address(); }
  size_t get_connection_count() const override { return sessions_.size(); }

  // A TCP listener is closed meanwhile, so that the successor can have another address.
  void set_suspended(bool is_suspended) override {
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

  reload::VolumeIds drain_connections(const reload::DrainSelection& selection) override {
    reload::VolumeIds busy_ids;
    for (auto& [id, session] : sessions_) {
      const uint64_t volume_id = session.get_volume_id();
      const bool is_selected = selection.all_connection_ids.contains(volume_id) ||
                               (!session.has_mutated() && selection.reader_ids.contains(volume_id));
      session.set_draining(is_selected);
      if (is_selected && !session.is_drained()) {
        busy_ids.insert(volume_id);
      }
    }
    return busy_ids;
  }

  void close_undrained_readers(const reload::VolumeIds& volume_ids) override {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      const auto& [id, session] = *entry++;
      if (volume_ids.contains(session.get_volume_id()) && !session.has_mutated() &&
          !session.is_drained()) {
        spdlog::warn("nbd: closing a connection (export={}): its replies delay a reload",
                     session.get_export().name);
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
      if (!session.is_remote() && session.is_drained()) {
        proto::reload::NbdConnection& state = *transfer.add_nbd_connections();
        state.set_awaits_older_connections(has_unsubmitted_predecessor(id));
        session.export_connection(state, descriptors);
      }
    }
    for (const SessionId id : removed_ids) {
      close_session(id);
    }
  }

  bool import_connections(const reload::Transfer& transfer,
                          reload::DescriptorList& descriptors) override {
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

  Session::Handlers make_handlers(SessionId id) {
    return {.on_export_opened = [this, id] { register_writer(id); },
            .is_mutation_allowed = [this, id] { return poll_predecessors(id); },
            .on_first_mutation = [this, id] { close_older_remote_writers(id); },
            .on_finished = [this, id] { close_session(id); }};
  }

  Result<> import_connection(const proto::reload::NbdConnection& state,
                             reload::DescriptorList& descriptors) {
    auto connection = adopt_unix_connection(context_.loop,
                                            descriptors.take_descriptor(state.socket_descriptor()));
    return reopen_export(context_, state, connection->get_client_address()).map([&](Export target) {
      const SessionId id = next_session_id_++;
      Session::Handlers handlers = make_handlers(id);
      if (state.has_mutated()) {
        handlers.on_first_mutation = nullptr;
      }
      sessions_.try_emplace(id, context_, std::move(connection), std::move(handlers),
                            std::move(target), std::as_bytes(std::span(state.input())));
      if (state.has_lease() && state.awaits_older_connections()) {
        register_writer(id);
      } else if (state.has_lease() && !state.is_read_only()) {
        writers_.emplace(state.plain_name(), id);
      }
      sessions_.at(id).resume_input();
    });
  }

  bool has_unsubmitted_predecessor(SessionId id) {
    const auto entry = predecessors_.find(id);
    return entry != predecessors_.end() && std::ranges::any_of(entry->second, [this](auto& input) {
             const auto other = sessions_.find(input.first);
             return other != sessions_.end() && !other->second.poll_input_submitted(input.second);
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
    sessions_.try_emplace(id, context_, std::move(connection), make_handlers(id));
  }

  // A client that reconnects resends its unanswered writes. The originals may still be executing,
  // or unread in the old socket ahead of its end-of-stream. Closing the old session here, before
  // the new one reads a request, keeps them from overwriting later data. If the old one is still
  // open, it may be another client's, so the new one's first write waits for those requests.
  void register_writer(SessionId id) {
    const Export& target = sessions_.at(id).get_export();
    if (target.volume->is_read_only()) {
      return;
    }
    auto writer = writers_.lower_bound({target.name, 0});
    while (writer != writers_.end() && writer->first == target.name) {
      const SessionId other_id = (writer++)->second;
      if (sessions_.at(other_id).is_abandoned()) {
        count_rare_path<"nbd.abandoned_connection">();
        close_session(other_id);
      } else if (const auto input = sessions_.at(other_id).find_unread_input()) {
        predecessors_[id].emplace(other_id, *input);
      }
    }
    writers_.emplace(target.name, id);
  }

  // Returns true once the session may write.
  bool poll_predecessors(SessionId id) {
    const auto entry = predecessors_.find(id);
    if (entry == predecessors_.end()) {
      return true;
    }
    std::map<SessionId, Session::UnreadInput>& inputs = entry->second;
    for (auto input = inputs.begin(); input != inputs.end();) {
      const auto other = sessions_.find(input->first);
      bool has_ended =
          other == sessions_.end() || other->second.poll_input_submitted(input->second);
      if (!has_ended && other->second.is_waiting_for_client()) {
        spdlog::warn("nbd: closing a stalled connection (export={}): a newer connection writes",
                     other->second.get_export().name);
        close_session(input->first);
        has_ended = true;
      }
      input = has_ended ? inputs.erase(input) : std::next(input);
    }
    if (inputs.empty()) {
      predecessors_.erase(entry);
      return true;
    }
    waiting_ids_.insert(id);
    if (!poll_timer_.is_pending()) {
      poll_timer_.start(kPredecessorPollInterval, [this] { resume_waiting_sessions(); });
    }
    return false;
  }

  void resume_waiting_sessions() {
    for (const SessionId id : std::exchange(waiting_ids_, {})) {
      if (const auto session = sessions_.find(id); session != sessions_.end()) {
        session->second.resume_input();
      }
    }
  }

  // Over TCP the server may never hear that a client has closed its old connection. Waiting for the
  // first write lets a tool inspect an export that is in use.
  void close_older_remote_writers(SessionId id) {
    const std::string& name = sessions_.at(id).get_export().name;
    auto writer = writers_.lower_bound({name, 0});
    while (writer != writers_.end() && *writer < std::pair(name, id)) {
      const SessionId other_id = (writer++)->second;
      if (sessions_.at(other_id).is_remote()) {
        spdlog::info("nbd: closing a TCP connection (export={}): a newer connection writes", name);
        close_session(other_id);
      }
    }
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

  void close_session(SessionId id) {
    writers_.erase({sessions_.at(id).get_export().name, id});
    predecessors_.erase(id);
    sessions_.erase(id);
  }

  NbdLimits limits_;
  MemoryBudget budget_;
  Session::Context context_;
  SessionId next_session_id_ = 1;
  std::map<SessionId, Session> sessions_;
  std::set<std::pair<std::string, SessionId>> writers_;  // By export name.
  // The older connections whose input must precede a session's first write.
  std::map<SessionId, std::map<SessionId, Session::UnreadInput>> predecessors_;
  std::set<SessionId> waiting_ids_;
  Timer poll_timer_{context_.loop};
  std::vector<Endpoint> endpoints_;
};

}  // namespace
}  // namespace nbd

Result<std::unique_ptr<NbdServer>> NbdServer::start_server(EventLoop& loop, Network& network,
                                                           VolumeDirectory& directory,
                                                           const std::string& address,
                                                           const NbdLimits& limits,
                                                           nbd::ClientRegistry* registry) {
  auto server = std::make_unique<nbd::Server>(loop, directory, limits, registry);
  if (auto result = server->add_listener(network, address); !result) {
    return tl::unexpected(std::move(result.error()));
  }
  return server;
}

}  // namespace steadydisk
