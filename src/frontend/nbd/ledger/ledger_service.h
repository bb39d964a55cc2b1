#pragma once

#include <memory>
#include <optional>
#include <string>

#include "frontend/nbd/client_registry.h"
#include "frontend/nbd/ledger/client_file.h"
#include "frontend/nbd/ledger/client_recovery.h"
#include "gateway/export/client_tracker.h"
#include "io/runtime.h"

namespace steadydisk {

// Connects the ClientLedger and its stored copies to the NBD server and to the gateway, both of
// which it must outlive.
class LedgerService final : public ClientTracker, public nbd::ClientRegistry {
 public:
  LedgerService(Runtime runtime, LedgerOptions options);

  Result<std::unique_ptr<nbd::ClientRegistration>> register_client(
      ExportLease& lease, const ClientAddress& address) override;
  std::unique_ptr<nbd::ClientRegistration> adopt_client(ExportLease& lease,
                                                        const ClientAddress& address) override;
  void forget_clients(const std::string& name) override { ledger_.forget_ended_clients(name); }

  void start_tracking(Owner owner, const proto::GatewayState* saved_state) override;
  void handle_registration(const proto::GatewayRegistered& registered) override;
  void handle_catalog_save(uint64_t sequence) override { catalog_sequence_ = sequence; }
  void fill_state(proto::GatewayState& state) override;
  void handle_state_save() override { state_file_sequence_ = saving_sequence_; }
  void advance_saves() override;
  void run_periodic_checks() override;
  void forget_exited_processes() override { ledger_.forget_exited_processes(); }
  void add_alarms(proto::GatewayHeartbeat& faults) const override;
  void fill_heartbeat(proto::GatewayHeartbeat& heartbeat) override;

  void begin_update(const proto::AssignmentUpdate& update) override;
  void update_exports(uint64_t volume_id, const proto::VolumeAssignment& header) override {
    ledger_.update_exports(volume_id, header);
  }
  void finish_update(const proto::AssignmentUpdate& update,
                     absl::FunctionRef<bool(uint64_t volume_id)> is_assigned) override;
  void handle_session_end(uint64_t volume_id, uint64_t grant) override {
    ledger_.end_session_clients(volume_id, grant);
  }
  void handle_serving(uint64_t volume_id, uint64_t grant, uint64_t handover_grant) override;
  bool has_client_before(uint64_t volume_id, uint64_t grant) const override {
    return ledger_.has_client_before(volume_id, grant);
  }
  void visit_disconnected_clients(
      absl::FunctionRef<void(const proto::ExportClient&)> visit) const override {
    ledger_.visit_disconnected_clients(visit);
  }

 private:
  void handle_ledger_change();
  proto::ExportClient make_client(const ExportUse& use, const ClientAddress& address) const;
  proto::GatewayState make_client_file_state() const;

  Runtime runtime_;
  LedgerOptions options_;
  Owner owner_;
  ClientLedger ledger_{[this] { handle_ledger_change(); }};
  std::optional<ClientRecovery> recovery_;  // From start_tracking() on.
  ClientFile client_file_{options_.client_file, [this] { owner_.on_progress(); }};
  uint64_t saving_sequence_ = 0;
  uint64_t state_file_sequence_ = 0;
  uint64_t catalog_sequence_ = 0;
  bool is_report_due_ = true;  // The manager keeps the last copy that it has received.
  Instant reconnection_deadline_;
};

}  // namespace steadydisk
