#include "gateway/client_recovery.h"

#include <algorithm>

namespace steadydisk {
namespace {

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
  file_sequence_ = state.clients().sequence();
  if (!state.has_clients()) {
    presumed_ = presume_clients(state);
  }
  load_copy(presumed_ ? *presumed_ : state.clients(), ledger);
}

void ClientRecovery::load_manager_copy(proto::ExportClients copy, ClientLedger& ledger) {
  if (!std::exchange(accepts_manager_copy_, false) || copy.sequence() <= file_sequence_) {
    return;
  }
  if (presumed_) {
    // The copy is from before a rollback. Of an attached volume, only its former processes count.
    erase_clients(copy, [this](const proto::ExportClient& client) {
      return (client.process_id() == 0 || !client.has_export_ended()) &&
             std::ranges::count(presumed_->clients(), client.export_name(),
                                &proto::ExportClient::export_name) > 0;
    });
  } else {
    ledger.forget_loaded_clients();
  }
  load_copy(std::move(copy), ledger);
}

proto::ExportClients ClientRecovery::make_copy(const ClientLedger& ledger) const {
  proto::ExportClients copy;
  copy.set_sequence(sequence_);
  copy.set_boot_id(options_.boot_id);
  copy.set_socket_path(options_.socket_path);
  ledger.list_clients(copy);
  return copy;
}

void ClientRecovery::load_copy(proto::ExportClients copy, ClientLedger& ledger) {
  sequence_ = std::max(sequence_, copy.sequence());
  if (copy.boot_id() != options_.boot_id) {
    erase_clients(copy, [](const proto::ExportClient& client) { return client.process_id() != 0; });
  }
  ledger.load_clients(copy);
  ledger.forget_exited_processes(options_.is_process_running);
}

}  // namespace steadydisk
