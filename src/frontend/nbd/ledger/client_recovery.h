#pragma once

#include <optional>

#include "frontend/nbd/ledger/client_ledger.h"
#include "frontend/nbd/ledger/ledger_options.h"
#include "gateway/export/gateway_state.pb.h"

namespace steadydisk {

// Carries the ClientLedger across restarts. The state file, the ClientFile and the manager each
// have a copy, because a file can be lost or unwritable, and the manager absent. The newest copy
// counts. It removes records only if the same process has written both.
class ClientRecovery {
 public:
  // `process_tag` is random.
  explicit ClientRecovery(const LedgerOptions& options, uint16_t process_tag = 0)
      : options_(options), process_tag_(process_tag) {}

  void load_state(const proto::GatewayState& state, ClientLedger& ledger);
  // Call after load_state(), if there is a state file, and before load_manager_copy().
  void load_client_file(const proto::GatewayState& state, ClientLedger& ledger);
  // Call with each registration, before the assignments that follow it.
  void load_manager_copy(const proto::GatewayRegistered& registered, ClientLedger& ledger);

  void record_change() { ++change_count_; }
  uint64_t get_sequence() const;
  proto::ExportClients make_copy(const ClientLedger& ledger) const;
  // Sets the fields that both files have for the clients.
  void fill_state(const ClientLedger& ledger, proto::GatewayState& state) const;

 private:
  void set_loaded_file(const proto::GatewayState& state);
  void load_own_copy(proto::ExportClients copy, ClientLedger& ledger);
  void load_copy(proto::ExportClients copy, ClientLedger& ledger);

  const LedgerOptions& options_;
  uint16_t process_tag_;
  uint64_t change_count_ = 0;
  uint64_t file_sequence_ = 0;          // The newest at the start of this process.
  uint64_t min_unmerged_sequence_ = 1;  // As in GatewayState.
  bool has_client_file_ = false;
  std::optional<proto::ExportClients> presumed_;  // If an earlier release has written the file.
  bool accepts_manager_copy_ = true;
};

}  // namespace steadydisk
