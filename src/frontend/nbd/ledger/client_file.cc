#include "frontend/nbd/ledger/client_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace steadydisk {

std::optional<proto::GatewayState> ClientFile::load_state(const proto::GatewayState& own) {
  proto::GatewayState state;
  exists_ = file_ != nullptr && state.ParseFromString(file_->load().value_or("")) &&
            state.name() == own.name() && state.cluster_id() == own.cluster_id() &&
            state.clients().boot_id() == own.clients().boot_id() &&
            state.clients().socket_path() == own.clients().socket_path();
  return exists_ ? std::optional(std::move(state)) : std::nullopt;
}

bool ClientFile::is_save_due(uint64_t sequence) const {
  return file_ != nullptr && !is_saving_ && attempted_sequence_ < sequence;
}

void ClientFile::save_state(const proto::GatewayState& state) {
  const uint64_t sequence = attempted_sequence_ = state.clients().sequence();
  is_saving_ = true;
  file_->save(state.SerializeAsString(), lifetime_.bind([this, sequence](const Result<>& result) {
    if (!result && failed_sequence_ <= saved_sequence_) {
      spdlog::warn("cannot save the clients beside the socket: {}", result.error().message);
    }
    (result ? saved_sequence_ : failed_sequence_) = sequence;
    exists_ |= result.has_value();
    is_saving_ = false;
    on_save_();
  }));
}

ClientLedger::SavedSequences ClientFile::get_saved_sequences(uint64_t state_file_sequence,
                                                             uint64_t catalog_sequence) const {
  // A successor that finds neither file presumes clients. Every save after a failed one has that
  // one's clients.
  const uint64_t local =
      exists_ ? saved_sequence_ : std::min(failed_sequence_, state_file_sequence);
  return {.local = std::max(local, catalog_sequence),
          .remote = std::max(std::min(local, state_file_sequence), catalog_sequence)};
}

}  // namespace steadydisk
