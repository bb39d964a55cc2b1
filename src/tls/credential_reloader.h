#pragma once

#include <mutex>

#include "base/time.h"
#include "tls/credential.h"

namespace steadydisk::tls {

// Blocks. Returns `current` if no file of its directory has changed.
Result<Credential::Pointer> reload_credential(const Credential::Pointer& current);

// The newest usable contents of a TLS directory, for gRPC, whose own file watcher aborts the
// process on unusable ones. Thread-safe.
class CredentialReloader {
 public:
  explicit CredentialReloader(Credential::Pointer credential)
      : credential_(std::move(credential)) {}

  // Null without TLS. Blocks once a second, to read the directory.
  Credential::Pointer get_credential();

 private:
  std::mutex mutex_;
  Credential::Pointer credential_;
  Instant next_reload_time_;
  std::string error_message_;  // Of the last reload.
};

}  // namespace steadydisk::tls
