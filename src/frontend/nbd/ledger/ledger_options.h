#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "io/state_file.h"

namespace steadydisk {

struct LedgerOptions {
  // A client's process id is valid only within one boot of the machine.
  std::string boot_id;
  std::string socket_path;
  StateFile* client_file = nullptr;  // Beside the socket. It must outlive the ledger.
  uint64_t process_namespace_id = 0;
  uint64_t start_time = 1;  // Of this process.
  // See ClientLedger::get_start_time.
  std::function<std::optional<uint64_t>(uint32_t process_id)> get_start_time = [](uint32_t) {
    return 0;
  };
};

}  // namespace steadydisk
