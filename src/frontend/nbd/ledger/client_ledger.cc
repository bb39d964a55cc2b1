#include "frontend/nbd/ledger/client_ledger.h"

#include <algorithm>

#include "base/export_name.h"
#include "control/export_clients.h"
#include "control/export_marks.h"

namespace steadydisk {
namespace {

bool is_same_address(const proto::ExportClient& first, const proto::ExportClient& second) {
  if (first.process_inode() != 0 && second.process_inode() != 0) {
    return first.process_inode() == second.process_inode();
  }
  return first.process_id() == second.process_id() && first.host() == second.host() &&
         is_known_process(first) == is_known_process(second) &&
         is_unreported_client(first) == is_unreported_client(second);
}

bool may_be_same_client(const proto::ExportClient& known, const proto::ExportClient& client) {
  if (!known.name_hashes().empty()) {
    return !is_known_process(client) && client.export_name().starts_with(known.export_name()) &&
           std::ranges::count(known.name_hashes(), hash_export_name(client.export_name())) > 0;
  }
  if (known.export_name() != client.export_name()) {
    return false;
  }
  if (is_known_process(known)) {
    // A process that has no inode, as at the limit of open files, may be any.
    return is_same_address(known, client) ||
           (known.process_id() == 0 && !is_known_process(client) && client.host().empty());
  }
  if (known.max_start_time() == kBootTime && is_known_process(client)) {
    return false;
  }
  // A TCP client can change its address, and a process can have been outside the PID namespace.
  return !is_known_process(client) ||
         (known.host().empty() &&
          (known.max_start_time() == 0 || client.max_start_time() <= known.max_start_time()));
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

bool ClientLedger::was_client_admitted(const proto::ExportClient& client) const {
  return find_record(client) != nullptr;
}

bool ClientLedger::poll_saved(std::span<const RecordPointer> records, Callback<> on_progress) {
  const bool is_saved = std::ranges::all_of(records, [this](const RecordPointer& record) {
    return record->sequence <=
           (record->client.host().empty() ? saved_sequences_.local : saved_sequences_.remote);
  });
  if (!is_saved) {
    save_waiters_.push_back(std::move(on_progress));
  }
  return is_saved;
}

void ClientLedger::set_saved_sequences(SavedSequences sequences) {
  saved_sequences_ = sequences;
  for (Callback<>& on_progress : std::exchange(save_waiters_, {})) {
    on_progress();
  }
}

Result<> ClientLedger::check_client(const proto::ExportClient& client) {
  if (count_records() >= kMaxRecordCount) {
    compact_records();
  }
  for (const auto& [volume_id, record] : records_) {
    // A process that has lost no connection does not reconnect. Over TCP, a close can be lost.
    if (may_be_same_client(record->client, client) && !is_same_export(record->client, client) &&
        (record->is_disconnected || !is_known_process(record->client))) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "this client (process_id={}) may have used an earlier attachment or snapshot named {}; "
          "once no such client runs, repeat `volume attach` with --forget-clients",
          client.process_id(), client.export_name());
    }
  }
  if (accepts_new_records() && !is_known_process(client) && count_records() >= kMaxRecordCount &&
      !find_record(client)) {
    return make_error(
        ErrorCode::kUnavailable,
        "cannot open {}: the gateway has client_count={}, which is the limit; "
        "use --forget-clients for the volumes whose TCP clients have ended without DISC",
        client.export_name(), count_records());
  }
  return {};
}

size_t ClientLedger::count_records() const {
  size_t hash_count = 0;
  for (const auto& [volume_id, record] : records_) {
    hash_count += record->client.name_hashes_size();
  }
  return records_.size() + hash_count / kHashesPerRecord;
}

void ClientLedger::compact_records() {
  proto::ExportClients ended;
  erase_records([&](const Record& record) {
    const bool is_selected =
        record.connection_count == 0 && record.client.has_export_ended() &&
        (record.client.snapshot_epoch() != 0 || record.client.volume_id() == 0) &&
        !is_known_process(record.client);
    if (is_selected) {
      *ended.add_clients() = record.client;
    }
    return is_selected;
  });
  compact_ended_clients(ended);
  for (const proto::ExportClient& client : ended.clients()) {
    records_.emplace(client.volume_id(), std::make_shared<Record>(Record{client, 0, true}));
  }
}

std::optional<std::string> ClientLedger::describe_exhaustion() const {
  // Only compaction adds hashes, so records near the limit that it would remove do not count.
  size_t count = count_records();
  for (const auto& [volume_id, record] : records_) {
    count -= record->client.has_export_ended() && record->client.snapshot_epoch() != 0 ? 1 : 0;
  }
  if (count < kMaxRecordCount * 3 / 4) {
    return std::nullopt;
  }
  return fmt::format(
      "new TCP clients are refused at {} recorded clients, and most of those are used; use "
      "--forget-clients for the volumes whose TCP clients have ended without DISC",
      kMaxRecordCount);
}

ClientLedger::RecordPointer ClientLedger::add_connection(const proto::ExportClient& client) {
  erase_records([&](const Record& record) {
    return record.client.is_presumed() && may_be_same_client(record.client, client);
  });
  RecordPointer record = find_record(client);
  if (!record && !accepts_new_records()) {
    record = std::make_shared<Record>(Record{client});
  } else if (!record) {
    record = records_.emplace(client.volume_id(), std::make_shared<Record>(Record{client}))->second;
    on_change_();
    record->sequence = get_sequence();
  }
  ++record->connection_count;
  record->is_from_predecessor = false;
  record->may_have_reconnected = is_known_process(client);
  if (record->may_have_reconnected && record->client.is_connection_lost()) {
    record->client.set_is_connection_lost(false);
    on_change_();
  }
  if (client.snapshot_epoch() != 0) {
    record_reconnection(*record);
    record_successor(*record);
  }
  return record;
}

void ClientLedger::record_reconnection(Record& record) {
  record.is_disconnected = false;
  if (record.client.is_connection_lost()) {
    record.client.set_is_connection_lost(false);
    on_change_();
  }
}

void ClientLedger::record_read(Record& record) {
  record.may_have_reconnected |= !record.client.host().empty();
}

void ClientLedger::record_successor(const Record& successor) {
  for (auto [element, end] = records_.equal_range(successor.client.volume_id()); element != end;
       ++element) {
    if (is_same_export(element->second->client, successor.client)) {
      stop_expecting_client(*element->second);
    }
  }
}

void ClientLedger::stop_expecting_clients() {
  for (const auto& [volume_id, record] : records_) {
    stop_expecting_client(*record);
  }
}

void ClientLedger::stop_expecting_client(Record& record) {
  if (record.is_disconnected && record.client.process_id() == 0 &&
      !record.client.is_connection_lost()) {
    record.client.set_is_connection_lost(true);
    on_change_();
  }
}

void ClientLedger::remove_connection(const RecordPointer& record, bool has_client_ended) {
  record->may_have_reconnected &= has_client_ended;
  if (!has_client_ended && !std::exchange(record->is_disconnected, true)) {
    record->client.set_is_connection_lost(record->client.process_id() == 0);
  }
  if (--record->connection_count > 0 || !find_record(record->client)) {
    return;
  }
  if (record->is_disconnected) {
    record->client.set_is_connection_lost(record->client.is_connection_lost() ||
                                          record->may_have_reconnected);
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
    if (!client.name_hashes().empty() || !find_record(client)) {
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
  for (auto [element, end] = records_.equal_range(0); element != end; ++element) {
    auto& hashes = *element->second->client.mutable_name_hashes();
    if (const auto hash = std::ranges::find(hashes, hash_export_name(name)); hash != hashes.end()) {
      hashes.erase(hash);
      on_change_();
    }
  }
  erase_records([&](const Record& record) {
    const std::string& export_name = record.client.export_name();
    return record.client.has_export_ended() &&
           (export_name == name || split_export_name(export_name).volume == name ||
            (export_name.ends_with('@') && record.client.name_hashes().empty()));
  });
}

void ClientLedger::forget_exited_processes() {
  erase_records([&](const Record& record) {
    const proto::ExportClient& client = record.client;
    if (record.connection_count > 0 || client.process_id() == 0) {
      return false;
    }
    const std::optional<uint64_t> start_time = get_start_time(client.process_id());
    return !start_time || (client.max_start_time() != 0 && *start_time > client.max_start_time());
  });
}

void ClientLedger::visit_disconnected_clients(
    absl::FunctionRef<void(const proto::ExportClient&)> visit) const {
  for (const auto& [volume_id, record] : records_) {
    const proto::ExportClient& client = record->client;
    if (record->is_disconnected && !record->may_have_reconnected && !client.has_export_ended() &&
        !client.is_connection_lost() && !client.is_presumed() && !is_unreported_client(client)) {
      visit(client);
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
    if (is_same_address(known, client) && is_same_export(known, client)) {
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
