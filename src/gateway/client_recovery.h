#pragma once

#include <optional>

#include "gateway/export/client_ledger.h"
#include "gateway/export/gateway_state.pb.h"
#include "gateway/gateway.h"

namespace steadydisk {

// Carries the ClientLedger across restarts. The state file and the manager each have a copy,
// because the file can be lost or unwritable, and the manager absent. The newer copy counts.
// The manager's removes records only if the same process has written both.
class ClientRecovery {
 public:
  // `process_tag` is random.
  explicit ClientRecovery(const GatewayOptions& options, uint16_t process_tag = 0)
      : options_(options), process_tag_(process_tag) {}

  void load_state(const proto::GatewayState& state, ClientLedger& ledger);
  // Call with each registration, before the assignments that follow it.
  void load_manager_copy(const proto::GatewayRegistered& registered, ClientLedger& ledger);

  void record_change() { ++change_count_; }
  proto::ExportClients make_copy(const ClientLedger& ledger) const;

 private:
  void load_own_copy(proto::ExportClients copy, ClientLedger& ledger);
  void load_copy(proto::ExportClients copy, ClientLedger& ledger);

  const GatewayOptions& options_;
  uint16_t process_tag_;
  uint64_t change_count_ = 0;
  uint64_t file_sequence_ = 0;                    // At the start of this process.
  std::optional<proto::ExportClients> presumed_;  // If an earlier release has written the file.
  bool accepts_manager_copy_ = true;
};

}  // namespace steadydisk
