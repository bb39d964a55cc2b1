#pragma once

#include <optional>

#include "frontend/nbd/ledger/client_ledger.h"
#include "gateway/export/gateway_state.pb.h"
#include "io/state_file.h"

namespace steadydisk {

// A copy of the ClientLedger beside the NBD socket, whose directory outlasts a container. It is
// valid for one boot, and with the manager's copy it has every client that was admitted.
class ClientFile {
 public:
  // `file` may be null. `on_save` reports the end of each save, and must only schedule work.
  ClientFile(StateFile* file, Callback<> on_save) : file_(file), on_save_(std::move(on_save)) {}

  // Nothing if the file is absent or damaged, or belongs to another gateway or boot than `own`.
  std::optional<proto::GatewayState> load_state(const proto::GatewayState& own);
  // True if the file lacks the copy with `sequence`, and save_state() may be called.
  bool is_save_due(uint64_t sequence) const;
  void save_state(const proto::GatewayState& state);
  // Makes a failed save due again.
  void allow_retry() { attempted_sequence_ = std::min(attempted_sequence_, saved_sequence_); }

  // The newest copies that a successor will find, given those that the two others have.
  ClientLedger::SavedSequences get_saved_sequences(uint64_t state_file_sequence,
                                                   uint64_t catalog_sequence) const;

 private:
  StateFile* file_;
  Callback<> on_save_;
  bool exists_ = false;  // A successor would rely on it.
  bool is_saving_ = false;
  uint64_t attempted_sequence_ = 0;
  uint64_t saved_sequence_ = 0;
  uint64_t failed_sequence_ = file_ == nullptr ? UINT64_MAX : 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
