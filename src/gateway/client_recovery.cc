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

}  // namespace

void ClientRecovery::load_state(const proto::GatewayState& state, ClientLedger& ledger) {
  file_sequence_ = state.clients().sequence();
  // After a rollback, the manager's copy lacks the clients of the earlier release.
  accepts_manager_copy_ = state.has_clients();
  load_copy(state.has_clients() ? state.clients() : presume_clients(state), ledger);
}

void ClientRecovery::load_manager_copy(const proto::ExportClients& copy, ClientLedger& ledger) {
  if (std::exchange(accepts_manager_copy_, false) && copy.sequence() > file_sequence_) {
    load_copy(copy, ledger);
  }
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
    auto& clients = *copy.mutable_clients();
    clients.erase(std::remove_if(clients.begin(), clients.end(),
                                 [](const auto& client) { return client.process_id() != 0; }),
                  clients.end());
  }
  ledger.load_clients(copy);
  ledger.forget_exited_processes(options_.is_process_running);
}

}  // namespace steadydisk
