#include "frontend/nbd/ledger/ledger_service.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "control/alarms.h"
#include "control/export_marks.h"

namespace steadydisk {
namespace {

// The reconnect-delay that docs/operations/qemu.md recommends.
constexpr Duration kReconnectionTimeout = 24h;

class LedgerRegistration final : public nbd::ClientRegistration {
 public:
  LedgerRegistration(ClientLedger& ledger, ExportLease& lease,
                     const std::vector<proto::ExportClient>& clients)
      : ledger_(ledger), lease_(lease) {
    for (const proto::ExportClient& client : clients) {
      records_.push_back(ledger_.add_connection(client));
    }
  }
  ~LedgerRegistration() override {
    for (const ClientLedger::RecordPointer& record : records_) {
      ledger_.remove_connection(record, has_client_ended_ || is_client_unanswered_);
    }
    if (is_client_unanswered_) {
      lease_.record_clean_end();
    }
  }

  bool poll_client_saved(Callback<> on_progress) override {
    is_client_unanswered_ = !ledger_.poll_saved(records_, lifetime_.bind(std::move(on_progress)));
    return !is_client_unanswered_;
  }
  void record_request(bool is_mutation) override {
    if (!is_mutation) {
      ledger_.record_read(*records_.front());
      return;
    }
    ledger_.record_reconnection(*records_.front());
    if (!std::exchange(has_written_, true)) {
      ledger_.record_successor(*records_.front());
    }
  }
  void record_client_end() override { has_client_ended_ = true; }
  void record_adoption() {
    for (const ClientLedger::RecordPointer& record : records_) {
      ledger_.record_reconnection(*record);
    }
  }

 private:
  ClientLedger& ledger_;
  ExportLease& lease_;
  std::vector<ClientLedger::RecordPointer> records_;  // The export's is the first.
  bool has_client_ended_ = false;
  bool is_client_unanswered_ = false;
  bool has_written_ = false;
  Lifetime lifetime_;
};

}  // namespace

LedgerService::LedgerService(Runtime runtime, LedgerOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      reconnection_deadline_(runtime.loop.get_time() + kReconnectionTimeout) {
  ledger_.get_start_time = options_.get_start_time;
  ledger_.get_sequence = [this] { return recovery_->get_sequence(); };
  ledger_.accepts_new_records = [this] {
    return runtime_.versions.get_cluster_version() < kExportTokenVersion;
  };
}

proto::ExportClient LedgerService::make_client(const ExportUse& use,
                                               const ClientAddress& address) const {
  proto::ExportClient client;
  client.set_export_name(use.plain_name);
  client.set_volume_id(use.volume_id);
  client.set_grant(use.grant);
  client.set_snapshot_epoch(use.snapshot_epoch);
  client.set_process_id(address.process_id);
  client.set_process_inode(address.process_inode);
  client.set_host(address.host);
  client.set_max_start_time(
      address.process_id == 0 ? 0 : options_.get_start_time(address.process_id).value_or(0));
  return client;
}

Result<std::unique_ptr<nbd::ClientRegistration>> LedgerService::register_client(
    ExportLease& lease, const ClientAddress& address) {
  std::vector<proto::ExportClient> clients;
  bool was_admitted = true;
  Result<> ledger_result;
  for (const ExportUse& use : lease.list_uses()) {
    const proto::ExportClient& client = clients.emplace_back(make_client(use, address));
    if (use.has_plain_name) {
      was_admitted &= ledger_.was_client_admitted(client);
      ledger_result = ledger_result.and_then([&] { return ledger_.check_client(client); });
    }
  }
  // The error of a mark takes precedence, because it names the token.
  if (was_admitted) {
    lease.readmit_client();
  } else if (Result<> admission = lease.admit_client(); !admission) {
    return tl::unexpected(std::move(admission.error()));
  }
  if (!ledger_result) {
    lease.record_clean_end();
    return tl::unexpected(std::move(ledger_result.error()));
  }
  return std::make_unique<LedgerRegistration>(ledger_, lease, clients);
}

// If the client has also lost a connection, its plain name is unclean, and gets a mark.
std::unique_ptr<nbd::ClientRegistration> LedgerService::adopt_client(ExportLease& lease,
                                                                     const ClientAddress& address) {
  std::vector<proto::ExportClient> clients;
  for (const ExportUse& use : lease.list_uses()) {
    clients.push_back(make_client(use, address));
  }
  auto registration = std::make_unique<LedgerRegistration>(ledger_, lease, clients);
  registration->record_adoption();
  return registration;
}

void LedgerService::start_tracking(Owner owner, const proto::GatewayState* saved_state) {
  owner_ = std::move(owner);
  recovery_.emplace(options_, static_cast<uint16_t>(owner_.session_id >> 1));
  if (saved_state != nullptr) {
    recovery_->load_state(*saved_state, ledger_);
  }
  if (const auto state = client_file_.load_state(make_client_file_state())) {
    recovery_->load_client_file(*state, ledger_);
  } else if (options_.client_file != nullptr) {
    recovery_->record_change();  // Creates the file. An empty one shows that no client exists.
  }
}

void LedgerService::handle_ledger_change() {
  recovery_->record_change();
  is_report_due_ = true;
  owner_.on_change();
}

proto::GatewayState LedgerService::make_client_file_state() const {
  proto::GatewayState state;
  state.set_name(owner_.name);
  state.set_cluster_id(owner_.cluster_id);
  recovery_->fill_state(ledger_, state);
  return state;
}

void LedgerService::handle_registration(const proto::GatewayRegistered& registered) {
  is_report_due_ = true;
  recovery_->load_manager_copy(registered, ledger_);
}

void LedgerService::fill_state(proto::GatewayState& state) {
  recovery_->fill_state(ledger_, state);
  saving_sequence_ = state.clients().sequence();
}

// A client is answered only once a successor of this process would know it.
void LedgerService::advance_saves() {
  if (client_file_.is_save_due(recovery_->get_sequence())) {
    client_file_.save_state(make_client_file_state());
  }
  ledger_.set_saved_sequences(
      client_file_.get_saved_sequences(state_file_sequence_, catalog_sequence_));
}

void LedgerService::run_periodic_checks() {
  ledger_.forget_exited_processes();
  client_file_.allow_retry();
  advance_saves();
  // A client can wait for a record that an earlier copy had, without a request for its save.
  is_report_due_ |= ledger_.has_waiting_client();
  if (runtime_.loop.get_time() >= reconnection_deadline_) {
    reconnection_deadline_ = Instant::max();
    ledger_.stop_expecting_clients();
  }
}

void LedgerService::add_alarms(proto::GatewayHeartbeat& faults) const {
  if (const std::optional<std::string> alarm = ledger_.describe_exhaustion()) {
    add_alarm(faults, proto::Alarm::CLIENT_LEDGER_FULL, /*volume_id=*/0, *alarm);
  }
}

void LedgerService::fill_heartbeat(proto::GatewayHeartbeat& heartbeat) {
  if (std::exchange(is_report_due_, false)) {
    *heartbeat.mutable_clients() = recovery_->make_copy(ledger_);
    heartbeat.set_is_client_waiting(ledger_.has_waiting_client());
  }
}

void LedgerService::begin_update(const proto::AssignmentUpdate& update) {
  for (const std::string& name : update.forgotten_client_names()) {
    ledger_.forget_ended_clients(name);
  }
}

void LedgerService::finish_update(const proto::AssignmentUpdate& update,
                                  absl::FunctionRef<bool(uint64_t volume_id)> is_assigned) {
  if (update.is_full()) {
    ledger_.end_unassigned_exports(is_assigned);
  }
  // Clients are forgotten twice, because the update can both end an export and renew a snapshot's.
  begin_update(update);
}

void LedgerService::handle_serving(uint64_t volume_id, uint64_t grant, uint64_t handover_grant) {
  // The manager's copy of the clients can arrive after the opening.
  ledger_.end_session_clients(volume_id, std::max<uint64_t>(handover_grant, 1) - 1);
  ledger_.renew_clients(volume_id, grant);
}

}  // namespace steadydisk
