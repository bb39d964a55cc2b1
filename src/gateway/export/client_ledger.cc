#include "gateway/export/client_ledger.h"

#include <algorithm>

#include "base/export_name.h"
#include "gateway/export/attachment.h"

namespace steadydisk {
namespace {

bool may_be_same_client(const proto::ExportClient& known, const proto::ExportClient& client) {
  return (known.process_id() == client.process_id() || known.is_presumed()) &&
         known.export_name() == client.export_name();
}

bool is_same_export(const proto::ExportClient& first, const proto::ExportClient& second) {
  return first.export_name() == second.export_name() && first.volume_id() == second.volume_id() &&
         first.snapshot_epoch() == second.snapshot_epoch() &&
         first.has_export_ended() == second.has_export_ended();
}

bool is_export_assigned(const proto::ExportClient& client, const proto::VolumeAssignment& header) {
  if (client.snapshot_epoch() != 0) {
    return std::ranges::count(header.snapshots(), client.snapshot_epoch(),
                              &proto::SnapshotExport::epoch) > 0;
  }
  const bool is_renewal = header.grant() != 0 && !header.is_standby() &&
                          header.first_grant() != 0 &&
                          get_known_handover_grant(header) <= client.grant();
  return !client.has_export_ended() && (header.grant() == client.grant() || is_renewal);
}

bool is_current_before(const proto::ExportClient& client, uint64_t grant) {
  return client.snapshot_epoch() == 0 && !client.has_export_ended() && client.grant() < grant;
}

}  // namespace

Result<std::vector<ClientLedger::RecordPointer>> ClientLedger::add_connection(
    std::span<const proto::ExportClient> uses) {
  for (const proto::ExportClient& client : uses) {
    if (Result<> allowed = check_client(client); !allowed) {
      return tl::unexpected(allowed.error());
    }
  }
  std::vector<RecordPointer> records;
  for (const proto::ExportClient& client : uses) {
    records.push_back(add_client(client));
  }
  return records;
}

Result<> ClientLedger::check_client(const proto::ExportClient& client) const {
  for (const auto& [volume_id, record] : records_) {
    if (record->client.is_presumed() && ignores_presumed_clients_) {
      continue;
    }
    // A process does not reconnect while its connection is open. Over TCP, a close can be lost.
    if (may_be_same_client(record->client, client) && !is_same_export(record->client, client) &&
        (record->connection_count == 0 || record->client.process_id() == 0)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "this client (process_id={}) may have used an earlier attachment or snapshot named {}; "
          "once no such client runs, repeat `volume attach` with --forget-clients",
          client.process_id(), client.export_name());
    }
  }
  if (client.process_id() == 0 && records_.size() >= kMaxRecordCount && !find_record(client)) {
    return make_error(
        ErrorCode::kUnavailable,
        "cannot open {}: the gateway has client_count={}, which is the limit; "
        "use --forget-clients for the volumes whose TCP clients have ended without DISC",
        client.export_name(), records_.size());
  }
  return {};
}

ClientLedger::RecordPointer ClientLedger::add_client(const proto::ExportClient& client) {
  erase_records([&](const Record& record) {
    return record.client.is_presumed() && may_be_same_client(record.client, client);
  });
  RecordPointer record = find_record(client);
  if (!record) {
    record = records_.emplace(client.volume_id(), std::make_shared<Record>(Record{client}))->second;
    on_change_();
  }
  ++record->connection_count;
  record->is_from_predecessor = false;
  // An unidentified client of a volume may be a tool that inspects it, until it writes.
  record->is_disconnected &= client.process_id() == 0 && client.snapshot_epoch() == 0;
  return record;
}

void ClientLedger::remove_connection(const RecordPointer& record, bool has_client_ended) {
  record->is_disconnected |= !has_client_ended;
  if (--record->connection_count > 0) {
    return;
  }
  if (record->is_disconnected) {
    on_change_();
  } else {
    erase_records([&](const Record& other) { return &other == record.get(); });
  }
}

void ClientLedger::forget_loaded_clients() {
  erase_records([](const Record& record) { return record.is_from_predecessor; });
}

void ClientLedger::load_clients(const proto::ExportClients& saved) {
  for (const proto::ExportClient& client : saved.clients()) {
    if (!find_record(client)) {
      records_.emplace(
          client.volume_id(),
          std::make_shared<Record>(
              Record{.client = client, .is_disconnected = true, .is_from_predecessor = true}));
    }
  }
  on_change_();
}

void ClientLedger::list_clients(proto::ExportClients& output) const {
  for (const auto& [volume_id, record] : records_) {
    *output.add_clients() = record->client;
  }
}

void ClientLedger::update_exports(uint64_t volume_id, const proto::VolumeAssignment& header) {
  for (auto [element, end] = records_.equal_range(volume_id); element != end; ++element) {
    set_export_ended(*element->second, !is_export_assigned(element->second->client, header));
  }
}

void ClientLedger::end_unassigned_exports(absl::FunctionRef<bool(uint64_t)> is_assigned) {
  for (const auto& [volume_id, record] : records_) {
    if (!is_assigned(volume_id)) {
      set_export_ended(*record, true);
    }
  }
}

void ClientLedger::end_session_clients(uint64_t volume_id, uint64_t grant) {
  for (auto [element, end] = records_.equal_range(volume_id); element != end; ++element) {
    Record& record = *element->second;
    if (record.client.snapshot_epoch() == 0 && record.client.grant() <= grant) {
      set_export_ended(record, true);
    }
  }
}

void ClientLedger::renew_clients(uint64_t volume_id, uint64_t grant) {
  for (auto [element, end] = records_.equal_range(volume_id); element != end; ++element) {
    if (proto::ExportClient& client = element->second->client; is_current_before(client, grant)) {
      client.set_grant(grant);
      on_change_();
    }
  }
}

bool ClientLedger::has_client_before(uint64_t volume_id, uint64_t grant) const {
  const auto [begin, end] = records_.equal_range(volume_id);
  return std::any_of(begin, end, [&](const auto& element) {
    return is_current_before(element.second->client, grant);
  });
}

void ClientLedger::forget_ended_clients(const std::string& name) {
  erase_records([&](const Record& record) {
    const std::string& export_name = record.client.export_name();
    return record.client.has_export_ended() &&
           (export_name == name || split_export_name(export_name).volume == name);
  });
}

void ClientLedger::forget_exited_processes(absl::FunctionRef<bool(uint32_t)> is_running) {
  erase_records([&](const Record& record) {
    return record.connection_count == 0 && record.client.process_id() != 0 &&
           !is_running(record.client.process_id());
  });
}

void ClientLedger::visit_disconnected_processes(
    absl::FunctionRef<void(const proto::ExportClient&)> visit) const {
  for (const auto& [volume_id, record] : records_) {
    if (record->is_disconnected && record->client.process_id() != 0 &&
        !record->client.has_export_ended()) {
      visit(record->client);
    }
  }
}

void ClientLedger::erase_records(absl::FunctionRef<bool(const Record&)> is_selected) {
  if (std::erase_if(records_, [&](const auto& entry) { return is_selected(*entry.second); }) > 0) {
    on_change_();
  }
}

ClientLedger::RecordPointer ClientLedger::find_record(const proto::ExportClient& client) const {
  for (auto [element, end] = records_.equal_range(client.volume_id()); element != end; ++element) {
    const proto::ExportClient& known = element->second->client;
    if (known.process_id() == client.process_id() && is_same_export(known, client)) {
      return element->second;
    }
  }
  return nullptr;
}

void ClientLedger::set_export_ended(Record& record, bool has_ended) {
  if (record.client.has_export_ended() != has_ended) {
    record.client.set_has_export_ended(has_ended);
    on_change_();
  }
}

}  // namespace steadydisk
