#include "frontend/nbd/ledger/client_recovery.h"

#include <algorithm>

#include "control/export_clients.h"

namespace steadydisk {
namespace {

// A sequence has the count of changes, and then the tag of the process that has made the copy.
constexpr int kTagBits = 16;

// An earlier release has recorded no clients, so each attachment may have had one.
proto::ExportClients presume_clients(const proto::GatewayState& state) {
  proto::ExportClients presumed;
  for (const proto::VolumeAssignment& assignment : state.volumes()) {
    if (assignment.grant() != 0) {
      proto::ExportClient& client = *presumed.add_clients();
      client.set_export_name(assignment.name());
      client.set_volume_id(assignment.volume_id());
      client.set_grant(assignment.grant());
      client.set_is_presumed(true);
    }
  }
  return presumed;
}

void erase_clients(proto::ExportClients& copy,
                   absl::FunctionRef<bool(const proto::ExportClient&)> is_selected) {
  auto& clients = *copy.mutable_clients();
  clients.erase(std::remove_if(clients.begin(), clients.end(), is_selected), clients.end());
}

}  // namespace

void ClientRecovery::load_state(const proto::GatewayState& state, ClientLedger& ledger) {
  set_loaded_file(state);
  if (!state.has_clients()) {
    presumed_ = presume_clients(state);
  }
  load_copy(presumed_ ? *presumed_ : state.clients(), ledger);
}

void ClientRecovery::load_client_file(const proto::GatewayState& state, ClientLedger& ledger) {
  has_client_file_ = true;
  if (state.clients().sequence() > file_sequence_) {
    load_own_copy(state.clients(), ledger);
    set_loaded_file(state);
  }
}

void ClientRecovery::set_loaded_file(const proto::GatewayState& state) {
  file_sequence_ = state.clients().sequence();
  min_unmerged_sequence_ =
      state.min_unmerged_sequence() != 0 ? state.min_unmerged_sequence() : file_sequence_ + 1;
}

void ClientRecovery::load_manager_copy(const proto::GatewayRegistered& registered,
                                       ClientLedger& ledger) {
  if (!std::exchange(accepts_manager_copy_, false)) {
    return;
  }
  if (registered.clients().sequence() >= min_unmerged_sequence_) {
    load_own_copy(registered.clients(), ledger);
  }
  // That may be a predecessor with another name, or a gateway in another container.
  if (registered.neighbor_clients().sequence() > file_sequence_) {
    load_copy(registered.neighbor_clients(), ledger);
  }
  // An earlier release leaves the client file as it is, and only the manager can exclude that.
  if (has_client_file_ && registered.clients().sequence() != 0 &&
      !registered.clients().is_outdated()) {
    return;
  }
  // A client of an earlier process of this gateway has started before this one.
  proto::ExportClients unreported;
  for (const proto::ExportClient& client : registered.unreported_clients()) {
    (*unreported.add_clients() = client).set_max_start_time(options_.start_time);
  }
  if (!unreported.clients().empty()) {
    ledger.load_clients(unreported);
  }
}

void ClientRecovery::load_own_copy(proto::ExportClients copy, ClientLedger& ledger) {
  if (presumed_) {
    // The copy is from before a rollback. Of an attached volume, only its former processes count.
    erase_clients(copy, [this](const proto::ExportClient& client) {
      return (!is_known_process(client) || !client.has_export_ended()) &&
             std::ranges::count(presumed_->clients(), client.export_name(),
                                &proto::ExportClient::export_name) > 0;
    });
  } else if (static_cast<uint16_t>(copy.sequence()) == static_cast<uint16_t>(file_sequence_)) {
    ledger.forget_loaded_clients();
  }
  load_copy(std::move(copy), ledger);
}

uint64_t ClientRecovery::get_sequence() const {
  return change_count_ == 0 ? 0 : change_count_ << kTagBits | process_tag_;
}

void ClientRecovery::fill_state(const ClientLedger& ledger, proto::GatewayState& state) const {
  *state.mutable_clients() = make_copy(ledger);
  state.set_min_unmerged_sequence(accepts_manager_copy_ ? min_unmerged_sequence_ : 0);
}

proto::ExportClients ClientRecovery::make_copy(const ClientLedger& ledger) const {
  proto::ExportClients copy;
  copy.set_sequence(get_sequence());
  copy.set_boot_id(options_.boot_id);
  copy.set_socket_path(options_.socket_path);
  copy.set_process_namespace_id(options_.process_namespace_id);
  ledger.list_clients(copy);
  return copy;
}

void ClientRecovery::load_copy(proto::ExportClients copy, ClientLedger& ledger) {
  change_count_ = std::max(change_count_, copy.sequence() >> kTagBits);
  const bool has_rebooted = copy.boot_id() != options_.boot_id;
  if (has_rebooted) {
    erase_clients(copy, is_known_process);
  }
  for (proto::ExportClient& client : *copy.mutable_clients()) {
    if (has_rebooted && is_unreported_client(client)) {
      client.set_max_start_time(kBootTime);  // Only a TCP client can remain.
    } else if (copy.process_namespace_id() != options_.process_namespace_id &&
               client.process_id() != 0) {
      // The process may have exited with its namespace. An inode, or else the start time, still
      // recognizes it.
      client.set_process_id(0);
      client.set_is_connection_lost(true);
      client.set_max_start_time(options_.start_time);
    }
  }
  ledger.load_clients(copy);
  ledger.forget_exited_processes();
}

}  // namespace steadydisk
