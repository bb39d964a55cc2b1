#pragma once

#include <optional>
#include <string>

#include "base/callback.h"
#include "base/client_address.h"
#include "base/result.h"
#include "control/admin.pb.h"
#include "io/peer_identity.h"

namespace steadydisk {

struct AuditRecord {
  enum class Event : uint8_t { kRequested, kSucceeded, kFailed, kDenied };

  Event event = Event::kRequested;
  std::optional<PeerIdentity> peer;  // None without TLS.
  std::string action;
  proto::AdminRequest request;  // Only its id, unless the event is kRequested.
  std::string error;
  // These two are for the opening of an export on a gateway.
  std::string export_name;
  ClientAddress client;
};

class AuditLog {
 public:
  virtual ~AuditLog() = default;

  // Calls `on_done` from the event loop once the record is durable, or could not be written.
  virtual void append_record(AuditRecord record, Callback<Result<>> on_done) = 0;
};

}  // namespace steadydisk
